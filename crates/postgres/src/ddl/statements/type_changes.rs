//! Type changes that keep a heap's datums valid, but not the stored form of values.

use std::cell::{Cell, LazyCell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_char;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, NodeTag, Oid};

use waterline_types::{ColumnType, TableId};

use crate::access::relation::{get_storage_id, is_stored};
use crate::ddl::apply::temporary_children::is_temporary;
use crate::ddl::apply::temporary_sessions::reject_temporary_table;
use crate::ddl::locks::dependencies::list_nested_types;
use crate::pg::codec::ValueCodec;
use crate::pg::codec::stable_text::{RenamedLabel, with_renamed_label};
use crate::pg::error::{Report, raise_unsupported};
use crate::pg::ffi::{allocate_zeroed, call_guarded, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, Catalog, OpenRelation, get_form, scan_catalog, to_string};

/// The relations in which the running statements have added or dropped a column, or changed the type of one.
static RESHAPED_RELATIONS: BackendLocal<RefCell<Vec<Oid>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// The number of those that belong to enclosing statements.
static ENCLOSING_COUNT: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
/// The storage of the indexes that `rebuild_arbiter_indexes` has rebuilt since the last of those changes.
static REBUILT_INDEXES: BackendLocal<RefCell<Vec<TableId>>> = BackendLocal::new(RefCell::new(Vec::new()));

unsafe extern "C-unwind" {
    /// Closes `table`. `options` is a `ClusterParams`.
    fn cluster_rel(table: pg_sys::Relation, index: Oid, options: *mut u32);
    fn make_new_heap(table: Oid, tablespace: Oid, access_method: Oid, persistence: c_char, lock_mode: i32) -> Oid;
    fn finish_heap_swap(
        table: Oid,
        new_table: Oid,
        is_catalog: bool,
        swaps_toast_by_content: bool,
        checks_constraints: bool,
        is_internal: bool,
        frozen_xid: pg_sys::TransactionId,
        min_multixact: pg_sys::MultiXactId,
        persistence: c_char,
    );
    fn has_subclass(table: Oid) -> bool;
}

/// The types and the relations that contain a type, directly or inside another type.
#[derive(Default)]
struct TypeUsers {
    /// Includes the type itself.
    types: BTreeSet<u32>,
    relations: BTreeSet<u32>,
}

impl TypeUsers {
    unsafe fn find_all(type_oid: Oid) -> Self {
        let mut users = Self::default();
        users.add_type(type_oid);
        users
    }

    unsafe fn add_type(&mut self, type_oid: Oid) {
        self.types.insert(type_oid.into());
        for dependency in catalog::list_dependents(pg_sys::TypeRelationId, type_oid) {
            if dependency.classid == pg_sys::TypeRelationId {
                self.add_type(dependency.objid);
            } else if dependency.classid == pg_sys::RelationRelationId
                && dependency.objsubid > 0
                && let Some(relation) = OpenRelation::try_open(dependency.objid, pg_sys::AccessShareLock)
                && (*relation.0).rd_index.is_null()
            {
                self.relations.insert(dependency.objid.into());
                self.add_type(relation.get_class().reltype);
            }
        }
    }

    /// `key_types` is the result of `list_expression_key_types`.
    fn select_indexes(&self, key_types: &[(u32, Oid)]) -> BTreeSet<u32> {
        let keys = key_types.iter().filter(|(key_type, _)| self.types.contains(key_type));
        keys.map(|(_, index)| index.to_u32()).collect()
    }

    unsafe fn iter_stored_tables(&self) -> impl Iterator<Item = Oid> {
        self.relations
            .iter()
            .map(|&oid| Oid::from(oid))
            .filter(|&oid| is_stored(OpenRelation::open(oid, pg_sys::NoLock).0))
    }
}

/// Must run before another node's change of a column is applied. That node could not see the temporary tables here,
/// whose values of the column's row type would be misread.
pub unsafe fn check_temporary_values(old: &pg_sys::FormData_pg_attribute, new: &pg_sys::FormData_pg_attribute) {
    if old.atttypid == new.atttypid || new.attisdropped {
        return;
    }
    for table in list_temporary_users(pg_sys::get_rel_type_id(old.attrelid)) {
        reject_temporary_table(table, "stores a row type that is altered");
    }
}

/// Returns the temporary relations that contain `type_oid`.
pub unsafe fn list_temporary_users(type_oid: Oid) -> Vec<Oid> {
    TypeUsers::find_all(type_oid).relations.into_iter().map(Oid::from).filter(|&oid| is_temporary(oid)).collect()
}

/// Returns the type of each indexed expression, with its index. `pg_depend` lacks the type of a function's result and
/// of a whole-row reference.
unsafe fn list_expression_key_types() -> Vec<(u32, Oid)> {
    let rows = scan_catalog(&OpenRelation::open(catalog::INDEX.into(), pg_sys::AccessShareLock), Oid::INVALID, &mut []);
    let mut key_types = Vec::new();
    for index in rows.into_iter().map(|row| &*get_form::<pg_sys::FormData_pg_index>(row)) {
        let table_columns = index.indkey.values.as_slice(index.indnatts as usize);
        for (_, number) in table_columns.iter().zip(1..).filter(|(column, _)| **column == 0) {
            key_types.push((pg_sys::get_atttype(index.indexrelid, number).into(), index.indexrelid));
        }
    }
    key_types
}

pub fn has_same_type(old: &pg_sys::FormData_pg_attribute, new: &pg_sys::FormData_pg_attribute) -> bool {
    (old.atttypid, old.atttypmod, old.attcollation) == (new.atttypid, new.atttypmod, new.attcollation)
}

/// Returns whether the current command has changed the type, modifier or collation of `column`. The system cache has
/// the old row until the command counter is incremented.
pub unsafe fn has_new_type(relation: Oid, column: i16) -> bool {
    let attributes = Catalog::open(catalog::ATTRIBUTE, pg_sys::AccessShareLock);
    let old_row = pg_sys::SearchSysCacheCopyAttNum(relation, column);
    !old_row.is_null()
        && attributes.find_rows(old_row).iter().any(|&row| !has_same_type(get_form(old_row), get_form(row)))
}

/// Returns the argument for `end_statement`.
pub fn begin_statement() -> usize {
    ENCLOSING_COUNT.replace(RESHAPED_RELATIONS.borrow().len())
}

pub fn end_statement(previous_count: usize) {
    RESHAPED_RELATIONS.borrow_mut().truncate(ENCLOSING_COUNT.replace(previous_count));
}

/// Returns whether a running statement may have changed a type in the keys of `index`, and has yet to rebuild it.
#[inline]
pub unsafe fn may_await_rebuild(index: pg_sys::Relation) -> bool {
    let relations = RESHAPED_RELATIONS.borrow();
    !relations.is_empty()
        && list_nested_types(index).into_iter().any(|oid| relations.contains(&pg_sys::get_typ_typrelid(oid.into())))
}

unsafe fn has_outdated_keys(index: pg_sys::Relation) -> bool {
    may_await_rebuild(index) && !REBUILT_INDEXES.borrow().contains(&get_storage_id(index))
}

unsafe fn has_conflict_clause(statement: &pg_sys::PlannedStmt) -> bool {
    let plans = iter_pointers::<pg_sys::Plan>(statement.subplans).chain([statement.planTree]);
    plans
        .filter(|&plan| pgrx::is_a(plan.cast(), NodeTag::T_ModifyTable))
        .any(|plan| (*plan.cast::<pg_sys::ModifyTable>()).onConflictAction != pg_sys::OnConflictAction::ONCONFLICT_NONE)
}

/// Must run before the executor opens the indexes of `statement`. A `table_rewrite` trigger, or a function of a default or a USING
/// clause, runs before `adapt_reshaped_relations`, and ON CONFLICT cannot do without its unique indexes.
#[inline]
pub unsafe fn rebuild_arbiter_indexes(statement: &pg_sys::PlannedStmt) {
    if RESHAPED_RELATIONS.borrow().is_empty() || !super::is_running_ddl() || !has_conflict_clause(statement) {
        return;
    }
    for oid in BTreeSet::from_iter(list_expression_key_types().into_iter().map(|(_, index)| index.to_u32())) {
        let (oid, table) = (Oid::from(oid), pg_sys::IndexGetRelation(oid.into(), true));
        // The rows of a reshaped table do not match its descriptor until it has been rewritten.
        let can_rebuild = !RESHAPED_RELATIONS.borrow().contains(&table)
            && pg_sys::CheckRelationOidLockedByMe(oid, pg_sys::AccessExclusiveLock as i32, false)
            && is_stored_table(table)
            && OpenRelation::try_open(oid, pg_sys::NoLock).is_some_and(|index| {
                (*(*index.0).rd_index).indisunique && (*index.0).rd_refcnt == 1 && has_outdated_keys(index.0)
            });
        if can_rebuild {
            rebuild_index(oid);
            pg_sys::CommandCounterIncrement();
            REBUILT_INDEXES.borrow_mut().push(get_storage_id(OpenRelation::open(oid, pg_sys::NoLock).0));
        }
    }
}

/// Fails if `rebuild_arbiter_indexes` could not rebuild the index `oid`.
#[inline]
pub unsafe fn check_arbiter_index(oid: Oid) {
    if !RESHAPED_RELATIONS.borrow().is_empty() && has_outdated_keys(OpenRelation::open(oid, pg_sys::NoLock).0) {
        let name = to_string(pg_sys::get_rel_name(oid));
        Report::new(
            "55006",
            format!("ON CONFLICT cannot use index \"{name}\" while a type in its keys is being altered"),
        )
        .raise();
    }
}

pub unsafe fn record_reshaped_relation(oid: Oid) {
    RESHAPED_RELATIONS.borrow_mut().push(oid);
    REBUILT_INDEXES.borrow_mut().clear();
    // An event trigger will run before the rebuild, and may have cached a plan with an outdated index.
    if pg_sys::trackDroppedObjectsNeeded() {
        pg_sys::ResetPlanCache();
    }
}

/// Must run when the statement has ended, because CASCADE may drop a column and then the tables that store its row type.
pub unsafe fn adapt_reshaped_relations() {
    let key_types = LazyCell::new(|| list_expression_key_types());
    let mut outdated_indexes = BTreeSet::new();
    let oids = RESHAPED_RELATIONS.borrow_mut().split_off(ENCLOSING_COUNT.get());
    for oid in oids {
        let Some(relation) = OpenRelation::try_open(oid, pg_sys::NoLock) else { continue };
        let row_type = relation.get_class().reltype;
        if row_type != Oid::INVALID {
            let users = TypeUsers::find_all(row_type);
            check_row_type_is_unused(row_type, &users);
            outdated_indexes.extend(users.select_indexes(&key_types));
        }
        if crate::ddl::apply::sql_types::has_dropped_key_column(&relation) {
            drop(relation);
            rewrite_table(oid);
        }
    }
    outdated_indexes.into_iter().for_each(|index| rebuild_index(index.into()));
}

/// Must run before `statement` locks its relation, because queries lock a table and its indexes before the types in their keys.
pub unsafe fn lock_outdated_indexes(statement: &pg_sys::AlterTableStmt, relation: Oid) {
    let row_type = pg_sys::get_rel_type_id(relation);
    if iter_pointers(statement.cmds).any(|command| super::queues::is_column_change(command))
        && row_type != Oid::INVALID
        && pg_sys::object_ownercheck(pg_sys::RelationRelationId, relation, pg_sys::GetUserId())
    {
        let indexes =
            TypeUsers::find_all(row_type).select_indexes(&list_expression_key_types()).into_iter().map(Oid::from);
        indexes
            .filter(|&index| pg_sys::IndexGetRelation(index, true) != relation)
            .for_each(|index| _ = lock_stored_index(index));
    }
}

unsafe fn is_stored_table(oid: Oid) -> bool {
    OpenRelation::try_open(oid, pg_sys::AccessShareLock).is_some_and(|table| is_stored(table.0))
}

/// Takes the locks of REINDEX on all nodes. Returns false if the index `oid` is not one of a stored table.
pub unsafe fn lock_stored_index(oid: Oid) -> bool {
    let table = pg_sys::IndexGetRelation(oid, true);
    if !is_stored_table(table) {
        return false;
    }
    pg_sys::LockRelationOid(table, pg_sys::ShareLock as i32);
    pg_sys::LockRelationOid(oid, pg_sys::AccessExclusiveLock as i32);
    crate::ddl::locks::fence::acquire_cluster_locks();
    true
}

/// The key of a composite value has one field per attribute, whose encoding depends on its type and collation.
unsafe fn rebuild_index(oid: Oid) {
    pg_sys::CommandCounterIncrement();
    let table = pg_sys::IndexGetRelation(oid, true);
    if is_stored_table(table) {
        super::restarts::restart_unless_free(table, oid);
    }
    if lock_stored_index(oid)
        && OpenRelation::try_open(oid, pg_sys::NoLock).is_some_and(|index| {
            (*(*index.0).rd_index).indisready || crate::access::index::has_interrupted_build(index.0)
        })
    {
        super::index_changes::reindex_index(oid);
    }
}

/// A stored value of a composite type has one field per attribute.
unsafe fn check_row_type_is_unused(row_type: Oid, users: &TypeUsers) {
    if let Some(table) = users.iter_stored_tables().next() {
        let [type_name, table_name] =
            [pg_sys::format_type_be(row_type), pg_sys::get_rel_name(table)].map(|name| to_string(name));
        raise_unsupported(
            format_args!(
                "adding or dropping an attribute of {type_name} while table \"{table_name}\" stores that type"
            ),
            "Change the column to jsonb or text, and restore it afterwards.",
        );
    }
}

/// A stored enum value is its label, so the tables are rewritten after PostgreSQL has renamed it.
pub unsafe fn rewrite_renamed_labels(statement: &pg_sys::AlterEnumStmt) {
    if statement.oldVal.is_null() {
        return;
    }
    let enum_type = pg_sys::typenameTypeId(null_mut(), pg_sys::makeTypeNameFromNameList(statement.typeName));
    pg_sys::LockDatabaseObject(pg_sys::TypeRelationId, enum_type, 0, pg_sys::AccessExclusiveLock as i32);
    crate::ddl::locks::fence::acquire_cluster_locks();
    let label = RenamedLabel { enum_type, old_label: statement.oldVal, new_label: statement.newVal };
    with_renamed_label(label, || {
        TypeUsers::find_all(enum_type).iter_stored_tables().for_each(|oid| rewrite_table(oid))
    });
}

/// Copies the rows to new storage, as VACUUM FULL does.
pub unsafe fn rewrite_table(oid: Oid) {
    pg_sys::CommandCounterIncrement();
    let table = pg_sys::table_open(oid, pg_sys::AccessExclusiveLock as i32);
    if (*table).rd_refcnt > 1 || !pg_sys::AfterTriggerPendingOnRel(oid) {
        return call_guarded!(cluster_rel(table, Oid::INVALID, &mut 0));
    }
    // `cluster_rel` refuses pending triggers because they name the old rows. Here their handles follow the rows.
    let pg_sys::FormData_pg_class { reltablespace, relam, relpersistence, .. } = *(*table).rd_rel;
    let new_oid = call_guarded!(make_new_heap(oid, reltablespace, relam, relpersistence, pg_sys::NoLock as i32));
    crate::access::table::copy_table(table, OpenRelation::open(new_oid, pg_sys::NoLock).0);
    pg_sys::table_close(table, pg_sys::NoLock as i32);
    pg_sys::CommandCounterIncrement();
    let no_id = pg_sys::InvalidTransactionId;
    call_guarded!(finish_heap_swap(oid, new_oid, false, false, false, true, no_id, no_id, relpersistence));
}

/// Returns whether the stored values of the old type and modifier are also those of the new ones.
unsafe fn has_same_stored_form(old: (Oid, i32), new: (Oid, i32)) -> bool {
    let [old_base, new_base] = [old, new].map(|(oid, _)| pg_sys::getBaseType(oid));
    let is_text = |oid| matches!(oid, pg_sys::TEXTOID | pg_sys::VARCHAROID);
    let column_types = [old, new].map(|(oid, modifier)| ValueCodec::for_type(oid, modifier).get_column_type());
    (old_base == new_base || is_text(old_base) && is_text(new_base))
        && match column_types {
            // Iceberg lets a precision grow, and PostgreSQL rewrites the table if it shrinks.
            [ColumnType::Decimal { scale, .. }, ColumnType::Decimal { scale: new_scale, .. }] => scale == new_scale,
            [old_type, new_type] => old_type == new_type,
        }
}

/// PostgreSQL skips the rewrite between binary-compatible types, such as `numeric(10,2)` and `numeric`, whose stored
/// forms differ. Wrapping the conversion in COALESCE hides that compatibility.
pub unsafe fn force_rewrite(table: Oid, command: &pg_sys::AlterTableCmd) {
    let (column_number, definition) =
        (pg_sys::get_attnum(table, command.name), &mut *command.def.cast::<pg_sys::ColumnDef>());
    let (mut old_type, mut old_modifier, mut collation) = (Oid::INVALID, 0, Oid::INVALID);
    let (mut new_type, mut new_modifier) = (Oid::INVALID, 0);
    let kind = pg_sys::get_rel_relkind(table) as u8;
    let reaches_other_tables = match kind {
        pg_sys::RELKIND_COMPOSITE_TYPE => command.behavior == pg_sys::DropBehavior::DROP_CASCADE,
        pg_sys::RELKIND_FOREIGN_TABLE => call_guarded!(has_subclass(table)),
        _ => false,
    };
    let is_table = reaches_other_tables || matches!(kind, pg_sys::RELKIND_RELATION | pg_sys::RELKIND_PARTITIONED_TABLE);
    if column_number <= 0
        || !is_table
        || pg_sys::LookupTypeNameOid(null_mut(), definition.typeName, true) == Oid::INVALID
    {
        return;
    }
    pg_sys::get_atttypetypmodcoll(table, column_number, &mut old_type, &mut old_modifier, &mut collation);
    pg_sys::typenameTypeIdAndMod(null_mut(), definition.typeName, &mut new_type, &mut new_modifier);
    let mut conversion = definition.raw_default;
    if has_same_stored_form((old_type, old_modifier), (new_type, new_modifier)) || is_typed_by_context(conversion) {
        return;
    }
    if conversion.is_null() {
        let generation = pg_sys::get_attgenerated(table, column_number) as u8;
        if !may_skip_rewrite(old_type, new_type) || generation == pg_sys::ATTRIBUTE_GENERATED_VIRTUAL {
            return;
        } else if reaches_other_tables || generation == pg_sys::ATTRIBUTE_GENERATED_STORED {
            // These columns accept no USING clause.
            raise_unsupported(
                "this type change of a generated column, a typed table or an inherited foreign table",
                "Drop the column and add it again.",
            );
        }
        let column = allocate_zeroed::<pg_sys::ColumnRef>();
        let fields = pg_sys::lappend(null_mut(), pg_sys::makeString(command.name).cast());
        *column = pg_sys::ColumnRef { type_: NodeTag::T_ColumnRef, fields, location: -1 };
        conversion = column.cast();
    }
    let coalesce = allocate_zeroed::<pg_sys::CoalesceExpr>();
    (*coalesce).xpr.type_ = NodeTag::T_CoalesceExpr;
    ((*coalesce).args, (*coalesce).location) = (pg_sys::lappend(null_mut(), conversion.cast()), -1);
    definition.raw_default = coalesce.cast();
}

/// Returns whether the raw `expression` is a literal or a row constructor. The new type of the column resolves those, which
/// COALESCE would prevent, and they always cause a rewrite.
unsafe fn is_typed_by_context(expression: *mut pg_sys::Node) -> bool {
    expression.as_ref().is_some_and(|node| match node.type_ {
        NodeTag::T_A_Const | NodeTag::T_RowExpr => true,
        NodeTag::T_CollateClause => is_typed_by_context((*expression.cast::<pg_sys::CollateClause>()).arg),
        NodeTag::T_TypeCast => is_typed_by_context((*expression.cast::<pg_sys::TypeCast>()).arg),
        _ => false,
    })
}

/// Returns whether PostgreSQL may find that the assignment cast between the types changes no datum.
unsafe fn may_skip_rewrite(old_type: Oid, new_type: Oid) -> bool {
    let (context, mut function) = (pg_sys::CoercionContext::COERCION_ASSIGNMENT, Oid::INVALID);
    let path = pg_sys::find_coercion_pathway(new_type, old_type, context, &mut function);
    path == pg_sys::CoercionPathType::COERCION_PATH_RELABELTYPE
        || matches!(function.to_u32(), pg_sys::F_TIMESTAMPTZ_TIMESTAMP | pg_sys::F_TIMESTAMP_TIMESTAMPTZ)
}
