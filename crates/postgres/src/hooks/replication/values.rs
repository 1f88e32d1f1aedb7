//! Converts stored values to the columns of pgoutput's tuples.

use bytes::{BufMut, Bytes};
use pgrx::pg_sys::{self, Datum, Oid};
use waterline_types::{RowReader, Value};

use super::wire::{convert_text, put_counted_bytes};
use crate::access::published::description::StoredColumn;
use crate::pg::codec::text_form::TextForm;
use crate::pg::codec::{ValueCodec, ValueMemory};
use crate::pg::error::OrRaise;
use crate::pg::ffi::{allocate_zeroed, get_varlena_bytes};
use crate::transaction::catalog::{FIRST_USER_OID, find_cached_row, get_form};

/// Their stored text is their output under any settings.
const VERBATIM_TYPES: [Oid; 5] =
    [pg_sys::TEXTOID, pg_sys::VARCHAROID, pg_sys::BPCHAROID, pg_sys::JSONOID, pg_sys::JSONBOID];

enum Format {
    StoredText,
    /// Its values are stored as text, which is sent as it is if the type has since been changed or dropped.
    UserDefined(Oid),
    Text(*mut pg_sys::FmgrInfo),
    Binary(*mut pg_sys::FmgrInfo),
}

pub struct ColumnOutput {
    codec: Option<ValueCodec>,
    format: Format,
    missing_value: Bytes,
}

unsafe fn select_format(type_oid: Oid, is_binary: bool) -> Format {
    if type_oid.to_u32() >= FIRST_USER_OID {
        return Format::UserDefined(type_oid);
    }
    let load_function = |oid| {
        let function = allocate_zeroed();
        pg_sys::fmgr_info(oid, function);
        function
    };
    let row = find_cached_row(pg_sys::SysCacheIdentifier::TYPEOID, type_oid);
    let definition: &pg_sys::FormData_pg_type = get_form(row.expect("the type is built in"));
    match () {
        () if is_binary && definition.typsend != Oid::INVALID => Format::Binary(load_function(definition.typsend)),
        () if VERBATIM_TYPES.contains(&type_oid) => Format::StoredText,
        () => Format::Text(load_function(definition.typoutput)),
    }
}

fn get_value_bytes(value: Value<'_>) -> &[u8] {
    match value {
        Value::Bytes(bytes) | Value::Exceptional(bytes) => bytes,
        Value::Null | Value::Int(_) | Value::WideInt(_) => &[],
    }
}

impl ColumnOutput {
    /// The result needs the current memory context.
    pub unsafe fn new(StoredColumn { base_type, missing_value }: StoredColumn, is_binary: bool) -> Self {
        let builtin_type = base_type.filter(|&(oid, _)| oid < FIRST_USER_OID);
        Self {
            codec: builtin_type.map(|(oid, modifier)| ValueCodec::for_type(oid.into(), modifier)),
            format: base_type.map_or(Format::StoredText, |(oid, _)| select_format(oid.into(), is_binary)),
            missing_value,
        }
    }

    pub fn get_missing_value(&self) -> Value<'_> {
        RowReader::new(&self.missing_value).next().map_or(Value::Null, OrRaise::or_raise)
    }

    /// Returns `value` in the current memory context. Its type must be built in.
    #[inline]
    pub unsafe fn decode_value(&self, value: Value<'_>) -> Option<Datum> {
        let next_byte = pg_sys::palloc(get_value_bytes(value).len() + 2 * ValueCodec::MAX_EXPANSION_BYTES).cast();
        let mut memory = ValueMemory { next_byte, get_context: &mut || pg_sys::CurrentMemoryContext };
        self.codec.as_ref().expect("the type is built in").decode(value, &mut memory)
    }

    #[inline]
    pub unsafe fn put_value(&self, message: &mut Vec<u8>, value: Value<'_>) {
        let decode_value = || self.decode_value(value).expect("the value is not null");
        let (kind, bytes) = match (&self.format, value) {
            (_, Value::Null) => return message.put_u8(b'n'),
            (Format::UserDefined(type_oid), _) => {
                // A zero byte separates the text from an exceptional value's image.
                let text = get_value_bytes(value).split(|&byte| byte == 0).next().unwrap_or_default();
                let output = find_cached_row(pg_sys::SysCacheIdentifier::TYPEOID, *type_oid)
                    .and_then(|_| TextForm::for_type(*type_oid).convert_to_output(text));
                (b't', convert_text(output.unwrap_or(text)))
            }
            (Format::StoredText, _) => (b't', convert_text(get_value_bytes(value))),
            (Format::Text(function), _) => {
                let text = std::ffi::CStr::from_ptr(pg_sys::OutputFunctionCall(*function, decode_value()));
                (b't', convert_text(text.to_bytes()))
            }
            (Format::Binary(function), _) => {
                (b'b', get_varlena_bytes(pg_sys::SendFunctionCall(*function, decode_value()).into()))
            }
        };
        message.put_u8(kind);
        put_counted_bytes(message, bytes);
    }
}
