# Page-server threads and memory

All figures are from the development build on a 32-core machine that other work kept at a load average above 100. CPU time
and memory are usable; latency and throughput are only indications.

## Threads

A profile of three page servers under the standard mix had 41% of its samples in the kernel, and 19% in
`finish_task_switch` alone. The store's replay was 5%. Eight Tokio workers woke each other for requests of microseconds.

Requests and replay now have their own runtime. The Rust client ran at 5,000 transactions per second, alternating:

| Request threads | CPU of all page servers per transaction, µs | p99, ms |
|---|---|---|
| 8 | 141, 167, 170 | 21, 30, 28 |
| 1 | 115, 115, 139 | 45, 22, 35 |

One thread saves 18 to 31% of the CPU and is the default. Its p99 was worse in two runs of three; that should be measured
again on an idle machine. A first comparison with closed-loop pgbench showed no difference above the noise.

The cost is mostly for each batch, not each row: with one thread at 12,700 transactions per second it fell to about 68 µs,
flushes included.

Between machines that one thread was 81% busy at 150,000 transactions a second on eight servers, so there the default is three.
Two saturated servers under the Rust client, 16 cores of a loaded machine, alternating:

| Request threads | Transactions per second | CPU of both servers per transaction, µs |
|---|---|---|
| 1 | 64,732, 53,006 | 34, 37 |
| 2 | 67,768, 58,945 | 44, 49 |
| 3 | 77,835, 65,535 | 49, 53 |

A background task now faults in the next 4 MiB of the memory table's arena. Page faults fell from 8.3% to 4.1% of the request
threads' samples, in one run each; the total CPU time is the same. They had first seemed to be 22%, because `perf report --comm`
merges the samples of all threads when it sorts by symbol alone.

## Memory

With a budget of 256 MiB the servers peaked at 372 to 416 MiB, although their caches and tables were within their shares.
Three servers then ran side by side under one load:

| Allocator setting | Peak resident memory, MiB |
|---|---|
| Default | 396 |
| Purge at once | 328 |
| No transparent huge pages | 234 |

The allocator gives each thread and size class its own pages, and the kernel backs each with 2 MiB. Nodes with a budget below
2 GiB now turn transparent huge pages off.

That was not enough: a later run peaked at 256 to 295 MiB, because code, stacks and connections do not shrink with the budget.
The shares are now taken after a fixed 96 MiB. A run on half the history then peaked at 175 to 179 MiB.

At 27,000 to 43,000 transactions per second for 80 to 100 s, budgets of 256 MiB were exceeded again. Each row is one run:

| Change | Page server, MiB | Transcoder, MiB |
|---|---|---|
| None (24,000 per second) | 202 | 327 |
| The transcoder keeps a fixed 160 MiB out of its shares | 339 | 341 |
| Freed memory is purged at once below a budget of 1 GiB | 261 | 235 |
| The page server's fixed part is 128 MiB | 342 | 233 |
| Residency by use only if the table's files fit the column cache's share | 285 | 218 |

The page server stays near 135 MiB until its first eviction. The largest step after that was the scan that made the whole
orders table resident. What remains above the shares once it reads column files was explained later:

| Trial, 256 MiB, cold history | Peak of the page servers, MiB |
|---|---|
| 2 million orders, eight background threads | 245-257 |
| Two background threads. The machine was busier, and the rate a quarter | 206-221 |
| 5 million orders, returns mix, 512 clients | 271-294 |
| Beside those, one server that pads blocks of 80-512 KiB, so that mimalloc gives each its own page | 278: no gain, and more CPU. Removed |
| Three servers side by side, limited to 32, 96 and 2,048 cold reads | 205, 250, 254 |
| All limited to 32 | 212-224 |
| The same under the standard mix with an analyst, including the load and the final reports | 287 |

A counting allocator showed where the memory was. Live blocks peaked at 90 MiB with 32 cold reads and at 130 MiB with more, so a
read holds about 0.6 MiB. Anonymous memory was a further 70 MiB above the live blocks, and code takes 38 MiB. The limit on cold
reads now follows the budget, and the fixed part is 192 MiB, which changes nothing at 256 MiB. What causes the peak of 287 MiB is
not known. With the limit of 32 the returns mix ran at 1,400-1,900 transactions a second, against 6,500 in the run before it; the
runs were on an overloaded machine and on a history that kept changing, so the limit's own cost was not isolated. The standard mix
through PostgreSQL did not slow down (2,900 before, 7,900 after). At the default budget the limit is 464 reads, far more than the 512
concurrent requests of a process can serve.

## A hot set larger than memory

The earlier trial, a million rows in 32 MiB, showed no gap. Four million rows in 128 MiB took 86 s for 32,000 point reads, 0.01 times
PostgreSQL's speed. The indexes and filters of layer files had to fit in memory, at 3 to 4% of the data, so the layer was evicted
with most of the disk budget unused, and reads went to the object store.

| Option | Verdict |
|---|---|
| Let the index borrow the page cache's share | Not built. It moves the limit by a factor of three. |
| Drop the filters of old layers | Not built. Each read would then decode a page of every such layer. |
| Keep the whole index in the file, in small blocks | Not built. Every probe of every layer would pass through the cache. |
| **Large blocks in memory while they fit, then small blocks in the file** | 6.5 s and 0.16 on the same busy machine; 2.0 s and 0.26 alone on 16 cores. |

With the index in memory, alternating runs of the `roofline` example showed no cost: 7.0, 7.6 and 7.2 µs before and 7.1 and 8.6 µs
after for an uncached read, and 2.7, 4.1 and 1.9 µs against 1.8 and 2.2 µs for a cached one.
