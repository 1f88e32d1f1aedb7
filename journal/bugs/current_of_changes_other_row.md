# WHERE CURRENT OF changed a new row with the same key

Found by a model that tested transactions. After the cursor's row was deleted and its key inserted again, `DELETE ... WHERE
CURRENT OF` removed the new row.

**Cause.** `find_latest_version` took whatever version the key had, and followed only the newest move of a key.

**Fix.** It follows committed changes with `find_committed_move`, as row locks do, and the transaction's own changes through its
list of writes of each key.

**Cost.** One or two more requests if the row changed after the cursor read it. A transaction that moves several rows away from
one key keeps the later moves in memory. Not measured.

**Test.** `tests/transactions/regressions/test_current_of_changes_other_row.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py`
has five sequences of moves, by the same and by another session.
