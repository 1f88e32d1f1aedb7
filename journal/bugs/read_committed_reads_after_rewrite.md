# A READ COMMITTED snapshot moved past its wait after a rewrite

- **Found by** a model that tested the documented caveats.
- **Symptom.** A statement that was seen to wait read, through a stable function, a price that was committed during the wait, if that table was also rewritten.
- **Cause.** `skip_positions_before_rewrite` discarded the position of any wait at which the table's current storage did not exist.
- **Fix.** A nested query keeps the position. It reads the earlier storage, as REPEATABLE READ does, or fails with 40001 if the row format has changed. So does any query under DO or CALL. Only an outermost query still moves: it locks its tables before it starts, and an EXECUTE or COPY that waits for VACUUM FULL must not fail.
- **Cost.** 40001 for a nested query whose snapshot precedes a change of the row format or of the primary key. The first version also failed after a conversion of a column's values, which broke `test_first_read_follows_the_rewrite_that_it_waited_for`. PostgreSQL shows an empty table there, so that query reads after the rewrite again.
- **Test.** `tests/transactions/regressions/test_read_committed_reads_after_rewrite.py`.
