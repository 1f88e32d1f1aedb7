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

## The two-hour runs

Three ran side by side: the unchanged build, one with the sweep and the limit on small files, and one that also had the page
server's two background threads and its sweep of row pages. All predate the index blocks in layer files and the limit on cold reads.
The figures are the quarters' medians, and memory is anonymous memory in MiB.

| | Unchanged | Sweep and limit | Also two threads |
|---|---|---|---|
| Files | 82, 102, 109, 97 | 80, 93, 95, 91 | 85, 92, 95, 90 |
| Files of rewrites | 8, 13, 14, 12 | 9, 11, 12, 10 | 11, 10, 10, 11 |
| Transcoder | 206, 230, 239, 266 | 91, 102, 104, 117 | 86, 102, 115, 118 |
| Page server 0 | 189, 192, 195, 271 | 171, 179, 186, 204 | 128, 137, 152, 163 |
| Page server 1 | 188, 193, 192, 194 | 176, 185, 184, 195 | 130, 190, 200, 215 |
| Page server 2 | 185, 190, 198, 202 | 171, 173, 177, 190 | 155, 172, 177, 192 |

**Both changed builds failed the new check of memory**, and the check was left as it is.

The load was not steady. For 18 minutes the machine managed 130 to 360 transactions a second, and `pgbench` then caught up at up to
1,069. In those six minutes the transcoder's memory stepped up in all three runs at once, although they had started 20 minutes apart.
In the last run it was 97 to 108 MiB for the 20 minutes before the step and 111 to 124 for the 40 minutes after it, with no trend.
That suggests a high-water mark of the allocator, and no growth with time, but only a run on a quiet machine can show it.

The page servers also rose outside that step, and the cause is open. Their caches grew with the live data, from 1,460 to 2,350
entries, but that is only 5 MiB. The guess that the entries of live files pin partly used pages of the allocator is untested.

## The page servers' memory

A counting allocator and a gauge for each structure settled it. With the test's workload, live bytes were 67 to 70 MiB at every
sample, of which 30 were the cache of column files and 20 a mostly untouched arena, while anonymous memory was 94 to 121 MiB.
A history of 1.9 million orders added only 10 MiB of live bytes, so the first guess, that the page cache fills as the tables grow,
explains little.

mimalloc 3 puts blocks of 64 to 512 KiB into 4 MiB pages, one size class each, and frees a page only as a whole. Small column
files are cached whole, have all of those sizes, and are replaced within seconds. Each class so stays at its high-water mark.

Three builds ran side by side for seven minutes, with a full eviction every 20 s and a load average of 45 to 110. The figures are
anonymous MiB in the second minute and the sixth. Live bytes on the page servers were 67 to 95 MiB in all three.

| | Page server 0 | Page server 1 | Transcoder |
|---|---|---|---|
| Unchanged | 141, 158 | 128, 159 | 64, 74 |
| Blocks above 8 KiB from the C library | 190, 219 | 186, 262 | 137, 147 |
| **Such blocks padded to 512 KiB + 1, which gives each its own page** | 85, 98 | 103, 94 | 49, 56 |

The padding is never written, so it takes no memory if huge pages are off and freed pages are purged at once. It is therefore used
only with budgets under 1 GiB. Building mimalloc with `MI_ENABLE_LARGE_PAGES=0` should do the same for every budget. It was not
tried: the crate has no feature for it, and its cost at high rates is unknown. Seven minutes do not show that the rest levels off.

The test's samples evicted everything, so eviction by budget never ran. It now has a second form with small disks. Its first run
showed one eviction of 31 of 44 MiB: the bulk load was a single layer. Intents are now split into layers of the usual size.

## The second two-hour run

Resident memory by quarter, before the padding of blocks:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Memory of the metadata service, MiB | 107 | 110 | 110 | 111 |
| Memory of the compactor, MiB | 240 | 259 | 241 | 250 |
| Memory of the largest log node, MiB | 211 | 253 | 248 | 249 |
| Memory of the transcoder, MiB | 126 | 142 | 153 | 157 |
| Of which its cache | 17 | 17 | 17 | 19 |
| Memory of the largest page server, MiB | 168 | 228 | 237 | 252 |
| Of which its cache of column files | 36 | 38 | 39 | 41 |

The counts are level, but the run fails the test's check of memory, which allows 5% and 8 MiB between the second quarter and
the last. In the third quarter the overloaded machine fell behind, and then caught up at up to 1,069 transactions a second. The
transcoder's memory rose by about 15 MiB then, and was level before and after. The page servers' memory rose by 11 to 15 MiB in the
last quarter, and stayed under half their budget.

## The third two-hour run

Both forms ran at 6a907d9, each alone on a 4-core virtual machine. The form that evicts by budget passed. The one that evicts by command failed the check of
memory by 2 MiB, on one page server of three. Its medians for each ten minutes were 79, 91, 100, 102, 118, 129, 131, 136, 139, 139, 136 and 136 MiB. The other two ended
at 103 and 105. So it is one step between minutes 40 and 70, and no trend; what took that memory is unknown. The check was left as it is.

## The fourth two-hour run

The form that evicts by command ran on a development build of ddf9c8c, on a shared machine with a load average of 25 to 190. The counts stayed level, and the page servers
passed the check of memory. The run failed it for two log nodes (160, 159, 158, 178 and 228, 234, 236, 261 MiB by quarter) and the compactor (266, 245, 246, 271).
The final check of invariants was not reached. The check of memory was left as it is. Neither the samples nor the code show a leak.

**The log nodes** each rose once, by 22 to 29 MiB within five minutes, and were level for the remaining 30 to 50 minutes. A structure that grew with the log would
grow on all three at once, but the steps came in the order of the nodes, 11 minutes apart. That is the pace of the kernel's `khugepaged`, which fills partly used
huge pages: it scanned 16 MiB in 10 s on that machine, and so needs 640 s for each node's arena of 1 GiB. The log nodes and the compactor have the default budget,
and so huge pages. The page servers have none. In a further run of that workload, `/proc/PID/pagemap` showed 26 to 40 MiB missing from each log node's partly
used huge pages after 19 minutes, which is about the size of the steps. No step occurred in that time, so the cause is inferred and was not observed.
The two caches of entries have a limit of 64 MiB each, and the indexes of positions shrink with the log's truncation.

**The compactor** keeps only the manifest and a cache of 1/32 of its budget between jobs. Its samples depend on the running job, and range from 209 to 457 MiB. The last
quarter's median is 2% above the first's. Its last ten samples were all at least 275 MiB, which is unexplained but fits the same cause: in the further run, about 70 MiB
were missing from its partly used huge pages.

## With and without huge pages

Two clusters ran the same form side by side for 100 minutes, on a development build of 8722d291, at a load average of 80 to 340. One had transparent huge pages
disabled by `prctl`. Each made about 16,000 folds, and the counts stayed level. These are the medians of anonymous memory by quarter, in MiB:

| Node | With huge pages | Without |
|---|---|---|
| log-0 | 193, 192, 189, 188 | 150, 158, 158, 158 |
| log-1 | 273, 281, 277, 280 | 187, 208, 205, 206 |
| log-2 | 156, 164, 164, 163 | 129, 145, 144, 145 |
| Compactor | 253, 262, 258, 258 | 160, 151, 152, 149 |
| Largest page server | 157, 175, 182, 186 | 156, 176, 185, 192 |
| Transcoder | 60, 90, 100, 108 | 58, 90, 102, 107 |

**The log nodes' steps come from huge pages.** `smaps_rollup` was read every 20 s. With huge pages, each log node rose by 16 to 28 MiB within a minute, in the order
of the nodes, at minutes 7, 9 and 13, while its `AnonHugePages` rose by 40 to 84 MiB. Without them no log node rose by 14 MiB in a minute after the start. The steps came in the
first quarter this time, so the log nodes and the compactor passed the check in both runs.

**Both runs failed it for the transcoder,** which has no huge pages with this budget. It rose by 20% from the second quarter to the last, and more slowly each quarter.
Its cache of key pages, which was far from its limit, accounts for 5 of those 18 MiB. The rest is unexplained. The final check of invariants was not reached.
