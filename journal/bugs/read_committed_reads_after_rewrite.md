# A READ COMMITTED snapshot moved past its wait after a rewrite

- **Found by** a model that tested the documented caveats.
- **Symptom.** A statement that was seen to wait read, through a stable function, a price that was committed during the wait, if that table was also rewritten.
- **Cause.** `skip_positions_before_rewrite` discarded the position of any wait at which the table's current storage did not exist.
- **Fix.** A nested query keeps the position. It reads the earlier storage, as REPEATABLE READ does, or fails with 40001 if the row format has changed. So does any query under DO or CALL. Only an outermost query still moves: it locks its tables before it starts, and an EXECUTE or COPY that waits for VACUUM FULL must not fail.
- **Cost.** 40001 for a nested query whose snapshot precedes a change of a column's type.
- **Test.** `tests/transactions/regressions/test_read_committed_reads_after_rewrite.py`.
