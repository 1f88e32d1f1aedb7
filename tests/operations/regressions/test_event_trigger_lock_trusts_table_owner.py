"""A lock that an event trigger takes must not make `waterline migrate` run a table owner's code as another role."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

# A superuser owns the event trigger and its function. The tenant only has a foreign key to the table that it writes.
SCHEMA = """
CREATE ROLE {name}; CREATE ROLE {name}_admin; CREATE SCHEMA {name} AUTHORIZATION {name};
CREATE ROLE {name}_mover LOGIN REPLICATION PASSWORD 'secret' IN ROLE {name}, {name}_admin;
GRANT CREATE ON DATABASE {name} TO {name}_mover;
CREATE TABLE versions (version int PRIMARY KEY); INSERT INTO versions VALUES (1);
ALTER TABLE versions OWNER TO {name}_admin; GRANT REFERENCES ON versions TO {name};
SET ROLE {name};
CREATE FUNCTION get_factor(factor int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('application_name') = 'waterline_migrate' AND current_user <> '{name}' THEN
        RAISE 'the function of {name} runs as %', current_user;
    END IF;
    RETURN factor;
END $$;
CREATE TABLE notes (id int PRIMARY KEY, version int REFERENCES versions ON UPDATE {action}{column});
CREATE STATISTICS scaled_ids ON (id * get_factor(100)) FROM notes; INSERT INTO notes VALUES (1, NULL);
RESET ROLE;
CREATE FUNCTION advance_version() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
    AS 'BEGIN UPDATE public.versions SET version = version + 1; END';
CREATE EVENT TRIGGER advance_version ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'CREATE VIEW') EXECUTE FUNCTION advance_version()"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_migration(
    cluster: Cluster, server_url: str, directory: Path, name: str, action: str, column: str = ""
) -> None:
    cluster.query(f"CREATE ROLE {name}; CREATE ROLE {name}_admin")
    with create_migration(cluster, server_url, name, directory) as migration:
        migration.query_source(SCHEMA.format(name=name, action=action, column=column))
        source_url = f"{migration.source_url}&user={name}_mover&password=secret"
        migration.run_command("start", "--jobs=1", "--source", source_url)
        migration.run_command("verify")
        assert migration.query_target(f"TABLE {name}.notes") == [(1, None)]


def test_function_runs_as_owner(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_migration(shared_cluster, server_url, tmp_path, "cascading_tenant", "CASCADE")


def test_generated_column_is_not_read_as_migration_role(
    shared_cluster: Cluster, server_url: str, tmp_path: Path
) -> None:
    column = ", doubled int GENERATED ALWAYS AS (id * 2) STORED"
    with pytest.raises(CommandError, match=r"an event trigger writes generating_tenant\.notes during its read"):
        check_migration(shared_cluster, server_url, tmp_path, "generating_tenant", "CASCADE", column)


def test_foreign_key_without_action_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_migration(shared_cluster, server_url, tmp_path, "passive_tenant", "NO ACTION")
