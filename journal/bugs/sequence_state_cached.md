# `last_value` was stale after a lock wait

Found by a model that tested DDL. A message read a sequence, waited for LOCK TABLE and read the old value again, so a `setval`
from it repeated ids.

**Cause.** The state of all sequences was cached for the whole client message.

**Fix.** The cache serves each sequence once, and ends with the next statement or lock.

**Cost.** One request for each statement that reads a sequence's state.

**Test.** `tests/transactions/regressions/test_sequence_state_cached.py` fails on a0916a8 and passes now.
