//! Property tests of the key, row and write-batch encodings.

use std::cmp::Ordering;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use waterline_types::key::{decode_first_bytes, decode_first_int, skip_components, split_first_component};
use waterline_types::{
    KeyBuilder, KeyRange, Lsn, Replaced, RowBuilder, RowReader, ShardId, SortOrder, TableId, Value, Write, WriteBatch,
};

fn generate_int() -> impl Strategy<Value = i64> {
    prop_oneof![(any::<i64>(), 0..64).prop_map(|(value, shift)| value >> shift), Just(i64::MIN), Just(i64::MAX)]
}

fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![0u8..3, 253u8..=255], 0..4)
}

type Components = (Option<Vec<u8>>, Option<i64>);

fn generate_components() -> impl Strategy<Value = Components> {
    (proptest::option::of(generate_bytes()), proptest::option::of(generate_int()))
}

fn encode_key((bytes, int): &Components, order: SortOrder) -> Bytes {
    let mut key = KeyBuilder::new();
    match bytes {
        Some(bytes) => key.push_bytes(bytes, order),
        None => key.push_null(order),
    };
    match int {
        Some(int) => key.push_int(*int, order),
        None => key.push_null(order),
    }
    .to_bytes()
}

fn compare_components<T: Ord>(left: &Option<T>, right: &Option<T>, order: SortOrder) -> Ordering {
    match (left, right) {
        (Some(_), Some(_)) if order.is_descending => right.cmp(left),
        (Some(_), Some(_)) => left.cmp(right),
        _ if order.has_nulls_first => left.cmp(right),
        _ => right.cmp(left),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn only_an_ascending_integer_is_decoded(value in generate_int(), is_descending: bool) {
        let order = SortOrder { is_descending, has_nulls_first: false };
        let key = KeyBuilder::new().push_int(value, order).push_null(order).to_bytes();
        prop_assert_eq!(decode_first_int(&key), (!is_descending).then_some(value));
    }

    #[test]
    fn only_an_ascending_byte_string_is_decoded(value in vec(prop_oneof![0..3_u8, any::<u8>()], 0..8), is_descending: bool) {
        let order = SortOrder { is_descending, has_nulls_first: false };
        let key = KeyBuilder::new().push_bytes(&value, order).push_null(order).to_bytes();
        prop_assert_eq!(decode_first_bytes(&key), (!is_descending).then_some(value));
    }

    #[test]
    fn keys_sort_and_split_like_their_components(
        left in generate_components(), right in generate_components(), is_descending: bool, has_nulls_first: bool,
    ) {
        let order = SortOrder { is_descending, has_nulls_first };
        let (left_key, right_key) = (encode_key(&left, order), encode_key(&right, order));
        let expected = compare_components(&left.0, &right.0, order).then(compare_components(&left.1, &right.1, order));
        prop_assert_eq!(left_key.cmp(&right_key), expected);
        prop_assert_eq!(skip_components(&left_key, 2), Some(&[][..]));
        let range = KeyRange::for_prefix(split_first_component(&left_key).unwrap().0);
        prop_assert_eq!(range.contains(&right_key), left.0 == right.0);
        prop_assert_eq!(range.get_single_shard(), Some(ShardId::for_key(&left_key)));
    }

    #[test]
    fn rows_round_trip(int in generate_int(), wide_int in (1i128 << 64).., bytes in vec(any::<u8>(), 0..300)) {
        let values =
            [Value::Int(int), Value::Null, Value::Bytes(&bytes), Value::WideInt(-wide_int), Value::Exceptional(&bytes)];
        let mut row = RowBuilder::new();
        for value in values {
            row.push(value);
        }
        prop_assert_eq!(RowReader::new(row.as_bytes()).collect::<Result<Vec<_>, _>>().unwrap(), values);
        prop_assert!(RowReader::new(&row.as_bytes()[..row.as_bytes().len() - 1]).any(|value| value.is_err()));
    }

    #[test]
    fn write_batches_round_trip_and_reject_truncation(table: u32, lsn: u64, key in generate_bytes(), row: Vec<u8>) {
        let writes = [
            Write::new(TableId(table), &key, Replaced::Unknown, None),
            Write::new(TableId(table), &key, Replaced::Nothing, Some(&[])),
            Write::new(TableId(table), &key, Replaced::Version(Lsn(lsn)), Some(&row)),
        ];
        let encoded = postcard::to_stdvec(&writes.into_iter().collect::<WriteBatch>()).unwrap();
        let batch: WriteBatch = postcard::from_bytes(&encoded).unwrap();
        prop_assert_eq!(batch.iter().collect::<Vec<_>>(), writes);
        prop_assert!(WriteBatch::try_from(batch.as_bytes().slice(..batch.as_bytes().len() - 1)).is_err());
    }
}

#[test]
fn small_keys_of_neighbouring_tables_have_different_hashes() {
    let mut hashes = std::collections::HashSet::new();
    for table in (16_380..16_420).map(TableId) {
        for id in 0..500 {
            let key = KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes();
            assert!(hashes.insert(waterline_types::key::hash_table_key(table, &key)), "key {id} of table {table}");
        }
    }
}
