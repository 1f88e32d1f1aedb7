# pipeline_runs_after_refused_set_role

- **Found by:** A model that tested privileges.
- **Symptom:** A query that was sent 3.5 s after a SET ROLE that had failed in an overload, before the client read either reply, ran under the previous role.
- **Cause:** The refusal ended at the first pause of the input. The gateway cannot tell whether the client has read an error.
- **Fix:** The session remembers the text of every refused statement. Before a statement that repeats none of them, a backend checks whether any may change a setting, by its text and by the catalog (`setting_changes.rs`), and if so ends the session. Dedicated backends run the same check. A first fix looked only for SET and `set_config` in the gateway, and missed functions, views, triggers, blocks and streams.
- **Rejected:** Letting such a batch wait, since it can also be refused behind another batch, or for a lost log. Requiring the repetition of every refused statement would close the connections of most clients in an overload.
- **Fix for skipped messages:** A dedicated backend, and one that failed a streamed batch, did not see what PostgreSQL skips until the Sync, nor the SET that the failure rolled back. `skipped_messages.rs` now reads those messages, and every path records through `RefusedStatements::insert_message`, whose module states the invariant. The first version took the callback of one error for that of the next, and hung after two errors in a row.
- **Limits:** A function in C was taken to change nothing: listing the harmless libraries would end sessions for every unlisted extension in a default. See [`function_hides_refused_set`](function_hides_refused_set.md).
- **Cost:** A client that reads the error and continues without that statement loses its connection. A trigger that leads to a SET or to dynamic SQL made that apply to every refused statement, until [`unrelated_trigger_ends_refused_session`](unrelated_trigger_ends_refused_session.md). The first other statement after a refusal reads the users' rows of seven catalogs.
- **Tests:** `tests/sessions/regressions/test_pipeline_runs_after_refused_set_role.py`.
