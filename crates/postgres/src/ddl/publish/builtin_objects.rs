//! Decides which changes of the objects that exist on every node from its creation are replicated, local or refused.

use std::cell::OnceCell;

use pgrx::pg_sys::{self, FormData_pg_class, FormData_pg_index, HeapTuple};
use waterline_ipc::block_on;
use waterline_types::ClusterVersion;

use super::capture::{CapturedCatalog, CapturedRow, RowState};
use crate::ddl::apply::temporary_dependents::CatalogObject;
use crate::pg::error::{OrRaise, Report, raise_unsupported};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, Catalog, DependencyForm, FIRST_UNPINNED_OID, FIRST_USER_OID, get_form, store};

/// Returns whether the bootstrap script has created the object `oid`. The extension is its first one.
pub unsafe fn is_extension_object(oid: u32) -> bool {
    static EXTENSION_OID: BackendLocal<OnceCell<u32>> = BackendLocal::new(OnceCell::new());
    (FIRST_UNPINNED_OID..FIRST_USER_OID).contains(&oid)
        && oid >= *EXTENSION_OID.get_or_init(|| pg_sys::get_extension_oid(c"waterline".as_ptr(), false).into())
}

/// Returns whether `oid` is `waterline.describe_waits` or a later object of the bootstrap script.
unsafe fn is_version_6_object(oid: u32) -> bool {
    let get_first_oid = || {
        pg_sys::GetSysCacheOid(
            pg_sys::SysCacheIdentifier::PROCNAMEARGSNSP as i32,
            pg_sys::Anum_pg_proc_oid as i16,
            c"describe_waits".as_ptr().into(),
            pg_sys::buildoidvector(std::ptr::null(), 0).into(),
            pg_sys::get_namespace_oid(c"waterline".as_ptr(), false).into(),
            pg_sys::Datum::null(),
        )
    };
    is_extension_object(oid) && oid >= get_first_oid().to_u32()
}

/// Fails if a row describes or depends on an object that a node of cluster version 5 does not have.
pub unsafe fn check_cluster_version(CapturedCatalog { catalog, rows }: &CapturedCatalog) {
    let get_oid = |row: &CapturedRow| match catalog.oid {
        catalog::DEPEND => get_form::<DependencyForm>(row.tuple).refobjid.to_u32(),
        _ => catalog.get_object_oid(row.tuple),
    };
    if rows.iter().any(|row| row.state == RowState::Inserted && is_version_6_object(get_oid(row))) {
        let control = store::run_separately(|storage| block_on(storage.fetch_control_state()));
        let feature = "DDL that uses waterline.cluster_activity, waterline.cluster_locks or their functions";
        control.version.require_version(ClusterVersion::V6.0, feature).or_raise();
    }
}

/// Returns whether the catalog column `name` holds an owner or privileges.
pub fn is_privilege_column(name: &str) -> bool {
    name.ends_with("owner") || name.ends_with("acl")
}

/// Returns whether two rows of `catalog` differ at most in their owner and privileges.
unsafe fn has_same_definition(catalog: &Catalog, left: HeapTuple, right: HeapTuple) -> bool {
    catalog.has_same_values(left, right, is_privilege_column)
}

/// Must run before `object` is dropped, whichever statement causes that.
pub unsafe fn check_drop(object: CatalogObject) {
    if is_extension_object(object.oid) {
        let message =
            format!("cannot drop {} because it is required by the database system", object.format_description());
        Report::new("2BP01", message).with_hint("Every table is stored through the extension \"waterline\".").raise();
    }
}

/// Copies the columns that describe a node's own files of a built-in relation.
pub fn keep_local_columns(old: &FormData_pg_class, new: &mut FormData_pg_class) {
    (new.relfilenode, new.reltablespace, new.reltoastrelid) = (old.relfilenode, old.reltablespace, old.reltoastrelid);
    (new.relpages, new.reltuples) = (old.relpages, old.reltuples);
    (new.relallvisible, new.relallfrozen) = (old.relallvisible, old.relallfrozen);
    (new.relfrozenxid, new.relminmxid) = (old.relfrozenxid, old.relminmxid);
}

/// Removes the rows that change only this node's files or statistics. Fails if a change would break the other nodes.
pub unsafe fn remove_local_changes(CapturedCatalog { catalog, rows }: &mut CapturedCatalog) {
    let is_builtin = |row: &CapturedRow| catalog.get_object_oid(row.tuple) < FIRST_USER_OID;
    let list_tuples = |state| {
        rows.iter().filter(|row| row.state == state && is_builtin(row)).map(|row| row.tuple).collect::<Vec<_>>()
    };
    let (new_tuples, mut replicated_oids) = (list_tuples(RowState::Inserted), Vec::new());
    for old in list_tuples(RowState::Deleted) {
        let oid = catalog.get_object_oid(old);
        let mut new_versions = new_tuples.iter().copied().filter(|&new| catalog.get_object_oid(new) == oid);
        if (catalog.has_oid_column() || catalog.oid == catalog::DEPEND)
            && (is_extension_object(oid) || catalog.oid == pg_sys::AccessMethodRelationId.to_u32())
            && !new_versions.clone().any(|new| has_same_definition(catalog, old, new))
        {
            raise_unsupported("changing an object of the extension \"waterline\"", "Every compute node requires it.");
        }
        let is_replicated = match catalog.oid {
            catalog::CLASS => new_versions.next().is_none_or(|new| has_replicated_change(catalog, old, new)),
            catalog::INDEX => new_versions.next().is_none(),
            _ => false,
        };
        replicated_oids.extend(is_replicated.then_some(oid));
    }
    if catalog.oid == catalog::INDEX {
        let is_on_builtin_table =
            |row: &CapturedRow| get_form::<FormData_pg_index>(row.tuple).indrelid.to_u32() < FIRST_USER_OID;
        if rows.iter().any(|row| row.state == RowState::Inserted && !is_builtin(row) && is_on_builtin_table(row)) {
            refuse_table_change();
        }
    }
    if matches!(catalog.oid, catalog::CLASS | catalog::INDEX | catalog::STATISTIC) {
        rows.retain(|row| !is_builtin(row) || replicated_oids.contains(&catalog.get_object_oid(row.tuple)));
    }
}

unsafe fn has_replicated_change(classes: &Catalog, old: HeapTuple, new: HeapTuple) -> bool {
    // ALTER TABLE replaces the TOAST table when it rewrites the rows. VACUUM FULL and CLUSTER keep it.
    if get_form::<FormData_pg_class>(old).reltoastrelid != get_form::<FormData_pg_class>(new).reltoastrelid {
        refuse_table_change();
    }
    // No hook sees the rows that are routed to a partition.
    if get_form::<FormData_pg_class>(new).relispartition && !get_form::<FormData_pg_class>(old).relispartition {
        raise_unsupported("attaching a built-in table as a partition", "Use a copy of the table.");
    }
    let new = pg_sys::heap_copytuple(new);
    keep_local_columns(get_form(old), get_form(new));
    !classes.has_same_values(old, new, |_| false)
}

fn refuse_table_change() -> ! {
    raise_unsupported("rewriting or indexing a built-in table", "Each compute node has its own copy of that table.")
}
