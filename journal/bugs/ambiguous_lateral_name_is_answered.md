# ambiguous_lateral_name_is_answered

- **Found by:** A model that tested the core.
- **Symptom:** If `a` and `b` both have `x`, the query server answers `SELECT y FROM a, b CROSS JOIN LATERAL (SELECT x AS y) AS l` with `b.x`. PostgreSQL gives 42702.
- **Cause:** `bind_join` (`crates/query/src/sql/relation/joins.rs`) opens a scope for each join, and `resolve_column` takes the innermost scope that has the name. In PostgreSQL all earlier items of one FROM clause are one level.
- **Proposed fix:** Mark the scopes of one FROM clause, and have `resolve_column` search all of them before it accepts a match for a LATERAL item. An ON condition must still see only its own join.
- **Tests:** `tests/analytics/regressions/test_ambiguous_lateral_name_is_answered.py`.
