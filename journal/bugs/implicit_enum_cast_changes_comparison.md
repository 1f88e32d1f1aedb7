# implicit_enum_cast_changes_comparison

- **Found by:** A model that tested the query server.
- **Symptom:** With an implicit cast from an enum to `text`, the query server compared in the enum's order, and PostgreSQL as text.
- **Cause:** A cast to another category was assumed never to win, but an enum's operators are polymorphic and match no operand exactly.
- **Fix:** The query server refuses operators, `min` and `max` on an enum with an implicit cast.
- **Cost:** Those statements need PostgreSQL or an explicit cast to `text`.
- **Tests:** `tests/analytics/regressions/test_implicit_enum_cast_changes_comparison.py`.
