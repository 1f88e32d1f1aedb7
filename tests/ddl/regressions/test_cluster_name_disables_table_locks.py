"""A table lock binds the other compute node whatever label `postgres_settings` give the servers."""

import psycopg
import pytest


def check_table_lock(start_cluster, setting: str) -> None:
    cluster = start_cluster({"compute.postgres_settings": [setting]})
    cluster.query("CREATE TABLE refunds (order_id int)")
    cluster.tier()
    with cluster.connect_postgres(0) as holder, cluster.connect_postgres(1) as writer, writer.transaction():
        writer.execute("INSERT INTO refunds VALUES (1)")
        with pytest.raises(psycopg.errors.LockNotAvailable), holder.transaction():
            holder.execute("LOCK TABLE refunds NOWAIT")


def test_table_lock_with_a_common_cluster_name(start_cluster):
    check_table_lock(start_cluster, "cluster_name = 'production'")


def test_table_lock_with_a_common_application_name_control(start_cluster):
    check_table_lock(start_cluster, "application_name = 'production'")
