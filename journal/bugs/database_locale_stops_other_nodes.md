# A database's locale stopped the nodes that lacked it

- **Found by** a model that tested applications.
- **Symptom.** Such a node restarted without end.
- **Cause.** PostgreSQL sets LC_COLLATE and LC_CTYPE at each connection under every provider, and only libc's collation was checked.
- **Fix.** CREATE DATABASE accepts `C`, `POSIX` and `C.UTF-8`. Asking the current nodes would not cover a later one. For an existing database, a node
  replaces a locale that it lacks by `C.UTF-8`.
- **Cost.** The options that `pg_dump --create` writes for such a database need an edit.
- **Tests.** `tests/ddl/regressions/test_database_locale_stops_other_nodes.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
