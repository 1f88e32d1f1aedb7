# Credentials that cannot reach hidden tables

**Problem.** Engines read Parquet straight from the bucket. The bucket also holds indexes, PostgreSQL's system tables
with password hashes, and manifests. One read-only key for all analysts would make grants in the catalog decorative.

Until b3081022 the catalog vended STS sessions for a table's key prefixes. Those [outlived a removed token](../bugs/vended_credentials_outlive_grant.md),
and read every file under the prefix. Two fixes inside the session policy failed on its 2,048 bytes.

| Option | Verdict |
|---|---|
| One key limited to a prefix of visible tables | Hides system tables, but gives no grants by table. |
| STS sessions | AWS documents that one session cannot be revoked. Editing the role's policy has that effect, but needs `PutRolePolicy`, takes minutes, and still cannot name a list of files. |
| Short STS sessions with a refresh | A session lasts at least 15 minutes, so the leak only gets shorter. DuckDB's refresh must stay off, so a scan of 30 minutes would fail. |
| Remote signing | DuckDB lacks it (duckdb-iceberg #670), and PyIceberg has it only with fsspec. |
| An endpoint that redirects to a presigned URL | Not tried. lakeFS reports that S3 clients other than the old Java SDK take a 307 for an error (lakeFS #7630), and S3 refuses a request with two signatures. |
| **An S3 endpoint on the catalog that streams the range** | Chosen. It needs only `s3.endpoint` and a key, which every tested engine takes from the catalog or from its settings. Every scanned byte crosses a metadata node, which is why it was first rejected. |

## Design

- The secret key is an HMAC of the token, so nodes share no state and a removed token has no key. A server secret would have ended running scans at each rotation of it.
- The credentials name one Iceberg snapshot. Its metadata file records the table's name at the position, and its manifests list the files. A node that did not publish it reads those objects once.
- *A wrong guess:* that credentials could be limited to their own snapshot. DuckDB selects credentials by key prefix, so a query over two positions of a table would use one for both. They therefore read any snapshot of the same table that the token may load.
- The catalog has its own threads and connections, so scans do not queue ahead of a fold's commit.
- This deleted the session policies, and the search of history for storage that had left a grant.

## Dropped columns

| Option | Verdict |
|---|---|
| Mask the column's chunks and statistics in the endpoint | No outage. But one URL would have two contents, and engines cache blocks and footers by URL. Another URL needs a copy of every delete file. Not built. |
| Copy the files at the request | Takes hours for a large table. |
| **Refuse a user with grants, and let compaction rewrite a granted table at once** | Chosen. It also erases the values. A large table is refused until the rewrite ends, and the query server reads it meanwhile. |

The rule ignores under which name the column was dropped, because neither files nor grants have a history.
Deleted rows remain in the files that a grant reads, as in any Iceberg table with position deletes. Hiding them would need a rewrite after each delete.

## Cost

DuckDB with 3 threads hashed every value of a table of 115 MB eight times, without its file cache: 924 MB in 488 requests. The client, the built-in store
and the cluster shared 3 cores of a machine with a load average above 500. The build was an optimized development build, without TLS or injected latency. The runs alternated.

| | Seconds | CPU seconds of the metadata node |
|---|---|---|
| From the bucket, with the engine key | 2.77, 2.82, 1.81, 2.28 | 0.09, 0.08, 0.05, 0.05 |
| Through the catalog | 4.15, 3.76, 3.04, 2.86 | 1.34, 1.22, 1.04, 1.05 |

So a gigabyte costs about 1.2 CPU seconds, and the scan took 1.25 to 1.7 times as long on shared cores. A scan of 30 minutes was not run; the credentials have no expiry.

The endpoint first answered a failed read with 503. DuckDB takes that for throttling, and each of its retries waited for the endpoint's own, so a damaged file failed
a query only after two minutes. It now answers 504.

## Direct reads

`credential_vending = "none"` takes the metadata nodes off the path. It is off by default because the engines' own keys then decide
what they can read. The catalog never falls back to handing out the permanent key.

**Trino 434** takes no credentials from a catalog, and `waterline connect` first gave it `object_store.read_only`, which reads
the password hashes. Trino reads its properties once. So there is a third permanent
key, and system tables moved to `tables/system/`, where one fixed policy can deny them. Indexes keep the prefix of tables: a
file's name does not say that its table is an index, and an index holds nothing that its table does not.
