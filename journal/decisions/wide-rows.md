# One very large row

This entry describes commit 6f70970. Its changes were not ported with it.

## Problem

A row travelled as one log record. Each log node held about eleven copies of it, and every other commit waited behind it.

## Options

| Option | Verdict |
|---|---|
| Remove copies from the log | It would leave the stall, which is the time to replicate the record. Not built. |
| Store wide values out of line, as TOAST does | It bounds every role, but changes the row, layer and Parquet formats, and engines need the value whole. Not built. |
| **Split the row over intent records, and join it in the feed** | Chosen. Readers of the feed are unchanged. |
| **Derive the row limit from the memory budgets** | Also chosen, for the roles that need the whole row. The default limit fell from 256 to 128 MiB. |

Single runs with random bytes, beside a client that commits every 5 ms. Memory is the peak in MiB.

| Row | Build | Slowest other commit, s | Log | Compute | Page server | Transcoder | Compactor |
|---|---|---|---|---|---|---|---|
| 250 MB | Before, release | 2.78 | 2,855 | 1,630 | 1,802 | 2,494 | 2,851 |
| 100 MB | Before, release; the insert only | 0.41 | 782 | 453 | 628 | 1,128 | |
| 100 MB | After, development; the insert only | 0.18 | 299 | 146 | 481 | 1,044 | |
| 100 MB | After; also read, updated and compacted | | 299 | 772 | 555 | 1,044 | 1,268 |

The remaining delay is presumably the page server's replay thread, which compresses the row as one page. Several rows at the limit at once were not measured.

## What went wrong

The first version counted fragments as they passed. A row that exceeded the log's budget then filled the log before it was refused, and the next
write failed too, which an existing test showed. The size is now checked before the first fragment.
