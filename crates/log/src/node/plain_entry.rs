//! Divides sequenced records into entries, which any thread can then encode.
//!
//! **Invariant.** An entry's payload is a function of what the sequencer decided. [`PlainEntry::encode`] reads no other state
//! and cannot fail, and it writes the control section and the batch from the same records in the same order.

use bytes::Bytes;
use waterline_protocol::batch::{BatchEncoder, Compression};
use waterline_types::increment::replace_rows;
use waterline_types::{ClusterVersion, Commit, Lsn, Record};

use super::commit_block::RecordHandle;
use super::increments::RebasedRows;
use crate::control_section::ControlEncoder;

/// A control section repeats each record that is not a plain commit. A larger one goes in an entry without that section.
const MAX_REPEATED_RECORD_BYTES: usize = 1024;

pub(super) struct SequencedRecord {
    handle: RecordHandle,
    rebased_rows: RebasedRows,
    byte_count: usize,
    fits_control_section: bool,
}

impl SequencedRecord {
    #[inline]
    pub fn new(handle: RecordHandle, rebased_rows: RebasedRows) -> Self {
        let byte_count = handle.get_summary().byte_count;
        let fits_control_section = handle.is_plain_commit() || byte_count <= MAX_REPEATED_RECORD_BYTES;
        Self { handle, rebased_rows, byte_count, fits_control_section }
    }

    fn encode_record(&self, lsn: Lsn, batch: &mut BatchEncoder) {
        match self.handle.get_record() {
            Record::Commit(commit) if !self.rebased_rows.is_empty() => {
                let writes = replace_rows(&commit.writes, |index| {
                    let rebased = self.rebased_rows.iter().rfind(|rebased| rebased.write_index == index)?;
                    Some((rebased.base_lsn, &rebased.row[..]))
                });
                batch.push_record(lsn, &Record::Commit(Commit { writes, ..commit.clone() }))
            }
            record => batch.push_record(lsn, record),
        };
    }

    fn encode_control_items(&self, lsn: Lsn, control: &mut ControlEncoder) {
        match self.handle.get_commit().filter(|_| self.handle.is_plain_commit()) {
            Some(commit) => {
                control.push_commit(lsn, commit.summary.head.transaction, commit.summary.tables, commit.changed_keys)
            }
            None => control.push_record(self.handle.get_record()),
        }
    }
}

/// Records with consecutive LSNs that are not encoded yet.
pub struct PlainEntry {
    after: Lsn,
    /// The version at the first record.
    version: ClusterVersion,
    commit_unix_us: u64,
    records: Vec<SequencedRecord>,
    has_control_section: bool,
}

impl PlainEntry {
    pub(super) fn new(after: Lsn, version: ClusterVersion, commit_unix_us: u64, records: Vec<SequencedRecord>) -> Self {
        Self { after, version, commit_unix_us, records, has_control_section: false }
    }

    /// Returns entries of nearly equal sizes, with at most `max_record_count` records each, and at least one entry.
    /// `end_version` is the version after the last record.
    pub(super) fn split_entry(self, end_version: ClusterVersion, max_record_count: usize) -> Vec<Self> {
        if self.version != end_version || self.records.is_empty() {
            return vec![self];
        }
        let Self { mut after, version, commit_unix_us, records, .. } = self;
        let mut shapes = Vec::new();
        for run in records.chunk_by(|left, right| left.fits_control_section == right.fits_control_section) {
            let record_count = run.len().div_ceil(run.len().div_ceil(max_record_count));
            shapes.extend(run.chunks(record_count).map(|chunk| (chunk.len(), run[0].fits_control_section)));
        }
        let mut records = records.into_iter();
        let build_entry = |(record_count, fits_control_section)| Self {
            after: {
                let through_lsn = Lsn(after.0 + record_count as u64);
                std::mem::replace(&mut after, through_lsn)
            },
            version,
            commit_unix_us,
            records: records.by_ref().take(record_count).collect(),
            has_control_section: fits_control_section && version >= ClusterVersion::V6,
        };
        shapes.into_iter().map(build_entry).collect()
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.records.iter().map(|record| record.byte_count).sum()
    }

    /// Returns the entry's payload.
    pub fn encode(self, compression: Compression) -> Bytes {
        let mut batch = BatchEncoder::new(self.after, self.version);
        let mut control = self.has_control_section.then(|| ControlEncoder::new(self.after));
        // A rebased row can be a few bytes longer.
        batch.reserve_bytes(self.get_byte_count() + 8 * self.records.len());
        let mut lsn = self.after;
        for record in self.records {
            lsn = lsn.next();
            record.encode_record(lsn, &mut batch);
            control.iter_mut().for_each(|control| record.encode_control_items(lsn, control));
        }
        let prefix = control.map_or_else(Vec::new, ControlEncoder::finish_section);
        batch.finish_batch(lsn, self.commit_unix_us).append_compressed(compression, prefix)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use waterline_protocol::batch::decode_batch;
    use waterline_protocol::changed_keys::{RecentChanges, iter_changed_keys};
    use waterline_types::record::CatalogChange;
    use waterline_types::{
        ColumnMask, ControlState, Intent, Replaced, SessionId, TableId, TransactionId, ValidationSet, Write, error,
    };

    use super::*;
    use crate::control_section::{get_batch, split_payload, visit_items};
    use crate::node::apply_item;

    const UNIX_US: u64 = 1 << 50;

    fn generate_record() -> impl Strategy<Value = Record> {
        let writes = vec((100..104u32, any::<[u8; 2]>(), any::<bool>(), any::<u32>()), 0..5);
        (0..12, (1..4u64, 0..300u32, any::<u64>()), writes, 0..600usize).prop_map(|(kind, id, writes, row_bytes)| {
            let (transaction, row) =
                (TransactionId { session: SessionId(id.0), slot: id.1, sequence: id.2 }, vec![7; row_bytes]);
            let to_replaced = |is_update| if is_update { Replaced::Unknown } else { Replaced::Nothing };
            let changed_columns = writes.iter().map(|write| ColumnMask(write.3)).collect();
            let commit = Commit {
                transaction,
                tables: writes.iter().map(|write| TableId(write.0)).collect(),
                writes: writes
                    .iter()
                    .map(|each| Write::new(TableId(each.0), &each.1, to_replaced(each.2), Some(&row)))
                    .collect(),
                unix_us: UNIX_US,
                ..Commit::default()
            };
            match kind {
                0 => Record::OpenSession { client_name: String::new() },
                1 => Record::Abort { transaction, reason: error!(Canceled, "rolled back") },
                2 => Record::Intent(Intent::new(transaction, 0, commit.writes)),
                3 => Record::Commit(Commit { catalog_changes: vec![CatalogChange::DropTable(TableId(100))], ..commit }),
                4 => Record::Commit(Commit { intent_count: 1, ..commit }),
                _ => {
                    let validation_set = Some(Box::new(ValidationSet { changed_columns, ..ValidationSet::default() }));
                    Record::Commit(Commit { validation_set, ..commit })
                }
            }
        })
    }

    fn encode_entries(records: &[Record], versions: [u32; 2], max_record_count: usize) -> Vec<Bytes> {
        let sequence_record =
            |record: &Record| SequencedRecord::new(RecordHandle::new(record.clone()), RebasedRows::new());
        let entry = PlainEntry::new(
            Lsn::ZERO,
            ClusterVersion(versions[0]),
            UNIX_US,
            records.iter().map(sequence_record).collect(),
        );
        let entries = entry.split_entry(ClusterVersion(versions[1]), max_record_count);
        entries.into_iter().map(|entry| entry.encode(Compression::Fast)).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn control_sections_have_the_effect_of_their_records(
            mut records in vec(generate_record(), 0..60),
            max_record_count in 1..40usize,
        ) {
            let create_states = || (ControlState::default(), RecentChanges::new(Lsn::ZERO, 1000));
            let ((mut state, mut changes), mut decoded_records) = (create_states(), Vec::new());
            for payload in encode_entries(&records, [6, 6], max_record_count) {
                visit_items(&payload, |lsn, item| apply_item(&mut state, Some(&mut changes), lsn, UNIX_US, item)).unwrap();
                let previous_count = decoded_records.len();
                let header = decode_batch(&get_batch(&payload).unwrap(), |_, record| decoded_records.push(record)).unwrap();
                prop_assert_eq!(header.after, Lsn(previous_count as u64));
                prop_assert!(decoded_records.len() - previous_count <= max_record_count);
            }
            let (mut expected_state, mut expected_changes) = create_states();
            for (lsn, record) in (1..).map(Lsn).zip(&mut records) {
                if let Record::Commit(commit) = record {
                    let columns = commit.validation_set.take().unwrap_or_default().changed_columns;
                    expected_changes.push_commit(lsn, &commit.get_summary(), iter_changed_keys(&commit.writes, &columns));
                }
                expected_state.apply(lsn, record);
            }
            prop_assert_eq!(&decoded_records, &records);
            prop_assert_eq!(&state, &expected_state);
            for after in (0..=state.lsn.0).map(Lsn) {
                let list_changes = |changes: &RecentChanges| Vec::from_iter(changes.get_changes(after, state.lsn).unwrap().iter());
                prop_assert_eq!(list_changes(&changes), list_changes(&expected_changes));
            }
        }

        #[test]
        fn no_control_section_precedes_the_end_of_an_upgrade(records in vec(generate_record(), 0..20), end_version in 5..7u32) {
            for payload in encode_entries(&records, [5, end_version], 4) {
                prop_assert_eq!(decode_batch(&payload, |_, _| {}).unwrap().version, 5);
            }
        }

        #[test]
        fn a_damaged_control_section_gives_an_error_or_all_its_records(
            records in vec(generate_record(), 1..20),
            index in any::<prop::sample::Index>(),
            byte in any::<u8>(),
        ) {
            for payload in encode_entries(&records, [6, 6], 20) {
                let (Some(items), batch) = split_payload(&payload).unwrap() else { continue };
                let (mut damaged_payload, mut last_lsn) = (payload.to_vec(), Lsn::ZERO);
                damaged_payload[payload.len() - batch.len() - 1 - index.index(items.len())] = byte;
                if visit_items(&damaged_payload, |lsn, _| last_lsn = last_lsn.max(lsn)).is_ok() {
                    prop_assert_eq!(last_lsn, decode_batch(batch, |_, _| {}).unwrap().get_through_lsn());
                }
            }
        }
    }
}
