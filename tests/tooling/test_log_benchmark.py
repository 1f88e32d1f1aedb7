"""`cargo xtask bench-log` runs, and its readers accept what the log delivers."""

import re

from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from harness.ports import reserve_ports


def test_log_benchmark_delivers_contended_increments(tmp_path) -> None:
    with reserve_ports() as base_port:
        output = run_process(
            WATERLINE_BINARY.with_name("waterline-log-bench"),
            *(f"--directory={tmp_path}", f"--base-port={base_port}", "--seed=1", "--customers=100"),
            *("--gateways=2", "--concurrency=32", "--page-servers=3", "--rate=2000", "--seconds=4"),
        )
    assert [line.split(":")[0] for line in output.splitlines()].count("leader") == 1
    assert int(re.findall(r"(\d+) delivered/s", output)[0]) > 0


def test_divided_proposals_are_delivered_across_a_leader_kill(tmp_path) -> None:
    """The command fails unless the readers get every acknowledged commit at its LSN, with each increment applied once.

    With 6 page servers, each reads few enough shards that its feed is filtered.
    """
    with reserve_ports() as base_port:
        output = run_process(
            WATERLINE_BINARY.with_name("waterline-log-bench"),
            *(f"--directory={tmp_path}", f"--base-port={base_port}", "--seed=1", "--customers=1000"),
            *("--gateways=2", "--concurrency=1024", "--page-servers=6", "--warmup-seconds=0", "--seconds=1"),
            *("--faults=kill-leader", "--set=session_timeout_ms=60000", "--set=retry_timeout_ms=60000"),
        )
    events = re.findall(r"^(a divided proposal|KillLeader|the log delivered)", output, re.MULTILINE)
    assert events == ["a divided proposal", "KillLeader", "a divided proposal", "the log delivered"]
