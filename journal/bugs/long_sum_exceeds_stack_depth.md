# long_sum_exceeds_stack_depth

- **Found by:** The project's own list of known issues.
- **Symptom:** A sum of 2,500 terms failed with 54001 at a `max_stack_depth` that suffices for PostgreSQL.
- **Cause:** The planner and executor hooks searched expressions recursively, through guarded callbacks whose frames are several times those of C.
- **Fix:** `pg::nodes::contains_node` searches with an explicit stack, and the rewrite of identity calls enters only the subtrees that have one. Converting only the planner's search left an INSERT with such a sum failing. The checks of index expressions and of offloading still recurse.
- **Cost:** Not measured.
- **Tests:** `tests/sessions/regressions/test_long_sum_exceeds_stack_depth.py`.
