"""The clients' history keeps the promises while a node is slow or only partly reachable."""

import time
from itertools import product

from faults.recorder import record_history
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS, summarize_history
from faults.slow_nodes import FAULT_SECONDS, LINK_DELAY_SECONDS, impair_links, throttle_node
from harness import wait_until
from harness.network import create_network


def test_slow_and_partly_reachable_nodes_keep_the_promises(start_cluster):
    cluster = start_cluster(CLUSTER_SETTINGS, **CLUSTER_OPTIONS)
    compute_names = cluster.get_node_names("compute")
    with create_network(cluster) as network, record_history(cluster) as recorder:
        for role in ("pageserver", "log"):
            for kind in ("delay", "partition", "throttle"):
                node_name = wait_until(cluster.get_leader, "a log leader") if role == "log" else "pageserver-0"
                recorder.record_event(f"{kind} of {node_name}")
                if kind == "throttle":
                    throttle_node(cluster, node_name)
                    continue
                links = list(product(compute_names, [node_name]))
                with impair_links(network, links, LINK_DELAY_SECONDS if kind == "delay" else None):
                    time.sleep(FAULT_SECONDS)
                    if kind == "partition":
                        recorder.wait_for_commits({0, 1})
    print(summarize_history(recorder.history))
    logs = "".join(map(cluster.read_log, cluster.get_node_names("log")))
    assert "transferring the leadership because of clients' health reports" in logs
    assert "node=pageserver-0 verdict=" in logs
