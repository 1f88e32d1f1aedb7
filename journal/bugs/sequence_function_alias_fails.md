# sequence_function_alias_fails

- **Found by:** A model that tested the core.
- **Symptom:** A function with `LANGUAGE internal AS 'pg_sequence_last_value'` fails with XX000, "no entry found for key".
- **Cause:** `inspect_state` (`crates/postgres/src/access/sequence/mod.rs`) looks up the original function by the alias's OID. `try_inspect_state` (`past_state.rs`) compares that OID too, so by its code it would take the alias for `pg_get_sequence_data`.
- **Fix:** Both use the OID from `get_builtin_oid`, as the advisory lock functions do.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_sequence_function_alias_fails.py`.
