"""Consecutive clients that each set a custom parameter must not accumulate one backend each."""

import time

import pytest

from harness import Cluster

CLIENT_COUNT = 100


def count_backends_after_clients(cluster: Cluster, sql: str) -> float:
    for _ in range(CLIENT_COUNT):
        with cluster.connect_postgres() as connection:
            connection.execute(sql)
    time.sleep(2)
    return cluster.get_metrics("compute-0")["waterline_compute_pooled_backends"]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_consecutive_clients_leave_few_backends(start_cluster):
    assert count_backends_after_clients(start_cluster(computes=1), "SELECT set_config('app.tenant', '7', true)") < 10


def test_consecutive_clients_leave_few_backends_control(start_cluster):
    assert count_backends_after_clients(start_cluster(computes=1), "SELECT set_config('work_mem', '7MB', true)") < 10
