"""While tiering is paused, a large write must be refused or stored. Either way hot rows stay readable."""

import os
from contextlib import suppress

import psycopg
import pytest

XFAIL_REASON = (
    "hang: While the object store or the transcoder is down, a commit that exceeds the page servers' free disk space "
    "is accepted and stops their replay, so reads of unrelated hot tables wait until tiering resumes."
)
SCHEMA = """
    CREATE TABLE imports (id bigserial PRIMARY KEY, payload bytea);
    INSERT INTO imports (payload) VALUES ('')
"""
ROW_BYTES = 8000


def copy_rows(connection, mib):
    with connection.cursor().copy("COPY imports (payload) FROM STDIN (FORMAT binary)") as copy:
        for _ in range((mib << 20) // ROW_BYTES):
            copy.write_row((os.urandom(ROW_BYTES),))


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_hot_rows_are_readable_after_a_copy_beyond_the_budget(start_cluster):
    cluster = start_cluster({"pageserver.disk_budget": "48MiB"}, computes=1)
    cluster.query(SCHEMA)
    cluster.query("CREATE TABLE recent_orders AS SELECT generate_series(1, 3) AS id")
    with cluster.connect_postgres(options="-c statement_timeout=25s") as connection:
        cluster.pause_node("object-store")
        try:
            with suppress(psycopg.errors.DiskFull):
                copy_rows(connection, 100)
            connection.execute("SET statement_timeout = '15s'")
            assert connection.execute("SELECT count(*) FROM recent_orders").fetchone() == (3,)
        finally:
            cluster.resume_node("object-store")
