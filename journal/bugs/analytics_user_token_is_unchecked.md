# An analytics user's token was not checked

Found by a model that tested recovery.

**Symptom.** `config check` accepted a token of one character, and one equal to `analytics_token`, which reads every table.

**Cause.** The check of lengths and duplicates covered only `[credentials]`.

**Fix.** It covers the tokens of users too.

**Cost.** A configuration with such a token is refused; the changelog has the step.

**Test.** `tests/analytics/regressions/test_analytics_user_token_is_unchecked.py`, which fails on a0916a8.
