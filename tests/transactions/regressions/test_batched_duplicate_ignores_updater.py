"""An INSERT of several rows must wait for the updater of the row that has its unique value, as that of one row does."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

SCHEMA = "CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, state text); INSERT INTO users VALUES (0, 'a')"
SEVERAL_ROWS = {
    "insert": "INSERT INTO users (email) VALUES ('a'), ('b') RETURNING 'inserted'",
    "upsert": "INSERT INTO users VALUES (1, 'a'), (2, 'b') ON CONFLICT (id) DO NOTHING RETURNING 'inserted'",
    "merge": """MERGE INTO users USING (VALUES (1, 'a'), (2, 'b')) AS source (id, email) ON users.id = source.id
                WHEN NOT MATCHED THEN INSERT VALUES (source.id, source.email) RETURNING 'inserted'""",
}


def insert_behind_updater(url: str, statement: str) -> bytes | None:
    """Another transaction has updated the row with the email 'a', and deletes it once `statement` waits or ends."""
    return run_behind_lock(
        url,
        setup_sql=SCHEMA,
        lock_sql="UPDATE users SET state = 'closing' WHERE id = 0",
        statement=statement,
        holder_sql="DELETE FROM users WHERE id = 0",
    )


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("name", SEVERAL_ROWS)
def test_insert_waits_for_the_updater(shared_cluster: Cluster, name: str) -> None:
    assert insert_behind_updater(shared_cluster.get_postgres_url(), SEVERAL_ROWS[name]) == b"inserted"


@pytest.mark.parametrize("name", SEVERAL_ROWS)
def test_stock_postgres_control(stock_url: str, name: str) -> None:
    assert insert_behind_updater(stock_url, SEVERAL_ROWS[name]) == b"inserted"
