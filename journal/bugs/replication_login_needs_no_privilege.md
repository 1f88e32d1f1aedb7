# replication_login_needs_no_privilege

- **Found by:** A model that reviewed the change feed.
- **Symptom:** A role without REPLICATION could open a replication connection.
- **Cause:** The gateway authenticates, and starts an ordinary backend, so PostgreSQL's check never ran.
- **Fix:** The gateway refuses the login with 42501.
- **Cost:** None.
- **Tests:** `test_login_requires_replication_attribute` in `tests/feed/test_slots.py`.
