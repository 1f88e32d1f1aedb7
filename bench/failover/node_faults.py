"""Faults of nodes and links. Each function injects its fault, waits and repairs it. log-0 is the leader at first."""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

from bench.failover.processes import list_process_tree, send_signal, wait_for_exit
from bench.failover.run import Run
from bench.failover.zoned_cluster import ZONE_COUNT, list_zone_nodes
from harness import CommandError, wait_until

ADDED_NODE_PORT_OFFSET = 70


def kill_nodes(run: Run, nodes: tuple[str, ...], erased_nodes: tuple[str, ...] = ()) -> None:
    run.cluster.kill_node(*nodes)
    for node in erased_nodes:
        run.cluster.delete_node_data(node)
    run.hold_fault()
    run.cluster.start_nodes(*nodes)


def kill_active_node(run: Run, role: str) -> None:
    kill_nodes(run, (run.cluster.find_leader(role),))


def kill_object_store(run: Run) -> None:
    run.cluster.run_command("tier", "--evict")
    time.sleep(3)
    kill_nodes(run, ("object-store",))


def kill_backend(run: Run) -> None:
    for pid in list_process_tree(run.cluster.get_pid("compute-0")):
        with contextlib.suppress(OSError):
            if b"postgres postgres" in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
                return run.hold_fault()
    raise CommandError("compute-0 has no client backend")


def pause_nodes(run: Run, nodes: tuple[str, ...]) -> None:
    run.cluster.pause_node(*nodes)
    run.hold_fault()
    run.cluster.resume_node(*nodes)


def throttle_nodes(run: Run, nodes: tuple[str, ...], pause_seconds: float, run_seconds: float) -> None:
    pids = [pid for node in nodes for pid in list_process_tree(run.cluster.get_pid(node))]
    stop_event = threading.Event()

    def alternate_signals() -> None:
        while not stop_event.is_set():
            send_signal(pids, signal.SIGSTOP)
            stop_event.wait(pause_seconds)
            send_signal(pids, signal.SIGCONT)
            stop_event.wait(run_seconds)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        run.hold_fault()
    finally:
        stop_event.set()
        thread.join()


def delay_links(run: Run, is_partition: bool = False) -> None:
    run.proxy_delay_seconds.value = -1 if is_partition else run.options.delay_ms / 2000
    run.hold_fault()
    run.proxy_delay_seconds.value = 0


def delay_syncs(run: Run, nodes: tuple[str, ...]) -> None:
    paths = [run.cluster.directory / f"sync-delay-{run.cluster.get_pid(node)}" for node in nodes]
    for path in paths:
        path.write_text(str(run.options.delay_ms))
    run.hold_fault()
    for path in paths:
        path.unlink()


def restart_with_node_down(
    run: Run, down_node: str, restarted_nodes: tuple[str, ...], delay_seconds: float = 1
) -> None:
    run.cluster.kill_node(down_node)
    time.sleep(delay_seconds)
    run.cluster.kill_node(*restarted_nodes)
    run.cluster.start_nodes(*restarted_nodes)
    run.hold_fault()
    run.cluster.start_nodes(down_node)


def restart_all_nodes(run: Run, erased_roles: tuple[str, ...] = (), late_nodes: tuple[str, ...] = ()) -> None:
    nodes = run.cluster.get_node_names()
    run.cluster.kill_node(*nodes)
    for node in run.cluster.get_node_names(*erased_roles):
        run.cluster.delete_node_data(node)
    run.cluster.start_nodes(*(node for node in nodes if node not in late_nodes))
    run.hold_fault()
    if late_nodes:
        run.cluster.start_nodes(*late_nodes)


def restart_zones_in_turn(run: Run) -> None:
    for zone_index in range(ZONE_COUNT):
        nodes = list_zone_nodes(zone_index)
        pids = [run.cluster.get_pid(node) for node in nodes]
        send_signal(pids, signal.SIGTERM)
        wait_for_exit(pids)
        run.cluster.start_nodes(*nodes)
        run.cluster.wait_until_healthy()


def replace_node(run: Run, role: str) -> None:
    cluster, old_node, new_node = run.cluster, f"{role}-0", f"{role}-{ZONE_COUNT}"
    port, old_pid = run.options.base_port + ADDED_NODE_PORT_OFFSET, run.cluster.get_pid(old_node)
    cluster.replace_config(
        cluster.config_path.read_text()
        + (
            f'\n[[node]]\nname = "{new_node}"\nrole = "{role}"\ndata_directory = "{new_node}"\nzone = "zone-0"\n'
            f'address = "127.0.0.1:{port}"\nadmin_address = "127.0.0.1:{port + 1}"\nmemory_budget = "512MiB"\n'
        )
    )
    cluster.start_nodes(new_node)
    time.sleep(3)
    if role == "log":
        cluster.run_command("log add", new_node)
        cluster.run_command("log remove", old_node)
    sections = cluster.config_path.read_text().split("\n\n")
    try:
        cluster.replace_config("\n\n".join(text for text in sections if f'name = "{old_node}"' not in text))
        wait_until(lambda: f"{old_node} " not in cluster.run_command("log shards"), f"{old_node} has no shards")
        time.sleep(1)
    finally:
        send_signal([old_pid], signal.SIGKILL)
