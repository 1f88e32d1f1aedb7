//! Joins the fragments in which a wide row passes through the log, so that readers of the feed see only whole rows.

use std::collections::BTreeMap;

use waterline_types::record::Intent;
use waterline_types::{Record, TransactionId, WriteBatch};

/// A reader that misses an intent of a transaction, or filters out its shard for a time, can get a row without some of
/// its fragments. It has then also missed other writes of that transaction and shard, and must ignore them all.
#[derive(Default)]
pub(crate) struct RowJoiner {
    fragments: BTreeMap<TransactionId, Vec<WriteBatch>>,
}

impl RowJoiner {
    /// Empties the intent of each fragment but a row's last, which receives the whole row.
    pub fn process_record(&mut self, record: &mut Record) {
        match record {
            Record::Intent(Intent { transaction, writes, .. }) if writes.is_continued() => {
                self.fragments.entry(*transaction).or_default().push(std::mem::take(writes));
            }
            Record::Intent(Intent { transaction, writes, .. }) => {
                if let Some(mut fragments) = self.fragments.remove(transaction).filter(|_| !writes.is_empty()) {
                    fragments.push(std::mem::take(writes));
                    *writes = WriteBatch::join_fragments(&fragments);
                }
            }
            Record::Abort { transaction, .. } => drop(self.fragments.remove(transaction)),
            Record::FenceSession(session) => self.fragments.retain(|transaction, _| transaction.session != *session),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::{Replaced, SessionId, TableId, Write, error};

    use super::*;

    #[test]
    fn interleaved_rows_are_joined_and_ended_transactions_keep_nothing() {
        let rows = [&b"0123456789"[..], b"abcdefghi", b"ABCDEFGHI", b"rstuvwxyz"];
        let writes = rows.map(|row| Write::new(TableId(7), &row[..2], Replaced::Unknown, Some(row)));
        let get_id = |index: usize| TransactionId { session: SessionId(index as u64), ..Default::default() };
        let mut joiner = RowJoiner::default();
        let mut process_fragment = |row_index: usize, index: usize| {
            let writes = WriteBatch::split_write(writes[row_index], 3).nth(index).unwrap();
            let writes = WriteBatch::try_from(writes.as_bytes().clone()).unwrap();
            let mut record = Record::Intent(Intent { transaction: get_id(row_index), index: index as u32, writes });
            joiner.process_record(&mut record);
            record.get_writes().unwrap().clone()
        };
        for (row_index, index) in (0..2).flat_map(|index| (0..4).map(move |row_index| (row_index, index))) {
            assert!(process_fragment(row_index, index).is_empty());
        }
        assert!(process_fragment(0, 2).is_empty());
        assert_eq!(Vec::from_iter(process_fragment(1, 2).iter()), [writes[1]]);
        assert_eq!(Vec::from_iter(process_fragment(0, 3).iter()), [writes[0]]);
        joiner.process_record(&mut Record::Abort { transaction: get_id(2), reason: error!(Canceled, "canceled") });
        joiner.process_record(&mut Record::FenceSession(get_id(3).session));
        assert!(joiner.fragments.is_empty());
    }
}
