"""`xmax` is not stored, so reading it must fail with 0A000 unless the statement has just written the row."""

import pytest

from harness import Cluster
from harness.oracle import Oracle
from harness.sessions import open_sessions

SCHEMA = "CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)"
UPSERT = "INSERT INTO items VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET amount = 1"
ROLLED_BACK_LOCK = "SAVEPOINT start; SELECT FROM items FOR UPDATE; ROLLBACK TO start"


@pytest.mark.parametrize("first_sql", ["SELECT", "UPDATE items SET amount = 1"], ids=["committed", "own"])
def test_rolled_back_lock(shared_cluster: Cluster, first_sql: str) -> None:
    with open_sessions(shared_cluster, 0) as [session]:
        session.run_checked(SCHEMA)
        session.run_checked(f"BEGIN; {first_sql}; {ROLLED_BACK_LOCK}")
        assert session.run("SELECT xmax FROM items") == "0A000"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM items WHERE xmax <> 0",
        "SELECT xmax FROM items WHERE false",
        "SELECT xmax FROM items FOR UPDATE",
        "UPDATE items SET amount = 1 RETURNING xmax",
        "DELETE FROM items RETURNING xmax",
        "INSERT INTO items SELECT 2 FROM items WHERE xmax = 0",
        f"{UPSERT} WHERE items.xmax = 0",
        f"{UPSERT} RETURNING old.xmax",
        """MERGE INTO items USING (VALUES (1)) AS source (id) ON items.id = source.id
           WHEN MATCHED THEN UPDATE SET amount = 1 WHEN NOT MATCHED THEN INSERT VALUES (2) RETURNING items.xmax""",
    ],
)
def test_other_reads_are_refused(shared_cluster: Cluster, sql: str) -> None:
    with open_sessions(shared_cluster, 0) as [session]:
        session.run_checked(SCHEMA)
        assert session.run(sql) == "0A000"
        assert session.run("TABLE items") == "1,0"


@pytest.mark.parametrize(
    "first_sql", ["SELECT", ROLLED_BACK_LOCK, "UPDATE items SET amount = 2", "DELETE FROM items", UPSERT]
)
def test_insert_returns_xmax(shared_cluster: Cluster, first_sql: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            SCHEMA,
            f"BEGIN; {first_sql}",
            f"{UPSERT} RETURNING id, xmax = 0",
            f"WITH result AS ({UPSERT} RETURNING id, xmax) SELECT id, xmax = 0 FROM result",
            "INSERT INTO items VALUES (1), (3) ON CONFLICT DO NOTHING RETURNING id, xmax",
            "INSERT INTO items VALUES (4) RETURNING new.xmax",
            "INSERT INTO items VALUES (4) ON CONFLICT (id) DO UPDATE SET id = 5 RETURNING id, xmax = 0",
        )
