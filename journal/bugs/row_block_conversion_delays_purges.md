# The conversion to row blocks delayed purges, and had no rate limit

- **Found by:** The model that tested row blocks, by reading. It was never released.
- **Mechanism:** [Row blocks](../decisions/row-blocks-and-key-ranges.md).
- **Symptom:** After the finalization of cluster version 6, a purge waited for the conversion of every larger file in the database. Enough compactors could replace the whole bucket within one retention period, which takes 2.2 times its size.
- **Cause:** Conversions were planned as purges, all at once, and a worker takes the largest purge first.
- **Fix:** They have a priority below purges, and are planned only while the files with row blocks of the last ten minutes are below 60 GiB. The manifest has those sizes and times, so the limit needs no state.
- **Tests:** `requested_purge_precedes_the_conversion_of_larger_files` and `conversion_to_row_blocks_writes_60_gib_in_ten_minutes` in `crates/metadata/tests/scheduler.rs`. They were not run without the fix.
