# dedicated_refusal_ends_at_full_window

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** With `backend_pool_size = 0`, a pause of 250 ms after 60 kB of refused input ended the refusal.
- **Cause:** Only the gateway allowed for the round trip after a full TCP window.
- **Fix:** After it has refused a batch, a dedicated backend needs a pause of 500 ms.
- **Cost:** Its last reply comes that much later, and a client that keeps sending more often loses its session after 1 s.
- **Test:** `tests/sessions/regressions/test_dedicated_refusal_ends_at_full_window.py`.
