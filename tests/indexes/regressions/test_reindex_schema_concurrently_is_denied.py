"""As in PostgreSQL, the owner of a schema and a member of pg_maintain may reindex all of its tables concurrently."""

import uuid

import pytest

from harness import Cluster
from harness.oracle import run_statement

GRANTS = {"schema_owner": "ALTER SCHEMA {name} OWNER TO {name}", "maintainer": "GRANT pg_maintain TO {name}"}


def reindex_schema(cluster: Cluster, grant: str, option: str) -> None:
    name = f"sales_{uuid.uuid4().hex}"
    with cluster.connect_postgres() as connection:
        connection.execute(
            f"""CREATE ROLE {name}; CREATE SCHEMA {name}; {grant.format(name=name)};
                CREATE TABLE {name}.orders (id int PRIMARY KEY, reference int UNIQUE); SET ROLE {name}"""
        )
        connection.execute(f"REINDEX SCHEMA {option} {name}")


@pytest.mark.parametrize("role", GRANTS)
def test_reindex_schema_concurrently(shared_cluster: Cluster, role: str) -> None:
    reindex_schema(shared_cluster, GRANTS[role], "CONCURRENTLY")


@pytest.mark.parametrize("role", GRANTS)
def test_reindex_schema_control(shared_cluster: Cluster, role: str) -> None:
    reindex_schema(shared_cluster, GRANTS[role], "")


@pytest.mark.parametrize("divisor", [1, 0])
def test_user_code_never_runs_as_superuser(cluster: Cluster, divisor: int) -> None:
    """Folding the index's constant calls its function in the transaction that looks up the index."""
    with cluster.connect_postgres() as connection:
        connection.execute(
            f"""CREATE ROLE clerk; CREATE ROLE maintainer IN ROLE pg_maintain; CREATE SCHEMA sales AUTHORIZATION clerk;
                CREATE FUNCTION sales.get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
                    RAISE NOTICE 'index %', current_user; RETURN 1 / current_setting('test.divisor')::int; END $$;
                CREATE FUNCTION log_event() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                    RAISE NOTICE '% %', tg_event, current_user; END $$;
                SET test.divisor = 1; CREATE TABLE sales.orders (id int PRIMARY KEY);
                CREATE INDEX ON sales.orders ((id + sales.get_offset())); ALTER TABLE sales.orders OWNER TO clerk;
                CREATE EVENT TRIGGER log_start ON ddl_command_start EXECUTE FUNCTION log_event();
                CREATE EVENT TRIGGER log_end ON ddl_command_end EXECUTE FUNCTION log_event();
                SET test.divisor = {divisor}; SET ROLE maintainer"""
        )
        notices = set()
        connection.add_notice_handler(lambda notice: notices.add(notice.message_primary))
        assert run_statement(connection, "REINDEX SCHEMA CONCURRENTLY sales").sqlstate == (None if divisor else "22012")
        end_notices = {"ddl_command_end maintainer"} if divisor else set()
        assert notices == {"ddl_command_start maintainer", "index clerk"} | end_notices
        assert connection.execute("SELECT current_user").fetchall() == [("maintainer",)]
