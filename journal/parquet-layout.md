# Row-group and page size

## Problem

Large row groups scan with few requests, but a row's pages then lie far apart, and a cold refund needs a GET for each
column. Small row groups turn that around. One reader serves both, because it merges nearby ranges, so the layout is only
a writer option.

## Measurement

`cargo xtask bench-cold-tier layouts --runs 1`: one run, 100,000 orders, a development build on a heavily loaded machine,
30 ms of latency. The counts are reliable and the times are rough. A run at full size was cut off by its timeout.

| Rows per group / page | Bytes per row | Point read: GETs, KiB, p50 ms, p99 ms | Own scan: s, GETs | DuckDB: s, GETs |
|---|---|---|---|---|
| 1M / 4,096 | 42.4 | 11.0, 303, 37, 190 | 0.10, 9 | 0.27, 5 |
| 1M / 1,024 | 47.1 | 11.2, 213, 36, 197 | 0.10, 9 | 0.27, 15 |
| 8,192 / 8,192 | 42.9 | 1.0, 321, 40, 73 | 0.18, 27 | 0.59, 41 |

The file is smaller than one large row group, so its columns lie closer than they would at full size, where a read takes
up to 16 GETs.

## Choice

1M / 4,096. Small groups cut the cost of 400 cold refunds a second from up to $7,200 a month to about $420, and have the
better tail. But DuckDB makes about three requests for each of them, so one report over 48 billion orders would cost $7
instead of $0.09, and it took twice as long even on this small file. The costs meet at about 30 such reports a day, which
50 analysts exceed. Both layouts are within the 500 ms allowed for a cold refund. Smaller pages cost 11% more storage and
gained no latency.

A deployment with few scans and many cold refunds would be better off with small groups. `WriterOptions` supports them, but
no setting selects them yet.
