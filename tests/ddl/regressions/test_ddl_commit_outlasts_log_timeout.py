"""Without a log majority the COMMIT of DDL fails after `retry_timeout_ms`, also behind another session's commit."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import Cluster

SETTINGS = {"settings.retry_timeout_ms": 2000}
MAX_COMMIT_SECONDS = 30


def check_ddl_commit_ends(cluster: Cluster, writer_ending: str) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE payments (id int PRIMARY KEY)")
    migration, writer = cluster.connect_postgres(), cluster.connect_postgres()
    writer.execute("BEGIN; INSERT INTO payments VALUES (1)")
    migration.execute("BEGIN; ALTER TABLE orders ADD note text")
    log_nodes = cluster.get_node_names("log")
    cluster.pause_node(*log_nodes)
    with ThreadPoolExecutor() as executor:
        executor.submit(writer.execute, writer_ending)
        time.sleep(0.1)
        waiting_commits = wait([executor.submit(migration.execute, "COMMIT")], MAX_COMMIT_SECONDS).not_done
        cluster.resume_node(*log_nodes)
    assert not waiting_commits


def test_ddl_commit_fails_in_time_behind_a_commit(start_cluster):
    check_ddl_commit_ends(start_cluster(SETTINGS), "COMMIT")


def test_ddl_commit_fails_in_time_behind_a_rollback_control(start_cluster):
    check_ddl_commit_ends(start_cluster(SETTINGS), "ROLLBACK")
