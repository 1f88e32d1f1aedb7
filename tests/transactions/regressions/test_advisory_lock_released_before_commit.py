"""An advisory lock must not pass to the next session while the commit of its previous holder can still succeed."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import psycopg
import pytest

from harness import Cluster, wait_until
from harness.network import create_network
from harness.sessions import get_summary, open_sessions
from harness.slow_disk import LogDisks
from sessions.regressions.test_node_exits_after_backend_crash import kill_newest_backend, list_backends

LOCKS = {
    "advisory": "SELECT pg_advisory_xact_lock(1)",
    "row": "SELECT FROM payments WHERE id = 1 FOR UPDATE",
}
REFUND = "INSERT INTO refunds SELECT 1, 100 WHERE NOT EXISTS (SELECT FROM refunds WHERE payment_id = 1)"


def count_refunds(cluster: Cluster, lock_name: str, fault: str | None) -> int:
    """Refunds one payment on two nodes under a lock. The first commit reaches the log 0.5 s late."""
    with create_network(cluster) as network, ThreadPoolExecutor(2) as executor:
        cluster.query("CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE refunds (payment_id int, amount int)")
        cluster.query("INSERT INTO payments VALUES (1)")
        node_process = psutil.Process(cluster.get_node_status("compute-0")["pid"])
        log_nodes = cluster.get_node_names("log")
        first, second = cluster.connect_postgres(0), cluster.connect_postgres(1)
        second.execute("BEGIN; SELECT FROM refunds")
        first.execute(f"BEGIN; {LOCKS[lock_name]}; {REFUND}")
        backends = list_backends(node_process)

        if lock_name == "advisory":
            # This commit first asks the log for a position. That request passes, and the commit record is delayed.
            network.set_blocked_links((name, "compute-0") for name in log_nodes)
            first_commit = executor.submit(first.execute, "COMMIT")
            time.sleep(0.1)
        network.set_blocked_links(("compute-0", name) for name in log_nodes)
        if lock_name == "row":
            first_commit = executor.submit(first.execute, "COMMIT")
        time.sleep(0.1)
        if fault == "sigint":
            node_process.send_signal(signal.SIGINT)
        elif fault == "backend-crash":
            # PostgreSQL ends all its backends after the crash of any one.
            kill_newest_backend(backends)
        time.sleep(0.1)
        second_commit = executor.submit(second.execute, f"{LOCKS[lock_name]}; {REFUND}; COMMIT")
        time.sleep(0.3)
        network.heal()
        second_commit.result()
        with suppress(psycopg.OperationalError):
            first_commit.result()
        time.sleep(2)
        return second.execute("SELECT count(*) FROM refunds").fetchall()[0][0]


@pytest.mark.parametrize("fault", ["backend-crash", "sigint"])
def test_advisory_lock_lasts_until_the_commit_is_decided(cluster: Cluster, fault: str):
    assert count_refunds(cluster, "advisory", fault) == 1


def test_advisory_lock_without_a_fault_control(cluster: Cluster):
    assert count_refunds(cluster, "advisory", fault=None) == 1


def test_row_lock_with_a_backend_crash_control(cluster: Cluster):
    assert count_refunds(cluster, "row", "backend-crash") == 1


def test_unlock_waits_for_a_commit_with_an_unknown_outcome(start_cluster):
    """The session keeps another lock, so the storage transaction that holds both goes on."""
    cluster = start_cluster({"settings.retry_timeout_ms": 2000})
    cluster.query("CREATE TABLE refunds (payment_id int, amount int)")
    disks = LogDisks(cluster)
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked(f"RESET search_path; SELECT pg_advisory_lock(2); BEGIN; {LOCKS['advisory']}; {REFUND}")
        refund = f"RESET search_path; {LOCKS['advisory']}; {REFUND}"
        second_refund = second.start_blocked(refund)
        with disks.delay_syncs(3):
            first_commit = first.start("COMMIT")
            time.sleep(0.5)
        assert get_summary(first_commit) in ("08007", "COMMIT")
        assert get_summary(second_refund) in ("RESET", "08007", "40001", "58000")

        def repeat_refund() -> bool:
            if second.connection.closed:
                second.connect()
            return second.run(refund) == "RESET"

        wait_until(repeat_refund, "the release of the lock", ignored_errors=(psycopg.OperationalError,))
    assert cluster.query("SELECT count(*) FROM refunds") == [(1,)]


def test_refused_try_does_not_refuse_another(cluster: Cluster):
    def count_grants(function: str) -> int:
        with cluster.connect_postgres(0) as connection:
            return sum(connection.execute(f"SELECT {function}(1)").fetchall()[0][0] for _ in range(300))

    with cluster.connect_postgres(1) as holder, ThreadPoolExecutor(2) as executor:
        holder.execute("SELECT pg_advisory_lock_shared(1)")
        functions = ["pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared"]
        assert list(executor.map(count_grants, functions)) == [0, 300]
