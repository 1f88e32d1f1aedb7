# rule_misses_row_of_reused_unique_value

- **Found by:** A model that tested the executor's rule actions.
- **Symptom:** An action wrote a unique value that a commit after the snapshot had freed. A later action's scan of that index missed the row that had the value in the snapshot.
- **Cause:** The key of a unique entry is the value alone, so the own entry hid the committed one. The scan [merges two readers](rule_deletes_unarchived_row.md) only after a newer version of a table row was replaced.
- **Fix:** An insert into a unique index counts as replacing a version at the position that covers its check. A later statement's snapshot covers that position, so only a shared one merges.
- **Cost:** A rule's scan after such an insert first waits for the check, and may read its range twice. Not measured.
- **Test:** `tests/indexes/regressions/test_rule_misses_row_of_reused_unique_value.py`.
