//! Stores which permanent objects each backend's temporary objects depend on, for a DROP that cannot ask their node.
//!
//! A backend's row always covers its committed dependencies: it grows before a local commit and shrinks after it. It is written
//! in a separate transaction, which keeps a SERIALIZABLE reader read-only. A paused node cannot be told from a dead one, so
//! its rows remain until it starts again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, DependencyType};
use serde::{Deserialize, Serialize};
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, WaitPolicy};
use waterline_types::process_name::get_node_name;
use waterline_types::{ClusterId, KeyBuilder, KeyRange, Lsn, Result, SortOrder};

use super::capture::{CapturedCatalog, RowState};
use super::local_objects::is_local_object;
use crate::ddl::apply::freshness;
use crate::ddl::apply::temporary_dependents::CatalogObject;
use crate::ddl::catalog::store::{self, LOCKS, NODES, Storage};
use crate::ddl::catalog::{DependencyForm, FIRST_USER_OID, get_form};
use crate::ddl::locks::fence::LockKind;
use crate::ddl::peers::{self, nodes};
use crate::error::{OrRaise, Report};
use crate::local::BackendLocal;
use crate::transaction;

/// The first component of a key in `NODES`. The registry has 0.
const KEY_PREFIX: i64 = 1;

#[derive(Serialize, Deserialize)]
struct ReferenceRow {
    /// A restored copy inherits the rows of its source.
    cluster_id: ClusterId,
    node_name: String,
    /// The description of each referenced object.
    objects: BTreeMap<CatalogObject, String>,
}

/// The description and the temporary dependents of each referenced object.
type References = BTreeMap<CatalogObject, (String, BTreeSet<CatalogObject>)>;

static COMMITTED_REFERENCES: BackendLocal<RefCell<References>> = BackendLocal::new(RefCell::new(BTreeMap::new()));
/// Replaces `COMMITTED_REFERENCES` if the current transaction commits.
static PENDING_REFERENCES: BackendLocal<RefCell<Option<References>>> = BackendLocal::new(RefCell::new(None));

/// Writers of a new reference take this lock in `Share` mode, and so exclude `check_dropped_objects`.
fn lock_references(storage: &mut Storage, mode: LockMode) -> Result<()> {
    let key = store::encode_key(&[LockKind::TemporaryReferences as i64]);
    block_on(storage.lock(LOCKS, &key, mode, WaitPolicy::Block, false)).map(drop)
}

fn scan_rows(storage: &mut Storage) -> Result<Vec<(bytes::Bytes, ReferenceRow)>> {
    let lsn = block_on(storage.fetch_read_position())?.lsn;
    store::scan_values(storage, NODES, KeyRange::for_prefix(&store::encode_key(&[KEY_PREFIX])), lsn, None)
}

/// `catalog_lsn` must be set if the row grows. The log then rejects the write if the node has missed a DROP above it.
unsafe fn write_row(references: &References, catalog_lsn: Option<Lsn>) -> Result<()> {
    let (mut storage, node_name, order) = (transaction::connect()?, nodes::get_own_name(), SortOrder::ASCENDING);
    let mut key = KeyBuilder::new();
    key.push_int(KEY_PREFIX, order).push_bytes(node_name.as_bytes(), order);
    let key = key.push_int(pg_sys::MyProcNumber.into(), order).to_bytes();
    if let Some(lsn) = catalog_lsn {
        storage.set_catalog_lsn(lsn);
        lock_references(&mut storage, LockMode::Share)?;
    }
    block_on(storage.lock(NODES, &key, LockMode::Update, WaitPolicy::Block, false))?;
    if references.is_empty() {
        store::delete_value(&mut storage, NODES, key)?;
    } else {
        let objects = references.iter().map(|(&object, (description, _))| (object, description.clone())).collect();
        let row = ReferenceRow { cluster_id: nodes::get_cluster_id()?, node_name, objects };
        store::put_value(&mut storage, NODES, key, &row)?;
    }
    store::commit(&mut storage).map(drop)
}

fn has_additional_object(references: &References, baseline: &References) -> bool {
    references.keys().any(|object| !baseline.contains_key(object))
}

/// Must run before the commit, once the local objects are known. `captured` is `pg_depend`.
pub(super) unsafe fn store_new_references(captured: &CapturedCatalog) {
    let iter_references = |state| {
        let rows = captured.rows.iter().filter(move |row| row.state == state);
        rows.map(|row| &*get_form::<DependencyForm>(row.tuple))
            .filter(|row| row.has_type(DependencyType::DEPENDENCY_NORMAL) && is_local_object(row.objid.into()))
            .filter(|row| row.refobjid.to_u32() >= FIRST_USER_OID && !is_local_object(row.refobjid.into()))
            .filter(|row| row.refclassid != pg_sys::NamespaceRelationId)
            .map(|row| (CatalogObject::from_referenced(row), CatalogObject::from_dependent(row)))
    };
    if iter_references(RowState::Deleted).chain(iter_references(RowState::Inserted)).next().is_none() {
        return;
    }
    let committed = COMMITTED_REFERENCES.borrow().clone();
    let mut pending = committed.clone();
    for (object, dependent) in iter_references(RowState::Deleted) {
        pending.entry(object).and_modify(|(_, dependents)| _ = dependents.remove(&dependent));
    }
    for (object, dependent) in iter_references(RowState::Inserted) {
        pending.entry(object).or_insert_with(|| (object.format_description(), BTreeSet::new())).1.insert(dependent);
    }
    if has_additional_object(&pending, &committed) {
        write_row(&pending, Some(freshness::get_transaction_catalog_lsn())).or_raise();
    }
    pending.retain(|_, (_, dependents)| !dependents.is_empty());
    PENDING_REFERENCES.replace(Some(pending));
    crate::ddl::release::register_callback();
}

/// Must run after a transaction has released its locks. Raises no error: an outdated row only makes a DROP need CASCADE.
pub unsafe fn remove_unused_references(is_committed: bool) {
    let Some(pending) = PENDING_REFERENCES.take() else { return };
    let discarded = if is_committed { COMMITTED_REFERENCES.replace(pending) } else { pending };
    let committed = COMMITTED_REFERENCES.borrow().clone();
    if has_additional_object(&discarded, &committed) {
        let _ = write_row(&committed, None);
    }
}

/// Must run when the node starts. Keeps the rows of a process that has this node's name and is still registered.
pub unsafe fn remove_earlier_rows() -> Result<()> {
    let (own_name, other_nodes) = (nodes::get_own_name(), nodes::list_other_nodes()?);
    store::try_run_separately(|storage| {
        let mut rows = scan_rows(storage)?;
        rows.retain(|(_, row)| {
            get_node_name(&row.node_name) == get_node_name(&own_name)
                && other_nodes.iter().all(|node| node.name != row.node_name)
        });
        for (key, _) in &rows {
            block_on(storage.lock(NODES, key, LockMode::Update, WaitPolicy::Block, false))?;
            store::delete_value(storage, NODES, key.clone())?;
        }
        if rows.is_empty() { Ok(()) } else { store::commit(storage).map(drop) }
    })
}

/// Fails if a node that did not check the drop of `objects` has a reference to one. Must follow the last request to the nodes.
pub(super) unsafe fn check_dropped_objects(objects: &BTreeSet<CatalogObject>) {
    if objects.is_empty() {
        return;
    }
    transaction::with(|storage| lock_references(storage, LockMode::Update));
    let (cluster_id, checked_nodes) = (nodes::get_cluster_id().or_raise(), peers::list_unskipped_nodes());
    let is_dropped =
        |object: &CatalogObject| objects.contains(object) || objects.contains(&CatalogObject { column: 0, ..*object });
    for (_, row) in store::run_separately(scan_rows) {
        if row.cluster_id == cluster_id
            && !checked_nodes.contains(&row.node_name)
            && let Some((_, description)) = row.objects.iter().find(|(object, _)| is_dropped(object))
        {
            let node_name = get_node_name(&row.node_name);
            Report::new("2BP01", format!("cannot drop {description} because a temporary object depends on it"))
                .with_detail(format!("The temporary object is on {node_name}, which did not respond."))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
                .raise();
        }
    }
}
