use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const TABLE: TableId = TableId(100);

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The model is the list of writes, which a rollback truncates.
    #[test]
    fn spilled_writes_equal_the_model(
        operations in vec((0u8..40, 0u8..12, any::<prop::sample::Index>()), 0..300),
        memory_limit_bytes in 1usize..100_000,
        bounds in (0u8..41, 0u8..41),
    ) {
        let mut write_set = WriteSet { memory_limit_bytes, ..WriteSet::new() };
        let mut model: Vec<(u64, u8, CommandId)> = Vec::new();
        for (command, (key, kind, index)) in (0..).zip(operations) {
            if kind == 0 && !model.is_empty() {
                let length = model.len() - 1 - index.index(model.len().min(10));
                write_set.undo_after(model[length].0);
                model.truncate(length);
            } else {
                model.push((write_set.get_write_count(), key, command));
                write_set.push(TABLE, vec![key].into(), Replaced::Nothing, Some(vec![key; 2000].into()), command)?;
            }
            let expected = model.iter().rfind(|write| write.1 == key && write.2 < command).map(|write| write.2);
            prop_assert_eq!(write_set.get(TABLE, &[key], command)?.map(|write| write.command), expected);
        }
        let range = KeyRange { start: vec![bounds.0].into(), end: vec![bounds.1].into() };
        for direction in [Direction::Forward, Direction::Backward] {
            let mut expected = model.iter().filter(|write| range.contains(&[write.1])).map(|write| (write.1, write.2)).collect_vec();
            expected.sort_by(|left, right| direction.compare_keys(&[left.0], &[right.0]));
            let entries: Vec<_> = write_set.iter_range(TABLE, &range, direction).try_collect()?;
            prop_assert!(entries.iter().map(|(key, _)| key).all_unique());
            let actual = entries.iter().flat_map(|(key, history)| history.iter().map(|write| (key[0], write.command)));
            prop_assert_eq!(actual.collect_vec(), expected);
        }
    }
}
