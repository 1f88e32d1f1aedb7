# pg_cron_runs_on_every_node

- **Found by:** A model that reviewed the product as an adopter.
- **Symptom:** Of 11 minutes, a job ran twice in one and not at all in two.
- **Cause:** Every node started the library's static worker. The launchers took equal run ids from [`nextval_oid`](c_nextval_repeats_values.md) and exited with 23505. `cron.schedule` also invalidated the job cache only on its own node.
- **Fix:** [One node at a time runs a library's workers](../decisions/unique-workers.md).
- **Tests:** `tests/extensions/test_unique_workers.py`. pg_cron 1.6.8 itself was run once, outside the suite.
