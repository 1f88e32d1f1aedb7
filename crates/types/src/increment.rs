//! Updates that add to integer or decimal columns, and so can be applied to any version of their row.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Lsn, Replaced, Result, RowReader, TableId, Value, Write, WriteBatch, WriteBatchBuilder, error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnChange {
    /// Adds to a [`Value::Int`]. The sum must be in `min..=max`.
    Add { delta: i64, min: i64, max: i64 },
    /// Keeps the value that the transaction wrote.
    Assign,
}

/// By column position, ascending. Every other column keeps the value of the replaced version.
pub type ColumnChanges = SmallVec<[(u16, ColumnChange); 2]>;

/// A write of a commit that the log leader applies again if another increment of the row precedes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment {
    pub write_index: u32,
    /// A position at which the version that the write replaces was the newest.
    pub valid_lsn: Lsn,
    pub changes: ColumnChanges,
}

impl Increment {
    pub fn get_write<'a>(&self, writes: &'a WriteBatch) -> Result<Write<'a>> {
        let index = self.write_index;
        writes.iter().nth(index as usize).ok_or_else(|| error!(InvalidInput, "the commit has no write {index}"))
    }

    /// Returns `writes` with this increment applied to `base_row`, which was committed at `base_lsn`.
    pub fn rebase_write(&self, writes: &WriteBatch, base_lsn: Lsn, base_row: &[u8]) -> Result<WriteBatch> {
        let mut row = Vec::with_capacity(base_row.len() + 16);
        let write = self.get_write(writes)?;
        self.rebase_row(write.table, write.row, base_row, &mut row)?;
        Ok(replace_rows(writes, |index| (index == self.write_index).then_some((base_lsn, &row[..]))))
    }

    /// Appends to `row` the result of this increment of `base_row`. The transaction wrote `written_row` to `table`.
    pub fn rebase_row(
        &self,
        table: TableId,
        written_row: Option<&[u8]>,
        base_row: &[u8],
        row: &mut Vec<u8>,
    ) -> Result<()> {
        written_row.and_then(|written_row| self.apply_changes(base_row, written_row, row)).ok_or_else(|| {
            error!(SerializationFailure, "an increment in table {table} meets a null or exceeds its bounds")
        })
    }

    fn apply_changes(&self, base_row: &[u8], written_row: &[u8], row: &mut Vec<u8>) -> Option<()> {
        let mut changes = self.changes.iter().peekable();
        for (position, base_value) in RowReader::new(base_row).enumerate() {
            let change = changes.next_if(|change| usize::from(change.0) == position);
            let value = match (change.map(|change| change.1), base_value.ok()?) {
                (None, value) => value,
                (Some(ColumnChange::Assign), _) => RowReader::new(written_row).nth(position)?.ok()?,
                (Some(ColumnChange::Add { delta, min, max }), Value::Int(value)) => {
                    Value::Int(value.checked_add(delta).filter(|sum| (min..=max).contains(sum))?)
                }
                (Some(ColumnChange::Add { .. }), _) => return None,
            };
            value.encode(row);
        }
        changes.next().is_none().then_some(())
    }
}

/// `find_row` maps the index of a write to the version that it replaces instead, and to its new row.
pub fn replace_rows<'a>(writes: &WriteBatch, find_row: impl Fn(u32) -> Option<(Lsn, &'a [u8])>) -> WriteBatch {
    let mut builder = WriteBatchBuilder::with_capacity(writes.as_bytes().len() + 16);
    for (index, write) in (0..).zip(writes.iter()) {
        builder.push(match find_row(index) {
            Some((base_lsn, row)) => Write { replaced: Replaced::Version(base_lsn), row: Some(row), ..write },
            None => write,
        });
    }
    builder.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RowBuilder;

    fn build_writes(base_lsn: u64, values: &[Value<'_>]) -> WriteBatch {
        let row = values.iter().fold(&mut RowBuilder::new(), |builder, &value| builder.push(value)).to_bytes();
        let other_write = Write::new(TableId(1), b"a", Replaced::Nothing, Some(&[]));
        [other_write, Write::new(TableId(2), b"b", Replaced::Version(Lsn(base_lsn)), Some(&row))].into_iter().collect()
    }

    #[test]
    fn rebase_applies_the_changes_or_fails() {
        use Value::{Bytes, Int, Null};
        let changes = [(0, ColumnChange::Add { delta: -3, min: 0, max: 1000 }), (2, ColumnChange::Assign)].into();
        let increment = Increment { write_index: 1, valid_lsn: Lsn(5), changes };
        let rebase = |base: &[Value<'_>]| {
            let base = build_writes(0, base);
            let writes = build_writes(5, &[Int(7), Bytes(b"stale"), Bytes(b"assigned")]);
            increment.rebase_write(&writes, Lsn(9), increment.get_write(&base).unwrap().row.unwrap()).ok()
        };
        for value in [3, 1003] {
            let expected = build_writes(9, &[Int(value - 3), Null, Bytes(b"assigned"), Int(1)]);
            assert_eq!(rebase(&[Int(value), Null, Null, Int(1)]), Some(expected));
        }
        for value in [Int(2), Int(1004), Int(i64::MIN), Null, Value::Exceptional(b"NaN")] {
            assert_eq!(rebase(&[value, Null, Null]), None);
        }
        assert_eq!(rebase(&[Int(3), Null]), None);
    }
}
