# cancel_lost_in_gateway

- **Found by:** A model that investigated suspected bugs.
- **Symptom:** A cancel request was lost during the prefetch and during a block's deferred checks.
- **Cause:** The SIGINT reached a backend that PostgreSQL took for idle.
- **Fix:** See `bugs/cancel_lost_before_statement.md`. The repeated checks look at the same flag.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_cancel_lost_in_gateway.py`.
