"""A DROP FUNCTION that waits for another node's uncommitted trigger must find that trigger afterwards.

The trigger's transaction has replaced the function before, and rolled that back to a savepoint.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from ddl.lock_waits import wait_for_lock_waiter
from harness import Cluster
from harness.stock_postgres import run_stock_postgres

CREATE_FUNCTION = "CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"


def run_statement(connection: psycopg.Connection, statement: str) -> str | None:
    """Returns the SQLSTATE of the error, if any."""
    try:
        connection.execute(statement.encode())
    except psycopg.Error as error:
        return error.sqlstate
    return None


def check_drop(creator_url: str, dropper_url: str, replaces_function: bool) -> None:
    with (
        psycopg.connect(creator_url, autocommit=True) as creator,
        psycopg.connect(dropper_url, autocommit=True) as dropper,
        ThreadPoolExecutor(1) as executor,
    ):
        creator.execute(f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public;
            CREATE TABLE orders (id int PRIMARY KEY); {CREATE_FUNCTION}""")
        with creator.transaction():
            if replaces_function:
                with creator.transaction(force_rollback=True):
                    creator.execute(CREATE_FUNCTION)
            creator.execute("CREATE TRIGGER audit BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit()")
            drop = executor.submit(run_statement, dropper, "DROP FUNCTION audit()")
            wait_for_lock_waiter(drop, creator_url, dropper_url)
        assert (drop.result(), run_statement(creator, "INSERT INTO orders VALUES (1)")) == ("2BP01", None)


def test_drop_finds_trigger_of_other_node(shared_cluster: Cluster) -> None:
    check_drop(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1), replaces_function=True)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_drop(url, url, replaces_function=True)
