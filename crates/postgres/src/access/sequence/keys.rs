//! Decides which duplicate checks must precede the next value of a sequence with CACHE 1.
//!
//! The check of a key can wait for another writer of that key, so it does precede it, unless the key is *generated*: it has a
//! new sequence value or a volatile default. Another transaction has such a key only by chance, and
//! `Transaction::record_sequence_value` then fails the statement rather than let it keep a value that is out of order.

use pgrx::pg_sys::{self, Datum, Relation};

use super::ordered;
use crate::access::index::IndexLayout;
use crate::access::relation::TableLayout;
use crate::pg::ffi;

fn is_integer(type_oid: pg_sys::Oid) -> bool {
    matches!(type_oid, pg_sys::INT2OID | pg_sys::INT4OID | pg_sys::INT8OID)
}

/// Returns the positions of the identity columns, and of those with a volatile default.
pub unsafe fn get_volatile_default_columns(table: Relation, layout: &TableLayout) -> &[usize] {
    layout.volatile_default_columns.get_or_init(|| {
        let has_volatile_default = |column: &&pg_sys::FormData_pg_attribute| {
            column.attidentity != 0
                || pg_sys::contain_volatile_functions(pg_sys::TupleDescGetDefault((*table).rd_att, column.attnum))
        };
        let columns = ffi::get_attributes((*table).rd_att).iter().filter(has_volatile_default);
        ffi::with_temporary_context(|| columns.map(|column| column.attnum as usize - 1).collect())
    })
}

/// `get_value` receives the index of a column in `index`, and its position in `table`.
#[inline]
pub unsafe fn is_generated_key(
    table: Relation,
    layout: &TableLayout,
    index: &IndexLayout,
    get_value: impl Fn(usize, usize) -> Option<Datum>,
) -> bool {
    if !ordered::has_ranges() {
        return false;
    }
    let default_columns = get_volatile_default_columns(table, layout);
    let is_integer_column = |position: usize| is_integer(ffi::get_attributes((*table).rd_att)[position].atttypid);
    let mut columns = index.columns.iter().enumerate().filter_map(|(index, column)| Some((index, column.position?)));
    columns.any(|(column_index, position)| {
        let has_default = default_columns.contains(&position);
        if !is_integer_column(position) {
            return has_default;
        }
        // Beside a `serial` column, another one has a sequence value only by chance.
        (has_default || !default_columns.iter().copied().any(is_integer_column))
            && get_value(column_index, position).is_some_and(|value| ordered::is_recent_value(value.value() as i64))
    })
}
