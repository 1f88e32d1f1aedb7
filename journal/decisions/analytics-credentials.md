# Credentials that cannot reach hidden tables

**Problem.** Engines read Parquet straight from the bucket. The bucket also holds indexes, PostgreSQL's system tables
with password hashes, and manifests. One read-only key for all analysts would make grants in the catalog decorative.

| Option | Why not |
|---|---|
| One key limited to a prefix of visible tables | Hides system tables, but gives no grants by table. |
| Remote signing by the catalog | One catalog request per GET, and only the Java and Python libraries implement it. |
| Proxying the data through the catalog | Every scanned byte crosses the metadata node. |
| Keys derived by a scheme of our own | Works only with the local object store. |
| **STS `AssumeRole` with a session policy** | Chosen. AWS and MinIO have it, and it took about 100 lines in the local store. |

A session covers `tables/ID/` of the table and its partitions, and `iceberg/ID/`. It cannot list. Sessions are per table,
not per user, so all users share the cache and the policy stays inside AWS's 2,048 characters for tables with up to about
40 partitions.

`credential_vending = "none"` exists for stores without STS. It is off by default because the engines' own keys then decide
what they can read. The catalog never falls back to handing out the permanent key.

**Trino 434** takes no credentials from a catalog, and `waterline connect` first gave it `object_store.read_only`, which reads
the password hashes. A session would expire within 12 hours, and Trino reads its properties once. So there is a third permanent
key, and system tables moved to `tables/system/`, where one fixed policy can deny them. Indexes keep the prefix of tables: a
file's name does not say that its table is an index, and an index holds nothing that its table does not.
