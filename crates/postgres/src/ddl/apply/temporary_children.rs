//! The temporary tables here that have their columns from a permanent table or composite type.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, FormData_pg_attribute, Oid};

use super::temporary_sessions::reject_temporary_table;
use crate::ddl::statements::partitions::iter_inheritors;
use crate::pg::ffi::get_attributes;
use crate::transaction::catalog::{self, Catalog, OpenRelation, RowChange, get_form, to_string};

pub unsafe fn is_temporary(relation: Oid) -> bool {
    pg_sys::isAnyTempNamespace(pg_sys::get_rel_namespace(relation))
}

/// Returns the temporary tables that inherit from `relation` or are of its type, at any level. Skips those that the holder of
/// a lock drops.
pub unsafe fn lock_children(relation: Oid) -> Vec<Oid> {
    let mut roots = vec![relation];
    match pg_sys::get_rel_relkind(relation) as u8 {
        pg_sys::RELKIND_COMPOSITE_TYPE => {
            let rows = catalog::list_dependents(pg_sys::TypeRelationId, pg_sys::get_rel_type_id(relation)).into_iter();
            roots.extend(
                rows.filter(|row| row.classid == pg_sys::RelationRelationId && row.objsubid == 0).map(|row| row.objid),
            );
        }
        pg_sys::RELKIND_RELATION | pg_sys::RELKIND_FOREIGN_TABLE => {}
        _ => return Vec::new(),
    }
    let tables = roots.into_iter().flat_map(|root| iter_inheritors(root));
    tables
        .filter(|&oid| is_temporary(oid) && pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_RELATION)
        .filter(|&oid| OpenRelation::try_open(oid, pg_sys::AccessExclusiveLock).is_some())
        .collect()
}

/// Must run before `changes` are applied. Returns the changes that give the children's columns their new names.
pub unsafe fn list_column_renames(changes: &[RowChange]) -> Vec<RowChange> {
    let attributes = Catalog::open(catalog::ATTRIBUTE, pg_sys::AccessShareLock);
    let get_name = |column: &FormData_pg_attribute| to_string(column.attname.data.as_ptr());
    let mut rows_by_child = BTreeMap::<u32, BTreeMap<i16, pg_sys::HeapTuple>>::new();
    for change in changes.iter().filter(|change| change.catalog == catalog::ATTRIBUTE && !change.is_deleted) {
        let tuple = change.to_tuple();
        let Some(&old_tuple) = attributes.find_rows(tuple).first() else { continue };
        let [old, new] = [old_tuple, tuple].map(|row| &*get_form::<FormData_pg_attribute>(row));
        if new.attisdropped || get_name(old) == get_name(new) {
            continue;
        }
        for child in lock_children(old.attrelid) {
            if let Some(row) = pg_sys::SearchSysCacheCopyAttName(child, old.attname.data.as_ptr()).as_mut() {
                get_form::<FormData_pg_attribute>(row).attname = new.attname;
                rows_by_child
                    .entry(child.into())
                    .or_default()
                    .insert(get_form::<FormData_pg_attribute>(row).attnum, row);
            }
        }
    }
    rows_by_child.retain(|&child, rows| {
        let table = OpenRelation::open(child.into(), pg_sys::NoLock);
        let columns = get_attributes((*table.0).rd_att);
        let names =
            columns.iter().map(|column| get_name(rows.get(&column.attnum).map_or(column, |&row| get_form(row))));
        let has_distinct_names = BTreeSet::from_iter(names).len() == columns.len();
        if !has_distinct_names {
            reject_temporary_table(child.into(), "already has a column with the new name");
        }
        has_distinct_names
    });
    rows_by_child.values().flat_map(BTreeMap::values).map(|&row| attributes.encode_change(row, false)).collect()
}
