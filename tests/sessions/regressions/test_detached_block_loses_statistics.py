"""The statistics of a transaction include all of its statements, and depend on its outcome."""

import psycopg
import pytest

from harness import Cluster, wait_until

OWN_COUNTS = "SELECT n_tup_ins, n_tup_del, seq_scan FROM pg_stat_xact_user_tables WHERE relname = 'items'"
TOTAL_COUNTS = "SELECT n_tup_ins, n_tup_del, n_live_tup FROM pg_stat_user_tables WHERE relname = 'items'"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": 1}, computes=1)


def run_block(block: psycopg.Connection, other: psycopg.Connection) -> None:
    block.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int) WITH (autovacuum_enabled = off)")
    inserts = ["INSERT INTO items VALUES (1)", "SAVEPOINT second", "INSERT INTO items VALUES (2), (3)"]
    for sql in "BEGIN", *inserts, "DELETE FROM items WHERE id = 3":
        block.execute(sql)
        # This needs the only backend.
        assert other.execute(TOTAL_COUNTS).fetchall() == [(0, 0, 0)]


def test_block_sees_its_earlier_statements(shared_cluster: Cluster):
    with shared_cluster.connect_postgres() as block, shared_cluster.connect_postgres() as other:
        run_block(block, other)
        assert block.execute(OWN_COUNTS).fetchall() == [(3, 1, 1)]


@pytest.mark.parametrize(
    ("ending", "live_count"),
    [
        ("COMMIT", 2),
        ("ROLLBACK", 0),
        ("SELECT; COMMIT", 2),
        ("SELECT; ROLLBACK", 0),
        ("ROLLBACK TO second; COMMIT", 1),
    ],
)
def test_totals_follow_outcome(shared_cluster: Cluster, ending: str, live_count: int):
    with shared_cluster.connect_postgres() as block, shared_cluster.connect_postgres() as other:
        run_block(block, other)
        block.execute(ending)
        wait_until(lambda: other.execute(TOTAL_COUNTS).fetchall() != [(0, 0, 0)], "the block's counts", 60)
        assert other.execute(TOTAL_COUNTS).fetchall() == [(3, 1, live_count)]
