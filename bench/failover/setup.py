"""Starts and loads the cluster, with the proxy and the library that a fault needs."""

import contextlib
import os
import subprocess
import threading
import time
from collections import defaultdict
from unittest.mock import patch

from bench.failover.processes import start_process
from bench.failover.proxy import run_proxy_process
from bench.failover.run import Fault, Run
from bench.failover.schema import SCHEMA
from bench.failover.zoned_cluster import RECOVERY_TIMEOUT_SECONDS, ZONE_COUNT, ZONE_ROLES, ZonedCluster, list_zone_nodes
from harness import CommandError

PROXY_PORT_OFFSET = 80


# Delays fdatasync by the number of milliseconds in the file sync-delay-PID of the process's working directory.
SYNC_DELAY_SOURCE = r"""
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    char path[64];
    int delay_ms = 0;
    snprintf(path, sizeof path, "sync-delay-%d", getpid());
    FILE *file = fopen(path, "r");
    if (file) {
        if (fscanf(file, "%d", &delay_ms) == 1) usleep(delay_ms * 1000);
        fclose(file);
    }
    return syscall(SYS_fdatasync, descriptor);
}
"""


def start_cluster(run: Run, fault: Fault, stack: contextlib.ExitStack) -> None:
    cluster, options = run.cluster, run.options
    settings = [f"{node}.zone=zone-{index}" for index in range(ZONE_COUNT) for node in list_zone_nodes(index)]
    settings += [f"{role}.memory_budget=512MiB" for role in (*ZONE_ROLES, "query")]
    settings += ['settings.resident_tables=["customers", "products"]', *fault.settings, *options.set]
    if fault.has_standby:
        settings.append(f"log-{ZONE_COUNT}.standby=true")
    cluster.run_command(
        "local create",
        "--base-port",
        options.base_port,
        "--computes",
        ZONE_COUNT,
        "--log-nodes",
        ZONE_COUNT + fault.has_standby,
        "--transcoders",
        ZONE_COUNT,
        "--metadata-services",
        ZONE_COUNT,
        "--object-store-latency-ms",
        options.object_store_latency_ms,
        *(f"--set={setting}" for setting in settings),
    )
    stack.callback(lambda: cluster.kill_node(*cluster.get_node_names()))
    if fault.needs_sync_delay:
        library_path = cluster.directory.parent / "sync_delay.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-o", library_path, "-"], input=SYNC_DELAY_SOURCE, text=True, check=True
        )
        stack.enter_context(patch.dict(os.environ, LD_PRELOAD=str(library_path)))
    if fault.proxied_links:
        start_proxy(run, fault, stack)
    cluster.run_command("local start", "--timeout", RECOVERY_TIMEOUT_SECONDS)
    with cluster.connect_postgres() as connection:
        connection.execute(SCHEMA)
        connection.execute("ANALYZE customers, products, orders")
    if fault.prepare:
        fault.prepare(run)
    cluster.run_command("tier", "--evict")
    cluster.wait_until_healthy()
    move_log_leader(cluster)
    # Readers stay with a follower until it fails. This moves them to log-1, the target of the follower faults.
    cluster.pause_node("log-2")
    time.sleep(1)
    cluster.resume_node("log-2")


def move_log_leader(cluster: ZonedCluster) -> None:
    for _ in range(10):
        if (leader := cluster.find_leader("log")) == "log-0":
            return
        other_follower = "log-1" if leader == "log-2" else "log-2"
        cluster.pause_node(other_follower)
        time.sleep(0.8)
        # The command returns only after the follower has resumed, when the log has a majority without `leader`.
        resume_timer = threading.Timer(0.7, cluster.resume_node, (other_follower,))
        resume_timer.start()
        cluster.run_command("hand-over", leader)
        resume_timer.join()
    raise CommandError("log-0 is not the leader after 10 hand-overs")


def start_proxy(run: Run, fault: Fault, stack: contextlib.ExitStack) -> None:
    cluster, nodes = run.cluster, {node["name"]: node for node in run.cluster.get_config()["node"]}
    target_names = sorted({target for _, targets in fault.proxied_links for target in targets})
    proxy_ports = {name: run.options.base_port + PROXY_PORT_OFFSET + index for index, name in enumerate(target_names)}
    base_text = cluster.config_path.read_text().replace('data_directory = "', 'data_directory = "../')
    texts: dict[str, str] = defaultdict(lambda: base_text)
    for sources, targets in fault.proxied_links:
        for source, target in ((source, target) for source in sources for target in targets if source != target):
            texts[source] = texts[source].replace(f'"{nodes[target]["address"]}"', f'"127.0.0.1:{proxy_ports[target]}"')
    (cluster.directory / "overrides").mkdir()
    for source, text in texts.items():
        path = cluster.directory / "overrides" / f"{source}.toml"
        path.touch(0o600)
        path.write_text(text)
    target_ports = {port: int(nodes[name]["address"].rsplit(":", 1)[1]) for name, port in proxy_ports.items()}
    start_process(stack, run_proxy_process, target_ports, run.proxy_delay_seconds)
