"""The report of `waterline migrate` evaluates the generated columns that PostgreSQL 15 cannot publish."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def check_migration(cluster: Cluster, server_url: str, state_directory: Path, name: str, grantees: str) -> None:
    cluster.query(f"CREATE ROLE {name}")
    with create_migration(cluster, server_url, name, state_directory) as migration:
        migration.query_source(f"""
            CREATE ROLE {name};
            CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
            REVOKE EXECUTE ON FUNCTION get_rate FROM PUBLIC; GRANT EXECUTE ON FUNCTION get_rate TO {grantees};
            CREATE FUNCTION compute_tax(net int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN net * public.get_rate(); END';
            CREATE TABLE orders (id int PRIMARY KEY, tax int GENERATED ALWAYS AS (compute_tax(id)) STORED);
            INSERT INTO orders VALUES (1); ALTER TABLE orders OWNER TO {name}""")
        try:
            migration.start_migration()
        except CommandError as error:
            assert name not in grantees
            assert "refused: " in str(error)
            return
        migration.query_source("INSERT INTO orders VALUES (2)")
        migration.run_command("cutover")
        assert migration.query_target("TABLE orders ORDER BY id") == [(1, 2), (2, 4)]


def test_owner_lacks_nested_privilege(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_migration(shared_cluster, server_url, tmp_path, "unprivileged_clerk", "postgres")


def test_owner_has_nested_privilege_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_migration(shared_cluster, server_url, tmp_path, "privileged_clerk", "privileged_clerk")
