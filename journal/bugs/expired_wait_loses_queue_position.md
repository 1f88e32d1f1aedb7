# expired_wait_loses_queue_position

- **Found by:** A model that tested the fixes of lock waits, sequences and the gateway.
- **Symptom:** A block overtook an autocommit UPDATE that had arrived up to 0.1 s earlier.
- **Cause:** The fix of [hand_over_repeats_waiter](hand_over_repeats_waiter.md) released an expired request, and sent a new one.
- **Fix:** The expired request stays queued. The new one names it, and the owner exchanges the two in one step, also if the first was granted meanwhile.
- **Not covered:** A repeated batch whose request also checks inserted keys releases it first. It gets its position back, but is overtaken if the holder ends within that round trip.
- **Cost:** One more field in `Lock`, in the unreleased protocol version. An expiry takes one request fewer.
- **Test:** `tests/sessions/regressions/test_expired_wait_loses_queue_position.py`, and `replacing_request_*` in `crates/pageserver/tests/locks.rs`.
