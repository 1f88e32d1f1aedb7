//! The expressions that have one value for a whole execution: constants, `$1`, `now()`, `current_setting(...)` and the like.
//!
//! PostgreSQL evaluates them, so they may call any function that is not volatile. The query server gets literals.

use std::collections::HashMap;
use std::ffi::{c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, List, Node, NodeTag, Oid};

use super::Result;
use super::allowlist::{copy_text, format_type};
use crate::access::executor::is_statement_error;
use crate::pg::ffi;

/// Encloses the index of a parameter in a template. No identifier contains it.
const DELIMITER: char = '\0';
const FAILED_CONSTANT_REASON: &str = "a constant expression raised an error";

pub fn format_placeholder(index: usize) -> String {
    format!("{DELIMITER}{index}{DELIMITER}")
}

pub fn replace_placeholders(template: &str, mut get_text: impl FnMut(usize) -> String) -> String {
    let convert_part = |(position, part): (usize, &str)| match position % 2 {
        0 => part.to_owned(),
        _ => get_text(part.parse().expect("a placeholder is an index")),
    };
    template.split(DELIMITER).enumerate().map(convert_part).collect()
}

/// Returns `template` with new indexes, and those of `parameters` that it uses.
pub unsafe fn remove_unused(template: &str, parameters: &[*mut Node]) -> (String, *mut List) {
    let (mut used_parameters, mut new_indexes) = (std::ptr::null_mut(), HashMap::new());
    let template = replace_placeholders(template, |index| {
        format_placeholder(*new_indexes.entry(parameters[index]).or_insert_with(|| {
            used_parameters = pg_sys::lappend(used_parameters, parameters[index].cast());
            (*used_parameters).length as usize - 1
        }))
    });
    (template, used_parameters)
}

/// Returns whether two templates are the same SQL for some values of `parameters`.
pub unsafe fn may_be_equal(left: &str, right: &str, parameters: &[*mut Node]) -> bool {
    let get_literal =
        |part: &str| format_constant(parameters[part.parse::<usize>().expect("a placeholder is an index")]);
    let may_match = |(position, (left, right)): (usize, (&str, &str))| match position % 2 {
        0 => left == right,
        _ => get_literal(left).zip(get_literal(right)).is_none_or(|(left, right)| left == right),
    };
    left.matches(DELIMITER).count() == right.matches(DELIMITER).count()
        && left.split(DELIMITER).zip(right.split(DELIMITER)).enumerate().all(may_match)
}

/// `node` must not call a volatile function.
pub unsafe fn is_parameter(node: *mut Node) -> bool {
    !depends_on_row(node, std::ptr::null_mut())
}

/// `binder` is the enclosing node that gives a `CaseTestExpr` its value, or null.
#[pg_guard]
unsafe extern "C-unwind" fn depends_on_row(node: *mut Node, binder: *mut c_void) -> bool {
    use NodeTag::*;
    let binder = match node.as_ref().map(|node| node.type_) {
        None => return false,
        Some(T_Var | T_Aggref | T_GroupingFunc | T_WindowFunc | T_SubLink | T_CurrentOfExpr) => return true,
        Some(T_Param) => return (*node.cast::<pg_sys::Param>()).paramkind != pg_sys::ParamKind::PARAM_EXTERN,
        Some(T_CaseTestExpr) => return binder.is_null(),
        Some(T_CaseExpr) if !(*node.cast::<pg_sys::CaseExpr>()).arg.is_null() => node.cast(),
        Some(T_ArrayCoerceExpr) => node.cast(),
        Some(_) => binder,
    };
    pg_sys::expression_tree_walker(node, Some(depends_on_row), binder)
}

/// Returns the literal of a constant, for EXPLAIN.
pub unsafe fn format_constant(node: *mut Node) -> Option<String> {
    let constant = ((*node).type_ == NodeTag::T_Const).then(|| &*node.cast::<pg_sys::Const>())?;
    format_value((!constant.constisnull).then_some(constant.constvalue), constant.consttype).ok()
}

/// Returns the literal of each of `parameters`. That of an array is the list of its elements.
pub unsafe fn evaluate_parameters(parameters: *mut List, node: &mut pg_sys::PlanState) -> Result<Vec<String>> {
    let evaluate_parameter = |parameter: *mut pg_sys::Expr| {
        let state = pg_sys::ExecPrepareExpr(parameter, node.state);
        format_value(evaluate_expression(state, node.ps_ExprContext), pg_sys::exprType(parameter.cast()))
    };
    let evaluate_all = || ffi::iter_pointers(parameters).map(evaluate_parameter).collect();
    if ffi::iter_pointers::<Node>(parameters).all(|node| matches!((*node).type_, NodeTag::T_Const | NodeTag::T_Param)) {
        return evaluate_all();
    }
    // The local plan may never reach the expression that fails.
    try_in_subtransaction(evaluate_all).unwrap_or_else(|| Err(FAILED_CONSTANT_REASON.to_owned()))
}

/// Returns the states of `outputs`. Their constants are folded, even in a branch that the local plan has removed.
pub unsafe fn prepare_outputs(outputs: *mut List, executor: *mut pg_sys::EState) -> Result<*mut List> {
    let prepare_all = || pg_sys::ExecPrepareExprList(outputs, executor);
    if ffi::iter_pointers::<Node>(outputs).all(|node| matches!((*node).type_, NodeTag::T_Const | NodeTag::T_Var)) {
        return Ok(prepare_all());
    }
    try_in_subtransaction(prepare_all).ok_or_else(|| FAILED_CONSTANT_REASON.to_owned())
}

/// `ExecEvalExprSwitchContext`.
pub unsafe fn evaluate_expression(state: *mut pg_sys::ExprState, context: *mut pg_sys::ExprContext) -> Option<Datum> {
    let _switch = ffi::ContextSwitch::new((*context).ecxt_per_tuple_memory);
    let (evaluate, mut is_null) = ((*state).evalfunc.expect("the expression is ready"), false);
    let value = ffi::call_guarded!(evaluate(state, context, &raw mut is_null));
    (!is_null).then_some(value)
}

/// Returns `None` if `function` raises an error of the statement. Cancellations and similar errors propagate.
unsafe fn try_in_subtransaction<T>(function: impl FnOnce() -> T) -> Option<T> {
    let (context, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
    pg_sys::BeginInternalSubTransaction(std::ptr::null());
    pg_sys::CurrentMemoryContext = context;
    let result = catch_unwind(AssertUnwindSafe(function));
    pg_sys::CurrentMemoryContext = context;
    let end_subtransaction = |end: unsafe fn()| {
        end();
        (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner) = (context, owner);
    };
    let error = match result {
        Ok(value) => {
            end_subtransaction(pg_sys::ReleaseCurrentSubTransaction);
            return Some(value);
        }
        Err(error) => error,
    };
    if !matches!(error.downcast_ref(), Some(pg_sys::panic::CaughtError::PostgresError(_))) {
        end_subtransaction(pg_sys::RollbackAndReleaseCurrentSubTransaction);
        resume_unwind(error);
    }
    let propagated_error = (!is_statement_error(&*error)).then(|| pg_sys::CopyErrorData());
    pg_sys::FlushErrorState();
    end_subtransaction(pg_sys::RollbackAndReleaseCurrentSubTransaction);
    if let Some(error) = propagated_error {
        pg_sys::ReThrowError(error);
    }
    None
}

unsafe fn format_value(value: Option<Datum>, type_oid: Oid) -> Result<String> {
    let element_type = pg_sys::get_base_element_type(type_oid);
    if element_type == Oid::INVALID {
        return Ok(format_literal(value, type_oid));
    }
    let literals: Option<Vec<_>> = value.map(|array| {
        ffi::with_array_elements(array, |_, elements| {
            elements.map(|value| format_literal(value, element_type)).collect()
        })
    });
    Ok(literals.filter(|literals| !literals.is_empty()).ok_or("an array is NULL or empty")?.join(", "))
}

unsafe fn format_literal(value: Option<Datum>, type_oid: Oid) -> String {
    let literal = value.map_or("NULL".to_owned(), |value| {
        let (mut function, mut is_varlena) = (Oid::INVALID, false);
        pg_sys::getTypeOutputInfo(type_oid, &mut function, &mut is_varlena);
        let _styles = OutputStyles::set_defaults();
        format!("'{}'", copy_text(pg_sys::OidOutputFunctionCall(function, value)).replace('\'', "''"))
    });
    match pg_sys::getBaseType(type_oid) {
        pg_sys::NAMEOID | pg_sys::UNKNOWNOID => format!("{literal}::text"),
        base_type if pg_sys::type_is_enum(base_type) => literal,
        base_type => format!("{literal}::{}", format_type(base_type, -1)),
    }
}

/// Returns whether output functions format values as a query server does.
pub unsafe fn has_default_styles() -> bool {
    let previous = OutputStyles::set_defaults();
    let [styles @ .., (_, extra_digit_count)] = previous.0;
    // Every positive count selects the shortest exact text.
    extra_digit_count > 0 && styles.into_iter().all(|(variable, value)| variable.read() == value)
}

/// The previous values of the variables that output functions read. Dropping it restores them.
struct OutputStyles([(*mut c_int, c_int); 4]);

impl OutputStyles {
    unsafe fn set_defaults() -> Self {
        const BYTEA_OUTPUT_HEX: c_int = 1;
        unsafe extern "C" {
            static mut bytea_output: c_int;
            static mut extra_float_digits: c_int;
        }
        let defaults = [
            (&raw mut pg_sys::DateStyle, pg_sys::USE_ISO_DATES as c_int),
            (&raw mut pg_sys::IntervalStyle, pg_sys::INTSTYLE_POSTGRES as c_int),
            (&raw mut bytea_output, BYTEA_OUTPUT_HEX),
            (&raw mut extra_float_digits, 1),
        ];
        Self(defaults.map(|(variable, value)| (variable, variable.replace(value))))
    }
}

impl Drop for OutputStyles {
    fn drop(&mut self) {
        // SAFETY: the pointers are to global variables, which only the backend's thread uses.
        self.0.into_iter().for_each(|(variable, value)| unsafe { variable.write(value) });
    }
}
