# What still grew under steady load

The first two-hour run of `test_counts_level_off_under_steady_load` left two figures rising: the transcoder's resident memory (264,
296, 322 and 342 MiB by quarter) and the files of rewrites (10, 13, 15, 16). All trials ran at a load average of 90 to 200.

## The transcoder's memory

The guesses were a cache full of dead entries, the allocator, and a leak for each of the fold's short-lived threads.

- **The cache.** Nothing removed the entries of a file that compaction had replaced, and most files live for seconds. Live files
  need 17 MiB of the 70 MiB. With a sweep, anonymous memory after 20 minutes was 91 MiB, against 218 in a run beside it. The
  dead entries thus cost more than the cache's whole capacity, presumably because they pin partly used pages of the allocator.
  Page servers, compactors and compute nodes had the same defect, and so had the cache of row pages.
- **No leak.** With a counting allocator and folds back to back, the live blocks stayed at 21 to 22 MiB from the third minute to the
  ninth, in every size class, while anonymous memory rose from 72 to 90 MiB.
- **The allocator.** That rise is mimalloc's partly used pages, and it ends: over the 12,130 folds of that trial the quarters'
  medians were 71, 85, 86 and 89 MiB. The C library's arenas, which zstd uses, held 3 MiB.

A log node's memory also rises for the first half hour at this rate, while small entries replace the bulk load's in its cache.

The old test let memory grow up to the budget. It now fails if a node's anonymous memory in the last quarter exceeds that in the
second by 5% and 8 MiB, in runs of an hour or more.

## Files of rewrites

A size tier holds up to seven files, and each further tier takes eight times as long to fill. The count was therefore logarithmic
in the data, but it would have risen for days. A limit on all small files bounds it. A simulation of equal folds gave these bytes
rewritten for each byte folded, and in parentheses the most small files:

| Fold, kB | Tiers alone | At most 8, merging 2 or more | At most 10, merging 4 or more | **At most 12, merging 3 or more** |
|---|---|---|---|---|
| 2 | 11.9 (27) | 18.9 | 12.7 | 9.9 |
| 30 | 4.4 (28) | 9.0 | 6.2 | 5.0 |
| 300 | 3.0 (21) | 4.0 | 3.8 | 3.3 |
| 3,000 | 2.0 (14) | 2.0 | 1.9 | 2.0 |
