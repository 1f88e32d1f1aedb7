# A restored table went to another role, and lost its sequence options

- **Found by:** A model that reviewed undo and branches. It was never released.
- **Mechanism:** [Undo by time](../decisions/undo-by-time.md).
- **Symptom:** After a role was renamed and its name reused, the new role owned the restored rows. A serial column's sequence got the default increment and bounds. A nullable serial column, or a partition with an identity column, failed the command.
- **Cause:** The owner was matched by name, and `serial` implies a default sequence and NOT NULL.
- **Fix:** The owner is matched by OID, and the sequence's options and the column's nullability are restored.
- **Tests:** `test_restored_partition_keeps_its_owner_and_sequence_options` in `tests/operations/test_undo.py`.
