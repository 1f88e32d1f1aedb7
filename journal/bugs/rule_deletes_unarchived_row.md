# An archiving rule deleted a row that it had not archived

Found by a model that tested the fixes of the executor. One action of a rule copied the rows, and the next waited for a counter.
The DELETE itself then also removed a row that the counter's writer had inserted.

**Cause.** The first fix of [a stale index entry](rule_reads_stale_index_entry.md), 05ea105, gave the rest of the statement a
new position for all tables once an own write had replaced a version above the old one.

**Fix.** The statement keeps its position. A scan of a secondary index of a table with such a write merges two readers. One takes
the committed entries at the statement's position, for the rows without an own write. The other takes the entries at the newest
known position with the own writes applied, for the rest. Those rows are locked, so that position has the versions that they replaced.

**Cost.** Such a scan reads its range of the index twice, and under a LIMIT as far as the next own row. Each update or delete makes
one lookup in a map in memory. Not measured.

**Test.** `tests/transactions/regressions/test_rule_deletes_unarchived_row.py` fails with 05ea105 and passes now. `tests/transactions/test_row_identity.py`
has the merge in both directions, and a unique value that two visible rows have.
