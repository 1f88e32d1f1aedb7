# Iceberg engines compared `citext` by bytes

- **Symptom.** A join over a valid foreign key summed 40.00 in DuckDB and 65.00 in PostgreSQL.
- **Cause.** Iceberg has one string type, and no collations.
- **Options.** A derived column in lower case changes the values, still misses a constant in upper case, and does nothing for ICU's nondeterministic collations. Omitting the
  column silently changes `SELECT *` and `NATURAL JOIN`, and lets a subquery bind the name to its outer query.
- **Fix.** The catalog refuses such a column, also as an array or under a domain, and serves the rest as `TABLE__partial`. `analytics.allow_plain_text_comparison` serves it as before.
  Descriptors already had the type's name and the collation's determinism, so no stored format changed.
- **Missed at first.** The type's name and the column's collation say nothing of an array of a domain, a composite or a range. `has_byte_equality` now covers a type's
  components, and a starting compute node corrects older descriptors. A pin from before that correction still serves such a column as text.
- **Cost.** No requests. Reports on such tables need the other name or the setting.
- **Test.** `tests/analytics/regressions/test_citext_compares_as_bytes.py`
