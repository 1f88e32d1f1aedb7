//! Records the names that values such as a `regclass` have at the moment of their change. Only their OIDs are stored.
//!
//! In the change list, the row of such a table is followed by three more values for each of them: its stored position and
//! the two texts of [`ValueTexts`]. A reader that does not know them reads only the table's columns.

use std::ffi::CStr;

use pgrx::pg_sys::{self, Datum, Oid, Relation};
use waterline_types::Value;

use super::type_structure::TypeStructure;
use crate::pg::codec::ValueCodec;
use crate::pg::codec::text_form::TextForm;
use crate::pg::ffi::{get_attributes, with_temporary_context};

pub struct NamingColumn {
    position: usize,
    base_type: Oid,
    codec: ValueCodec,
}

/// The output of a value at the moment of its change. The writer does not know the reader's `search_path`.
#[derive(Clone, Copy)]
pub struct ValueTexts<'a> {
    /// Under an empty `search_path`.
    pub qualified: &'a [u8],
    /// Under the `search_path` `public`.
    pub public: &'a [u8],
}

pub(super) unsafe fn list_naming_columns(table: Relation) -> Vec<NamingColumn> {
    let attributes = get_attributes((*table).rd_att).iter().enumerate();
    let attributes = attributes.filter(|(_, attribute)| {
        !attribute.attisdropped && TypeStructure::for_type(attribute.atttypid, None).has_names()
    });
    let columns = attributes.map(|(position, attribute)| NamingColumn {
        position,
        base_type: pg_sys::getBaseType(attribute.atttypid),
        codec: ValueCodec::for_type(attribute.atttypid, attribute.atttypmod),
    });
    columns.collect()
}

pub unsafe fn with_search_path<T>(search_path: &CStr, operation: impl FnOnce() -> T) -> T {
    // After an error, the end of the transaction or subtransaction restores the setting.
    let nesting_level = pg_sys::NewGUCNestLevel();
    let (context, source) = (pg_sys::GucContext::PGC_USERSET, pg_sys::GucSource::PGC_S_SESSION);
    let action = pg_sys::GucAction::GUC_ACTION_SAVE;
    pg_sys::set_config_option(c"search_path".as_ptr(), search_path.as_ptr(), context, source, action, true, 0, false);
    let result = operation();
    pg_sys::AtEOXact_GUC(true, nesting_level);
    result
}

/// Returns the output of `datum` under `search_path` and otherwise fixed settings, in the current memory context.
pub unsafe fn format_with_search_path<'a>(type_oid: Oid, datum: Datum, search_path: &CStr) -> &'a [u8] {
    with_search_path(search_path, || TextForm::for_type(type_oid).format_with_names(datum))
}

/// Appends the entry of the column at `position`. `format_text` gets each `search_path` of [`ValueTexts`].
pub fn append_texts<T: AsRef<[u8]>>(row: &mut Vec<u8>, position: usize, format_text: impl FnMut(&'static CStr) -> T) {
    Value::Int(position as i64).encode(row);
    [c"", c"public"].map(format_text).iter().for_each(|text| Value::Bytes(text.as_ref()).encode(row));
}

/// Returns the row of `values`, which has every column of the table, followed by the texts of `columns`.
pub(super) unsafe fn encode_row_with_names(columns: &[NamingColumn], values: &[Value<'_>]) -> Vec<u8> {
    let mut row = Vec::new();
    values.iter().for_each(|value| value.encode(&mut row));
    with_temporary_context(|| {
        for column in columns {
            let Some(datum) = column.codec.decode_in_current_context(values[column.position]) else { continue };
            append_texts(&mut row, column.position, |path| format_with_search_path(column.base_type, datum, path));
        }
    });
    row
}

/// `appended_values` are those that follow the table's columns.
#[inline]
pub fn find_texts<'a>(appended_values: &[Value<'a>], position: usize) -> Option<ValueTexts<'a>> {
    appended_values.chunks(3).find_map(|entry| match *entry {
        [Value::Int(index), Value::Bytes(qualified), Value::Bytes(public)] if index == position as i64 => {
            Some(ValueTexts { qualified, public })
        }
        _ => None,
    })
}
