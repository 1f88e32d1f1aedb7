"""An event trigger that catches an error of its own DDL must not change the outcome of the enclosing statement."""

import pytest

from harness import Cluster
from harness.sessions import Session, open_sessions

SCHEMA = """
    CREATE TYPE account_key AS (region int, number int); CREATE TABLE ddl_log (tag text);
    CREATE FUNCTION build_key(number int) RETURNS account_key IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT
        AS 'DECLARE key account_key; BEGIN key.number = number; RETURN key; END'"""
CAUGHT_ERROR = "BEGIN CREATE TABLE ddl_log (tag text); EXCEPTION WHEN duplicate_table THEN END"
NO_ERROR = "CREATE TABLE IF NOT EXISTS ddl_log (tag text)"
CHANGE = "ALTER TYPE account_key DROP ATTRIBUTE region"


def check_stored_value(owner: Session, reader: Session) -> None:
    owner.run_checked("CREATE TABLE accounts (key account_key); INSERT INTO accounts VALUES ((7, 8))")
    assert owner.run(CHANGE) in ("ALTER TYPE", "0A000")
    assert reader.run("SELECT (key).number FROM accounts") == "8"


def check_unique_index(owner: Session, reader: Session) -> None:
    owner.run_checked(
        """CREATE TABLE accounts (id int PRIMARY KEY, number int); INSERT INTO accounts VALUES (5, 5);
           CREATE UNIQUE INDEX ON accounts (build_key(number))"""
    )
    assert owner.run(CHANGE) in ("ALTER TYPE", "0A000")
    reader.run_checked("SET enable_seqscan = off")
    rows = reader.run("SELECT id FROM accounts WHERE build_key(number) = build_key(5)")
    assert (rows, reader.run("INSERT INTO accounts VALUES (6, 5)")) == ("5", "23505")


def check_temporary_column(owner: Session, reader: Session) -> None:
    owner.run_checked("CREATE TYPE mood AS ENUM ('happy')")
    reader.run_checked("CREATE TEMPORARY TABLE answers AS SELECT 1 AS id, 'happy'::mood")
    assert (owner.run("DROP TYPE mood"), reader.run("TABLE answers")) == ("2BP01", "1,happy")


CHECKS = [check_stored_value, check_unique_index, check_temporary_column]


def run_check(cluster: Cluster, check, log_creation: str) -> None:
    with open_sessions(cluster, 0, 1) as (owner, reader):
        owner.run_checked(
            f"""{SCHEMA};
                CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
                    AS 'BEGIN {log_creation}; INSERT INTO ddl_log VALUES (tg_tag); END';
                CREATE EVENT TRIGGER log_ddl ON ddl_command_end WHEN TAG IN ('ALTER TYPE', 'DROP TYPE')
                    EXECUTE FUNCTION log_ddl()"""
        )
        try:
            check(owner, reader)
        finally:
            owner.run_checked("DROP EVENT TRIGGER log_ddl")


@pytest.mark.parametrize("check", CHECKS)
def test_trigger_with_caught_error(shared_cluster: Cluster, check):
    run_check(shared_cluster, check, CAUGHT_ERROR)


@pytest.mark.parametrize("check", CHECKS)
def test_trigger_without_error_control(shared_cluster: Cluster, check):
    run_check(shared_cluster, check, NO_ERROR)
