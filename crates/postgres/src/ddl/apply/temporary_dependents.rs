//! Makes the DDL of another node respect the temporary objects here, which its own catalog lacks.
//!
//! The statement only locks and checks them, because it may be rolled back to a savepoint. Applying its entry drops them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, DependencyType, FormData_pg_attribute, ObjectAddress};
use serde::{Deserialize, Serialize};

use super::temporary_owners::OwnerChange;
use super::{temporary_children, temporary_owners};
use crate::ddl::catalog::{self, Catalog, DependencyForm, RowChange, get_form, to_string};
use crate::ddl::locks::HeldLock;
use crate::ddl::statements::type_changes::{has_same_type, list_temporary_users};
use crate::error::Report;
use crate::local::BackendLocal;

/// The temporary objects that the served transaction has dropped by CASCADE or DROP OWNED, and that exist until its entry is
/// applied. Each has the index of that request.
static CASCADED_OBJECTS: BackendLocal<RefCell<BTreeMap<CatalogObject, usize>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// The locks on temporary objects, which the sender cannot name. Each has the index of the first request that took it.
static DELETION_LOCKS: BackendLocal<RefCell<BTreeMap<HeldLock, usize>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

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
    ValidateDomain,
    /// DROP OWNED or REASSIGN OWNED, of a role.
    ChangeOwned(OwnerChange),
    DropRole,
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

    pub fn from_dependent(row: &DependencyForm) -> Self {
        Self { catalog: row.classid.into(), oid: row.objid.into(), column: row.objsubid }
    }

    pub fn from_referenced(row: &DependencyForm) -> Self {
        Self { catalog: row.refclassid.into(), oid: row.refobjid.into(), column: row.refobjsubid }
    }

    pub unsafe fn format_description(self) -> String {
        pg_sys::getObjectDescription(&self.to_address(), true).as_ref().map(|text| to_string(text)).unwrap_or_default()
    }

    /// Returns the member of a temporary schema that this object is or belongs to, such as the table of a trigger.
    pub unsafe fn find_temporary_owner(self) -> Option<Self> {
        let (mut candidates, mut visited_oids) = (vec![self], BTreeSet::from([self.oid]));
        while let Some(object) = candidates.pop() {
            for row in catalog::list_dependencies(object.catalog.into(), object.oid.into()) {
                if row.refclassid == pg_sys::NamespaceRelationId && pg_sys::isAnyTempNamespace(row.refobjid) {
                    return Some(Self { column: 0, ..object });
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

    /// Locks the temporary objects that depend on this one, and returns one that its drop would need CASCADE for.
    unsafe fn lock_dependents(self, request_index: usize) -> Option<Self> {
        for (_, owner) in self.list_temporary_dependents() {
            owner.acquire_deletion_lock(request_index);
        }
        // The holder of a lock may have dropped its object.
        let needs_cascade = |row: &DependencyForm| {
            row.has_type(DependencyType::DEPENDENCY_NORMAL) && !Self::from_dependent(row).is_cascaded()
        };
        self.list_temporary_dependents().into_iter().find_map(|(row, owner)| needs_cascade(&row).then_some(owner))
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

/// Waits for the users of the dependent temporary objects, and raises PostgreSQL's error if one forbids its change.
pub unsafe fn check_changes(changes: &[(CatalogObject, ObjectChange)], request_index: usize) {
    CASCADED_OBJECTS.borrow_mut().retain(|_, index| *index < request_index);
    temporary_owners::truncate_changes(request_index);
    for &(object, change) in changes {
        let find_table = |tables: Vec<pg_sys::Oid>| {
            let tables =
                tables.into_iter().filter(|&oid| pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_RELATION);
            tables.map(|oid| CatalogObject::new(pg_sys::RelationRelationId, oid)).find(|table| !table.is_cascaded())
        };
        let find_child = || {
            let children = temporary_children::lock_children(object.oid.into());
            for &child in &children {
                CatalogObject::new(pg_sys::RelationRelationId, child).record_deletion_lock(request_index);
            }
            find_table(children)
        };
        let refuse_for = |dependent: Option<CatalogObject>, sqlstate, action| {
            if let Some([name, dependent]) = dependent.map(|each| [object, each].map(|each| each.format_description()))
            {
                Report::new(sqlstate, format!("cannot {action} {name} because {dependent} depends on it")).raise();
            }
        };
        match change {
            ObjectChange::DropCascade => object.record_cascade(request_index),
            ObjectChange::DropRestrict => refuse_for(object.lock_dependents(request_index), "2BP01", "drop"),
            ObjectChange::AlterColumnType => {
                refuse_for(object.lock_dependents(request_index), "0A000", "alter the type of")
            }
            ObjectChange::AlterChildren => refuse_for(find_child(), "0A000", "alter"),
            ObjectChange::RenameInChildren => _ = find_child(),
            ObjectChange::AlterTypeRestrict => refuse_for(find_child(), "2BP01", "alter"),
            ObjectChange::ValidateDomain => {
                refuse_for(find_table(list_temporary_users(object.oid.into())), "0A000", "validate")
            }
            ObjectChange::ChangeOwned(action) => temporary_owners::record_change(object.oid, action, request_index),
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

pub fn clear_cascaded_objects() {
    CASCADED_OBJECTS.borrow_mut().clear();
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

/// Must run before `changes` are applied. For a node that the statement skipped, see `temporary_references`.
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
