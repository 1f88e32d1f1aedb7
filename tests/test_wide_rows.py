"""Rows that pass through the log in fragments."""

import hashlib
import random

import psycopg
import pytest

from harness import ENGINES

MIB = 1 << 20
ROLES = ("compute", "log", "pageserver", "transcoder", "compactor")


def test_widest_row_keeps_every_memory_budget_and_a_wider_one_is_refused(start_cluster, is_full_size):
    budget_bytes = (2048 if is_full_size else 768) * MIB
    cluster = start_cluster({f"{role}.memory_budget": f"{budget_bytes}B" for role in ROLES}, computes=1, page_servers=2)
    max_row_bytes = budget_bytes // 16
    cluster.query("CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
    body = random.Random(0).randbytes(max_row_bytes - 100)
    with cluster.connect_postgres() as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=rf"{max_row_bytes} bytes.*memory_budget"):
            connection.execute("INSERT INTO blobs VALUES (4, %b)", [body + bytes(200)])
        connection.execute("INSERT INTO blobs VALUES (1, 'a'), (2, %b), (3, 'c')", [body])
        cluster.tier(evict=True)
        connection.execute("UPDATE blobs SET body = body || 'x' WHERE id = 2")
        cluster.run_command("purge", "blobs")
        rows = connection.execute("SELECT id, md5(body) FROM blobs ORDER BY id").fetchall()
    assert rows == [
        (index + 1, hashlib.md5(value).hexdigest()) for index, value in enumerate([b"a", body + b"x", b"c"])
    ]
    peaks = {name: cluster.get_peak_memory_bytes(name) for name in cluster.get_node_names(*ROLES)}
    print({name: peak_bytes // MIB for name, peak_bytes in peaks.items()})
    assert max(peaks.values()) < budget_bytes, peaks


def test_wide_rows_are_joined_again_by_restarted_readers(cluster):
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    cluster.tier()
    readers = cluster.get_node_names("pageserver", "transcoder")
    cluster.kill_node(*cluster.get_node_names("transcoder"))
    bodies = [random.Random(size).randbytes(size).hex() for size in (5 * MIB, 10, 4 * MIB + 1, 6 * MIB)]
    with cluster.connect_postgres() as connection, connection.transaction():
        for index, body in enumerate(bodies):
            connection.execute("INSERT INTO documents VALUES (%s, %s)", [index, body])
    expected_rows = [(hashlib.md5(body.encode()).hexdigest(),) for body in bodies]
    query = "SELECT md5(body) FROM documents ORDER BY id"
    assert cluster.query(query, "query-server") == expected_rows
    cluster.kill_node(*cluster.get_node_names("pageserver"))
    cluster.restart_node(*readers)
    assert cluster.query(query) == expected_rows
    cluster.tier(evict=True)
    for engine in ENGINES:
        assert cluster.query(query, engine) == expected_rows
