# A migration exchanges the fields of a stored row type

Found by a model that tested public bug reports of similar systems.

- **Symptom.** A column of an inheritance child's row type had its `fee` and `amount` exchanged, and `verify` passed.
- **Cause.** A restored child has its inherited columns first, and the text of a row value is positional.
- **Fix.** The report and `verify` compare each child's column order with the source's. A difference is refused if the row type is stored, and
  otherwise gives a warning. Reordering the fields would mean rewriting nested values and the schema's constants, and was not built. `pg_restore`
  exchanges them too.
- **Cost.** Such a schema is refused.
- **Tests.** `test_migration_swaps_fields_of_row_type.py`, and `test_migrate_values.py`.
