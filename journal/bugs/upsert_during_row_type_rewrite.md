# An upsert fails during the rewrite of a row type

The open part of [event_trigger_upsert_never_ends](event_trigger_upsert_never_ends.md), whose entry has the finder and the cause. An upsert in a `table_rewrite` trigger gets 55006,
because the index cannot be rebuilt in the middle of ALTER TABLE.

**Test.** `tests/ddl/regressions/test_upsert_during_row_type_rewrite.py`.
