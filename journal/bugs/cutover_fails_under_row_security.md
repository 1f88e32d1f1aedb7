# A cutover cannot refresh a view under row security

Found by a model that tested privileges.

- **Symptom.** Every cutover failed with 42501 if a policy applied to a materialized view's owner.
- **Cause.** The session had `row_security = off`.
- **Fix.** The refresh turns it on. The report refuses a view whose owner may not read a column of its query, or that reads an unpopulated view.
- **Cost.** None.
- **Tests.** `test_cutover_fails_under_row_security.py`.
