"""Two compute nodes reach every other role, but not each other."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.network import Link, create_network
from operations.regressions.test_replaced_cluster_resumes_and_commits import commit_transaction


@pytest.mark.parametrize("link", [("compute-0", "compute-1"), ("compute-1", "compute-0")], ids=["requests", "replies"])
def test_new_constraint_holds_for_a_transaction_on_the_skipped_node(cluster: Cluster, link: Link):
    with create_network(cluster) as network, cluster.connect_postgres(1) as writer:
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
        writer.execute("SELECT waterline.current_lsn()")
        writer.execute("BEGIN; INSERT INTO orders VALUES (-1)")
        network.set_blocked_links([link])
        with ThreadPoolExecutor(1) as executor:
            change = executor.submit(cluster.query, "ALTER TABLE orders ADD CHECK (id > 0)")
            try:
                wait_until(lambda: "no response" in cluster.read_log("compute-0"), "compute-0 to skip compute-1")
            finally:
                is_committed = commit_transaction(writer)
        if is_committed:
            assert isinstance(change.exception(), psycopg.errors.CheckViolation | psycopg.errors.SerializationFailure)
            cluster.query("DELETE FROM orders; ALTER TABLE orders ADD CHECK (id > 0)")
        else:
            change.result()
        writer.execute("SELECT waterline.current_lsn()")
        with pytest.raises(psycopg.errors.CheckViolation):
            cluster.query("INSERT INTO orders VALUES (-2)", compute_index=1)
        network.heal()
        cluster.query("ALTER TABLE orders ADD COLUMN note text DEFAULT 'new'")
        cluster.query("INSERT INTO orders VALUES (1)", compute_index=1)
        assert cluster.query("TABLE orders") == [(1, "new")]
