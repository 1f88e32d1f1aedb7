# deadlock_after_adding_page_server

- **Found by:** A model that tested client histories.
- **Symptom:** After a page server was added, some deadlocks were never detected.
- **Cause:** A page server took its peers from the configuration once, at its start.
- **Fix:** It follows the replicas and addresses of the layout that it replays, for deadlock detection and for copies.
- **Cost:** None.
- **Tests:** `tests/pageserver/regressions/test_deadlock_after_adding_page_server.py`.
