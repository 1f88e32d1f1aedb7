//! Converts whole tuples. A value's position in a row is its attribute number minus one.

use std::rc::Rc;

use pgrx::pg_sys::{self, Datum};
use waterline_types::{Column, ColumnType, RowReader, Value};

use super::{ValueCodec, ValueMemory};
use crate::pg::error::OrRaise;
use crate::pg::ffi::{self, Datums};

pub struct RowCodec {
    /// `None` for a dropped column.
    columns: Vec<Option<ValueCodec>>,
    /// Of the tuple. The columns beyond `columns` are decoded as null.
    column_count: usize,
}

/// Returns the value of a column in the rows that were written before it was added.
unsafe fn get_missing_value(descriptor: pg_sys::TupleDesc, position: usize) -> Option<Datum> {
    let mut is_null = false;
    let value = pg_sys::getmissingattr(descriptor, position as i32 + 1, &mut is_null);
    (!is_null).then_some(value)
}

impl RowCodec {
    pub unsafe fn new(descriptor: pg_sys::TupleDesc) -> Self {
        let columns = ffi::get_attributes(descriptor).iter().map(|attribute| {
            (!attribute.attisdropped).then(|| ValueCodec::for_type(attribute.atttypid, attribute.atttypmod))
        });
        Self { columns: columns.collect(), column_count: (*descriptor).natts as usize }
    }

    /// Returns a codec that decodes only the columns at `positions`, and the others as null. It cannot encode.
    /// `None` stands for all columns.
    #[inline]
    pub fn project(self: &Rc<Self>, positions: Option<&[u16]>) -> Rc<Self> {
        let Some(positions) = positions else { return self.clone() };
        let mut columns = vec![None; positions.iter().max().map_or(0, |&position| usize::from(position) + 1)];
        positions.iter().map(|&position| usize::from(position)).for_each(|index| columns[index] = self.columns[index]);
        Rc::new(Self { columns, column_count: self.column_count })
    }

    /// Describes the columns for storage. A virtual generated column has no stored value, so it counts as dropped.
    pub unsafe fn describe_columns(descriptor: pg_sys::TupleDesc) -> Vec<Column> {
        let attributes = ffi::get_attributes(descriptor);
        let describe_column = |(position, codec): (usize, &Option<ValueCodec>)| {
            let attribute = &attributes[position];
            let name = pgrx::name_data_to_str(&attribute.attname);
            let mut column = Column::new(name, codec.map_or(ColumnType::Binary, |codec| codec.get_column_type()));
            column.is_dropped = codec.is_none() || attribute.attgenerated as u8 == pg_sys::ATTRIBUTE_GENERATED_VIRTUAL;
            if let Some((codec, datum)) = codec.zip(get_missing_value(descriptor, position)) {
                let mut encoding = Vec::new();
                codec.encode(datum, &mut encoding);
                column.missing_value = encoding.into();
            }
            column
        };
        Self::new(descriptor).columns.iter().enumerate().map(describe_column).collect()
    }

    #[inline]
    pub unsafe fn encode(&self, datums: Datums, row: &mut Vec<u8>) {
        for (position, codec) in self.columns.iter().enumerate() {
            match (codec, datums.get(position)) {
                (Some(codec), Some(datum)) => codec.encode(datum, row),
                _ => Value::Null.encode(row),
            }
        }
    }

    /// Returns `row` with the values of the columns that were added after it was written.
    pub unsafe fn append_missing_values(&self, row: &[u8], descriptor: pg_sys::TupleDesc) -> Vec<u8> {
        let mut complete_row = row.to_vec();
        for (position, codec) in self.columns.iter().enumerate().skip(RowReader::new(row).count()) {
            match codec.zip(get_missing_value(descriptor, position)) {
                Some((codec, datum)) => codec.encode(datum, &mut complete_row),
                None => Value::Null.encode(&mut complete_row),
            }
        }
        complete_row
    }

    /// Returns the size of the `ValueMemory` that decoding `row` needs.
    #[inline]
    pub fn get_decoded_size(&self, row: &[u8]) -> usize {
        row.len() + self.columns.len() * ValueCodec::MAX_EXPANSION_BYTES
    }

    /// Fills the values of `slot`, whose descriptor is the one that this codec was built from.
    #[inline]
    pub unsafe fn decode(&self, row: &[u8], slot: *mut pg_sys::TupleTableSlot, memory: &mut ValueMemory<'_>) {
        let mut values = RowReader::new(row);
        let (datums, null_flags) = ((*slot).tts_values, (*slot).tts_isnull);
        for (position, codec) in self.columns.iter().enumerate() {
            let datum = match (values.next(), codec) {
                (_, None) => None,
                (Some(value), Some(codec)) => codec.decode(value.or_raise(), memory),
                (None, Some(_)) => get_missing_value((*slot).tts_tupleDescriptor, position),
            };
            *datums.add(position) = datum.unwrap_or(Datum::null());
            *null_flags.add(position) = datum.is_none();
        }
        if self.columns.len() < self.column_count {
            null_flags.add(self.columns.len()).write_bytes(1, self.column_count - self.columns.len());
        }
    }
}
