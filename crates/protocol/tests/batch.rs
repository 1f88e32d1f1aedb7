use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use waterline_protocol::batch::{BatchEncoder, Compression, decode_batch};
use waterline_types::record::Attachment;
use waterline_types::{ClusterVersion, Commit, ErrorKind, Lsn, Record, Result};

/// Returns records above `after` with the given gaps between their LSNs, and their batch.
fn encode_records(after: u64, items: Vec<(u64, String)>) -> (Vec<(Lsn, Record)>, Vec<u8>) {
    let (mut encoder, mut lsn, mut records) = (BatchEncoder::new(Lsn(after), ClusterVersion::FIRST), after, Vec::new());
    for (gap, client_name) in items {
        lsn += gap + 1;
        let record = Record::OpenSession { client_name };
        encoder.push_record(Lsn(lsn), &record);
        records.push((Lsn(lsn), record));
    }
    (records, encoder.finish_batch(Lsn(lsn + 2), 0).compress(Compression::Dense).to_vec())
}

fn generate_items() -> impl Strategy<Value = Vec<(u64, String)>> {
    // About a third of the batches are large enough for Zstandard.
    let text = prop_oneof![50 => "[ab]{0,100}", 1 => "[ab]{100}".prop_map(|text| text.repeat(200))];
    proptest::collection::vec((0..300u64, text), 0..40)
}

fn encode_batch(version: u32, records: &[Record], commit_unix_us: u64) -> Vec<u8> {
    let mut encoder = BatchEncoder::new(Lsn::ZERO, ClusterVersion(version));
    (1..).zip(records).for_each(|(lsn, record)| _ = encoder.push_record(Lsn(lsn), record));
    encoder.finish_batch(Lsn(records.len() as u64), commit_unix_us).compress(Compression::Fast).to_vec()
}

fn decode_records(batch: &[u8]) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    decode_batch(batch, |_, record| records.push(record)).map(|_| records)
}

#[test]
fn commits_keep_their_attachments_and_get_the_timestamp_of_the_batch() {
    let (channel, payload) = ("orders".to_owned(), "7".to_owned());
    let attachments = vec![Attachment::Notification { database_oid: 5, sender_pid: 9, channel, payload }];
    let build_records = |unix_us| {
        [attachments.clone(), Vec::new()]
            .map(|attachments| Record::Commit(Commit { attachments, unix_us, ..Commit::default() }))
    };
    assert_eq!(decode_records(&encode_batch(4, &build_records(0), 1 << 50)).unwrap(), build_records(1 << 50));
}

#[test]
fn a_commit_of_format_3_decodes_and_is_one_byte_shorter() {
    const FORMAT_3_COMMIT_BYTES: usize = 13;
    let batch = [&[2, 0, 2, 2 * FORMAT_3_COMMIT_BYTES as u8][..], &[0; 2 * FORMAT_3_COMMIT_BYTES]].concat();
    let commit = Record::Commit(Commit::default());
    assert_eq!(decode_records(&batch).unwrap(), [commit.clone(), commit.clone()]);
    let byte_count = BatchEncoder::new(Lsn::ZERO, ClusterVersion::FIRST).push_record(Lsn(1), &commit);
    assert_eq!(byte_count, FORMAT_3_COMMIT_BYTES + 1);
}

#[test]
fn a_later_version_or_an_unknown_record_is_an_error() {
    for batch in [encode_batch(99, &[], 0), encode_batch(4, &[Record::RaiseClusterVersion(ClusterVersion(99))], 0)] {
        let error = decode_records(&batch).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unsupported);
        assert!(error.message.ends_with("has format version 99; this build reads 1 to 6"), "{error}");
    }
    let mut batch = encode_batch(4, &[Record::FinishPurge(Lsn(1))], 0);
    let variant_offset = batch.len() - 2;
    batch[variant_offset] = 127;
    let error = decode_records(&batch).unwrap_err();
    assert!(error.message.contains("the record after LSN 0 is not one of format version 4"), "{error}");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_batch_decodes_to_its_records(after in 0..1u64 << 50, items in generate_items()) {
        let (records, batch) = encode_records(after, items);
        let mut decoded = Vec::new();
        let header = decode_batch(&batch, |lsn, record| decoded.push((lsn, record))).unwrap();
        prop_assert_eq!(header.get_through_lsn().0, records.last().map_or(after, |(lsn, _)| lsn.0) + 2);
        prop_assert_eq!((header.after.0, decoded), (after, records));
    }

    #[test]
    fn a_changed_byte_gives_an_error_or_ascending_records(
        items in generate_items(),
        index in any::<prop::sample::Index>(),
        byte in any::<u8>(),
    ) {
        let (_, mut batch) = encode_records(0, items);
        *index.get_mut(&mut batch) = byte;
        let mut lsns = Vec::new();
        let result = decode_batch(&batch, |lsn, _| lsns.push(lsn));
        prop_assert!(result.is_err() || lsns.is_sorted());
    }
}
