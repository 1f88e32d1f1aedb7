"""`postgres_settings` set the defaults of sessions, and do not apply to the node's own installation script."""

import pytest


def check_setting(start_cluster, name: str, value: str) -> None:
    cluster = start_cluster({"compute-1.postgres_settings": [f"{name} = '{value}'"]}, timeout=60)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    assert cluster.query(f"SELECT id, current_setting('{name}') FROM orders", compute_index=1) == [(1, value)]


@pytest.mark.parametrize(("name", "value"), [("default_transaction_read_only", "on"), ("password_encryption", "md5")])
def test_node_serves_with_a_setting(start_cluster, name, value):
    check_setting(start_cluster, name, value)


def test_node_serves_with_work_mem_control(start_cluster):
    check_setting(start_cluster, "work_mem", "64MB")
