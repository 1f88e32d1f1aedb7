# ambiguous_lateral_name_is_answered

- **Found by:** A model that tested the core.
- **Symptom:** If `a` and `b` both have `x`, the query server answers `SELECT y FROM a, b CROSS JOIN LATERAL (SELECT x AS y) AS l` with `b.x`. PostgreSQL gives 42702.
- **Cause:** `bind_join` (`crates/query/src/sql/relation/joins.rs`) opens a scope for each join, and `resolve_column` takes the innermost scope that has the name. In PostgreSQL all earlier items of one FROM clause are one level.
- **Fix:** The binder passes the earlier items of the FROM clause down as an argument. A LATERAL subquery or a function sees them all in one scope, and an ON condition or another subquery sees none of them.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_ambiguous_lateral_name_is_answered.py`.
