//! Decoded rows that share one buffer, so that a scan moves no more than an index for each.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{Direction, Lsn};

use super::Row;
use crate::RowLocation;

#[derive(Serialize, Deserialize)]
pub(super) struct PackedRow {
    pub key_start: usize,
    pub row_start: usize,
    pub row_end: usize,
    pub lsn: Lsn,
    pub position: u64,
}

/// Rows of one file, in scan order.
#[derive(Serialize, Deserialize)]
pub(super) struct PackedRows {
    pub file: crate::FileId,
    pub buffer: Bytes,
    pub rows: Vec<PackedRow>,
}

impl PackedRows {
    #[inline]
    pub fn get_key(&self, row: &PackedRow) -> &[u8] {
        &self.buffer[row.key_start..row.row_start]
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.buffer.len() + size_of_val(&self.rows[..])
    }

    /// Returns copies of the rows, in parts that each end with the row that reaches `part_bytes`.
    pub fn split_rows(&self, part_bytes: usize) -> impl Iterator<Item = Self> {
        let mut remaining_rows = self.rows.iter();
        std::iter::from_fn(move || {
            let (mut buffer, mut rows) = (Vec::new(), Vec::new());
            for row in remaining_rows.by_ref() {
                let key_start = buffer.len();
                buffer.extend_from_slice(&self.buffer[row.key_start..row.row_end]);
                let row_start = key_start + (row.row_start - row.key_start);
                rows.push(PackedRow { key_start, row_start, row_end: buffer.len(), ..*row });
                if buffer.len() + size_of_val(&rows[..]) >= part_bytes {
                    break;
                }
            }
            (!rows.is_empty()).then(|| Self { file: self.file, buffer: buffer.into(), rows })
        })
    }

    pub fn to_row(&self, row: &PackedRow) -> Row {
        Row {
            key: self.buffer.slice(row.key_start..row.row_start),
            lsn: row.lsn,
            row: self.buffer.slice(row.row_start..row.row_end),
            location: RowLocation { file: self.file, position: row.position },
        }
    }
}

/// Consecutive rows of an ordered scan, from any number of files.
#[derive(Default)]
pub struct SortedRows {
    sources: Vec<Arc<PackedRows>>,
    /// The index of each row's source, and its index there.
    order: Vec<(u32, u32)>,
}

impl SortedRows {
    /// Adds rows that are in scan order among themselves. `sort` orders them with the others.
    pub(super) fn add_rows(&mut self, source: &Arc<PackedRows>, indexes: Range<usize>) {
        if !indexes.is_empty() {
            let source_index = self.sources.len() as u32;
            self.order.extend(indexes.map(|index| (source_index, index as u32)));
            self.sources.push(source.clone());
        }
    }

    pub(super) fn sort(&mut self, direction: Direction) {
        let get_key = |&(source_index, index): &(u32, u32)| {
            let source = &self.sources[source_index as usize];
            source.get_key(&source.rows[index as usize])
        };
        if self.sources.len() > 1 {
            // A stable sort merges the sorted runs.
            self.order.sort_by(|left, right| direction.compare_keys(get_key(left), get_key(right)));
        }
    }

    #[inline]
    fn get_packed_row(&self, index: usize) -> Option<(&PackedRows, &PackedRow)> {
        let &(source_index, index) = self.order.get(index)?;
        let source = &*self.sources[source_index as usize];
        Some((source, &source.rows[index as usize]))
    }

    /// Returns the key, the LSN and the row at `index`, or `None` past the end.
    #[inline]
    pub fn get_row(&self, index: usize) -> Option<(&[u8], Lsn, &[u8])> {
        let (source, row) = self.get_packed_row(index)?;
        Some((source.get_key(row), row.lsn, &source.buffer[row.row_start..row.row_end]))
    }

    pub fn get_row_count(&self) -> usize {
        self.order.len()
    }

    pub(super) fn to_rows(&self) -> Vec<Row> {
        let rows = (0..self.order.len()).map(|index| self.get_packed_row(index).expect("the index is in bounds"));
        rows.map(|(source, row)| source.to_row(row)).collect()
    }
}
