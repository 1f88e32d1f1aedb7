# ON CONFLICT DO NOTHING inside WITH locked the existing row

Found by a model that tested transactions. Two get-or-create statements for existing rows deadlocked.

**Cause.** The search for a conflict locked the row unless the statement's top node was DO NOTHING.

**Fix.** It locks an existing row only for a top-level DO UPDATE on the primary key. In every other case the executor locks the
row if it updates it.

**Cost.** DO UPDATE inside WITH takes two more round trips for an existing row. Counted from the code.

**Test.** `tests/transactions/regressions/test_do_nothing_in_cte_locks_row.py` fails on a0916a8 and passes now.
