//! Routes identity columns through `nextval`.
//!
//! PostgreSQL evaluates their `NextValueExpr` without the function manager. The planner hook replaces that node in
//! queries. COPY plans its defaults without the hook, so a COPY that needs them is started here.

use std::ffi::{c_char, c_void};
use std::ptr::null_mut;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, CoercionForm, Node, NodeTag, Oid};

use crate::pg::error::Report;
use crate::pg::ffi::{get_attributes, iter_integers, iter_pointers};
use crate::pg::nodes::contains_node;
use crate::transaction::catalog::OpenRelation;

/// Marks a call of `nextval` for an identity column, which needs no privilege on the sequence. SQL text cannot
/// produce this form for `nextval`.
const IDENTITY_CALL_FORM: CoercionForm::Type = CoercionForm::COERCE_SQL_SYNTAX;

unsafe extern "C" {
    fn waterline_get_copy_defaults(state: pg_sys::CopyFromState) -> *mut *mut pg_sys::ExprState;
}

pub unsafe fn is_identity_call(call: pg_sys::FunctionCallInfo) -> bool {
    let expression = (*(*call).flinfo).fn_expr;
    pgrx::is_a(expression, NodeTag::T_FuncExpr)
        && (*expression.cast::<pg_sys::FuncExpr>()).funcformat == IDENTITY_CALL_FORM
}

unsafe fn build_call(function: u32, result_type: Oid, argument: *mut c_void, form: CoercionForm::Type) -> *mut Node {
    let arguments = pg_sys::lappend(null_mut(), argument);
    pg_sys::makeFuncExpr(function.into(), result_type, arguments, Oid::INVALID, Oid::INVALID, form).cast()
}

#[pg_guard]
pub unsafe extern "C-unwind" fn replace_next_value(node: *mut Node, context: *mut c_void) -> *mut Node {
    if !has_next_value(node) {
        return node;
    }
    match (*node).type_ {
        NodeTag::T_Query => pg_sys::query_tree_mutator_impl(node.cast(), Some(replace_next_value), context, 0).cast(),
        NodeTag::T_NextValueExpr => {
            let pg_sys::NextValueExpr { seqid, typeId, .. } = *node.cast();
            let sequence = pg_sys::makeConst(pg_sys::REGCLASSOID, -1, Oid::INVALID, 4, seqid.into(), false, true);
            let call = build_call(pg_sys::F_NEXTVAL, pg_sys::INT8OID, sequence.cast(), IDENTITY_CALL_FORM);
            // `equal` ignores the form. An explicit call has no input collation, so the two are never merged.
            (*call.cast::<pg_sys::FuncExpr>()).inputcollid = pg_sys::C_COLLATION_OID;
            match typeId {
                pg_sys::INT2OID => {
                    build_call(pg_sys::F_INT2_INT8, typeId, call.cast(), CoercionForm::COERCE_IMPLICIT_CAST)
                }
                pg_sys::INT4OID => {
                    build_call(pg_sys::F_INT4_INT8, typeId, call.cast(), CoercionForm::COERCE_IMPLICIT_CAST)
                }
                _ => call,
            }
        }
        _ => pg_sys::expression_tree_mutator_impl(node, Some(replace_next_value), context),
    }
}

unsafe fn has_next_value(node: *mut Node) -> bool {
    contains_node(node, |node| (*node).type_ == NodeTag::T_NextValueExpr)
}

/// Returns `query`, or a version in which identity columns call `nextval`, and that shares its other subtrees.
pub unsafe fn replace_identity_values(query: *mut pg_sys::Query) -> *mut pg_sys::Query {
    let may_write = (*query).commandType != pg_sys::CmdType::CMD_SELECT || (*query).hasModifyingCTE;
    if may_write { replace_next_value(query.cast(), null_mut()).cast() } else { query }
}

/// Runs a COPY FROM into a table with identity columns. Returns false for any other statement.
pub unsafe fn run_copy(
    plan: *mut pg_sys::PlannedStmt,
    source: *const c_char,
    environment: *mut pg_sys::QueryEnvironment,
    completion: *mut pg_sys::QueryCompletion,
) -> bool {
    let statement = (*plan).utilityStmt.cast::<pg_sys::CopyStmt>();
    if !pgrx::is_a(statement.cast(), NodeTag::T_CopyStmt) || !(*statement).is_from {
        return false;
    }
    // Analysis changes the tree in place, and `plan` may be cached.
    let statement = &*pg_sys::copyObjectImpl(statement.cast()).cast::<pg_sys::CopyStmt>();
    let table = OpenRelation(pg_sys::table_openrv(statement.relation, pg_sys::RowExclusiveLock as i32));
    let has_identity = get_attributes((*table.0).rd_att).iter().any(|column| column.attidentity != 0);
    let has_row_security = pg_sys::check_enable_rls((*table.0).rd_id, Oid::INVALID, true)
        == pg_sys::CheckEnableRlsResult::RLS_ENABLED as i32;
    // PostgreSQL refuses COPY FROM under row security.
    if !has_identity || has_row_security {
        return false;
    }
    if !(*table.0).rd_islocaltemp {
        pg_sys::PreventCommandIfReadOnly(c"COPY FROM".as_ptr());
    }
    check_file_privilege(statement);
    let parser = pg_sys::make_parsestate(null_mut());
    ((*parser).p_sourcetext, (*parser).p_queryEnv) = (source, environment);
    let item = pg_sys::addRangeTableEntryForRelation(
        parser,
        table.0,
        pg_sys::RowExclusiveLock as i32,
        null_mut(),
        false,
        false,
    );
    let permissions = &mut *(*item).p_perminfo;
    permissions.requiredPerms = pg_sys::ACL_INSERT.into();
    let columns = pg_sys::CopyGetAttnums((*table.0).rd_att, table.0, statement.attlist);
    for number in iter_integers(columns) {
        let member = number - pg_sys::FirstLowInvalidHeapAttributeNumber;
        permissions.insertedCols = pg_sys::bms_add_member(permissions.insertedCols, member);
    }
    let filter = transform_filter(parser, item, &table, statement.whereClause);
    pg_sys::ExecCheckPermissions((*parser).p_rtable, (*parser).p_rteperminfos, true);
    let pg_sys::CopyStmt { filename, is_program, attlist, options, .. } = *statement;
    let copy = pg_sys::BeginCopyFrom(parser, table.0, filter, filename, is_program, None, attlist, options);
    replace_copy_defaults(copy, table.0);
    let row_count = pg_sys::CopyFrom(copy);
    pg_sys::EndCopyFrom(copy);
    if !completion.is_null() {
        *completion = pg_sys::QueryCompletion { commandTag: pg_sys::CommandTag::CMDTAG_COPY, nprocessed: row_count };
    }
    pg_sys::CommandCounterIncrement();
    true
}

pub unsafe fn replace_copy_defaults(copy: pg_sys::CopyFromState, table: pg_sys::Relation) {
    // PostgreSQL leaves the default of a dropped column uninitialized.
    for column in get_attributes((*table).rd_att).iter().filter(|column| !column.attisdropped) {
        let default = &mut *waterline_get_copy_defaults(copy).add(column.attnum as usize - 1);
        if !default.is_null() && has_next_value((**default).expr.cast()) {
            *default = pg_sys::ExecInitExpr(replace_next_value((**default).expr.cast(), null_mut()).cast(), null_mut());
        }
    }
}

unsafe fn check_file_privilege(statement: &pg_sys::CopyStmt) {
    let role = if statement.is_program { c"pg_execute_server_program" } else { c"pg_read_server_files" };
    if !statement.filename.is_null()
        && !pg_sys::has_privs_of_role(pg_sys::GetUserId(), pg_sys::get_role_oid(role.as_ptr(), false))
    {
        Report::new("42501", format!("permission denied: this COPY needs the privileges of {role:?}")).raise();
    }
}

/// Returns the WHERE clause as a list of conditions.
unsafe fn transform_filter(
    parser: *mut pg_sys::ParseState,
    item: *mut pg_sys::ParseNamespaceItem,
    table: &OpenRelation,
    clause: *mut Node,
) -> *mut Node {
    if clause.is_null() {
        return clause;
    }
    pg_sys::addNSItemToQuery(parser, item, false, true, true);
    let filter = pg_sys::transformExpr(parser, clause, pg_sys::ParseExprKind::EXPR_KIND_COPY_WHERE);
    let filter = pg_sys::coerce_to_boolean(parser, filter, c"WHERE".as_ptr());
    pg_sys::assign_expr_collations(parser, filter);
    let attributes = get_attributes((*table.0).rd_att);
    let is_generated = |number: i16| match number {
        ..0 => i32::from(number) != pg_sys::TableOidAttributeNumber,
        0 => attributes.iter().any(|column| column.attgenerated != 0),
        _ => attributes[number as usize - 1].attgenerated != 0,
    };
    if iter_pointers::<pg_sys::Var>(pg_sys::pull_var_clause(filter, 0)).any(|column| is_generated((*column).varattno)) {
        Report::new("42P10", "generated and system columns are not supported in COPY FROM WHERE conditions").raise();
    }
    let filter = pg_sys::canonicalize_qual(pg_sys::eval_const_expressions(null_mut(), filter).cast(), false);
    pg_sys::make_ands_implicit(filter).cast()
}
