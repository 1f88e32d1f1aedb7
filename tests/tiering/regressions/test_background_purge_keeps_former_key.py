"""The background purge must remove the replaced values of a column that was the primary key."""

import pytest

from harness import Cluster, wait_until
from harness.bucket import list_current_files
from harness.sessions import open_sessions
from tiering.test_purge import MARKER, SHORT_PERIODS, read_decompressed

NOTE = "zz-replaced-note"


def check_background_purge(cluster: Cluster, constraint: str) -> None:
    cluster.query(
        f"""CREATE TABLE customers (email text, note text, CONSTRAINT former_key {constraint} (email));
            INSERT INTO customers VALUES ('{MARKER.decode()}', '{NOTE}')"""
    )
    cluster.tier()
    cluster.query("ALTER TABLE customers DROP CONSTRAINT former_key")
    cluster.query("UPDATE customers SET email = '', note = ''")
    cluster.tier()

    def read_purged_files() -> bytes | None:
        content = b"".join(map(read_decompressed, list_current_files(cluster)))
        return None if NOTE.encode() in content else content

    assert wait_until(read_purged_files, "the purge", ignored_errors=(FileNotFoundError,)).count(MARKER) == 0


def test_dropped_primary_key(start_cluster) -> None:
    check_background_purge(start_cluster(SHORT_PERIODS, computes=1), "PRIMARY KEY")


def test_dropped_unique_constraint_control(start_cluster) -> None:
    check_background_purge(start_cluster(SHORT_PERIODS, computes=1), "UNIQUE")


@pytest.mark.parametrize(
    ("key", "change", "is_rewritten"),
    [
        ("PRIMARY KEY (id)", "DROP CONSTRAINT former_key", True),
        ("PRIMARY KEY (id)", "DROP CONSTRAINT former_key, ADD PRIMARY KEY (id, email)", True),
        ("PRIMARY KEY (id)", "DROP CONSTRAINT former_key, ADD PRIMARY KEY (id) DEFERRABLE", True),
        ("PRIMARY KEY (id) INCLUDE (note)", "DROP note", True),
        ("PRIMARY KEY (id) DEFERRABLE", "DROP CONSTRAINT former_key", False),
        ("UNIQUE (id)", "DROP CONSTRAINT former_key", False),
    ],
)
def test_partitions_lose_their_row_key(shared_cluster: Cluster, key: str, change: str, is_rewritten: bool) -> None:
    with open_sessions(shared_cluster, 0, 1) as (writer, reader):
        writer.run_checked(
            f"""CREATE TABLE customers (id int, email text, note text, CONSTRAINT former_key {key})
                    PARTITION BY RANGE (id);
                CREATE TABLE all_customers PARTITION OF customers DEFAULT; CREATE INDEX ON customers (email);
                INSERT INTO customers SELECT id, id FROM generate_series(1, 100) AS id"""
        )
        storage_query = "SELECT pg_relation_filenode('all_customers')"
        storage_id = reader.run(storage_query)
        writer.run_checked(f"BEGIN; SAVEPOINT first; ALTER TABLE customers {change}; ROLLBACK TO first; COMMIT")
        assert reader.run(storage_query) == storage_id
        writer.run_checked(f"UPDATE customers SET email = 7 WHERE id = 8; ALTER TABLE customers {change}")
        assert (reader.run(storage_query) != storage_id) == is_rewritten
        reader.run_checked("SET enable_seqscan = off")
        assert reader.run("SELECT sum(id) FROM customers WHERE email = '7'") == "15"
        assert reader.run("SELECT count(*) FROM customers") == "100"
