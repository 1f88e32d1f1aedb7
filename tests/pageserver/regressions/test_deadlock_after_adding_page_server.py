"""A deadlock fails one statement with 40P01, also after a page server was added to the running cluster."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster
from harness.polling import wait_until
from harness.ports import reserve_ports

PAIR_COUNT = 40
STATEMENT_TIMEOUT_SECONDS = 20


def update_account(connection: psycopg.Connection, account_id: int) -> str | None:
    """Ends the transaction, and returns the SQLSTATE of the update if it fails."""
    try:
        connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}")
        return None
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        connection.execute("ROLLBACK")


def count_undetected_deadlocks(cluster: Cluster, restarts_old_servers: bool) -> int:
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    cluster.query(f"INSERT INTO accounts SELECT id, 0 FROM generate_series(0, {2 * PAIR_COUNT - 1}) id")
    old_servers = cluster.get_node_names("pageserver")
    with reserve_ports() as port:
        cluster.add_node("pageserver-3", "pageserver", port)

        def are_locks_balanced() -> bool:
            rows = [line.split() for line in cluster.run_command("log shards").splitlines()[1:]]
            return len(rows) == 4 and all(int(row[2]) >= 50 for row in rows)

        wait_until(are_locks_balanced, "locks on four page servers", 60)
        for name in old_servers if restarts_old_servers else []:
            cluster.restart_node(name)
            wait_until(are_locks_balanced, "locks on four page servers", 60)

        connections = [cluster.connect_postgres(0) for _ in range(2 * PAIR_COUNT)]
        for account_id, connection in enumerate(connections):
            connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'")
            connection.execute(f"BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = {account_id}")
        # Each transaction now updates the row that its neighbor holds.
        with ThreadPoolExecutor(len(connections)) as executor:
            sqlstates = list(
                executor.map(update_account, connections, [index ^ 1 for index in range(len(connections))])
            )
    return sum("40P01" not in sqlstates[index : index + 2] for index in range(0, len(sqlstates), 2))


def test_deadlocks_are_detected_after_a_page_server_was_added(cluster: Cluster):
    assert count_undetected_deadlocks(cluster, restarts_old_servers=False) == 0


def test_deadlocks_are_detected_after_a_restart_of_the_old_servers_control(cluster: Cluster):
    assert count_undetected_deadlocks(cluster, restarts_old_servers=True) == 0
