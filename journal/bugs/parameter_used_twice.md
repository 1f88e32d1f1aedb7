# Each use of a string parameter got its own type

Found by a model that tested analytics.

**Symptom.** `due_on >= $1 AND placed_at < $1` with `'2024-03-01 12:00'` counted 2 rows. PostgreSQL makes `$1` a date, and counts 1.

**Cause.** Each reference was bound as a new quoted literal.

**Fix.** A first pass records the type that each context asks for. The second pass gives all uses the type of the first
(`sql/parameters.rs`). Remembering the first type in a single pass would be wrong, because the binder reads WHERE and GROUP BY before the select
list, and PostgreSQL after it.

**Cost.** A statement with parameters is bound twice. Not measured.

**Test.** `tests/analytics/regressions/test_parameter_used_twice.py`, which fails on a0916a8.
