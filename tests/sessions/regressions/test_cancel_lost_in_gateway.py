"""A cancel request that arrives while the gateway prefetches a statement's rows or checks its keys must end it."""

import threading

import psutil
import psycopg

from harness import Cluster, wait_until
from harness.processes import suspend_processes

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 100) n;
    CREATE FUNCTION spin(seconds int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE deadline timestamptz := clock_timestamp() + seconds * interval '1 s';
        BEGIN WHILE clock_timestamp() < deadline LOOP END LOOP; RETURN seconds; END $$"""
QUERY = "SELECT spin(%s + balance) FROM accounts WHERE id = %s"
INSERT = "INSERT INTO accounts VALUES (%s, 0)"
CANCEL_DELAY_SECONDS = 0.08


def run_with_cancel(cluster: Cluster, stall_seconds: float, connection, sql: str, parameters: tuple) -> str | None:
    """Cancels `sql` while the page servers stall for `stall_seconds`. Returns its SQLSTATE, or else its tag."""
    servers = [psutil.Process(cluster.get_node_status(name)["pid"]) for name in cluster.get_node_names("pageserver")]
    suspend_processes(*(server.pid for server in servers))

    # A busy machine can delay any of these threads, which must not reorder the statement, the request and the resume.
    def cancel_statement() -> None:
        wait_until(lambda: connection.info.transaction_status == psycopg.pq.TransactionStatus.ACTIVE, "the statement")
        connection.cancel_safe()

    def resume_servers() -> None:
        if stall_seconds > CANCEL_DELAY_SECONDS:
            cancel_timer.join()
        for server in servers:
            server.resume()

    cancel_timer = threading.Timer(CANCEL_DELAY_SECONDS, cancel_statement)
    timers = [cancel_timer, threading.Timer(stall_seconds, resume_servers)]
    for timer in timers:
        timer.start()
    try:
        return connection.execute(sql, parameters, prepare=True).statusmessage
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        for timer in timers:
            timer.join()


def cancel_queries(cluster: Cluster, stall_seconds: float) -> list[str | None]:
    """Cancels a query of 3 s three times."""
    cluster.query(SCHEMA, compute_index=1)
    outcomes = []
    with cluster.connect_postgres() as connection:
        for first_id in (1, 31, 61):
            # The gateway learns to prefetch the row.
            for account_id in range(first_id, first_id + 20):
                connection.execute(QUERY, (0, account_id), prepare=True)
            outcomes.append(run_with_cancel(cluster, stall_seconds, connection, QUERY, (3, first_id + 20)))
    return outcomes


def test_cancel_during_prefetch(cluster: Cluster):
    assert cancel_queries(cluster, stall_seconds=0.16) == ["57014"] * 3


def test_cancel_during_prefetch_control(cluster: Cluster):
    assert cancel_queries(cluster, stall_seconds=0) == ["57014"] * 3


def cancel_insert_in_block(cluster: Cluster, deferred_checks: str, detached_blocks: str = "off") -> str | None:
    cluster.query(SCHEMA)
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET waterline.enable_deferred_checks = {deferred_checks}")
        connection.execute(f"SET waterline.enable_detached_blocks = {detached_blocks}")
        connection.execute("BEGIN")
        connection.execute(INSERT, (101,), prepare=True)
        return run_with_cancel(cluster, 0.4, connection, INSERT, (102,))


def test_cancel_during_validation(cluster: Cluster):
    assert cancel_insert_in_block(cluster, deferred_checks="off", detached_blocks="on") == "57014"


def test_cancel_during_deferred_checks(cluster: Cluster):
    assert cancel_insert_in_block(cluster, deferred_checks="on") == "57014"


def test_cancel_during_deferred_checks_control(cluster: Cluster):
    assert cancel_insert_in_block(cluster, deferred_checks="off") == "57014"
