# Review of row blocks

A model that did not write [row blocks](row-blocks-and-key-ranges.md) read the format, the readers, the preload and the planner, and ran the cases below. It found no wrong answer and no error in the format.

## What broke

- [A queued preload failed reads that needed no request](../bugs/queued_preload_fails_cached_read.md).
- [The conversion delayed purges, and had no rate limit](../bugs/row_block_conversion_delays_purges.md). Planning conversions only when no purge is due was rejected: a busy cluster always has one, since folds' files get their blocks that way.

## What held

| Case | Method |
|---|---|
| Keys of 0 to 900 bytes with long shared prefixes and trailing zeros, omitted blocks, both directions, preloaded deletes at every LSN | `irregular_keys_omitted_blocks_and_preloaded_deletes_equal_the_model_at_every_lsn`, 30 seeds |
| Extreme integers, 38-digit decimals, NaN, infinities, added and dropped columns, defaults, a branch, and old readers beside a new compactor | `tests/upgrade/test_row_block_upgrade.py`, with a real build of b3081022 |
| The same rows after `restore` | Once |
| Deletes, upserts and large inserts beside purges and evictions, with 1 s of retention and 0 or 60 ms of latency | Three clients compared 25,000 reads with their own writes, once |
| `purge` of a file's first key | It was in `ID.block-index` before, and nowhere in the page server's directory when the command returned |
| Key deletes, history files, a bulk job's LSN 0 and its renamed files | Reading only |

`test_verify_skips_page_copies.py` is as strict as before. Its control now scans the table, because look-ups no longer read the Parquet chunks.

## Remaining costs

- A look-up in blocks reads the deletes even if its caller knows the version's LSN. The pages' path does not.
- Preloaded deletes are only in memory. A page server that restarts during an outage cannot read the cached rows of a file with deletes, which it could if the delete file had 64 KiB to 4 MiB (by reading).
- A file that loses its share of the preload's budget also loses its directory, and the next insert check fetches it (by reading).
- The manifest takes version 6 with the first commit after the finalization, so an idle cluster converts nothing.
