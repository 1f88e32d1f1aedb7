//! Makes a query under `waterline.read_lsn` return the state at that position, or fail with 72000.
//!
//! The checks run when the query is planned. Changing the setting or the relations discards the plan.

use std::collections::BTreeSet;
use std::fmt::Display;

use pgrx::name_data_to_str;
use pgrx::pg_sys::{self, FormData_pg_attribute, FormData_pg_class, FormData_pg_namespace, Oid, Relation};

use crate::ddl;
use crate::ddl::locks::dependencies::add_nested_types;
use crate::ddl::statements::adaptations::find_shared_relation;
use crate::ddl::statements::partitions::{InheritanceForm, iter_inheritors};
use crate::pg::error::Report;
use crate::pg::ffi::{
    call_guarded, get_attributes, get_relation_name, iter_attribute_numbers, iter_pointers, with_temporary_context,
};
use crate::pg::settings;
use crate::transaction::catalog::{self, FIRST_USER_OID, OpenRelation, to_string};
use crate::transaction::past::rows::PastCatalog;

const REWRITE: u32 = 2618;
const REWRITE_ACTION_COLUMN: u32 = 8;

unsafe extern "C-unwind" {
    fn get_rewrite_oid(relation: Oid, rule_name: *const std::ffi::c_char, is_missing_ok: bool) -> Oid;
    fn GetAttrDefaultOid(relation: Oid, column_number: i16) -> Oid;
}

/// Returns the catalog at `waterline.read_lsn`, unless it is the current one.
fn get_past_catalog() -> Option<PastCatalog> {
    // SAFETY: the call only reads the backend's state.
    let may_have_own_changes = || unsafe { pg_sys::GetTopTransactionIdIfAny() } != pg_sys::InvalidTransactionId;
    settings::get_read_lsn().filter(|&lsn| lsn < ddl::get_schema_lsn() || may_have_own_changes()).map(PastCatalog)
}

/// The settings that let the planner skip a relation because of its current definition. Restored when dropped.
pub struct PlannerSettings {
    constraint_exclusion: i32,
    partition_flags: [bool; 3],
}

const PARTITION_FLAGS: [*mut bool; 3] = [
    &raw mut pg_sys::enable_partition_pruning,
    &raw mut pg_sys::enable_partitionwise_join,
    &raw mut pg_sys::enable_partitionwise_aggregate,
];

impl PlannerSettings {
    #[inline]
    pub unsafe fn override_for_past() -> Option<Self> {
        settings::get_read_lsn().map(|_| Self {
            constraint_exclusion: (&raw mut pg_sys::constraint_exclusion).replace(0),
            partition_flags: PARTITION_FLAGS.map(|flag| *flag),
        })
    }
}

impl Drop for PlannerSettings {
    fn drop(&mut self) {
        // SAFETY: these are the settings' previous values.
        unsafe {
            pg_sys::constraint_exclusion = self.constraint_exclusion;
            PARTITION_FLAGS.into_iter().zip(self.partition_flags).for_each(|(flag, value)| *flag = value);
        }
    }
}

unsafe fn has_history(relation: Relation) -> bool {
    (*relation).rd_id.to_u32() >= FIRST_USER_OID
        && (*(*relation).rd_rel).relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
}

impl PastCatalog {
    unsafe fn raise_changed(self, relation: Relation, change: impl Display) -> ! {
        let name = get_relation_name(relation).to_string_lossy();
        Report::new("72000", format!("cannot read relation \"{name}\" at LSN {}: {change}", self.0))
            .with_hint("`waterline query --at-lsn` reads with the definitions of that position.")
            .raise()
    }

    /// Returns `table` and its partitions or inheritance children at all levels.
    unsafe fn list_inheritors(self, table: Oid) -> BTreeSet<u32> {
        with_temporary_context(|| {
            let links = self.list_forms::<InheritanceForm>(catalog::INHERITS, None);
            let mut tables = BTreeSet::from([table.to_u32()]);
            loop {
                let children = links.iter().filter(|link| tables.contains(&link.parent.to_u32()));
                let children: BTreeSet<_> = children.map(|link| link.child.to_u32()).collect();
                if children.is_subset(&tables) {
                    return tables;
                }
                tables.extend(children);
            }
        })
    }

    unsafe fn check_inheritors(self, table: Relation) {
        let old_tables = self.list_inheritors((*table).rd_id);
        let tables: BTreeSet<u32> = iter_inheritors((*table).rd_id).map(Oid::to_u32).collect();
        let links = self.list_forms::<InheritanceForm>(catalog::INHERITS, None);
        for link in links.iter().filter(|link| old_tables.contains(&link.parent.to_u32())) {
            let is_partition = || pg_sys::get_rel_relispartition(link.child);
            if !tables.contains(&link.child.to_u32())
                || is_partition() && ddl::statements::partitions::get_parent(link.child) != link.parent
                || self.has_other_value(catalog::CLASS, link.child, pg_sys::Anum_pg_class_relpartbound)
            {
                let class = self.find_form::<FormData_pg_class>(catalog::CLASS, link.child);
                let name = name_data_to_str(&class.expect("a child has a row in pg_class").relname);
                self.raise_changed(table, format_args!("its partition or child \"{name}\" was detached or dropped"));
            }
        }
        let is_default_partition = |&oid: &u32| {
            pg_sys::get_rel_relispartition(oid.into())
                && ddl::statements::partitions::get_default_partition(ddl::statements::partitions::get_parent(
                    oid.into(),
                )) == oid.into()
        };
        // A default partition held the rows whose values now belong to a new one, or lie outside the bounds of `table`.
        let may_have_new_bounds = tables.len() > old_tables.len() || (*(*table).rd_rel).relispartition;
        if may_have_new_bounds && old_tables.iter().any(is_default_partition) {
            PARTITION_FLAGS.into_iter().for_each(|flag| *flag = false);
        }
    }

    /// Fails if the relation's name belonged to another one.
    unsafe fn check_name(self, relation: Relation, old_class: Option<&FormData_pg_class>) {
        let class = &*(*relation).rd_rel;
        let namespace_name = to_string(pg_sys::get_namespace_name(class.relnamespace));
        let namespaces = self.list_forms::<FormData_pg_namespace>(catalog::NAMESPACE, None);
        let old_namespace = namespaces.iter().find(|each| name_data_to_str(&each.nspname) == namespace_name);
        let public_namespace = (namespace_name == "public").then_some(pg_sys::PG_PUBLIC_NAMESPACE.into());
        let Some(old_namespace) = old_namespace.map(|namespace| namespace.oid).or(public_namespace) else { return };
        let has_name = |each: &FormData_pg_class| {
            each.relnamespace == old_namespace && name_data_to_str(&each.relname) == name_data_to_str(&class.relname)
        };
        if !old_class.is_some_and(has_name) && self.list_forms(catalog::CLASS, None).into_iter().any(has_name) {
            self.raise_changed(relation, "another relation had that name");
        }
    }

    /// `is_selected` takes an attribute number.
    unsafe fn check_relation(self, relation: Relation, is_selected: impl Fn(i16) -> bool) {
        let (oid, kind) = ((*relation).rd_id, (*(*relation).rd_rel).relkind as u8);
        let old_class = self.find_form::<FormData_pg_class>(catalog::CLASS, oid);
        self.check_name(relation, old_class);
        if kind == pg_sys::RELKIND_VIEW {
            let rule = call_guarded!(get_rewrite_oid(oid, c"_RETURN".as_ptr(), false));
            if self.has_other_value(REWRITE, rule, REWRITE_ACTION_COLUMN) {
                self.raise_changed(relation, "the view was replaced");
            }
        }
        match old_class {
            // A new view only abbreviates a query.
            None if kind == pg_sys::RELKIND_VIEW => return,
            Some(class) if class.relispopulated => {}
            _ => self.raise_changed(relation, "it was created or populated later"),
        }
        self.check_columns(relation, is_selected);
    }

    /// Returns whether, in a composite type inside `type_oid`, the name of an attribute belonged to another one.
    unsafe fn has_reassigned_attribute(self, type_oid: Oid) -> bool {
        let mut types = BTreeSet::new();
        add_nested_types(type_oid, &mut types);
        let row_relations = types.into_iter().map(|oid| pg_sys::get_typ_typrelid(oid.into()));
        let mut old_attributes = row_relations
            .filter(|&oid| oid != Oid::INVALID)
            .flat_map(|oid| self.list_forms::<FormData_pg_attribute>(catalog::ATTRIBUTE, Some(oid)));
        old_attributes
            .any(|old| ![0, old.attnum].contains(&pg_sys::get_attnum(old.attrelid, old.attname.data.as_ptr())))
    }

    unsafe fn check_columns(self, relation: Relation, is_selected: impl Fn(i16) -> bool) {
        let oid = (*relation).rd_id;
        let old_columns = self.list_forms::<FormData_pg_attribute>(catalog::ATTRIBUTE, Some(oid));
        let columns = get_attributes((*relation).rd_att).iter();
        for column in columns.filter(|column| !column.attisdropped && is_selected(column.attnum)) {
            let name = name_data_to_str(&column.attname);
            let has_new_expression = || {
                let expression = call_guarded!(GetAttrDefaultOid(oid, column.attnum));
                self.list_rows(catalog::ATTRIBUTE_DEFAULT, Some(expression)).is_empty()
            };
            if !old_columns.iter().any(|old| old.attnum == column.attnum)
                || old_columns.iter().any(|old| old.attnum != column.attnum && name_data_to_str(&old.attname) == name)
                || column.attgenerated as u8 == pg_sys::ATTRIBUTE_GENERATED_VIRTUAL && has_new_expression()
            {
                self.raise_changed(relation, format_args!("its column \"{name}\" was added or replaced later"));
            }
            if old_columns.iter().any(|old| old.attnum == column.attnum && !has_same_semantics(old, column))
                || self.has_reassigned_attribute(column.atttypid)
            {
                let change = format_args!("the type or collation of its column \"{name}\" was changed later");
                self.raise_changed(relation, change);
            }
        }
    }

    /// Checks the columns that `statement` reads through `parent`, in each child that it scans.
    unsafe fn check_children(
        self,
        statement: &pg_sys::PlannedStmt,
        parent: Relation,
        is_selected: impl Fn(i16) -> bool,
    ) {
        let old_tables = self.list_inheritors((*parent).rd_id);
        for entry in iter_pointers::<pg_sys::RangeTblEntry>(statement.rtable).map(|entry| &*entry) {
            if entry.perminfoindex == 0 && old_tables.contains(&entry.relid.to_u32()) {
                self.check_columns(OpenRelation::open(entry.relid, pg_sys::NoLock).0, |number| {
                    let parent_number =
                        pg_sys::get_attnum((*parent).rd_id, pg_sys::get_attname(entry.relid, number, false));
                    parent_number != 0 && is_selected(parent_number)
                });
            }
        }
    }
}

/// Returns whether the two definitions of a column compare and print each value alike.
unsafe fn has_same_semantics(old: &FormData_pg_attribute, new: &FormData_pg_attribute) -> bool {
    let get_base_type = |oid| match pg_sys::get_typtype(oid) as u8 {
        pg_sys::TYPTYPE_DOMAIN => pg_sys::getBaseType(oid),
        _ => oid,
    };
    let types = [old.atttypid, new.atttypid].map(get_base_type);
    let are_text = types.iter().all(|oid| [pg_sys::TEXTOID, pg_sys::VARCHAROID].contains(oid));
    old.attcollation == new.attcollation && (types[0] == types[1] || are_text)
}

/// Removes from `info` what did not hold for `table` at the position.
#[inline]
pub unsafe fn restrict_relation(root: *mut pg_sys::PlannerInfo, table: Relation, info: *mut pg_sys::RelOptInfo) {
    let Some(past) = get_past_catalog().filter(|_| has_history(table)) else { return };
    let get_entry = |info: *mut pg_sys::RelOptInfo| &**(*root).simple_rte_array.add((*info).relid as usize);
    (*info).notnullattnums = std::ptr::null_mut();
    if (*(*table).rd_rel).relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE {
        (*info).indexlist = std::ptr::null_mut();
    }
    let ancestors = std::iter::successors(Some(info), |&info| Some((*info).parent).filter(|parent| !parent.is_null()));
    let tables = ancestors.skip(1).map(get_entry).take_while(|entry| entry.rtekind == pg_sys::RTEKind::RTE_RELATION);
    match tables.last() {
        Some(top) if !past.list_inheritors(top.relid).contains(&(*table).rd_id.to_u32()) => {
            pg_sys::mark_dummy_rel(info)
        }
        // The planner clears `inh` if the table has no children left.
        None if get_entry(info).inh || !(*(*table).rd_rel).relhassubclass => past.check_inheritors(table),
        _ => {}
    }
}

#[inline]
pub unsafe fn check_plan(statement: &pg_sys::PlannedStmt) {
    let Some(past) = get_past_catalog() else { return };
    for permissions in iter_pointers::<pg_sys::RTEPermissionInfo>(statement.permInfos) {
        let relation = OpenRelation::open((*permissions).relid, pg_sys::NoLock);
        let numbers: Vec<_> = iter_attribute_numbers((*permissions).selectedCols).collect();
        if has_history(relation.0) {
            // Attribute 0 is the whole row.
            let is_selected = |number: i16| numbers.contains(&0) || numbers.contains(&number.into());
            past.check_relation(relation.0, is_selected);
            if (*(*relation.0).rd_rel).relhassubclass {
                past.check_children(statement, relation.0, is_selected);
            }
        }
    }
}

/// COPY reads a table without the planner.
pub unsafe fn check_copy(statement: &pg_sys::CopyStmt) {
    if let Some(past) = get_past_catalog().filter(|_| !statement.is_from && !statement.relation.is_null())
        && let Some(oid) = find_shared_relation(statement.relation)
        && let Some(table) = OpenRelation::try_open(oid, pg_sys::AccessShareLock)
    {
        let names = iter_pointers::<pg_sys::String>(statement.attlist);
        let numbers: Vec<_> = names.map(|name| pg_sys::get_attnum(oid, (*name).sval)).collect();
        past.check_relation(table.0, |number| numbers.is_empty() || numbers.contains(&number));
    }
}
