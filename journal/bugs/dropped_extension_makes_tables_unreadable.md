# DROP EXTENSION waterline made all tables unreadable

- **Found by** a model that tested applications.
- **Symptom.** XX000 for every table of the database, on every node.
- **Cause.** The access method has no dependency on its handler, and the extension is not pinned.
- **Fix.** The object access hook refuses to drop an object of the bootstrap script. The commit refuses any change of one but its owner and
  privileges. A node ignores such stored changes, unless a user has created another schema `waterline`.
- **Cost.** None.
- **Tests.** `tests/ddl/regressions/test_dropped_extension_makes_tables_unreadable.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
