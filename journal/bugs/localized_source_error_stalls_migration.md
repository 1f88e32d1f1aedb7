# A migration does not recognize a source's localized errors

Found by a model that tested assumptions about the environment.

- **Symptom.** With German messages, a TRUNCATE during the copy was retried without end.
- **Cause.** The SQLSTATE was searched after `ERROR:`.
- **Fix.** It is accepted after any severity.
- **Cost.** None.
- **Tests.** `test_localized_source_error_stalls_migration.py`.
