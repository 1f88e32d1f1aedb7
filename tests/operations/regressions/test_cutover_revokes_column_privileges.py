"""`waterline migrate` keeps the column privileges of an owner that has given up the table's."""

from pathlib import Path

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE ROLE {name}; CREATE TABLE users (id int PRIMARY KEY, email text, is_admin boolean DEFAULT false);
INSERT INTO users VALUES (1, 'ada@example.com'); ALTER TABLE users OWNER TO {name};
REVOKE {privilege} ON users FROM {name}; GRANT {privilege} (id, email) ON users TO {name}"""


def check_migration(cluster: Cluster, directory: Path, name: str, privilege: str) -> None:
    """`name` is that of the database and of the table's owner."""
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        cluster.query(f"CREATE ROLE {name}")
        migration.query_source(SCHEMA.format(name=name, privilege=privilege))
        migration.start_migration()
        migration.run_command("verify")
        migration.run_command("cutover")
        query = f"SELECT has_column_privilege('{name}', 'users', 'email', '{privilege}')"
        assert migration.query_source(query) == [(True,)]
        assert migration.query_target(query) == [(True,)]


def test_column_insert_privilege_is_kept(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "inserting_owner", "INSERT")


def test_column_update_privilege_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "updating_owner", "UPDATE")
