# Analytics included a partition whose detach was pending

- **Found by** a model that tested DDL.
- **Symptom.** The query server and DuckDB returned rows that PostgreSQL omitted.
- **Cause.** The first phase of DETACH CONCURRENTLY published no descriptor, and the parent ignored `inhdetachpending`.
- **Fix.** That phase unlinks the partition. A new descriptor would have failed the commits of its concurrent writers, so
  `UnlinkPartition` keeps the version.
- **Cost.** The log has a new kind of catalog change, in format 3.
- **Test.** `tests/ddl/regressions/test_detach_pending.py`.
