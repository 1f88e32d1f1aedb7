# hand_over_repeats_waiter

- **Found by:** A model that fixed [repeated_waiter_deletes_new_row](bug-repeated_waiter_deletes_new_row.md), of which this is the remainder.
- **Symptom:** A function looked up a user by email and waited to update that row. It updated the row to which the holder then gave the email.
- **Cause:** The holder handed the row over before its commit was decided, so the reads still looked valid. They failed at the commit, and the batch ran again.
- **Open.** Continuing from the start of the wait fixed the case without a hand-over, but cannot use an uncommitted row. Not tried: declining a hand-over after a long wait, which would stop a hot row's chain when its queue is long.
- **Test:** `tests/regressions/test_hand_over_repeats_waiter.py`.
