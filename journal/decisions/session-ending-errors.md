# A limit of the node ends the session

**Problem.** A compute node can fail a statement that PostgreSQL would have run: in a queue, or in an outage. A client that has not read the error continues under its
previous role or settings. The first answer kept the connection. It failed the batches behind the error until the input paused, listed the failed statements, and
ended the session only if one of them might have changed a setting. That question is undecidable. The code analyzed PL/pgSQL, followed triggers, views and cursors, and searched
shared libraries for symbols. It had 2,520 lines and 32 entries in `bugs/`. One hole stayed open, `function_hides_refused_set`, and four known issues reported sessions that it ended needlessly.

## Options

| Option | Result |
|---|---|
| Analyze more | Each fix added a case, and two fixes caused the next bug (`replacement_fails_after_commit`, `identical_retry_ends_session`) |
| Keep the session, as after any error | A client that pipelines `SET ROLE` and a query reads another tenant's rows |
| End the session at every error of a wait | A client's own `statement_timeout` would close its connection, unlike in PostgreSQL |
| **End it at a limit of the node, and at the client's own limit only if a later batch has arrived** | No statement is inspected. PgBouncer's `query_wait_timeout` also disconnects |

The cost is a login, of 0.2 to 1.1 ms, after a wait of 30 s. A backend that reports such an error exits, so its pool starts another after the outage.

## Details that were not obvious

- **The severity changes when the error is sent**, not when it is raised, so exception handlers work as before. `emit_log_hook` would not do: PostgreSQL skips it
  if `log_min_messages` hides the error. The server log therefore shows ERROR where the client gets FATAL.
- **A backend learns of a later batch only at ReadyForQuery**, since until then the input may be the rest of the failed batch. So that client gets ERROR 57014 and then FATAL 57014.
- **The gateway must look before the client sees ReadyForQuery.** A stream sends it early, and the client's reaction would count as a later batch. It is held back after such an error.
- **SET ignored its timeout in a queue, but not in the wait for the catalog.** With timeouts as ordinary errors, a client that never reads the reply to `SET ROLE` would have
  kept its role in an outage. It now ignores it there too.
- **Not every error without a catalog lease is FATAL.** The old test also matched the 40001 of a COMMIT, which is exempt from the check and can lack the lease during
  any DDL. That was harmless for a refusal, but would have closed connections in a healthy cluster.
- A timeout counts as "before the start" if the statement had waited for half of it, as before. PostgreSQL might have completed that statement.

## Tests

Each former scenario runs in three sessions, which share one overload or outage (`tests/sessions/failed_batches.py`): at a limit of the node, at the client's limit with a
query behind it, and at the client's limit alone. The first two must end with FATAL and answer nothing more. The third must continue with the role that PostgreSQL would give it.
