# An uncommitted GRANT failed another node's CREATE INDEX, REINDEX, ANALYZE, COMMENT and CREATE STATISTICS

- **Found by** a model that compared pairs of overlapping DDL statements with stock PostgreSQL.
- **Symptom.** The second statement failed with 40001 after 2 s. PostgreSQL commits both.
- **Cause.** An update in place leaves no transaction id, so an entry had the `pg_class` row of every locked relation. Other nodes deleted and inserted it,
  and waited for the GRANT that had replaced it.
- **Fix.** An entry lists those rows separately, and other nodes overwrite `relhasindex` and the size estimates in every version of the row, uncommitted ones
  included (`apply::updates_in_place`). A transaction reads its `pg_class` rows again once it holds the head of the history. Otherwise a GRANT could store
  `relhasindex = false` over a committed index, which a restarted node would then ignore.
- **Rejected.** PostgreSQL's update in place waits for the GRANT. Here that wait would be at the commit, under the lock on the head, which the GRANT needs.
  A wait at the statement would miss a GRANT that starts between the statement and its commit.
- **The same mistake elsewhere, found by reading.** The applier read a row's flags before it took the tuple lock, so it could lose the flag of a concurrent
  local CREATE INDEX. It now locks first. No test reaches that window.
- **Cost.** Counted from the code: no more requests, one more local index lookup for each published or applied `pg_class` row, and about 15 bytes instead of a whole row
  in the entry. As in PostgreSQL, the estimates stay if the transaction then fails.
- **Test.** `tests/ddl/regressions/test_uncommitted_grant_fails_remote_ddl.py`.
