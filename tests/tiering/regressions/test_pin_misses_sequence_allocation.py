"""A cluster restored from a pin must not repeat sequence values that were returned before `pin create`."""

import shutil

from harness import Cluster

VALUE_COUNT = 5000
# Keeps a periodic fold from running between `nextval` and `pin create`. The default leaves 3 s for both.
FOLD_INTERVAL_MS = 20_000


def restore_pin(cluster: Cluster, pin_name: str) -> None:
    """Replaces `cluster` with a restore of `pin_name` into another prefix."""
    node_names = set(cluster.get_node_names()) - {"object-store"}
    cluster.kill_node(*node_names)
    for node_name in node_names:
        cluster.delete_node_data(node_name)
    source_path = shutil.copy(cluster.config_path, cluster.directory / "source.toml")
    cluster.replace_config(cluster.config_path.read_text().replace('prefix = "source"', 'prefix = "backup"'))
    cluster.run_command("restore", "--from", source_path, "--pin", pin_name)
    cluster.start()


def check_restored_sequence(start_cluster, has_later_write: bool) -> None:
    cluster = start_cluster({"object_store.prefix": "source", "settings.fold_interval_ms": FOLD_INTERVAL_MS})
    cluster.query("CREATE SEQUENCE invoice_numbers; CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.tier()
    [(last_value,)] = cluster.query(f"SELECT max(nextval('invoice_numbers')) FROM generate_series(1, {VALUE_COUNT})")
    if has_later_write:
        cluster.query("INSERT INTO orders VALUES (1)")
    cluster.run_command("pin create", "cutover")

    restore_pin(cluster, "cutover")
    [(next_value,)] = cluster.query("SELECT nextval('invoice_numbers')")
    assert next_value > last_value


def test_nextval_is_the_last_transaction(start_cluster):
    check_restored_sequence(start_cluster, has_later_write=False)


def test_insert_is_the_last_transaction_control(start_cluster):
    check_restored_sequence(start_cluster, has_later_write=True)
