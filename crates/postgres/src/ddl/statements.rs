//! Adapts utility statements to shared storage, before and after PostgreSQL runs them.

use std::ffi::CStr;
use std::ptr::null_mut;
use std::time::Duration;

use pgrx::pg_sys::{self, AlterTableType, Node, NodeTag, Oid, RangeVar};
use waterline_client::WaitPolicy;

use super::catalog::{FIRST_USER_OID, OpenRelation, to_string};
use super::sequence_rewrite::{prepare_sequence_rewrite, require_copied_states};
use super::{databases, fence, locks, peers};
use crate::codec::ValueCodec;
use crate::ffi::{allocate_zeroed, iter_oids, iter_pointers};
use crate::relation::is_stored;

/// The name that the bootstrap script gives to PostgreSQL's own heap.
const LOCAL_ACCESS_METHOD: &CStr = c"local_heap";

/// May modify `statement`.
pub unsafe fn prepare_statement(statement: *mut Node) {
    match (*statement).type_ {
        NodeTag::T_CreateStmt => {
            let create = &mut *statement.cast::<pg_sys::CreateStmt>();
            route_temporary_table(create.relation, &mut create.accessMethod);
        }
        NodeTag::T_CreateTableAsStmt => {
            let into = &mut *(*statement.cast::<pg_sys::CreateTableAsStmt>()).into;
            route_temporary_table(into.rel, &mut into.accessMethod);
        }
        NodeTag::T_ExplainStmt => {
            let query = (*statement.cast::<pg_sys::ExplainStmt>()).query.cast::<pg_sys::Query>();
            if !(*query).utilityStmt.is_null() {
                prepare_statement((*query).utilityStmt);
            }
        }
        NodeTag::T_IndexStmt => {
            let index = &*statement.cast::<pg_sys::IndexStmt>();
            queue_for_relation(index.relation, fence::get_wait_policy());
        }
        NodeTag::T_DropStmt => (*statement.cast::<pg_sys::DropStmt>()).concurrent = false,
        NodeTag::T_ReindexStmt => {
            let reindex = &mut *statement.cast::<pg_sys::ReindexStmt>();
            if let Some(option) = find_option(reindex.params, c"concurrently") {
                reindex.params = pg_sys::list_delete_ptr(reindex.params, option.cast());
            }
        }
        NodeTag::T_AlterTableStmt => prepare_alter_table(&*statement.cast()),
        NodeTag::T_AlterSeqStmt => prepare_alter_sequence(&*statement.cast()),
        NodeTag::T_AlterEnumStmt => check_enum_rename(&*statement.cast()),
        NodeTag::T_TruncateStmt => iter_pointers((*statement.cast::<pg_sys::TruncateStmt>()).relations)
            .for_each(|name| queue_for_relation(name, fence::get_wait_policy())),
        NodeTag::T_LockStmt => {
            let lock = &*statement.cast::<pg_sys::LockStmt>();
            let wait_policy = if lock.nowait { WaitPolicy::NoWait } else { fence::get_wait_policy() };
            if lock.mode as u32 >= pg_sys::ShareUpdateExclusiveLock && lock.mode as u32 != pg_sys::ShareLock {
                iter_pointers(lock.relations).for_each(|name| queue_for_relation(name, wait_policy));
            }
        }
        NodeTag::T_DropdbStmt => {
            let drop = &*statement.cast::<pg_sys::DropdbStmt>();
            if find_option(drop.options, c"force").is_none() {
                check_database_is_unused(drop.dbname);
            }
        }
        NodeTag::T_RenameStmt => {
            let rename = &*statement.cast::<pg_sys::RenameStmt>();
            match rename.renameType {
                pg_sys::ObjectType::OBJECT_DATABASE => check_database_is_unused(rename.subname),
                _ if !rename.relation.is_null() => queue_for_relation(rename.relation, fence::get_wait_policy()),
                _ => {}
            }
        }
        NodeTag::T_CreatedbStmt => {
            let template = find_option((*statement.cast::<pg_sys::CreatedbStmt>()).options, c"template");
            let template = template.filter(|&option| !(*option).arg.is_null());
            databases::record_template(
                template.map_or("template1".into(), |option| to_string(pg_sys::defGetString(option))),
            );
        }
        _ => {}
    }
}

/// Runs after the statement, which `prepare_statement` has seen.
pub unsafe fn finish_statement(statement: *mut Node) {
    require_copied_states();
    let cluster_locks = locks::list_cluster_locks();
    let has_new_locks = match (*statement).type_ {
        NodeTag::T_LockStmt if (*statement.cast::<pg_sys::LockStmt>()).nowait => {
            peers::acquire_locks_within(&cluster_locks, Some(Duration::ZERO))
        }
        _ => peers::acquire_locks(&cluster_locks),
    };
    if has_new_locks {
        crate::snapshot::discard_position();
    }
    match (*statement).type_ {
        NodeTag::T_LockStmt => {
            let oids = cluster_locks.iter().filter_map(locks::HeldLock::get_relation_oid);
            let relations = oids.filter_map(|oid| OpenRelation::try_open(oid.into(), pg_sys::NoLock));
            relations.filter(|relation| is_stored(relation.0)).for_each(|table| _ = fence::fence_relation(table.0));
        }
        NodeTag::T_AlterTableStmt => rebuild_promoted_index(&*statement.cast()),
        NodeTag::T_DropdbStmt => databases::record_drop(),
        _ => {}
    }
}

unsafe fn find_option(options: *mut pg_sys::List, name: &CStr) -> Option<*mut pg_sys::DefElem> {
    iter_pointers::<pg_sys::DefElem>(options).find(|&option| CStr::from_ptr((*option).defname) == name)
}

unsafe fn check_database_is_unused(name: *const std::ffi::c_char) {
    let database = pg_sys::get_database_oid(name, true);
    if database != Oid::INVALID && database != pg_sys::MyDatabaseId {
        peers::broadcast(&peers::PeerRequest::CheckDatabaseIsUnused { database: database.into() });
    }
}

unsafe fn route_temporary_table(name: *mut RangeVar, access_method: &mut *mut std::ffi::c_char) {
    let is_temporary = (*name).relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP
        || pg_sys::isTempNamespace(pg_sys::RangeVarGetCreationNamespace(name));
    if is_temporary && (access_method.is_null() || CStr::from_ptr(*access_method) == c"heap") {
        *access_method = LOCAL_ACCESS_METHOD.as_ptr().cast_mut();
    }
}

/// Returns the permanent user relation `name`, without locking it.
unsafe fn find_shared_relation(name: *const RangeVar) -> Option<Oid> {
    let flags = pg_sys::RVROption::RVR_MISSING_OK;
    let oid = pg_sys::RangeVarGetRelidExtended(name, pg_sys::NoLock as i32, flags, None, null_mut());
    (oid.to_u32() >= FIRST_USER_OID && !pg_sys::isAnyTempNamespace(pg_sys::get_rel_namespace(oid))).then_some(oid)
}

unsafe fn queue_for_relation(name: *mut RangeVar, wait_policy: WaitPolicy) {
    if let Some(oid) = find_shared_relation(name).filter(|&oid| !locks::is_created_object(oid.into())) {
        fence::lock_relation(oid, wait_policy);
    }
}

unsafe fn prepare_alter_table(statement: &pg_sys::AlterTableStmt) {
    if find_shared_relation(statement.relation).is_none() {
        return;
    }
    queue_for_relation(statement.relation, fence::get_wait_policy());
    let lock_mode = pg_sys::AlterTableGetLockLevel(statement.cmds);
    let oid = pg_sys::AlterTableLookupRelation(std::ptr::from_ref(statement).cast_mut(), lock_mode);
    let Some(relation) = OpenRelation::try_open(oid, pg_sys::NoLock) else { return };
    peers::acquire_locks(&locks::list_cluster_locks());
    for command in iter_pointers::<pg_sys::AlterTableCmd>(statement.cmds) {
        match (*command).subtype {
            AlterTableType::AT_AlterColumnType => force_rewrite(oid, &*command),
            AlterTableType::AT_AddColumn | AlterTableType::AT_DropColumn => check_row_type_is_unused(&relation),
            AlterTableType::AT_SetLogged | AlterTableType::AT_SetUnLogged => {
                for sequence in iter_oids(pg_sys::getOwnedSequences(oid)).chain([oid]) {
                    prepare_sequence_rewrite(sequence);
                }
            }
            _ => {}
        }
    }
}

/// A stored value of a composite type is text with one field per attribute.
unsafe fn check_row_type_is_unused(relation: &OpenRelation) {
    let row_type = relation.get_class().reltype;
    if row_type != Oid::INVALID {
        pg_sys::find_composite_type_dependencies(row_type, relation.0, std::ptr::null());
    }
}

/// A stored enum value is its label.
unsafe fn check_enum_rename(statement: &pg_sys::AlterEnumStmt) {
    if !statement.oldVal.is_null() {
        let type_oid = pg_sys::typenameTypeId(null_mut(), pg_sys::makeTypeNameFromNameList(statement.typeName));
        pg_sys::find_composite_type_dependencies(type_oid, null_mut(), pg_sys::format_type_be(type_oid));
    }
}

/// PostgreSQL skips the rewrite between binary-compatible types, such as `numeric(10,2)` and `numeric`, whose stored
/// forms differ. Wrapping the conversion in COALESCE hides that compatibility.
unsafe fn force_rewrite(table: Oid, command: &pg_sys::AlterTableCmd) {
    let (column_number, definition) =
        (pg_sys::get_attnum(table, command.name), &mut *command.def.cast::<pg_sys::ColumnDef>());
    let (mut old_type, mut old_modifier, mut collation) = (Oid::INVALID, 0, Oid::INVALID);
    let (mut new_type, mut new_modifier) = (Oid::INVALID, 0);
    let is_table =
        matches!(pg_sys::get_rel_relkind(table) as u8, pg_sys::RELKIND_RELATION | pg_sys::RELKIND_PARTITIONED_TABLE);
    if column_number <= 0 || !is_table {
        return;
    }
    pg_sys::get_atttypetypmodcoll(table, column_number, &mut old_type, &mut old_modifier, &mut collation);
    pg_sys::typenameTypeIdAndMod(null_mut(), definition.typeName, &mut new_type, &mut new_modifier);
    let get_column_type = |oid, modifier| ValueCodec::for_type(oid, modifier).get_column_type();
    let is_text = |oid| matches!(pg_sys::getBaseType(oid), pg_sys::TEXTOID | pg_sys::VARCHAROID);
    let has_same_form = get_column_type(old_type, old_modifier) == get_column_type(new_type, new_modifier)
        && (pg_sys::getBaseType(old_type) == pg_sys::getBaseType(new_type) || is_text(old_type) && is_text(new_type));
    let mut conversion = definition.raw_default;
    if has_same_form || (!conversion.is_null() && (*conversion).type_ == NodeTag::T_A_Const) {
        return;
    }
    if conversion.is_null() {
        let is_assignable =
            pg_sys::can_coerce_type(1, &old_type, &new_type, pg_sys::CoercionContext::COERCION_ASSIGNMENT);
        if !is_assignable || pg_sys::get_attgenerated(table, column_number) != 0 {
            return;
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

/// A table is keyed by its primary key, and only a build of that index moves the rows.
unsafe fn rebuild_promoted_index(statement: &pg_sys::AlterTableStmt) {
    let promotes_index = iter_pointers::<pg_sys::AlterTableCmd>(statement.cmds).any(|command| {
        let constraint = (*command).def.cast::<pg_sys::Constraint>();
        (*command).subtype == AlterTableType::AT_AddConstraint
            && (*constraint).contype == pg_sys::ConstrType::CONSTR_PRIMARY
            && !(*constraint).indexname.is_null()
    });
    if promotes_index && let Some(table_oid) = find_shared_relation(statement.relation) {
        pg_sys::CommandCounterIncrement();
        let table = OpenRelation::open(table_oid, pg_sys::NoLock);
        let (index, persistence) =
            (pg_sys::RelationGetPrimaryKeyIndex(table.0, true), table.get_class().relpersistence);
        drop(table);
        pg_sys::reindex_index(std::ptr::null(), index, false, persistence, &pg_sys::ReindexParams::default());
    }
}

unsafe fn prepare_alter_sequence(statement: &pg_sys::AlterSeqStmt) {
    if let Some(oid) = find_shared_relation(statement.sequence)
        && pg_sys::object_ownercheck(pg_sys::RelationRelationId, oid, pg_sys::GetUserId())
    {
        queue_for_relation(statement.sequence, fence::get_wait_policy());
        prepare_sequence_rewrite(oid);
    }
}
