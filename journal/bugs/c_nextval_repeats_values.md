# c_nextval_repeats_values

- **Found by:** A model that reviewed the product as an adopter, with pg_cron.
- **Symptom:** A C function that calls `nextval_oid` gets 1, 1, 2 on one node and 2, 0, 1 on another. The audit found more of the kind: advisory and table locks that exclude only one node, notifications that reach nobody, cache invalidations that stay on their node, and `simple_heap_insert` rows that go to a local file.
- **Cause:** Built-in functions were replaced only in the function manager's table, which a direct call does not use.
- **Fix:** [The server's symbols are redirected](../decisions/library-calls.md).
- **Tests:** `tests/extensions/test_direct_calls.py`.
