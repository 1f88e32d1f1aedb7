# Scans inside PostgreSQL

**Problem.** A large scan of hot rows was about six times slower than a heap's. It fetched its pages from the object store
every time, decoded them on one core, built a reference-counted row for each, and could not use parallel workers. Nested
loops and lists of ranges waited once or twice for each probe.

**Method.** As in [bulk writes](bulk-writes.md), with 30 ms of latency at the object store.

| Change | Shape, rows | Before, ms | After, ms |
|---|---|---|---|
| Packed rows, decoding on several cores, cached pages, pushed filters, parallel workers | `scan-count`, 500,000 | 353 / 348 / 358 | 163 / 40 / 37 |
| | `scan-all-columns`, 500,000 | 548 / 568 / 404 | 199 / 141 / 179 |
| Up to 256 ranges in one request | `read-20-owners`, 20,000 | 596 / 468 / 402 | 359 / 219 / 255 |
| Predicted probes | 500 probes of a secondary index, 50,000 | 141 / 117 / 130 | 33 / 22 / 26 |
| | `read-50-with-join`, 20,000 | 477 / 262 / 247 | 281 / 273 / 266 |
| Short scans of all shards stay on the request threads | `read-100-by-key`, 20,000 | 354 / 334 / 350 | 266 / 338 / 345 |

The five changes of the first row were built together, and were not measured separately. The last two rows show no gain.
The join's inner table is small enough for the row cache, which probably answered its probes before too.

On an idle machine, with release builds and all changes together, the medians of three alternating runs at 1,000,000 rows
went from 678 to 65 ms (`scan-count`), 1,181 to 308 (`scan-all-columns`), 505 to 53 (report 2) and 516 to 255 (report 5).
Reports 1 and 3 spend their time in PostgreSQL's executor and did not change beyond the noise. Scans of 20,000 rows did not
change either: they take about 700 ns a row, from the page servers, which return whole rows. That is the next gap.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How workers divide a table | (a) Key ranges from file bounds. (b) One scan in the gateway, whose batches go to whichever worker asks. | (b). Interpolated keys are skewed when their length varies, and rows that are not tiered have no files. The price is one merge task for a scan. |
| How a worker gets its position | (a) In the scan's shared memory. (b) A hidden setting. | (b). A worker also runs index scans and functions, which have no shared state. |
| A transaction with writes | (a) Share the write set. (b) Run the parallel plan without workers. | (b). The plan stays valid, and such queries are rare. |
| Ordered or unordered | (a) The query server's unordered scan, which needs no keys. (b) Keep the ordered merge. | (b). One path serves index order, own writes and changes above the watermark, in bounded memory. It decodes two more columns. |
| How probes are batched | (a) Run the outer side ahead. (b) Predict keys from the outer scan's buffer. | (b). Running ahead evaluates expressions beyond a LIMIT, which can raise errors that PostgreSQL would not. |

## Not tried

- Filling slots straight from Arrow arrays. After these changes the gateway and the backends each took about 100 ns a row
  in a profile of `scan-count`, so skipping the row encoding could at most halve that.
- Index-only scans, which need a decoder for keys. Keys lose information, such as the scale of a `numeric`.
