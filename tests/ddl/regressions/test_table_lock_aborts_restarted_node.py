"""After a rolling restart, a table lock does not fail the restarted node's short transactions on other tables."""

from concurrent.futures import ThreadPoolExecutor

import psutil

from ddl.lock_waits import wait_for_lock_waiter
from harness import wait_until

SCHEMA = "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE settings (id int PRIMARY KEY)"


def test_short_transaction_commits_on_restarted_node(start_cluster) -> None:
    """A block on compute-0 is open while compute-1 is granted a lock on `settings`."""
    cluster = start_cluster(computes=3)
    cluster.query(SCHEMA)
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_postgres(1) as requester,
        cluster.connect_postgres(2) as writer,
    ):
        writer.execute("BEGIN; INSERT INTO settings VALUES (1)")
        psutil.Process(cluster.get_node_status("compute-0")["pid"]).terminate()
        wait_until(lambda: not cluster.get_node_status("compute-0")["pid"], "compute-0 to exit")
        request = executor.submit(requester.execute, "BEGIN; LOCK TABLE settings IN SHARE ROW EXCLUSIVE MODE; COMMIT")
        wait_for_lock_waiter(request, cluster.get_postgres_url(2))
        cluster.run_local("start")
        cluster.run_command("status", "--wait", 60)
        with cluster.connect_postgres(0) as client:
            client.execute("BEGIN")
            client.execute("INSERT INTO orders VALUES (1)")
            writer.execute("COMMIT")
            request.result()
            assert client.execute("COMMIT").statusmessage == "COMMIT"
