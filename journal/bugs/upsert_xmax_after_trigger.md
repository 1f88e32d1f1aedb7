# `RETURNING xmax = 0` reported an update as an insert

Found by a model that tested transactions. It took a BEFORE UPDATE trigger that locks another row, for example in a foreign key
check.

**Cause.** One variable held the last locked row of all nested statements.

**Fix.** Each statement restores the enclosing one's value, and a FOR UPDATE or FOR SHARE clause does not set it.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_upsert_xmax_after_trigger.py` fails on a0916a8 and passes now.
