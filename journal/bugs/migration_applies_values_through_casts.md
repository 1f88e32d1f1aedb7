# A migration passes streamed values through casts

Found by a model that tested the connectors.

- **Symptom.** With a cast from `text` to an enum, an updated status became `unknown`.
- **Cause.** `::type` prefers a row of `pg_cast` to the type's input function.
- **Fix.** For a type with such a cast, `Column::format_input` reaches the input function through `json_to_record`, or directly for `json` and
  `jsonb`. Array parameters of the column's type were rejected, because arrays of arrays do not exist.
- **Cost.** A subquery for each value of such a type.
- **Tests.** `test_migration_applies_values_through_casts.py`, and `test_migrate_values.py`.
