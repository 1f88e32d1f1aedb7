//! Builds keys of one table's index from the columns of another table's rows, as joins and foreign keys need.

use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_sys::{self, Relation, TupleTableSlot};
use waterline_transaction::RowRef;
use waterline_types::{KeyBuilder, SortOrder};

use super::IndexLayout;
use crate::access::{relation, slot};
use crate::pg::codec::{KeyCodec, RowCodec};
use crate::pg::ffi::{self, Datums};
use crate::transaction::handle;

/// For each leading column of the index: the position of its source, and the encoding.
pub struct KeyProjection(Vec<(usize, KeyCodec, SortOrder)>);

impl KeyProjection {
    /// Returns `None` unless the columns of `source` at `positions` have the types of the leading columns of `index`,
    /// which belongs to `target`. Integers of all widths have one encoding.
    pub unsafe fn new(
        source: pg_sys::TupleDesc,
        positions: &[usize],
        target: Relation,
        index: &IndexLayout,
    ) -> Option<Self> {
        let get_type = |descriptor, position: usize| ffi::get_attributes(descriptor)[position].atttypid;
        let columns = positions.iter().enumerate().map(|(column_index, &position)| {
            let column = index.columns.get(column_index)?;
            let codec = match (get_type(source, position), get_type((*target).rd_att, column.position?)) {
                (source_type, target_type) if source_type == target_type => column.codec.clone(),
                (pg_sys::INT4OID, pg_sys::INT8OID) => KeyCodec::Int32,
                (pg_sys::INT8OID, pg_sys::INT4OID) => KeyCodec::Int64,
                _ => return None,
            };
            Some((position, codec, column.order))
        });
        columns.collect::<Option<_>>().map(Self)
    }

    pub fn get_column_count(&self) -> usize {
        self.0.len()
    }

    /// Returns a codec that decodes only what `build_key` needs.
    pub unsafe fn get_row_codec(&self, source: Relation) -> Rc<RowCodec> {
        let positions: Vec<_> = self.0.iter().map(|column| column.0 as u16).collect();
        relation::get_layout(source).codec.project(Some(&positions))
    }

    /// Returns `None` if a column is null. Overwrites `slot` and `buffer`.
    pub unsafe fn build_key(
        &self,
        slot: *mut TupleTableSlot,
        codec: &RowCodec,
        row: RowRef<'_>,
        buffer: &mut KeyBuilder,
    ) -> Option<Bytes> {
        slot::store_row(slot, codec, row, handle::get_placeholder(0));
        let datums = Datums::from_slot(slot);
        self.encode_key(|position| datums.get(position), buffer)
    }

    /// `get_value` returns the source's column at a position, or `None` if it is null.
    pub unsafe fn encode_key(
        &self,
        get_value: impl Fn(usize) -> Option<pg_sys::Datum>,
        buffer: &mut KeyBuilder,
    ) -> Option<Bytes> {
        buffer.clear();
        for (position, codec, order) in &self.0 {
            codec.encode(Some(get_value(*position)?), *order, buffer);
        }
        Some(buffer.to_bytes())
    }
}
