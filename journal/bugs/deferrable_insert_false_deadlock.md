# INSERTs of one row deadlocked under a deferrable unique constraint

Found by a model that tested the fixes of the executor. Six sessions inserted and deleted one row, and some INSERTs failed with 40P01.

**Cause.** One request checked the primary key and locked the deferrable value. It found a duplicate and kept the value's lock. While
the error unwound, the statement ran its pending checks again, to look for an earlier duplicate. By then the row could be deleted and
another inserter could hold its key, and wait for the value. Turning off speculation or deferred commits changed nothing.

**Fix.** A check that has failed is reported again without a request.

**Cost.** None.

**Test.** `tests/indexes/regressions/test_deferrable_insert_false_deadlock.py` has the load, which deadlocked about once a second without the fix.
`crates/cli/tests/client/insert_checks.rs` tests the cause.
