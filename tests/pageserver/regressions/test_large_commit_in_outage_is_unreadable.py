"""While tiering is paused, a large write is either refused or readable."""

import hashlib
import os
from contextlib import suppress

import psycopg
import pytest

from pageserver.regressions.test_large_commit_in_outage_stops_reads import ROW_BYTES, SCHEMA, count_rows

COPY_ROW_COUNT = (30 << 20) // ROW_BYTES


def compute_digest(payload: bytes) -> str:
    return hashlib.md5(payload).hexdigest()


def check_imports(connection, payloads_by_id: dict[int, bytes]) -> None:
    assert count_rows(connection, "imports") == len(payloads_by_id)
    expected = [(row_id, compute_digest(payload)) for row_id, payload in sorted(payloads_by_id.items())]
    select = "SELECT id, md5(payload) FROM imports"
    assert connection.execute(f"{select} ORDER BY id DESC").fetchall() == expected[::-1]
    for row in expected[::300]:
        assert connection.execute(f"{select} WHERE id = %s", [row[0]]).fetchall() == [row]


# The log may detect the outage before the last intent, and then refuses the COPY.
@pytest.mark.timeout(300, func_only=True)
def test_acknowledged_copy_is_readable(start_cluster) -> None:
    cluster = start_cluster({"pageserver.disk_budget": "24MiB"}, log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    cluster.tier()
    copied_payloads = {row_id: os.urandom(ROW_BYTES) for row_id in range(2, 2 + COPY_ROW_COUNT)}
    with cluster.connect_postgres(options="-c statement_timeout=90s") as connection:
        payloads_by_id = {1: b""}
        cluster.pause_node("object-store")
        try:
            with suppress(psycopg.errors.DiskFull):
                with connection.cursor().copy("COPY imports FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["int8", "bytea"])
                    for row in copied_payloads.items():
                        copy.write_row(row)
                payloads_by_id |= copied_payloads
            check_imports(connection, payloads_by_id)
            last_id = max(payloads_by_id)
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute("INSERT INTO imports VALUES (%s, '')", [last_id])
            connection.execute("UPDATE imports SET payload = payload || 'x' WHERE id = %s", [last_id])
            payloads_by_id[last_id] += b"x"
            connection.execute("DELETE FROM imports WHERE id = 302")
            payloads_by_id.pop(302, None)
            check_imports(connection, payloads_by_id)
        finally:
            cluster.resume_node("object-store")
        cluster.tier()
        check_imports(connection, payloads_by_id)
