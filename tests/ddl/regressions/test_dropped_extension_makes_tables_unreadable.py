"""DROP EXTENSION without CASCADE must fail, or leave every table readable."""

from contextlib import suppress

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = "CREATE EXTENSION pg_trgm; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"
# A declarative schema tool drops each extension that the desired schema lacks.
UNDECLARED_EXTENSIONS = "SELECT extname FROM pg_extension WHERE extname <> ALL (%s) ORDER BY 1"


def check_orders(url: str, declared_extensions: list[str]) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        for (name,) in connection.execute(UNDECLARED_EXTENSIONS, [declared_extensions]).fetchall():
            with suppress(psycopg.Error):
                connection.execute(f'DROP EXTENSION "{name}"')
    with psycopg.connect(url, autocommit=True) as connection:
        try:
            rows = connection.execute("SELECT id FROM orders").fetchall()
        except psycopg.Error as error:
            pytest.fail(f"the table is unreadable: {error.sqlstate} {error}")
    assert rows == [(1,)]


def test_table_outlasts_drop_of_undeclared_extensions(shared_cluster: Cluster) -> None:
    check_orders(shared_cluster.get_postgres_url(), ["plpgsql"])


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_orders(url, ["plpgsql"])


@pytest.mark.parametrize(
    ("statement", "expected_sqlstate"),
    [
        ("DROP EXTENSION waterline CASCADE", "2BP01"),
        ("DROP ROLE pg_waterline_peer", "2BP01"),
        ("ALTER EXTENSION waterline DROP FUNCTION waterline.table_handler", "0A000"),
        ("ALTER SCHEMA waterline RENAME TO storage", "0A000"),
        ("ALTER FUNCTION waterline.serve_peer RENAME TO serve", "0A000"),
        ("CREATE OR REPLACE FUNCTION waterline.serve_peer(request bytea) RETURNS void LANGUAGE sql AS ''", "0A000"),
        ("DELETE FROM pg_am WHERE amname = 'heap'", "0A000"),
        (
            "CREATE ROLE app; ALTER SCHEMA waterline OWNER TO app; GRANT ALL ON FUNCTION waterline.current_lsn TO app",
            None,
        ),
    ],
)
def test_required_objects_are_kept(shared_cluster: Cluster, statement: str, expected_sqlstate: str | None) -> None:
    with shared_cluster.connect_postgres() as connection:
        assert run_statement(connection, statement).sqlstate == expected_sqlstate
