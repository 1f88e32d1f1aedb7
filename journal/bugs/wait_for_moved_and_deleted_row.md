# READ COMMITTED failed after a row was moved and deleted

Found by a model that tested clients. A writer that waited for that transaction got 40001, as it did after two changes of one
row's key.

**Cause.** The entry under a row's old key had only its first move. A second entry marked the moves that could not be followed.

**Fix.** The writer annotates each move in its write set, and overwrites the entry under the row's original key with its last key
or its deletion. The second entry is gone. An entry's key may now exceed the key limit, so the longest keys can be changed too.

**Cost.** Two more local writes for each changed key, which are not committed. The stored form of an entry is the same.

**Test.** `tests/transactions/regressions/test_wait_for_moved_and_deleted_row.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py`
has longer sequences of moves, and the program test no longer allows this 40001.
