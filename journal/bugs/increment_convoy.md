# increment_convoy

- **Found by:** The work of eb8734ee, which is [unreleased](../decisions/unreleased-work.md). Main has the bug too.
- **Symptom:** After a lock of over a second on a hot row, a slow network can keep the row's rate low until its load falls.
- **Cause:** Its waiting increments run one at a time with exclusive locks, and delay the next increments in turn.
- **Fix:** Open, and not tried in main.
- **Cost:** None yet.
- **Tests:** `tests/transactions/regressions/test_increment_convoy.py`.
