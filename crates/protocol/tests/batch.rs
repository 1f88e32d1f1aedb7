use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use waterline_protocol::batch::{BatchEncoder, Compression, decode_batch};
use waterline_types::{Lsn, Record};

/// Returns records above `after` with the given gaps between their LSNs, and their batch.
fn encode_records(after: u64, items: Vec<(u64, String)>) -> (Vec<(Lsn, Record)>, Vec<u8>) {
    let (mut encoder, mut lsn, mut records) = (BatchEncoder::new(Lsn(after)), after, Vec::new());
    for (gap, client_name) in items {
        lsn += gap + 1;
        let record = Record::OpenSession { client_name };
        encoder.push_record(Lsn(lsn), &record);
        records.push((Lsn(lsn), record));
    }
    (records, encoder.finish_batch(Lsn(lsn + 2)).compress(Compression::Dense).to_vec())
}

fn generate_items() -> impl Strategy<Value = Vec<(u64, String)>> {
    // About a third of the batches are large enough for Zstandard.
    let text = prop_oneof![50 => "[ab]{0,100}", 1 => "[ab]{100}".prop_map(|text| text.repeat(200))];
    proptest::collection::vec((0..300u64, text), 0..40)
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
