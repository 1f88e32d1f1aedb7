//! Reads at a position below a schema change: with an old snapshot, or with `waterline.read_lsn`.
//!
//! PostgreSQL plans with the current catalog. If a table has since been truncated, refreshed or rewritten with the same
//! columns, a reader gets the storage that the table had at the position.

pub mod rows;

use std::collections::BTreeSet;

use pgrx::name_data_to_str;
use pgrx::pg_sys::{self, FormData_pg_attribute, FormData_pg_class, FormData_pg_enum, FormData_pg_index, Relation};
use waterline_types::{Lsn, TableId};

use self::rows::PastCatalog;
use super::snapshot;
use super::waits::epochs;
use crate::access::{relation, table};
use crate::ddl::locks::dependencies::{add_nested_types, list_nested_types};
use crate::pg::ffi::{get_attributes, with_temporary_context};
use crate::pg::settings;
use crate::transaction::catalog::{self, get_form, has_new_storage};

/// Returns the position of the session's queries or of a nested query, if it is fixed and the schema has changed since.
#[inline]
pub unsafe fn get_past_lsn() -> Option<Lsn> {
    let is_past = |lsn: &Lsn| *lsn < crate::ddl::get_schema_lsn();
    match snapshot::get_fixed_lsn().or_else(|| super::parallel::get_position()) {
        Some(lsn) => Some(lsn).filter(is_past),
        None if snapshot::is_in_nested_query() => snapshot::find_active_position().filter(is_past),
        None => None,
    }
}

/// Returns whether a READ COMMITTED query that is planned now may run under a snapshot from before a schema change. A function
/// keeps its plans, whoever calls it first, and an open cursor can call it under any snapshot of the transaction.
#[inline]
pub fn may_plan_for_past_statement() -> bool {
    epochs::find_first_lsn().is_some_and(|lsn| lsn < crate::ddl::get_schema_lsn())
}

/// Returns the storage that a table or a complete index had at `lsn`.
pub unsafe fn find_storage_at(relation: pg_sys::Oid, lsn: Lsn) -> Option<TableId> {
    let past = PastCatalog(lsn);
    with_temporary_context(|| {
        let class = past.find_form::<FormData_pg_class>(catalog::CLASS, relation)?;
        let is_complete = class.relkind as u8 != pg_sys::RELKIND_INDEX
            || past.find_form::<FormData_pg_index>(catalog::INDEX, relation)?.indisvalid;
        is_complete.then(|| TableId(class.relfilenode.into()))
    })
}

pub unsafe fn was_primary_key(index: pg_sys::Oid, lsn: Lsn) -> bool {
    let definition = PastCatalog(lsn).find_form::<FormData_pg_index>(catalog::INDEX, index);
    definition.is_some_and(|index| index.indisprimary && index.indimmediate)
}

/// Returns whether a scan of the table or index `relation` at `lsn` gives the rows of that position.
#[inline]
pub unsafe fn exists_at(relation: Relation, lsn: Lsn) -> bool {
    if !(*relation).rd_index.is_null() {
        // DROP INDEX CONCURRENTLY does not wait for a node that it cannot reach.
        pg_sys::AcceptInvalidationMessages();
        if !(*(*relation).rd_index).indisready {
            return false;
        }
    }
    let is_current = match has_new_storage(relation) {
        true if table::is_built_above(relation::get_storage_id(relation), lsn) => return false,
        true => settings::get_read_lsn().is_none(),
        false => lsn >= crate::ddl::get_schema_lsn() && get_past_lsn().is_none(),
    };
    is_current || has_storage_of_position(relation, lsn)
}

/// Returns whether `id` is the storage of `table` for which `exists_at` answers.
#[inline]
pub unsafe fn is_chosen_storage(table: Relation, id: TableId) -> bool {
    get_past_lsn().is_none() && id == relation::get_storage_id(table) || id == relation::get_layout(table).id
}

#[cold]
unsafe fn has_storage_of_position(relation: Relation, lsn: Lsn) -> bool {
    let oid = (*relation).rd_id;
    let table = relation::open_relation((*relation).rd_index.as_ref().map_or(oid, |index| index.indrelid));
    let layout = relation::get_layout(table.as_ptr());
    if lsn >= crate::ddl::get_schema_lsn() {
        return layout.id == relation::get_storage_id(table.as_ptr()) && !has_new_storage(relation);
    }
    // After a wait for TRUNCATE, PostgreSQL reads no rows. The catalog does not distinguish TRUNCATE from other rewrites.
    if super::first_statement::has_waited()
        && settings::get_read_lsn().is_none()
        && layout.id != relation::get_storage_id(table.as_ptr())
    {
        return false;
    }
    match find_storage_at(table.oid(), lsn) {
        // As in PostgreSQL, a snapshot sees a later table as empty.
        None => settings::get_read_lsn().is_none(),
        Some(id) if table.oid() == oid => id == layout.id,
        Some(_) => layout.find_index(oid).is_some_and(|index| Some(index.id) == find_storage_at(oid, lsn)),
    }
}

/// Returns whether the composite types inside the columns of `relation` have the attributes that they had at `lsn`.
pub unsafe fn has_same_row_types(relation: Relation, lsn: Lsn) -> bool {
    let mut row_relations = list_nested_types(relation).into_iter().map(|oid| pg_sys::get_typ_typrelid(oid.into()));
    row_relations.all(|oid| oid == pg_sys::Oid::INVALID || has_same_attributes(oid, lsn))
}

/// A stored value or key of a composite type has one field for each attribute, by position.
unsafe fn has_same_attributes(row_relation: pg_sys::Oid, lsn: Lsn) -> bool {
    let past = PastCatalog(lsn);
    let describe = |each: &FormData_pg_attribute| {
        (each.attnum > 0 && !each.attisdropped).then_some((
            each.attnum,
            each.atttypid.to_u32(),
            each.atttypmod,
            each.attcollation.to_u32(),
        ))
    };
    let old_attributes = past.list_forms(catalog::ATTRIBUTE, Some(row_relation)).into_iter().filter_map(describe);
    let descriptor = pg_sys::lookup_rowtype_tupdesc_copy(pg_sys::get_rel_type_id(row_relation), -1);
    old_attributes.collect::<BTreeSet<_>>().into_iter().eq(get_attributes(descriptor).iter().filter_map(describe))
}

/// Returns whether `type_oid` and the types inside it have the attributes, attribute names and enum labels of `lsn`.
/// A function such as `to_jsonb` depends on all three.
pub unsafe fn has_same_type_definition(type_oid: pg_sys::Oid, lsn: Lsn) -> bool {
    let mut types = BTreeSet::new();
    add_nested_types(type_oid, &mut types);
    let has_same_name = |old: &FormData_pg_attribute| {
        old.attisdropped || pg_sys::get_attnum(old.attrelid, old.attname.data.as_ptr()) == old.attnum
    };
    let row_relations = types.iter().map(|&oid| pg_sys::get_typ_typrelid(oid.into()));
    row_relations.filter(|&oid| oid != pg_sys::Oid::INVALID).all(|oid| {
        has_same_attributes(oid, lsn)
            && PastCatalog(lsn).list_forms(catalog::ATTRIBUTE, Some(oid)).into_iter().all(has_same_name)
    }) && has_same_enum_labels(&types, lsn)
}

/// Returns whether the current definition of `table` decodes the rows that its storage of `lsn` holds.
pub unsafe fn has_same_row_format(table: Relation, lsn: Lsn) -> bool {
    let past = PastCatalog(lsn);
    let old_columns = past.list_forms::<FormData_pg_attribute>(catalog::ATTRIBUTE, Some((*table).rd_id));
    for column in get_attributes((*table).rd_att).iter().filter(|column| !column.attisdropped) {
        let describe = |each: &FormData_pg_attribute| (each.attnum, each.atttypid, each.atttypmod, each.attcollation);
        // A rewrite clears the value that stands for a column in older rows.
        if !old_columns.iter().any(|old_column| describe(old_column) == describe(column) && !old_column.atthasmissing) {
            return false;
        }
    }
    has_same_row_types(table, lsn) && has_same_enum_labels(&list_nested_types(table), lsn)
}

/// Returns whether the values of a column were converted to another type above `lsn`. PostgreSQL then shows a snapshot at `lsn`
/// no row of `table`.
#[cold]
pub unsafe fn has_converted_column(table: Relation, lsn: Lsn) -> bool {
    with_temporary_context(|| {
        let old_columns =
            PastCatalog(lsn).list_forms::<FormData_pg_attribute>(catalog::ATTRIBUTE, Some((*table).rd_id));
        get_attributes((*table).rd_att).iter().filter(|column| !column.attisdropped).any(|column| {
            let old_column = old_columns.iter().find(|old_column| old_column.attnum == column.attnum);
            old_column.is_some_and(|old| !pg_sys::IsBinaryCoercible(old.atttypid, column.atttypid))
        })
    })
}

unsafe fn has_same_enum_labels(types: &BTreeSet<u32>, lsn: Lsn) -> bool {
    let labels = PastCatalog(lsn).list_forms::<FormData_pg_enum>(catalog::ENUM, None);
    labels.iter().filter(|label| types.contains(&label.enumtypid.to_u32())).all(|label| {
        catalog::find_cached_row(pg_sys::SysCacheIdentifier::ENUMOID, label.oid).is_some_and(|row| {
            name_data_to_str(&get_form::<FormData_pg_enum>(row).enumlabel) == name_data_to_str(&label.enumlabel)
        })
    })
}
