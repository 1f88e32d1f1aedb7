"""The target database gets the source database's time zone, and not that of the session of `waterline migrate`."""

from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO orders VALUES (1, '2024-01-01 20:00Z');
CREATE MATERIALIZED VIEW order_days AS SELECT created_at::date AS day FROM orders"""
QUERY = "SELECT created_at::date::text, (SELECT day::text FROM order_days) FROM orders"


@pytest.fixture
def migration(shared_cluster: Cluster, tmp_path: Path, request) -> Iterator[Migration]:
    with (
        run_stock_postgres("wal_level=logical", "timezone=UTC") as server_url,
        create_migration(shared_cluster, server_url, request.node.name, tmp_path) as migration,
    ):
        migration.query_source(SCHEMA)
        migration.query_source("CREATE ROLE operator_account LOGIN SUPERUSER")
        yield migration


def check_order_day(migration: Migration) -> None:
    migration.run_command("start", "--source", migration.source_url.replace("postgres@", "operator_account@"))
    migration.run_command("verify")
    migration.run_command("cutover")
    for url in migration.source_url, migration.cluster.get_postgres_url(database=migration.database):
        with psycopg.connect(url) as connection:
            assert connection.execute(QUERY).fetchall() == [("2024-01-01", "2024-01-01")]


def test_time_zone_of_migrating_role(migration: Migration) -> None:
    migration.query_source("ALTER ROLE operator_account SET timezone = 'Asia/Tokyo'")
    check_order_day(migration)


def test_time_zone_of_all_roles(migration: Migration) -> None:
    migration.query_source("ALTER ROLE ALL SET timezone = 'America/New_York'")
    migration.query_source("ALTER ROLE operator_account SET timezone = 'Asia/Tokyo'")
    check_order_day(migration)
    with psycopg.connect(migration.cluster.get_postgres_url(database=migration.database)) as connection:
        assert connection.execute("SHOW timezone").fetchall() == [("America/New_York",)]


def test_unreadable_time_zone_is_refused(migration: Migration) -> None:
    migration.query_source(
        """CREATE ROLE mover LOGIN REPLICATION; GRANT SELECT ON orders, order_days TO mover;
        ALTER ROLE mover SET timezone = 'Asia/Tokyo'"""
    )
    with pytest.raises(CommandError, match="refused: the role or the options of --source override timezone"):
        migration.run_command("start", "--check", "--source", migration.source_url.replace("postgres@", "mover@"))
