# A large commit that the log refused reported a cancellation

- **Found by** a model that tested the core.
- **Symptom:** with a full log, a SERIALIZABLE transaction of a few MiB failed with 57014, "transaction has ended", instead of 53100. Nothing was committed.
- **Cause:** the leader logs an abort for a refused intent. The commit validated its reads before it read the intents' replies, and by then the page server had replayed the abort.
- **Fix:** the commit waits for its intents before it requests any lock, for validation or for insert checks. Intents are sent only at commit, so no other request follows them.
- **Cost:** the last four intents no longer overlap with those lock requests. Transactions without intents are unaffected. Not measured.
- **Test:** `tests/sessions/regressions/test_refused_bulk_commit_reports_cancel.py`.
