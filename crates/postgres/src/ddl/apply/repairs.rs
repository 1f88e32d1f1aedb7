//! Repairs, while a node loads its catalog, what format 4 stored wrongly. The stored rows stay as they are.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, FormData_pg_attribute, FormData_pg_class, FormData_pg_namespace, FormData_pg_type, Oid};

use crate::ddl::owners::OwnerColumns;
use crate::ddl::publish::builtin_objects::{is_extension_object, is_privilege_column};
use crate::pg::ffi::with_temporary_context;
use crate::transaction::catalog::{self, Catalog, FIRST_UNPINNED_OID, FIRST_USER_OID, RowChange, get_form, to_string};

const DESCRIPTION: u32 = 2609;

/// `changes` and the result are ordered by catalog.
pub unsafe fn repair_stored_rows(changes: Vec<RowChange>) -> Vec<RowChange> {
    with_temporary_context(|| add_builtin_class_changes(discard_extension_changes(changes)))
}

unsafe fn iter_tuples(changes: &[RowChange], catalog: u32) -> impl Iterator<Item = (pg_sys::HeapTuple, bool)> {
    changes.iter().filter(move |change| change.catalog == catalog).map(|change| (change.to_tuple(), change.is_deleted))
}

/// Restores the objects of the extension that were dropped or redefined, unless a user's schema has taken its name.
unsafe fn discard_extension_changes(changes: Vec<RowChange>) -> Vec<RowChange> {
    let has_replaced_schema = iter_tuples(&changes, catalog::NAMESPACE).any(|(tuple, is_deleted)| {
        let schema = get_form::<FormData_pg_namespace>(tuple);
        !is_deleted && schema.oid.to_u32() >= FIRST_USER_OID && to_string(schema.nspname.data.as_ptr()) == "waterline"
    });
    if has_replaced_schema {
        return changes;
    }
    let mut kept_changes = Vec::new();
    for changes in changes.chunk_by(|left, right| left.catalog == right.catalog) {
        let catalog = Catalog::open(changes[0].catalog, pg_sys::AccessShareLock);
        let repair_change = |change: &RowChange| {
            let tuple = change.to_tuple();
            match is_extension_object(catalog.get_object_oid(tuple)) {
                true if change.is_deleted => (catalog.oid == DESCRIPTION).then(|| change.clone()),
                true if catalog.has_oid_column()
                    && let Some(&original) = catalog.find_rows(tuple).first() =>
                {
                    Some(catalog.encode_change(copy_privileges(&catalog, tuple, original), false))
                }
                _ => Some(change.clone()),
            }
        };
        kept_changes.extend(changes.iter().filter_map(repair_change));
    }
    kept_changes
}

/// Returns a copy of the row `target` with the owner and the privileges of the row `source`.
unsafe fn copy_privileges(
    catalog: &Catalog,
    source: pg_sys::HeapTuple,
    target: pg_sys::HeapTuple,
) -> pg_sys::HeapTuple {
    let get_value = |(index, column): (usize, &FormData_pg_attribute)| {
        let row = if is_privilege_column(&to_string(column.attname.data.as_ptr())) { source } else { target };
        catalog.get_value(row, index).map_or((pg_sys::Datum::null(), true), |value| (value, false))
    };
    let (values, null_flags): (Vec<_>, Vec<_>) = catalog.get_columns().iter().enumerate().map(get_value).unzip();
    pg_sys::heap_form_tuple((*catalog.relation.0).rd_att, values.as_ptr(), null_flags.as_ptr())
}

/// Derives the `pg_class` row of a built-in relation that was dropped or altered from its columns and its row type.
unsafe fn add_builtin_class_changes(mut changes: Vec<RowChange>) -> Vec<RowChange> {
    let classes = Catalog::open(catalog::CLASS, pg_sys::AccessShareLock);
    let is_builtin = |oid: Oid| (FIRST_UNPINNED_OID..FIRST_USER_OID).contains(&oid.to_u32());
    let get_oid = |tuple| get_form::<FormData_pg_class>(tuple).oid;
    let stored_changes: Vec<_> = changes
        .extract_if(.., |change| change.catalog == catalog::CLASS && is_builtin(get_oid(change.to_tuple())))
        .collect();
    let mut rows: BTreeMap<u32, _> =
        iter_tuples(&stored_changes, catalog::CLASS).map(|row| (get_oid(row.0).into(), row)).collect();
    let mut update_class = |oid: Oid, update: &dyn Fn(&mut FormData_pg_class, &mut bool)| {
        if let Some(local_tuple) = is_builtin(oid).then(|| classes.find_object(oid.into())).flatten()
            && let (tuple, is_deleted @ false) = rows.entry(oid.into()).or_insert((local_tuple, false))
        {
            update(get_form(*tuple), is_deleted);
        }
    };
    for (tuple, is_column_deleted) in iter_tuples(&changes, catalog::ATTRIBUTE) {
        // The row of a column is deleted only with its relation, and then has no values but its key.
        update_class(*get_form(tuple), &|class, is_deleted| match is_column_deleted {
            true => *is_deleted = true,
            false => class.relnatts = class.relnatts.max(get_form::<FormData_pg_attribute>(tuple).attnum),
        });
    }
    for (tuple, _) in iter_tuples(&changes, pg_sys::TypeRelationId.into()).filter(|(_, is_deleted)| !is_deleted) {
        let row_type = &*get_form::<FormData_pg_type>(tuple);
        update_class(row_type.typrelid, &|class, _| {
            (class.relname, class.relnamespace, class.relowner) =
                (row_type.typname, row_type.typnamespace, row_type.typowner);
        });
    }
    changes.extend(rows.into_values().map(|(tuple, is_deleted)| classes.encode_change(tuple, is_deleted)));
    changes.sort_by_key(|change| change.catalog);
    changes
}

/// Deletes the rows of the current database whose owner does not exist, such as the policy of a temporary table.
pub unsafe fn delete_orphaned_rows() {
    let delete_in_catalog = |&oid: &u32| with_temporary_context(|| delete_orphans_in_catalog(oid));
    while catalog::get_catalog_oids().iter().map(delete_in_catalog).sum::<usize>() > 0 {
        pg_sys::CommandCounterIncrement();
    }
}

/// Returns the number of deleted rows.
unsafe fn delete_orphans_in_catalog(oid: u32) -> usize {
    let catalog = Catalog::open(oid, pg_sys::RowExclusiveLock);
    let columns = OwnerColumns::find(&catalog);
    if !columns.are_subordinate() {
        return 0;
    }
    let mut rows = catalog::scan_catalog(&catalog.relation, Oid::INVALID, &mut []);
    rows.retain(|&row| oid != catalog::SHARED_DEPEND || catalog.get_oid(row, 0) == pg_sys::MyDatabaseId.to_u32());
    let mut missing_owners: BTreeSet<_> = rows.iter().flat_map(|&row| columns.list_owners(&catalog, row)).collect();
    missing_owners.retain(|&(owner_catalog, owner)| {
        owner >= FIRST_UNPINNED_OID
            && Catalog::open(owner_catalog, pg_sys::AccessShareLock).find_object(owner).is_none()
    });
    rows.retain(|&row| columns.list_owners(&catalog, row).iter().any(|owner| missing_owners.contains(owner)));
    rows.iter().for_each(|&row| pg_sys::CatalogTupleDelete(catalog.relation.0, &raw mut (*row).t_self));
    rows.len()
}
