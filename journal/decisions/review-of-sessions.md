# Review of session-ending errors, the attempt's state and shared plans

A model that had not written c528bc56, d153faf5 or 09e24d23 read them, and ran the cases below on one compute node of a development build.

| Tried | Result |
|---|---|
| All page servers paused under 9 pipelined batches: a procedure that commits, scripts, a savepoint, a temporary table, and handlers that swallow, repeat or raise 58000 | Each unhandled 58000 was FATAL, no batch ran behind it, and the tables had exactly the committed transactions. The session's advisory lock and temporary table were gone |
| The same, against the docs | They said that the *statement* had committed nothing, but a procedure's earlier COMMIT stays. They now speak of the transaction |
| Each field of `BATCH` and `TRANSACTION`, against its former resets (by reading) | No difference that a client can see |
| 34 ways to fold a user's function, as a simple, an unnamed and a named statement, in two sessions | 32 held. [GREATEST broke](../bugs/folded_greatest_crosses_sessions.md). The comparison of arrays by a user's operator class is shared, as in b3081022 |
| 12 statements in both protocols against stock PostgreSQL's `pg_stat_statements`, with a reset before each execution | Calls and rows were equal. [One execution stored literals](../bugs/generic_plan_stores_literals.md). A text without constants keeps its comments and semicolon, which is now documented |
| SET, RESET, DISCARD ALL, savepoints, role defaults and login triggers for `application_name`, against stock PostgreSQL | [A login trigger broke](../bugs/login_trigger_name_is_not_reported.md). Left as it is: a startup packet with both `application_name` and `APPLICATION_NAME` gets the former, and in PostgreSQL the later one |

**A wrong start.** The first folding run passed with the check removed. Sessions with different settings prefer different idle backends, so they had shared nothing.
With the tenant in `application_name` they shared one. All 9 original cases of `test_folded_value_stays_in_its_session` failed without the check.

**Rejected for the arrays.** Marking every folded built-in call once a backend has seen a user's immutable function would undo the gain of 09e24d23. A comparison that depends on the session also corrupts its indexes in PostgreSQL.
The later fix marks only built-in functions that take an array, a row or a range.

## The rewritten tests

Every file of the former tracking is kept. Where a client has read an ordinary 57014 and then continues, the expectation changed from the end of the session to the previous role, as the rule intends.
Three cases had become weaker:

| Case | Now |
|---|---|
| The Execute of a bound SET ROLE in an outage | Restored, in `test_set_ignores_its_timeout_in_an_outage` |
| A failure in a queue inside an open block | Restored with a write, in `test_failure_in_a_queue_rolls_back_a_detached_block` |
| "query runs" in `test_pipeline_resumes_behind_hidden_setting.py` | Still only a control: it has a free backend, where it used to wait for one |

`harness/oracle.py` also accepts a closed connection with any 40001, so a conflict that wrongly ended its session would show only at that session's next statement.

Three DDL tests repeated a statement after 40001 on the same connection, and CI failed two of them. For tens of milliseconds after a node has missed a table lock, that retry finds an outdated catalog and ends its session,
as documented. They now reconnect (`Session.run_with_retries`).
