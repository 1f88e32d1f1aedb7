# A migration compares keys differently from their index

Found by a model that tested the connectors.

- **Symptom.** The first UPDATE failed if the key was a domain over an enum, or its index had another collation than the column.
- **Cause.** The condition had only the index's operator name.
- **Fix.** Both sides have the base type, and the index's collation.
- **Cost.** None.
- **Tests.** `test_migration_key_condition_differs_from_index.py`.
