# pool_starvation

- **Found by:** A model that tested the gateway.
- **Symptom:** At `max_backends` a busy pool kept every backend, and other sessions and logins failed.
- **Cause:** A released backend went to a waiter of its own pool, and only idle ones were ended for others.
- **Fix:** Backends hold slots. A released one gives up its slot for a login, or for another pool's session that has waited 100 ms longer.
- **Cost:** Pools that compete at the limit replace processes. A login at the limit waits up to `max_queue_wait_ms` for its 53300. Not measured.
- **Tests:** `tests/sessions/regressions/test_pool_starvation.py`, and those of `pool/slots.rs`.
