# A node that was cut off answered from its old catalog

- **Found by** a model that tested client histories.
- **Symptom.** It repeated a sequence value, ran a revoked procedure and acknowledged DROP ROLE without effect.
- **Cause.** After 5 s a message ran without the lease, and only plans with user objects were checked. A dedicated backend checked
  only at its login.
- **Fix.** `lease_checks.rs` checks each message that arrived without a lease, except transaction statements, at the first hook
  that it reaches. No error can be raised before PostgreSQL reads the message, so an error of parse analysis is replaced with
  58000 in `emit_log_hook`. PostgreSQL does not call that hook if `log_min_messages` is above `error`.
- **Cost.** Without the log, statements that read no table, such as `SELECT 1`, SET and queries of `pg_stat_activity`, now wait
  and fail too.
- **Test.** `tests/ddl/regressions/test_cut_off_node_uses_old_catalog.py`.
