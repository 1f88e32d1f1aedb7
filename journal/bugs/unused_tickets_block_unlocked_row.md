# Unused tickets blocked an unlocked row

Found by a model that tested the fixes of hot-row queues.

**Symptom.** An UPDATE waited for a row that nobody had locked.

**Cause.** Since d5487c5c, a conditional UPDATE could take a ticket in the row's queue, and keep it although its next attempt did not match the row.

**Fix.** That commit is undone.

**Cost.** `function_call_overflows_row_queue` and `converted_increment_overflows_row_queue` are open again.

**Test.** `tests/sessions/regressions/test_unused_tickets_block_unlocked_row.py`, which fails on 99d5f002.
