"""While tiering is paused, a large write is either refused or readable."""

from contextlib import suppress

import psycopg
import pytest

from pageserver.regressions.test_large_commit_in_outage_stops_reads import ROW_BYTES, SCHEMA, copy_rows, count_rows

REASON = (
    "other: A commit that exceeds the page servers' free disk is acknowledged if an outage of tiering has not been"
    " detected yet. Reads of the tables that it wrote then fail with 58000 until tiering resumes."
)
COPY_MIB = 30


# The log may detect the outage before the last intent, and then refuses the COPY.
@pytest.mark.xfail(reason=REASON, strict=False)
@pytest.mark.timeout(300, func_only=True)
def test_acknowledged_copy_is_readable(start_cluster) -> None:
    # `retry_timeout_ms` only shortens the failing read.
    settings = {"pageserver.disk_budget": "24MiB", "settings.retry_timeout_ms": 5000}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    with cluster.connect_postgres(options="-c statement_timeout=90s") as connection:
        expected_row_count = 1
        cluster.pause_node("object-store")
        try:
            with suppress(psycopg.errors.DiskFull):
                copy_rows(connection, COPY_MIB)
                expected_row_count += (COPY_MIB << 20) // ROW_BYTES
            assert count_rows(connection, "imports") == expected_row_count
        finally:
            cluster.resume_node("object-store")
