//! Converts stored values to the columns of pgoutput's tuples.

use std::borrow::Cow;

use bytes::{BufMut, Bytes};
use pgrx::pg_sys::{self, Datum, Oid};
use waterline_types::{RowReader, Value};

use super::nested_text::replace_values;
use super::wire::{convert_text, put_counted_bytes};
use crate::access::published::description::StoredColumn;
use crate::access::published::object_names::{ValueTexts, format_with_search_path};
use crate::access::published::type_structure::TypeStructure;
use crate::pg::codec::ValueCodec;
use crate::pg::codec::text_form::TextForm;
use crate::pg::error::OrRaise;
use crate::pg::ffi::{allocate_zeroed, get_varlena_bytes, iter_oids};
use crate::transaction::catalog::{FIRST_USER_OID, find_cached_row, get_form, to_string};

/// Their stored text is their output under any settings.
const VERBATIM_TYPES: [Oid; 5] =
    [pg_sys::TEXTOID, pg_sys::VARCHAROID, pg_sys::BPCHAROID, pg_sys::JSONOID, pg_sys::JSONBOID];

enum Format {
    StoredText,
    /// Its values are stored as text, which is sent as it is if the type has since been changed or dropped.
    UserDefined(Oid),
    Text(Oid, *mut pg_sys::FmgrInfo),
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
        () => Format::Text(type_oid, load_function(definition.typoutput)),
    }
}

fn get_value_bytes(value: Value<'_>) -> &[u8] {
    match value {
        Value::Bytes(bytes) | Value::Exceptional(bytes) => bytes,
        Value::Null | Value::Int(_) | Value::WideInt(_) => &[],
    }
}

/// A zero byte separates the text from an exceptional value's image.
fn get_stored_text(value: Value<'_>) -> &[u8] {
    get_value_bytes(value).split(|&byte| byte == 0).next().unwrap_or_default()
}

/// Formats the parts of `recorded_text` that are no names under the reader's settings.
unsafe fn apply_reader_settings(type_oid: Oid, recorded_text: &[u8]) -> Vec<u8> {
    replace_values(recorded_text, &TypeStructure::for_type(type_oid, None), &mut |part, text| {
        let &TypeStructure::Plain(part_type) = part else { return text.to_vec() };
        let text_form = TextForm::for_type(part_type);
        text_form.parse_if_unchanged(text).map_or(text, |datum| text_form.format_output(datum)).to_vec()
    })
}

/// Returns one of `texts` if DDL has since changed the output of `datum`, which is `None` if its type has changed.
#[inline]
unsafe fn select_recorded_text<'a>(
    type_oid: Oid,
    datum: Option<Datum>,
    texts: Option<ValueTexts<'a>>,
) -> Option<Cow<'a, [u8]>> {
    let texts = texts
        .filter(|texts| datum.is_none_or(|datum| format_with_search_path(type_oid, datum, c"") != texts.qualified))?;
    // The path of the role `waterline` begins with the extension's own schema.
    let mut schemas = iter_oids(pg_sys::fetch_search_path(false)).map(|oid| to_string(pg_sys::get_namespace_name(oid)));
    let is_public_first = schemas.find(|name| name != "waterline").is_some_and(|name| name == "public");
    let text = if is_public_first { texts.public } else { texts.qualified };
    Some(if datum.is_some() { apply_reader_settings(type_oid, text).into() } else { text.into() })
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
        self.codec.as_ref().expect("the type is built in").decode_in_current_context(value)
    }

    /// Returns the type if its output function is used.
    pub fn get_output_type(&self) -> Option<Oid> {
        match self.format {
            Format::UserDefined(type_oid) | Format::Text(type_oid, _) => Some(type_oid),
            Format::StoredText | Format::Binary(_) => None,
        }
    }

    /// Returns the canonical text of `value`, which has OIDs instead of names, or `None` for a null.
    pub unsafe fn format_stored_text(&self, value: Value<'_>) -> Option<Vec<u8>> {
        match (&self.format, value) {
            (_, Value::Null) => None,
            (Format::Text(oid, _), _) => {
                Some(TextForm::for_type(*oid).with_text(self.decode_value(value)?, <[u8]>::to_vec))
            }
            _ => Some(get_stored_text(value).to_vec()),
        }
    }

    /// `texts` are those that the writer has recorded, if the value names objects.
    #[inline]
    pub unsafe fn put_value(&self, message: &mut Vec<u8>, value: Value<'_>, texts: Option<ValueTexts<'_>>) {
        let decode_value = || self.decode_value(value).expect("the value is not null");
        let recorded_text;
        let (kind, bytes) = match (&self.format, value) {
            (_, Value::Null) => return message.put_u8(b'n'),
            (Format::UserDefined(type_oid), _) => {
                let text = get_stored_text(value);
                let datum = find_cached_row(pg_sys::SysCacheIdentifier::TYPEOID, *type_oid)
                    .and_then(|_| TextForm::for_type(*type_oid).parse_if_unchanged(text));
                recorded_text = select_recorded_text(*type_oid, datum, texts);
                let output = recorded_text
                    .as_deref()
                    .or_else(|| datum.map(|datum| TextForm::for_type(*type_oid).format_output(datum)));
                (b't', convert_text(output.unwrap_or(text)))
            }
            (Format::StoredText, _) => (b't', convert_text(get_value_bytes(value))),
            (Format::Text(type_oid, function), _) => {
                let datum = decode_value();
                let format_output =
                    || std::ffi::CStr::from_ptr(pg_sys::OutputFunctionCall(*function, datum)).to_bytes();
                recorded_text = select_recorded_text(*type_oid, Some(datum), texts);
                (b't', convert_text(recorded_text.as_deref().unwrap_or_else(format_output)))
            }
            (Format::Binary(function), _) => {
                (b'b', get_varlena_bytes(pg_sys::SendFunctionCall(*function, decode_value()).into()))
            }
        };
        message.put_u8(kind);
        put_counted_bytes(message, bytes);
    }
}
