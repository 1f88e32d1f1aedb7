"""Records the feature history on a new cluster while nodes fail, and checks it."""

import argparse
import itertools
import re
import shutil
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from faults.injector import Fault, Injector
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS
from faults.slow_nodes import FAULT_SECONDS, LINK_DELAY_SECONDS, impair_links, throttle_node
from harness import Cluster
from harness.command import run_main
from harness.network import Network, create_network
from promises.checker import check_history
from promises.corruptions import list_undetected_corruptions
from promises.model import History
from promises.recorder import Recorder, record_history

ROLES = ("compute", "pageserver", "log")
# A proxy accepts connections for a dead node, so only a cluster without proxies has ports that refuse them.
DIRECT_KINDS = ("kill", "pause", "throttle", "kill-zone")
PROXIED_KINDS = ("cut-off", "cut-inbound", "cut-outbound", "delay", "combination")
# A sample of each metric must be positive at the end of some round, or the history says nothing about that path.
REQUIRED_METRICS = {
    "detached blocks": r"waterline_compute_detached_batches_total.*",
    "gateway reads": r"waterline_compute_gateway_reads_total.*",
    "increments": r'waterline_client_fast_paths_total.*path="increment_commit".*',
    "offloaded reports": r'waterline_client_offloaded_statements_total.*outcome="ok".*',
}


def generate_rounds(injector: Injector, kinds: tuple[str, ...]) -> Iterator[tuple[str, str]]:
    """Yields a kind and a role for each round. Any prefix has all kinds, and all roles, about equally often."""
    kind_order, role_order = (injector.generator.sample(items, len(items)) for items in (kinds, ROLES))
    return zip(itertools.cycle(kind_order), itertools.cycle(role_order))


def run_round(injector: Injector, recorder: Recorder, kind: str, role: str) -> None:
    """Starts the fault during a long lock. A fault of a compute node hits that lock's holder."""
    node_names = {each: injector.choose_node(each, leader_probability=0.8) for each in ROLES}
    node_names["compute"] = recorder.wait_for_long_lock()
    node_name = node_names[role]
    if kind in ("throttle", "delay"):
        recorder.record_event(f"{kind} {node_name}")
    if kind == "throttle":
        throttle_node(injector.cluster, node_name)
    elif kind == "delay":
        with impair_links(injector.network, injector.network.list_links(node_name), LINK_DELAY_SECONDS):
            time.sleep(FAULT_SECONDS)
    elif kind == "kill-zone":
        injector.run_round([Fault("kill", name) for name in node_names.values()])
    elif kind == "combination":
        injector.run_round(next(injector.generate_combinations(1)))
    else:
        injector.run_round([Fault(kind, node_name)])


def run_under_faults(cluster: Cluster, seed: int, duration_seconds: float, has_proxies: bool) -> History:
    with ExitStack() as stack:
        network = stack.enter_context(create_network(cluster)) if has_proxies else Network({}, {})
        recorder = stack.enter_context(record_history(cluster, seed))
        injector, deadline = Injector(cluster, recorder, network, seed), time.monotonic() + duration_seconds
        peak_counts: Counter[str] = Counter()
        for kind, role in generate_rounds(injector, PROXIED_KINDS if has_proxies else DIRECT_KINDS):
            run_round(injector, recorder, kind, role)
            samples = [item for name in cluster.get_node_names("compute") for item in cluster.get_metrics(name).items()]
            for path, pattern in REQUIRED_METRICS.items():
                count = int(sum(value for name, value in samples if re.fullmatch(pattern, name)))
                peak_counts[path] = max(peak_counts[path], count)
            if time.monotonic() > deadline:
                break
    print(f"Fast paths, at least: {dict(peak_counts)}")
    assert all(peak_counts[path] for path in REQUIRED_METRICS), f"each of {list(REQUIRED_METRICS)} must run"
    return recorder.history


def summarize_history(history: History) -> str:
    outcomes = Counter(f"{write.form} {write.outcome}" for write in history.writes)
    errors = Counter(error.sqlstate or f"{error.client} without SQLSTATE" for error in history.errors)
    return (
        f"writes: {dict(outcomes)}\nreads: {dict(Counter(read.form for read in history.reads))}\n"
        f"sequence values: {len(history.tickets)}, feed transactions: {len(history.feed)}, "
        f"notifications: {sum(len(listener.tokens) for listener in history.listeners)}, "
        f"loads: {history.confirmed_load_count}\nerrors: {dict(errors)}"
    )


def assert_promises(history: History) -> None:
    print(summarize_history(history))
    violations = check_history(history)
    examples = "\n".join(f"{name}: {details}"[:1000] for name, details in dict(reversed(violations)).items())
    assert not violations, f"{dict(Counter(name for name, _ in violations))}\n{examples}"
    undetected_names = list_undetected_corruptions(history)
    assert not undetected_names, f"the checker does not report {undetected_names}"


def run_feature_check() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True, help="of the faults and the operations")
    parser.add_argument("--duration", type=float, default=100, help="seconds after which no round of faults starts")
    parser.add_argument("--proxies", action="store_true", help="inject network faults")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="waterline-promises-"))
    print(f"After a failure, the history and the logs stay in {directory}", flush=True)
    with Cluster.create(directory, CLUSTER_SETTINGS, log_nodes=3, **CLUSTER_OPTIONS) as cluster:
        history = run_under_faults(cluster, arguments.seed, arguments.duration, arguments.proxies)
    logs = "".join(map(cluster.read_log, cluster.get_node_names("log")))
    print(
        f"Fenced sessions: {logs.count('is_refusing=')}, after a refused connection: {logs.count('is_refusing=true')}"
    )
    assert_promises(history)
    shutil.rmtree(directory)


if __name__ == "__main__":
    run_main(run_feature_check)
