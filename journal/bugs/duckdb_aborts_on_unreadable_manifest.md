# DuckDB 1.5.5 aborts when it cannot read a manifest

Found by the [stress test](../decisions/stress-test.md).

- **Cause.** Its Iceberg extension reads data manifests in background tasks, and a destructor rethrows their error. In the source of its 1.5 branch, no setting or metadata guards that call.
- **Fix.** Commit 75829ec33 of duckdb-iceberg catches the error, and is only in the 2.0 branch. With DuckDB 2.0.0 and its extensions, the test passes unchanged. It is now the tested and documented version, and the fault tests tolerate no abort.
- **Cost.** Users must upgrade DuckDB; 1.5.5 still aborts. The figures in the docs were not measured again.
- **Test.** `tests/analytics/regressions/test_duckdb_aborts_on_unreadable_manifest.py`
