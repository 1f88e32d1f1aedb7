use itertools::Itertools;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use waterline_types::Lsn;

use super::*;

const TABLE: TableId = TableId(100);
const OTHER_TABLE: TableId = TableId(99);

/// Some keys differ only in trailing zeros, and some only beyond their prefix.
fn build_key(number: u8) -> Bytes {
    [vec![number / 8], vec![0; [0, 1, 7, 20][usize::from(number / 2 % 4)]], vec![1; usize::from(number % 2)]]
        .concat()
        .into()
}

/// A write's number, key and command.
type Model = Vec<(u64, Bytes, CommandId)>;

fn build_row(command: CommandId) -> Option<Vec<u8>> {
    (!command.is_multiple_of(5)).then(|| vec![command as u8; command as usize % 7 * 300])
}

fn get_origin(&(number, _, command): &(u64, Bytes, CommandId)) -> Origin {
    Origin::Own { number, command }
}

fn check_range(write_set: &mut WriteSet, model: &Model, range: &KeyRange, command: CommandId) {
    for direction in [Direction::Forward, Direction::Backward] {
        let keys = model.iter().map(|write| &write.1).filter(|key| range.contains(key)).unique();
        let mut cursor = write_set.open_cursor(TABLE, range, direction).unwrap();
        for key in keys.sorted_by(|left, right| direction.compare_keys(left, right)) {
            let writes = model.iter().filter(|write| write.1 == key).collect_vec();
            let actual = cursor.next_key(command).unwrap().unwrap();
            assert_eq!((actual.key, actual.replaced), (&key[..], Replaced::Version(Lsn(writes[0].2.into()))));
            assert_eq!(
                actual.visible_write.map(|(origin, row)| (origin, row.map(<[u8]>::to_vec))),
                writes
                    .into_iter()
                    .rfind(|write| write.2 < command)
                    .map(|write| (get_origin(write), build_row(write.2)))
            );
        }
        assert!(cursor.next_key(command).unwrap().is_none());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The model is the list of writes, which a rollback truncates.
    #[test]
    fn writes_equal_the_model(
        operations in vec((0u8..48, 0u8..48, 0u8..16, any::<prop::sample::Index>()), 0..400),
        memory_limit_bytes in 1usize..200_000,
    ) {
        let mut write_set = WriteSet { memory_limit_bytes, ..WriteSet::new() };
        let mut model = Model::new();
        for (command, (key, other_key, kind, index)) in (0..).zip(operations) {
            let (key, snapshot_command) = (build_key(key), command - index.index(command as usize / 4 + 1) as CommandId);
            match kind {
                0 if !model.is_empty() => {
                    let length = model.len() - 1 - index.index(model.len().min(10));
                    write_set.undo_after(model[length].0);
                    model.truncate(length);
                }
                1 => {
                    let range = KeyRange { start: key, end: build_key(other_key) };
                    check_range(&mut write_set, &model, &range, snapshot_command);
                }
                2 | 3 => {
                    let expected = model.iter().rfind(|write| write.1 == key && write.2 < snapshot_command);
                    prop_assert_eq!(
                        write_set.get(TABLE, &key, snapshot_command)?.map(|write| (write.command, write.row)),
                        expected.map(|write| (write.2, build_row(write.2).map(Bytes::from)))
                    );
                    prop_assert_eq!(
                        write_set.list_writes(TABLE, &key)?.iter().map(|write| write.origin).collect_vec(),
                        model.iter().filter(|write| write.1 == key).map(get_origin).collect_vec()
                    );
                }
                4 => write_set.push(OTHER_TABLE, &key, Replaced::Unknown, None, command)?,
                _ => {
                    model.push((write_set.get_write_count(), key.clone(), command));
                    let replaced = Replaced::Version(Lsn(command.into()));
                    write_set.push(TABLE, &key, replaced, build_row(command).as_deref(), command)?;
                }
            }
        }
        check_range(&mut write_set, &model, &KeyRange::ALL, CommandId::MAX);
    }
}
