# Branches

**Problem.** A staging copy, or the whole database of an earlier time, needed `restore --from`, which copies every file: 5 TiB at 48 billion orders.

## Where the inherited files are

| Option | Verdict |
|---|---|
| A root in each file's descriptor | Changes the manifest's format, and every reader and writer of a path or a URI. |
| Try the branch's prefix, then the parent's | A failed GET before the first read of each file. |
| **A store that sends reads up to the greatest inherited id to the parent** | Chosen. No reader changed, it nests for branches of branches, and no write or deletion can reach the parent. |

The id is only a hint: after a 404 the branch's own prefix is tried, because its catalog unpacks inherited files under their old ids.
The parent follows from the prefix, so every command that takes a configuration works on a branch.

## URIs in delete files

| Option | Verdict |
|---|---|
| The parent's root for all URIs | Copies nothing. But DuckDB selects credentials by key prefix, so one process could not attach both clusters. |
| Each file's true URI | A delete file of the branch would mix two roots, and Iceberg requires it sorted by path. |
| **The branch's root, served by the catalog's S3 endpoint** | Chosen. The inherited delete files then look like those of a copied bucket, which the catalog and the compactor already repair. |

**Cost:** each branch rewrites the delete files in the background, and engines with their own bucket keys cannot read a branch.

## The pin

It is an ordinary pin with a name that users cannot create, so the collector and a restore in place needed no change. A standby region can take one in the same way.
At first it also kept its position readable in the parent, like any pin. A token could then have read erased rows there after the retention, so `check_retained` ignores it.

The pin never moves. Letting a repeated `create` choose a new position looked friendlier, but a concurrent run could then publish a manifest that no pin protects.

## Measured

The computed history of 48 billion orders, an unoptimized build, one node of each role and no compactor, 30 ms of store latency, three cores at a load average of 160.
The position was inside a fold. The times include the start of all nodes.

| History | Files | `branch create --at-time`, s | Written | `branch delete`, s |
|---|---|---|---|---|
| New | 13,875 | 7.0, 8.2, 9.6 | 0.6 MB in 11 to 13 objects | 1.3, 0.8, 0.9 |
| Aged, beside tests on the same cores | 24,669 | 6.7, 11.8, 15.9 | 0.8 MB | 0.9, 1.2, 1.3 |

The first cold read through PostgreSQL returned 0.2 to 2 s later. After a DELETE on the branch, PostgreSQL and the query server agreed on a range of each cluster, as did
DuckDB on the new history. The rewrite of the aged history's delete files was not measured.
