# A migration's report executes the contents of a string

Found by a model that tested privileges.

- **Symptom.** `migrate start --check` ran text from a function's body as the superuser.
- **Cause.** The dump was cut at each line that looked like an entry's header, also inside strings.
- **Fix.** PostgreSQL's lexer finds the comments and the statements.
- **Cost.** None.
- **Tests.** `test_migration_report_executes_string_contents.py`.
