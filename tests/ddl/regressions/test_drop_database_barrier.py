"""DROP DATABASE must not stall a compute node on which a session of another database waits for a row lock."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster


def check_node_serves(cluster: Cluster, has_waiter: bool) -> None:
    cluster.query("CREATE DATABASE scratch")
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, state text); INSERT INTO orders VALUES (1, 'new')")
    cluster.query("CREATE TABLE customers AS SELECT 1 AS id")
    with (
        ThreadPoolExecutor() as pool,
        cluster.connect_postgres(1) as waiter,
        cluster.connect_postgres(1) as holder,
        cluster.connect_postgres(1) as reader,
    ):
        holder.execute("BEGIN; SELECT FROM orders FOR UPDATE")
        waiter.execute("SET statement_timeout = '40s'; BEGIN")
        update = pool.submit(waiter.execute, "UPDATE orders SET state = 'paid' WHERE id = 1") if has_waiter else None
        time.sleep(1)
        cluster.query("DROP DATABASE scratch", compute_index=0)
        reader.execute("SET statement_timeout = '15s'")
        try:
            assert reader.execute("TABLE customers").fetchall() == [(1,)]
        finally:
            holder.execute("ROLLBACK")
            if update:
                update.exception(60)


def test_drop_database_beside_row_lock_wait(cluster: Cluster):
    check_node_serves(cluster, has_waiter=True)


def test_drop_database_beside_row_lock_wait_control(cluster: Cluster):
    check_node_serves(cluster, has_waiter=False)


def test_clients_create_and_drop_their_own_databases(cluster: Cluster):
    def use_databases(client_index: int) -> None:
        name, compute_index = f"scratch_{client_index}", client_index % 2
        for _ in range(4):
            cluster.query(f"CREATE DATABASE {name}", compute_index=compute_index)
            with cluster.connect_postgres(compute_index, name) as connection:
                connection.execute("CREATE TABLE orders AS SELECT 1 AS id")
            cluster.query(f"DROP DATABASE {name} WITH (FORCE)", compute_index=compute_index)

    with ThreadPoolExecutor() as pool:
        list(pool.map(use_databases, range(4)))
    assert all("rebuilding the catalog" not in cluster.read_log(name) for name in cluster.get_node_names("compute"))
