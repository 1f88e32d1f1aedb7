use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use waterline_protocol::batch::{BatchEncoder, Compression, decode_batch};
use waterline_types::{
    ClusterVersion, Commit, Epoch, KeyBuilder, Lsn, Record, Replaced, RowBuilder, SessionId, ShardId, SortOrder,
    TableId, TransactionId, Value, Write,
};

const TAG_OFFSET: usize = 3;
const TAG_TRANSPOSED: u8 = 6;

fn generate_number() -> impl Strategy<Value = i64> {
    prop_oneof![190..200i64, Just(i64::MIN), (any::<i64>(), 0..64u32).prop_map(|(number, shift)| number >> shift)]
}

fn generate_row() -> impl Strategy<Value = Vec<u8>> {
    vec((0..6, generate_number(), 0..3usize), 0..12).prop_map(|items| {
        let mut row = RowBuilder::new();
        for (kind, number, length) in items {
            let text = vec![b'a'; 100 * length];
            row.push(match kind {
                0 => Value::Null,
                1 => Value::WideInt(i128::from(number) << 40),
                2 => Value::Bytes(&text),
                3 => Value::Exceptional(&text),
                _ => Value::Int(number),
            });
        }
        row.as_bytes().to_vec()
    })
}

fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    vec((0..3, generate_number(), any::<bool>()), 0..4).prop_map(|items| {
        let mut key = KeyBuilder::new();
        for (kind, number, is_descending) in items {
            let order = SortOrder { is_descending, has_nulls_first: false };
            match kind {
                0 => key.push_null(order),
                1 => key.push_bytes(&number.to_le_bytes(), order),
                _ => key.push_int(number, order),
            };
        }
        key.as_bytes().to_vec()
    })
}

fn generate_commit() -> impl Strategy<Value = Record> {
    let version = (0..1u64 << 50).prop_map(|lsn| Replaced::Version(Lsn(lsn)));
    let replaced = prop_oneof![Just(Replaced::Nothing), Just(Replaced::Unknown), version];
    let writes = vec((190..195u32, generate_key(), replaced, prop::option::of(generate_row())), 0..8);
    (any::<(u64, u32, u64)>(), vec(any::<(u8, u64)>(), 0..3), writes).prop_map(|(ids, locks, writes)| {
        Record::Commit(Commit {
            transaction: TransactionId { session: SessionId(ids.0), slot: ids.1, sequence: ids.2 },
            lock_epochs: locks.iter().map(|&(shard, epoch)| (ShardId(shard), Epoch(epoch))).collect(),
            tables: writes.iter().map(|write| TableId(write.0 + 1)).collect(),
            writes: writes
                .iter()
                .map(|(table, key, replaced, row)| Write::new(TableId(*table), key, *replaced, row.as_deref()))
                .collect(),
            predecessor: (ids.1 % 2 == 0).then(TransactionId::default),
            ..Commit::default()
        })
    })
}

fn generate_records() -> impl Strategy<Value = Vec<Record>> {
    let other_record = "[ab]{0,40}".prop_map(|client_name| Record::OpenSession { client_name });
    vec(prop_oneof![20 => generate_commit(), 1 => other_record], 160..180)
}

fn encode_batch(records: &[Record]) -> Vec<u8> {
    let mut encoder = BatchEncoder::new(Lsn::ZERO, ClusterVersion::FIRST);
    (1..).zip(records).for_each(|(index, record)| _ = encoder.push_record(Lsn(index * index), record));
    encoder.finish_batch(Lsn(1 << 20), 0).compress(Compression::Transposed).to_vec()
}

fn decode_records(batch: &[u8]) -> Vec<Record> {
    let mut records = Vec::new();
    let check_record = |lsn: Lsn, record| {
        records.push(record);
        assert_eq!(lsn.0, records.len().pow(2) as u64);
    };
    decode_batch(batch, check_record).unwrap();
    records
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn well_formed_commits_are_transposed_and_restored(records in generate_records()) {
        let batch = encode_batch(&records);
        prop_assert_eq!(batch[TAG_OFFSET], TAG_TRANSPOSED);
        prop_assert_eq!(decode_records(&batch), records);
    }

    #[test]
    fn a_write_of_arbitrary_bytes_is_restored(
        mut records in generate_records(),
        shard in prop::option::of(any::<u8>()),
        key in vec(0..0x22u8, 0..4),
        row in vec(0..12u8, 0..4),
    ) {
        let mut write = Write::new(TableId(1), &key, Replaced::Nothing, Some(&row));
        write.shard = shard.map_or(write.shard, ShardId);
        records.push(Record::Commit(Commit { writes: [write].into_iter().collect(), ..Commit::default() }));
        prop_assert_eq!(decode_records(&encode_batch(&records)), records);
    }

    #[test]
    fn a_changed_byte_gives_an_error_or_ascending_records(
        records in generate_records(),
        changes in vec(any::<(prop::sample::Index, u8)>(), 20),
    ) {
        let batch = encode_batch(&records);
        for (index, byte) in changes {
            let (mut changed_batch, mut lsns) = (batch.clone(), Vec::new());
            *index.get_mut(&mut changed_batch) = byte;
            let result = decode_batch(&changed_batch, |lsn, _| lsns.push(lsn));
            prop_assert!(result.is_err() || lsns.is_sorted());
        }
    }
}
