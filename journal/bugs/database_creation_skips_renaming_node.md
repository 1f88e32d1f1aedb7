# Changes of one database on two nodes did not wait for each other

- **Found by** a model that tested the SQL fixes.
- **Symptom.** CREATE DATABASE of a name that an uncommitted RENAME on another node had taken failed that node's other transactions with 40001.
  Four clients that created, altered and dropped the same databases also lost their connections.
- **Cause.** Other nodes apply a change of `pg_database` only after its commit, and then waited for the conflicting transaction. Only CREATE DATABASE queued.
- **Fix.** CREATE, DROP, ALTER, GRANT and REASSIGN OWNED first lock the databases' names in storage (`database_names.rs`). After 2 s DROP and
  RENAME fail if the database has sessions, one of which may be the holder. DROP with FORCE then continues without the name.
- **Failed attempt.** Locking the name after the database deadlocked when the name had passed to another database meanwhile.
- **Cost.** Two more requests for each name, by count. Where PostgreSQL reports "tuple concurrently updated", the second statement succeeds.
- **Test.** `tests/ddl/regressions/test_database_creation_skips_renaming_node.py`.
