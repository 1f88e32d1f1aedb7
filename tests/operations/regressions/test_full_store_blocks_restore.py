"""A restore in place succeeds on a built-in store without free space, which only the restored cluster can collect."""

import contextlib

from harness.small_store import mount_small_store


def check_restore(start_cluster, is_store_full: bool) -> None:
    cluster = start_cluster(computes=1)
    with mount_small_store(cluster) as directory:
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        cluster.tier()
        cluster.stop()
        with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as filler:
            while is_store_full and filler.write(bytes(4096)):
                pass
        for node_name in set(cluster.get_node_names()) - {"object-store"}:
            cluster.delete_node_data(node_name)
        cluster.run_command("restore")
        cluster.start()
        assert cluster.query("SELECT id FROM orders") == [(1,)]


def test_restore_on_a_full_store(start_cluster):
    check_restore(start_cluster, is_store_full=True)


def test_restore_on_a_store_with_space_control(start_cluster):
    check_restore(start_cluster, is_store_full=False)
