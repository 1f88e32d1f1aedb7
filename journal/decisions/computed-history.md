# Computing the history instead of storing it

## The problem

The published figures used a few million orders, where every cache holds everything. The intended size is 48 billion orders, 5.6 TB of column files.

| Option | Verdict |
|---|---|
| Real files on many machines | 200 disks hold 5 TB, and the load takes 540 core-hours (computed from 40 µs an order) |
| A fixture that writes real files | 300 million orders on one disk |
| Descriptors without files, as `bench-cold-tier large-manifest` adds | Shows the manifest's cost, and no read |
| **A proxy that computes byte ranges** | Any size, with no disk |

`docs/internals/computed-history.md` has the design. This entry has the choices and the measurements, all in optimized development builds on four cores of a machine with a load average above 100.

## Choices

**The product's writer makes the layout.** A prototype encoded every page, index and footer itself, in 650 lines that copied the writer's constants. Now the real writer encodes one row group
of each series, and only the pages that differ are replaced. It costs 22 core-seconds at the start, or 75 for the 27 series of an aged history, which run in parallel.

That found a defect at once: the template of 960,000 orders came out as three row groups. The writer counted the capacity of its string builders, 2 MiB for each column and batch, as decoded size,
and so reached its limit of 512 MiB early. The same error had been limiting look-up pages to 700 rows. With the fix they would have grown by a third, so their target went from 44 to 34 KiB. A cold order
fetches 36 KiB now, and took 40 before.

**One block of orders, rotated.** The prototype gave every customer exactly ten orders, one in each tenth of the history. Now the order in row r of block b belongs to customer row f(r) of block b - d(r).
f can be any function, which gives skew and any number of customers, and every block of customers has the same number of index entries.

**Attaching to a running cluster.** The prototype stopped the cluster and deleted the page servers' data, which is awkward on many machines. The proxy now puts the delta itself. The metadata service loses one conditional put
and takes over again, `tier --evict` moves the horizons past the delta, and the tables get their names last, so that a resident table is loaded with its files.

**The ledger.** pgbench logs no arguments. Changing the scripts to record them would have changed the load, so the check draws pgbench's random numbers again. My first version truncated where pgbench's `int()` rounds,
and the check caught it. It costs no time during the run.

**The multiplier.** `:customer_rank * 2654435761` overflowed above 3.47 billion customers. 1000000007 fits, but is 7 modulo every round count, so the busiest customers would have been neighbours. 1618033999 is
-1 modulo 2,000. It is now 1327217609.

## Against real files

20 million orders with the distributions of `workload/load.sql` went through `waterline load` and compaction. Each row is four runs of 2,000 random keys, on one page server of 256 MiB.

| | Real | Computed |
|---|---|---|
| Bytes an order: `orders`, `order_lines`, index, `customers`, `refunds` | 78.0, 28.8, 3.7, 4.9, 0.5 | 79.1, 29.7, 4.3, 5.0, 0.5 |
| An order: GETs; KiB; page server's µs | 1.82-2.03; 33-37; 1,190-1,730 | 2.00-2.01; 36-38; 1,155-1,285 |
| A line: GETs; KiB; µs | 2.00-2.06; 23-24; 855-1,015 | 2.00-2.04; 24-25; 855-1,040 |

The computed files are 2% larger, from the slots' padding and the index's milder skew. The disk allowed no larger comparison.

## The proxy's cost

| Read | CPU for a GET, µs |
|---|---|
| An order, with its indexes cached | 80-123 |
| A line, whose key page has 3,600 keys | 198-265 |
| An order among 48 billion, with half of the GETs for directories and indexes | 246-278 |
| The same, aged: delete files and filters are fetched whole, once | 4,300-5,300 |
| The same, once the key pages of delete files reused all but the data file's id (one run) | 2,500 |

The prototype took 300 µs. Pages of integers are no longer compressed, since packed random values do not shrink, and those that only shift with the row group reuse all but their first value.

## What failed

- The first check of an aged history read 8,000 cold keys at once, and timed out. The proxy ran every long range on its own thread, so all finished late together. They now queue for a core, and the check reads 800.
- DuckDB took 140 s for two running counts with `FILTER` over 960,000 rows. `row_number()` by partition takes 1.5 s.
- All slots have one checksum, and the reader chose the lock of a filter fetch by checksum, which would have serialized them. It now hashes the file and the offset.

## Weak points

The slot of a key page is the largest of three row groups, plus 8% and 112 bytes. A page beyond that fails its GET with status 500. Reading 1.9 GB at random offsets of 48 billion orders, 0.4 GB of them aged, met none.

A filter of a million keys is computed for each request. A page server needs the 1,000 filters of an aged history's rewrite files once, and the proxy spends tens of milliseconds on each, so its first
minutes are slower than on a real store.
