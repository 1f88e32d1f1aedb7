//! Makes the DDL of another node respect the temporary objects here, which its own catalog lacks.
//!
//! The statement only locks and checks them, because it may be rolled back to a savepoint. Applying its entry drops them.
//!
//! Invariant: a node has checked every statement of an entry before it applies the entry (`check_missed_statements`).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, DependencyType, FormData_pg_attribute, ObjectAddress};
use serde::{Deserialize, Serialize};

use super::temporary_owners::OwnerChange;
use super::temporary_sessions::reject_temporary_object;
use super::{temporary_children, temporary_owners};
use crate::ddl::locks::HeldLock;
use crate::ddl::statements::type_changes::{has_same_type, list_temporary_users};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, Catalog, DependencyForm, RowChange, get_form, to_string};

/// The temporary objects that the served transaction has dropped by CASCADE or DROP OWNED, and that exist until its entry is
/// applied. Each has the index of that request.
static CASCADED_OBJECTS: BackendLocal<RefCell<BTreeMap<CatalogObject, usize>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// The locks on temporary objects, which the sender cannot name. Each has the index of the first request that took it.
static DELETION_LOCKS: BackendLocal<RefCell<BTreeMap<HeldLock, usize>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// The number of consecutive requests, from the served transaction's first, that this session has checked.
static CHECKED_REQUEST_COUNT: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));

/// An `ObjectAddress`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CatalogObject {
    pub catalog: u32,
    pub oid: u32,
    /// 0 stands for the whole object.
    pub column: i32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ObjectChange {
    DropRestrict,
    DropCascade,
    AlterColumnType,
    AlterChildren,
    RenameInChildren,
    /// A change of a composite type without CASCADE.
    AlterTypeRestrict,
    /// No column may store the type, which is a domain or the row type of a table whose rows change.
    ValidateDomain,
    DropRole,
}

/// The changes of one statement that may affect temporary objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementChanges {
    pub owner_change: Option<OwnerChange>,
    pub objects: Vec<(CatalogObject, ObjectChange)>,
}

impl CatalogObject {
    pub fn new(catalog: pg_sys::Oid, oid: pg_sys::Oid) -> Self {
        Self { catalog: catalog.into(), oid: oid.into(), column: 0 }
    }

    pub fn from_address(address: ObjectAddress) -> Self {
        Self { column: address.objectSubId, ..Self::new(address.classId, address.objectId) }
    }

    pub fn to_address(self) -> ObjectAddress {
        ObjectAddress { classId: self.catalog.into(), objectId: self.oid.into(), objectSubId: self.column }
    }

    fn from_dependent(row: &DependencyForm) -> Self {
        Self { catalog: row.classid.into(), oid: row.objid.into(), column: row.objsubid }
    }

    fn from_referenced(row: &DependencyForm) -> Self {
        Self { catalog: row.refclassid.into(), oid: row.refobjid.into(), column: row.refobjsubid }
    }

    pub unsafe fn format_description(self) -> String {
        pg_sys::getObjectDescription(&self.to_address(), true).as_ref().map(|text| to_string(text)).unwrap_or_default()
    }

    /// Returns the member of a temporary schema that this object is or belongs to, such as the table of a trigger.
    pub unsafe fn find_temporary_owner(self) -> Option<Self> {
        self.find_temporary_schema_member().map(|(owner, _)| owner)
    }

    /// Returns the result of `find_temporary_owner` with its schema.
    pub unsafe fn find_temporary_schema_member(self) -> Option<(Self, pg_sys::Oid)> {
        let (mut candidates, mut visited_oids) = (vec![self], BTreeSet::from([self.oid]));
        while let Some(object) = candidates.pop() {
            for row in catalog::list_dependencies(object.catalog.into(), object.oid.into()) {
                if row.refclassid == pg_sys::NamespaceRelationId && pg_sys::isAnyTempNamespace(row.refobjid) {
                    return Some((Self { column: 0, ..object }, row.refobjid));
                }
                if !row.has_type(DependencyType::DEPENDENCY_NORMAL) && visited_oids.insert(row.refobjid.into()) {
                    candidates.push(Self::from_referenced(&row));
                }
            }
        }
        None
    }

    /// Returns the rows of the temporary objects that depend on this one, each with its `find_temporary_owner`.
    unsafe fn list_temporary_dependents(self) -> Vec<(DependencyForm, Self)> {
        let rows = catalog::list_dependents(self.catalog.into(), self.oid.into()).into_iter();
        rows.filter(|row| self.column == 0 || row.refobjsubid == self.column)
            .filter_map(|row| Some((row, Self::from_dependent(&row).find_temporary_owner()?)))
            .collect()
    }

    pub unsafe fn acquire_deletion_lock(self, request_index: usize) {
        pg_sys::AcquireDeletionLock(&self.to_address(), 0);
        self.record_deletion_lock(request_index);
    }

    /// Excludes DDL on this object, but no query.
    pub unsafe fn acquire_revocation_lock(self, request_index: usize) {
        let lock = HeldLock::for_deletion(self.catalog, self.oid).with_mode(pg_sys::ShareUpdateExclusiveLock);
        lock.acquire();
        DELETION_LOCKS.borrow_mut().entry(lock).or_insert(request_index);
        pg_sys::AcceptInvalidationMessages();
    }

    unsafe fn record_deletion_lock(self, request_index: usize) {
        DELETION_LOCKS.borrow_mut().entry(HeldLock::for_deletion(self.catalog, self.oid)).or_insert(request_index);
    }

    /// Locks the temporary objects that depend on this one, and returns those that its drop would need CASCADE for.
    unsafe fn lock_dependents(self, request_index: usize) -> Vec<Self> {
        for (_, owner) in self.list_temporary_dependents() {
            owner.acquire_deletion_lock(request_index);
        }
        // The holder of a lock may have dropped its object.
        let needs_cascade = |row: &DependencyForm| {
            row.has_type(DependencyType::DEPENDENCY_NORMAL) && !Self::from_dependent(row).is_cascaded()
        };
        self.list_temporary_dependents()
            .into_iter()
            .filter_map(|(row, owner)| needs_cascade(&row).then_some(owner))
            .collect()
    }

    /// The locks keep a recorded object from removing its dependency before the commit.
    unsafe fn record_cascade(self, request_index: usize) {
        self.lock_dependents(request_index);
        for (row, _) in self.list_temporary_dependents() {
            let dependent = Self::from_dependent(&row);
            for object in [dependent, dependent.find_deletion_target()] {
                object.record_drop(request_index);
            }
        }
    }

    pub unsafe fn record_drop(self, request_index: usize) {
        if !CASCADED_OBJECTS.borrow().contains_key(&self) {
            CASCADED_OBJECTS.borrow_mut().insert(self, request_index);
            self.record_cascade(request_index);
        }
    }

    pub fn is_cascaded(self) -> bool {
        [self, Self { column: 0, ..self }].iter().any(|object| CASCADED_OBJECTS.borrow().contains_key(object))
    }

    /// Returns the object that must be dropped to drop this one, such as the view of a `_RETURN` rule.
    unsafe fn find_deletion_target(self) -> Self {
        let rows = catalog::list_dependencies(self.catalog.into(), self.oid.into());
        rows.iter()
            .find(|row| row.objsubid == self.column && row.has_type(DependencyType::DEPENDENCY_INTERNAL))
            .map_or(self, |row| Self::from_referenced(row).find_deletion_target())
    }
}

/// Waits for the users of the dependent temporary objects, and rejects those that forbid their change.
pub unsafe fn check_statement(changes: &StatementChanges, request_index: usize) {
    discard_requests(request_index);
    // The temporary objects that it drops do not restrict the statement's other drops.
    changes.owner_change.iter().for_each(|action| temporary_owners::record_change(action, request_index));
    check_objects(&changes.objects, request_index);
    if CHECKED_REQUEST_COUNT.get() == request_index {
        CHECKED_REQUEST_COUNT.set(request_index + 1);
    }
}

/// Checks the `statements` of an entry, unless this session has served them all. Must run under the entry's locks.
pub unsafe fn check_missed_statements(statements: &[StatementChanges]) {
    if CHECKED_REQUEST_COUNT.get() >= statements.len() {
        return;
    }
    clear_requests();
    for (request_index, changes) in statements.iter().enumerate() {
        changes.owner_change.iter().for_each(|action| temporary_owners::reject_missed_change(action));
        check_objects(&changes.objects, request_index);
    }
}

/// Keeps the effects of the first `request_count` requests.
pub fn discard_requests(request_count: usize) {
    CHECKED_REQUEST_COUNT.set(CHECKED_REQUEST_COUNT.get().min(request_count));
    CASCADED_OBJECTS.borrow_mut().retain(|_, index| *index < request_count);
    temporary_owners::truncate_changes(request_count);
}

pub fn clear_requests() {
    discard_requests(0);
    DELETION_LOCKS.borrow_mut().clear();
}

unsafe fn check_objects(changes: &[(CatalogObject, ObjectChange)], request_index: usize) {
    for &(object, change) in changes {
        let select_tables = |tables: Vec<pg_sys::Oid>| {
            let tables =
                tables.into_iter().filter(|&oid| pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_RELATION);
            tables
                .map(|oid| CatalogObject::new(pg_sys::RelationRelationId, oid))
                .filter(|table| !table.is_cascaded())
                .collect()
        };
        let lock_children = || {
            let children = temporary_children::lock_children(object.oid.into());
            for &child in &children {
                CatalogObject::new(pg_sys::RelationRelationId, child).record_deletion_lock(request_index);
            }
            select_tables(children)
        };
        let refuse_for = |dependents: Vec<CatalogObject>, sqlstate, action| {
            for dependent in dependents {
                let [name, dependent_name] = [object, dependent].map(|each| each.format_description());
                let message = format!("cannot {action} {name} because {dependent_name} depends on it");
                reject_temporary_object(dependent, sqlstate, &message);
            }
        };
        match change {
            ObjectChange::DropCascade => object.record_cascade(request_index),
            ObjectChange::DropRestrict => refuse_for(object.lock_dependents(request_index), "2BP01", "drop"),
            ObjectChange::AlterColumnType => {
                refuse_for(object.lock_dependents(request_index), "0A000", "alter the type of")
            }
            ObjectChange::AlterChildren => refuse_for(lock_children(), "0A000", "alter"),
            ObjectChange::RenameInChildren => _ = lock_children(),
            ObjectChange::AlterTypeRestrict => refuse_for(lock_children(), "2BP01", "alter"),
            ObjectChange::ValidateDomain => {
                let is_domain = pg_sys::get_typtype(object.oid.into()) as u8 == pg_sys::TYPTYPE_DOMAIN;
                let action = if is_domain { "validate" } else { "alter" };
                refuse_for(select_tables(list_temporary_users(object.oid.into())), "0A000", action)
            }
            ObjectChange::DropRole => temporary_owners::check_role_is_unused(object.oid),
        }
    }
}

/// Returns and forgets the locks that none of the first `request_count` requests took.
pub fn take_deletion_locks(request_count: usize) -> Vec<HeldLock> {
    DELETION_LOCKS.borrow_mut().extract_if(.., |_, index| *index >= request_count).map(|(lock, _)| lock).collect()
}

/// Drops the whole objects that the first `request_count` requests have cascaded to, unless they are already dropped.
pub unsafe fn drop_cascaded_objects(request_count: usize) {
    let objects = CASCADED_OBJECTS.borrow().clone().into_iter().filter(|&(_, index)| index < request_count);
    let targets = objects.map(|(object, _)| object.find_deletion_target());
    drop_objects(targets.filter(|target| target.column == 0 && target.find_temporary_owner().is_some()).collect());
}

/// Returns the object that `change` drops, or the column whose type it changes.
unsafe fn find_removed_object(catalog: &Catalog, change: &RowChange) -> Option<CatalogObject> {
    if change.is_deleted {
        let oid = catalog.has_oid_column().then(|| catalog.get_object_oid(change.to_tuple()))?;
        return Some(CatalogObject { catalog: catalog.oid, oid, column: 0 });
    }
    let tuple = (catalog.oid == catalog::ATTRIBUTE).then(|| change.to_tuple())?;
    let new = get_form::<FormData_pg_attribute>(tuple);
    // A dropped column has no type.
    (!has_same_type(get_form(*catalog.find_rows(tuple).first()?), new)).then(|| CatalogObject {
        catalog: catalog::CLASS,
        oid: new.attrelid.into(),
        column: new.attnum.into(),
    })
}

/// Must run before `changes` are applied.
pub unsafe fn drop_dependents(changes: &[RowChange]) {
    let mut targets = BTreeSet::new();
    for changes in changes.chunk_by(|left, right| left.catalog == right.catalog) {
        let catalog = Catalog::open(changes[0].catalog, pg_sys::AccessShareLock);
        let objects = changes.iter().filter_map(|change| find_removed_object(&catalog, change));
        let dependents = objects.flat_map(|object| object.list_temporary_dependents());
        targets.extend(dependents.map(|(row, _)| CatalogObject::from_dependent(&row).find_deletion_target()));
    }
    drop_objects(targets);
}

unsafe fn drop_objects(targets: BTreeSet<CatalogObject>) {
    let addresses = pg_sys::new_object_addresses();
    targets.iter().for_each(|target| pg_sys::add_exact_object_address(&target.to_address(), addresses));
    let flags = pg_sys::PERFORM_DELETION_INTERNAL | pg_sys::PERFORM_DELETION_QUIETLY;
    pg_sys::performMultipleDeletions(addresses, pg_sys::DropBehavior::DROP_CASCADE, flags as i32);
}
