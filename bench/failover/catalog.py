"""The faults by name."""

from functools import partial

from bench.failover.node_faults import (
    delay_links,
    delay_syncs,
    kill_active_node,
    kill_backend,
    kill_nodes,
    kill_object_store,
    pause_nodes,
    replace_node,
    restart_all_nodes,
    restart_with_node_down,
    restart_zones_in_turn,
    throttle_nodes,
)
from bench.failover.run import Fault, ProxiedLinks, Run
from bench.failover.tiering_faults import compact_under_scan, load_bulk_rows, overload_transcoder, span_watermark
from bench.failover.zoned_cluster import ZONE_COUNT, list_role_nodes, list_zone_nodes


def build_faults() -> dict[str, Fault]:
    logs, page_servers, computes = map(list_role_nodes, ("log", "pageserver", "compute"))
    all_nodes = (*(node for index in range(ZONE_COUNT) for node in list_zone_nodes(index)), "query-0", "compactor-0")
    targets: dict[str, tuple[str, ProxiedLinks]] = {
        "log-leader": ("log-0", ((all_nodes, ("log-0",)), (("log-0",), logs))),
        "log-follower": ("log-1", ((all_nodes, ("log-1",)), (("log-1",), logs))),
        "page-server": ("pageserver-0", (((*computes, "query-0"), ("pageserver-0",)), (("pageserver-0",), logs))),
        "compute": ("compute-0", ((("compute-0",), (*logs, *page_servers)),)),
    }
    faults = {"none": Fault("no fault, to measure the noise of the machine", Run.hold_fault)}
    for name, (node, links) in targets.items():
        faults |= {
            f"kill-{name}": Fault(f"SIGKILL for {node}", partial(kill_nodes, nodes=(node,))),
            f"pause-{name}": Fault(f"SIGSTOP for {node}", partial(pause_nodes, nodes=(node,))),
            f"throttle-{name}": Fault(
                f"{node} runs for 50 ms of every 250 ms",
                partial(throttle_nodes, nodes=(node,), pause_seconds=0.2, run_seconds=0.05),
            ),
            f"intermittent-{name}": Fault(
                f"{node} stops for 1 s of every 3 s",
                partial(throttle_nodes, nodes=(node,), pause_seconds=1, run_seconds=2),
            ),
            f"slow-network-{name}": Fault(f"every round trip of {node} takes --delay-ms longer", delay_links, links),
        }
    for name, nodes in (("log-leader", logs[:1]), ("log-follower", logs[1:2]), ("log-majority", logs[:2])):
        faults[f"slow-disk-{name}"] = Fault(
            f"every fdatasync of {' and '.join(nodes)} takes --delay-ms longer",
            partial(delay_syncs, nodes=nodes),
            needs_sync_delay=True,
        )
    partition_links = partial(delay_links, is_partition=True)
    return faults | {
        "kill-metadata": Fault("SIGKILL for the active metadata service", partial(kill_active_node, role="metadata")),
        "kill-transcoder": Fault("SIGKILL for the active transcoder", partial(kill_active_node, role="transcoder")),
        "kill-object-store": Fault(
            "SIGKILL for the object store, 3 s after all orders were evicted",
            kill_object_store,
            settings=("settings.max_resident_table_rows=0",),
        ),
        "kill-backend": Fault("SIGKILL for one PostgreSQL backend of compute-0", kill_backend),
        "partition-page-server": Fault(
            "compute nodes cannot reach pageserver-0, whose heartbeats continue",
            partition_links,
            ((computes, ("pageserver-0",)),),
        ),
        "partition-log-leader": Fault(
            "compute nodes cannot reach log-0, which the other nodes reach", partition_links, ((computes, ("log-0",)),)
        ),
        "partition-one-link": Fault(
            "compute-0 cannot reach pageserver-0", partition_links, ((("compute-0",), ("pageserver-0",)),)
        ),
        "kill-zone": Fault("SIGKILL for the zone of the log leader", partial(kill_nodes, nodes=list_zone_nodes(0))),
        "pause-zone": Fault("SIGSTOP for the zone of the log leader", partial(pause_nodes, nodes=list_zone_nodes(0))),
        "log-down-and-restart": Fault(
            "log-1 is down while log-2 restarts with its disk",
            partial(restart_with_node_down, down_node="log-1", restarted_nodes=("log-2",)),
        ),
        "log-down-and-restart-standby": Fault(
            "the same with a standby, and the restart comes 15 s after the loss",
            partial(restart_with_node_down, down_node="log-1", restarted_nodes=("log-2",), delay_seconds=15),
            has_standby=True,
        ),
        "lose-both-replicas": Fault(
            "two page servers are killed and lose their disks",
            partial(kill_nodes, nodes=page_servers[:2], erased_nodes=page_servers[:2]),
        ),
        "power-loss": Fault("SIGKILL for all nodes, which start at once; the page cache survives", restart_all_nodes),
        "power-loss-empty-caches": Fault(
            "the same, and only the log nodes and the object store keep their disks",
            partial(
                restart_all_nodes,
                erased_roles=("compute", "pageserver", "transcoder", "compactor", "metadata", "query"),
            ),
        ),
        "power-loss-zone-late": Fault(
            "the same as power-loss, but one zone starts after --fault-seconds",
            partial(restart_all_nodes, late_nodes=list_zone_nodes(2)),
        ),
        "rolling-restart": Fault("SIGTERM and a restart for one zone after another", restart_zones_in_turn),
        "replace-page-server": Fault(
            "adds a page server and removes pageserver-0", partial(replace_node, role="pageserver")
        ),
        "replace-log-leader": Fault("adds a log node and removes the leader", partial(replace_node, role="log")),
        "transcoder-backlog": Fault(
            "bulk inserts on disks of 128 MiB while the transcoders run 1% of the time",
            overload_transcoder,
            settings=("log.disk_budget=128MiB", "pageserver.disk_budget=128MiB"),
        ),
        "open-transaction": Fault(
            "two large transactions span folds and a transcoder failover; one aborts", span_watermark
        ),
        "long-scan": Fault(
            "a cursor spans compaction, collection and failovers of the log and the metadata service",
            compact_under_scan,
            prepare=load_bulk_rows,
            settings=("settings.retention_seconds=2", "settings.max_scan_seconds=2"),
        ),
    }
