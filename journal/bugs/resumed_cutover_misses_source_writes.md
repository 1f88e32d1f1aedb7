# A repeated cutover succeeds without later writes

Found by a model that tested the design.

- **Symptom.** After a kill during the clean-up and a write to the source, the next cutover reported success without that write.
- **Cause.** It counted the slot's transactions, and a dropped slot has none. It checked neither the schema nor the sequences.
- **Fix.** While the slot exists, the target is not finalized, so the cutover starts again. Without the slot, it compares the schema and every table's
  checksum, and only then copies the sequences. The `psql` that drops the slot dies with the command.
- **Cost.** A rerun after the drop of the slot reads both databases.
- **Tests.** `test_resumed_cutover_misses_source_writes.py`, and `test_migrate_cutover.py`, which kills the cutover after each step.
