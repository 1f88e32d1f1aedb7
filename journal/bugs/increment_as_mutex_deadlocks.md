# increment_as_mutex_deadlocks

- **Found by:** A model that tested application frameworks and connectors.
- **Symptom:** Functions that increment a parent's version and then update its children in any order stalled for seconds.
- **Cause:** Increments share their lock, so several calls held the parent and deadlocked on the children.
- **Fix:** A speculation with increments requests a further row without waiting. At a conflict its increments become exclusive updates before it waits.
- **Not enough:** The [expiry of a speculation's wait](hand_over_repeats_waiter.md) ended each deadlock after 0.1 s. Six clients made 35 calls in 6 s before either change, 739 with that one, and 1,897 with both (one run each, development build, busy machine).
- **Cost:** One more request at such a conflict, and the incremented rows are then locked exclusively.
- **Test:** `tests/transactions/regressions/test_increment_as_mutex_deadlocks.py`.
