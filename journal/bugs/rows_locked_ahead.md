# A waiting UPDATE held all its later rows

Found by a model that investigated suspected bugs. While it waited for a unique key or in a trigger, SKIP LOCKED omitted rows that it had not
reached, and their writers deadlocked with it.

**Cause.** Rows were locked in batches whatever the statement did between them, and a batch can only be released whole.

**Fix.** `scan/waits.rs` allows batches only if nothing between the rows can wait. A batch is released if an index entry is held,
or if one of its rows was deleted or moved. An upsert's batch includes the other unique keys of its new rows.

At first a deleted row also halved its batch. A DELETE behind another of the same 12,000 rows then made 72,279 requests instead of
17,861, so the batch is now locked again without such rows.

**Cost.** Other statements make one request for each row: those with a BEFORE trigger, an assigned unique column, most volatile
functions, or an insert into a table with a unique index beside the change. Counted from the code.

**Test.** `tests/transactions/regressions/test_rows_locked_ahead.py` fails on a0916a8 and passes now. `tests/transactions/test_lock_footprint.py` has eight
more forms.
