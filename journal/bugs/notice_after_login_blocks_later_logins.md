# notice_after_login_blocks_later_logins

- **Found by:** A model that tested the core.
- **Symptom:** With `client_min_messages = debug5`, some logins never ended, and later ones with the same parameters waited behind them.
- **Cause:** A pooled backend ran a transaction after its ReadyForQuery, whose notices went to the socket. The gateway ignored a ReadyForQuery that other input followed.
- **Fix:** The backend sends nothing while it joins the pool, and the gateway accepts notices after ReadyForQuery. The wait for a backend's start still has no timeout.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_notice_after_login_blocks_later_logins.py`.
