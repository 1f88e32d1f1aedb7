# remote_plan_skips_new_domain_check

- **Found by:** A model that tested indexes and DDL.
- **Symptom:** After another node had added a domain's first CHECK, a REPEATABLE READ block or a running procedure committed a value that violates it.
- **Cause:** ALTER DOMAIN invalidates the domain's `pg_type` row without changing it, and only changed rows and the invalidations of relations reach other nodes.
- **Fix:** A node that applies a domain's constraint invalidates that row itself, so no message changes.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_remote_plan_skips_new_domain_check.py`.
