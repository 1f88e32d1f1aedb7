# type_change_refuses_row_constructor

- **Found by:** A model that tested statements.
- **Symptom:** `ALTER COLUMN TYPE ... USING ROW(...)` failed with 42846.
- **Cause:** The COALESCE that forces a rewrite hid the row constructor, or an untyped literal, from the assignment cast.
- **Fix:** Those are not wrapped, also under COLLATE or a cast, since they always cause a rewrite. Wrapping only the bare column would not do: the planner can simplify other expressions to it.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_type_change_refuses_row_constructor.py`.
