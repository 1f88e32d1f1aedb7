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
