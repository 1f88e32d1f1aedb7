# A deeply nested jsonb value could not be read

Found by a model that tested old rows through folds, compaction and eviction.

**Symptom.** A document about 16,200 levels deep was accepted, and then every read of it failed with 54001.

**Cause.** The stored text is parsed recursively, on a deeper stack than the writer's.

**Fix.** A stored value is parsed with the whole stack, normally 7.5 MB, instead of the 2 MB of `max_stack_depth`. This also reads such values that are already stored. An operator who raises that parameter to the stack's size removes the margin.

**Cost.** None.

**Test.** `tests/analytics/regressions/test_nested_jsonb_is_unreadable.py`, which fails on a0916a8.
