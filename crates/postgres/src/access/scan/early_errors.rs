//! Handles the errors of expressions that are evaluated before the executor reaches them.

use std::ffi::{CStr, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use foldhash::HashSet;
use pgrx::pg_sys::{self, ErrorData, MemoryContext, Node, NodeTag, Oid};

use crate::access::executor;
use crate::pg::error::encode_sqlstate;
use crate::pg::ffi;
use crate::pg::input_functions::has_unstable_input;
use crate::pg::nodes::{calls_function, contains_node};
use crate::transaction::barrier::{SideEffect, prepare_side_effect};

/// It lives in the query's memory.
#[derive(Clone, Copy)]
pub struct PostponedError(*mut ErrorData);

impl PostponedError {
    pub unsafe fn raise_error(self) {
        pg_sys::ReThrowError(self.0);
    }
}

/// Returns whether `expression` calls a function that is volatile, or whose errors `postpone_error` cannot catch.
pub unsafe fn needs_row_order(expression: *mut Node) -> bool {
    pg_sys::contain_volatile_functions(expression) || contains_node(expression, |node| may_run_procedure(node))
}

/// Like `needs_row_order`, but accepts `postponed_calls`, and functions that return random values.
pub unsafe fn needs_input_order(expression: *mut Node, postponed_calls: &HashSet<*mut Node>) -> bool {
    unsafe fn is_ordered(function: Oid) -> bool {
        pg_sys::func_volatile(function) as u8 == pg_sys::PROVOLATILE_VOLATILE
            && ![pg_sys::F_GEN_RANDOM_UUID, pg_sys::F_RANDOM_, pg_sys::F_UUIDV4].contains(&function.to_u32())
    }
    contains_node(expression, |node| {
        !postponed_calls.contains(&node) && calls_function(node, is_ordered) || may_run_procedure(node)
    })
}

/// Returns whether `expression` reads a parameter that the plan sets, such as the output of an uncorrelated subquery.
pub unsafe fn has_executor_parameter(expression: *mut Node) -> bool {
    contains_node(expression, |node| {
        (*node).type_ == NodeTag::T_Param && (*node.cast::<pg_sys::Param>()).paramkind == pg_sys::ParamKind::PARAM_EXEC
    })
}

/// Returns whether `node` is of a kind that runs a user's code only through the functions that it names.
unsafe fn is_transparent_node(node: *mut Node) -> bool {
    use NodeTag::*;
    match (*node).type_ {
        // A user's aggregate has support functions, whatever its own language and volatility.
        T_Aggref => (*node.cast::<pg_sys::Aggref>()).aggfnoid.to_u32() < pg_sys::FirstGenbkiObjectId,
        T_WindowFunc => (*node.cast::<pg_sys::WindowFunc>()).winfnoid.to_u32() < pg_sys::FirstGenbkiObjectId,
        T_ArrayCoerceExpr
        | T_ArrayExpr
        | T_BoolExpr
        | T_BooleanTest
        | T_CaseExpr
        | T_CaseTestExpr
        | T_CaseWhen
        | T_CoalesceExpr
        | T_CoerceViaIO
        | T_CollateExpr
        | T_Const
        | T_ConvertRowtypeExpr
        | T_DistinctExpr
        | T_FieldSelect
        | T_FieldStore
        | T_FuncExpr
        | T_GroupingFunc
        | T_JsonBehavior
        | T_JsonConstructorExpr
        | T_JsonExpr
        | T_JsonIsPredicate
        | T_JsonValueExpr
        | T_List
        | T_MinMaxExpr
        | T_NamedArgExpr
        | T_NullIfExpr
        | T_NullTest
        | T_OpExpr
        | T_Param
        | T_RangeTblFunction
        | T_RelabelType
        | T_RowCompareExpr
        | T_RowExpr
        | T_SQLValueFunction
        | T_ScalarArrayOpExpr
        | T_SortGroupClause
        | T_SubPlan
        | T_SubscriptingRef
        | T_TargetEntry
        | T_Var
        | T_WindowFuncRunCondition => true,
        _ => false,
    }
}

/// Returns whether `node` may run the constraints of a domain without a `CoerceToDomain` node.
unsafe fn may_check_domain(node: *mut Node) -> bool {
    match (*node).type_ {
        NodeTag::T_CoerceViaIO | NodeTag::T_JsonExpr => has_unstable_input(pg_sys::exprType(node)),
        NodeTag::T_FuncExpr => {
            let call = &*node.cast::<pg_sys::FuncExpr>();
            let is_record = |argument: *mut Node| pg_sys::exprType(argument) == pg_sys::RECORDOID;
            [pg_sys::F_PG_INPUT_IS_VALID, pg_sys::F_PG_INPUT_ERROR_INFO].contains(&call.funcid.to_u32())
                || has_unstable_input(call.funcresulttype)
                // `jsonb_populate_record` takes the column types of an anonymous record from its argument.
                || call.funcresulttype == pg_sys::RECORDOID && ffi::iter_pointers(call.args).any(is_record)
        }
        NodeTag::T_RangeTblFunction => ffi::iter_oids((*node.cast::<pg_sys::RangeTblFunction>()).funccoltypes)
            .any(|type_oid| has_unstable_input(type_oid)),
        _ => false,
    }
}

unsafe fn may_run_procedure(node: *mut Node) -> bool {
    unsafe fn is_procedural(function: Oid) -> bool {
        let tuple = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::PROCOID as i32, function.into());
        let Some(row) = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_proc>(tuple).as_ref() else { return true };
        let language = CStr::from_ptr(pg_sys::get_language_name(row.prolang, false));
        pg_sys::ReleaseSysCache(tuple);
        language != c"internal" && language != c"c"
    }
    !is_transparent_node(node) || may_check_domain(node) || calls_function(node, is_procedural)
}

/// Runs `evaluate`, and returns its error for the caller to raise after the preceding rows. Nothing is rolled back, so the
/// nodes that failed must not run again, and an error inside a nested statement or function is raised at once.
pub unsafe fn postpone_error(query_context: MemoryContext, evaluate: impl FnOnce()) -> Option<PostponedError> {
    let _switch = ffi::ContextSwitch::new(pg_sys::CurrentMemoryContext);
    let panic = catch_unwind(AssertUnwindSafe(evaluate)).err()?;
    if executor::is_statement_error(&*panic) {
        pg_sys::MemoryContextSwitchTo(query_context);
        let error = pg_sys::CopyErrorData();
        let get_text = |text: *mut c_char| text.as_ref().map(|text| CStr::from_ptr(text));
        let mut lines =
            get_text((*error).context).unwrap_or_default().to_bytes().split_inclusive(|&byte| byte == b'\n').peekable();
        // The input functions of these types add a line without calling another function.
        lines.next_if(|line| line.starts_with(b"JSON data, "));
        // A duplicate is that of an earlier insert.
        if (*error).sqlerrcode != encode_sqlstate("23505")
            && lines.flatten().eq(get_text(pg_sys::GetErrorContextStack()).unwrap_or_default().to_bytes())
        {
            pg_sys::FlushErrorState();
            return Some(PostponedError(error));
        }
    }
    resume_unwind(panic)
}

/// Runs `evaluate` in a subtransaction, and returns `None` instead of an error that the statement has caused.
pub unsafe fn suppress_error<T>(evaluate: impl FnOnce() -> Option<T>) -> Option<T> {
    prepare_side_effect(SideEffect::Permanent);
    suppress_planner_error(evaluate)
}

/// Like `suppress_error`, but a speculation continues, because planning does not use storage.
pub unsafe fn suppress_planner_error<T>(evaluate: impl FnOnce() -> Option<T>) -> Option<T> {
    let (context, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
    pg_sys::BeginInternalSubTransaction(std::ptr::null());
    pg_sys::MemoryContextSwitchTo(context);
    let (mut value, mut fatal_error) = (None, None);
    match catch_unwind(AssertUnwindSafe(evaluate)) {
        Ok(result) => {
            value = result;
            // A release starts a new command, which is an error in parallel mode. `evaluate` has changed nothing.
            match pg_sys::IsInParallelMode() {
                true => pg_sys::RollbackAndReleaseCurrentSubTransaction(),
                false => pg_sys::ReleaseCurrentSubTransaction(),
            }
        }
        Err(panic) => {
            let Some(pg_sys::panic::CaughtError::PostgresError(_)) = panic.downcast_ref() else { resume_unwind(panic) };
            pg_sys::MemoryContextSwitchTo(context);
            fatal_error = (!executor::is_statement_error(&*panic)).then(|| PostponedError(pg_sys::CopyErrorData()));
            pg_sys::FlushErrorState();
            pg_sys::RollbackAndReleaseCurrentSubTransaction();
        }
    }
    pg_sys::MemoryContextSwitchTo(context);
    pg_sys::CurrentResourceOwner = owner;
    fatal_error.into_iter().for_each(|error| error.raise_error());
    value
}
