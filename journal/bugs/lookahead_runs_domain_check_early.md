# lookahead_runs_domain_check_early

- **Found by:** A model that tested statements.
- **Symptom:** An `INSERT ... SELECT` committed six rows, although a domain's CHECK that reads the table allows three.
- **Cause:** Input functions and JSON functions run a domain's constraints without a `CoerceToDomain` node, so the input ran ahead.
- **Fix:** A call, I/O conversion or JSON expression whose result may contain a domain keeps the row order, as do `pg_input_is_valid` and `pg_input_error_info`. A direct call of `domain_in` is not recognized.
- **Cost:** Such statements may take one round trip for each row, also if the domain has no constraint or the type is `timetz`.
- **Tests:** `tests/transactions/regressions/test_lookahead_runs_domain_check_early.py`.
