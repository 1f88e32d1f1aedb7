//! Reads the arguments of a refused statement, and compares them with those of a portal.

use std::ffi::{CString, c_int, c_void};
use std::panic::AssertUnwindSafe;

use bytes::{Buf, Bytes};
use pgrx::PgSqlErrorCode::{ERRCODE_DATA_EXCEPTION, ERRCODE_DATATYPE_MISMATCH, ERRCODE_PROTOCOL_VIOLATION};
use pgrx::PgTryBuilder;
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, ParamExternData, ParamListInfo};
use waterline_ipc::refused_statements::Arguments;

use crate::pg::ffi;

unsafe extern "C-unwind" {
    fn ParamsErrorCallback(argument: *mut c_void);
}

/// Gives the portal of a Bind message its arguments while PostgreSQL still plans the statement, so that they are known after an
/// error. Until `PortalStart` does the same, only the message's error context has them.
pub unsafe fn attach_bind_arguments() {
    let mut contexts = std::iter::successors(pg_sys::error_context_stack.as_ref(), |context| context.previous.as_ref());
    let bind_callback = ParamsErrorCallback as *const ();
    let context =
        contexts.find(|context| context.callback.is_some_and(|callback| callback as *const () == bind_callback));
    if let Some(data) = context.and_then(|context| context.arg.cast::<pg_sys::ParamsErrorCbData>().as_ref())
        && let Some(portal) = pg_sys::GetPortalByName(data.portalName).as_mut()
        && portal.status == pg_sys::PortalStatus::PORTAL_NEW
    {
        portal.portalParams = data.params;
    }
}

unsafe fn get_parameters<'a>(list: ParamListInfo) -> &'a mut [ParamExternData] {
    list.as_mut().map_or(&mut [], |list| list.params.as_mut_slice(list.numParams as usize))
}

/// Must run in a transaction that has not aborted. `list` may be null.
pub unsafe fn serialize_arguments(list: ParamListInfo) -> Arguments {
    if get_parameters(list).is_empty() {
        return Arguments::Unbound;
    }
    let mut bytes = vec![0_u8; pg_sys::EstimateParamListSpace(list)];
    pg_sys::SerializeParamList(list, &mut bytes.as_mut_ptr().cast());
    Arguments::Serialized(bytes.into())
}

/// A value of a Bind message, with whether its format is binary. `None` is NULL.
type BindValue<'a> = Option<(&'a [u8], bool)>;

/// Returns `None` if `message` is malformed.
fn parse_values(mut message: &[u8]) -> Option<Vec<BindValue<'_>>> {
    let format_count = message.try_get_u16().ok()?;
    let formats: Vec<_> = (0..format_count).map(|_| message.try_get_u16().ok()).collect::<Option<_>>()?;
    let value_count = message.try_get_u16().ok()?;
    let parse_value = |index| {
        let is_binary = formats.get(index).or(formats.first()) == Some(&1);
        let Ok(length) = usize::try_from(message.try_get_i32().ok()?) else { return Some(None) };
        Some(Some((message.split_off(..length)?, is_binary)))
    };
    (0..value_count.into()).map(parse_value).collect()
}

/// Returns the value of `$number` in `list`, if it is a string or a boolean.
pub unsafe fn get_bound_text(list: ParamListInfo, number: usize) -> Option<String> {
    let parameter = get_parameters(list).get(number.checked_sub(1)?).filter(|parameter| !parameter.isnull)?;
    match parameter.ptype {
        pg_sys::TEXTOID | pg_sys::VARCHAROID => String::from_utf8(ffi::get_varlena_bytes(parameter.value).into()).ok(),
        pg_sys::BOOLOID => Some((parameter.value.value() != 0).to_string()),
        _ => None,
    }
}

/// Like `get_bound_text`, for a refused statement.
pub unsafe fn get_refused_text(arguments: &Arguments, number: usize) -> Option<String> {
    match arguments {
        Arguments::Message(message) => {
            let (value, _) = (*parse_values(message)?.get(number.checked_sub(1)?)?)?;
            String::from_utf8(value.into()).ok()
        }
        Arguments::Serialized(bytes) => ffi::with_temporary_context(|| {
            get_bound_text(pg_sys::RestoreParamList(&mut bytes.as_ptr().cast_mut().cast()), number)
        }),
        Arguments::Unbound | Arguments::Unknown => None,
    }
}

/// Converts the values of a Bind message to the types of `list`, as PostgreSQL would have. Raises an error for an invalid one.
unsafe fn bind_values(message: &Bytes, list: ParamListInfo) -> Option<ParamListInfo> {
    let values = parse_values(message).filter(|values| values.len() == get_parameters(list).len())?;
    let bound_list = pg_sys::copyParamList(list);
    for (parameter, value) in get_parameters(bound_list).iter_mut().zip(values) {
        parameter.isnull = value.is_none();
        let Some((value, is_binary)) = value else { continue };
        // The constraints of a domain could run the session's code.
        let (base_type, mut function, mut io_type) = (pg_sys::getBaseType(parameter.ptype), 0.into(), 0.into());
        parameter.value = if is_binary {
            let buffer = pg_sys::makeStringInfo();
            pg_sys::appendBinaryStringInfo(buffer, value.as_ptr().cast(), value.len() as c_int);
            pg_sys::getTypeBinaryInputInfo(base_type, &mut function, &mut io_type);
            pg_sys::OidReceiveFunctionCall(function, buffer, io_type, -1)
        } else {
            let text = pg_sys::pstrdup(CString::new(value).ok()?.as_ptr());
            pg_sys::getTypeInputInfo(base_type, &mut function, &mut io_type);
            pg_sys::OidInputFunctionCall(function, pg_sys::pg_client_to_server(text, value.len() as c_int), io_type, -1)
        };
    }
    Some(bound_list)
}

/// Like `bind_values`, but returns `None` for an invalid value. The client may also have declared other types for the same text.
unsafe fn try_bind_values(message: &Bytes, list: ParamListInfo) -> Option<ParamListInfo> {
    // `ERRCODE_TO_CATEGORY` in `utils/elog.h`.
    const CLASS_MASK: isize = (1 << 12) - 1;
    let is_invalid_value = |code| {
        matches!(code, ERRCODE_PROTOCOL_VIOLATION | ERRCODE_DATATYPE_MISMATCH)
            || code as isize & CLASS_MASK == ERRCODE_DATA_EXCEPTION as isize
    };
    let handle_error = |error| match &error {
        CaughtError::PostgresError(report) if is_invalid_value(report.sql_error_code()) => None,
        _ => error.rethrow(),
    };
    PgTryBuilder::new(AssertUnwindSafe(|| bind_values(message, list))).catch_others(handle_error).execute()
}

/// Returns whether `list` has the values of `arguments`. Both must belong to the same text.
pub unsafe fn has_same_values(arguments: &Arguments, list: ParamListInfo) -> bool {
    match arguments {
        _ if get_parameters(list).is_empty() => true,
        Arguments::Unbound => true,
        Arguments::Message(message) => ffi::with_temporary_context(|| {
            try_bind_values(message, list).is_some_and(|bound| serialize_arguments(bound) == serialize_arguments(list))
        }),
        Arguments::Serialized(_) => *arguments == serialize_arguments(list),
        Arguments::Unknown => false,
    }
}
