# query_server_misreads_composite_null

- **Found by:** A model that tested clients.
- **Symptom:** On the query server, `refund IS NOT NULL` was true for a composite value with NULL fields.
- **Cause:** The test looked at the stored text as a whole.
- **Fix:** For a composite type it matches that text against a pattern of its fields. The query server knows only the types of the statement's own database.
- **Cost:** The test is refused for a user-defined type of another database.
- **Tests:** `tests/analytics/regressions/test_query_server_misreads_composite_null.py`.
