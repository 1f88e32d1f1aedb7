"""A pytest plugin that records each test file's wall time and CPU time.

It acts only in a parallel run. Nodes are daemons, so each worker runs under `subreaper.py`, which collects their CPU
time when they exit.
"""

import csv
import shlex
import sys
from collections import defaultdict
from collections.abc import Generator, Sequence
from dataclasses import astuple, dataclass, fields
from pathlib import Path

import execnet
import psutil
import pytest

from harness.paths import REPOSITORY_DIRECTORY

# A copy of `RECORDED_COSTS_PATH` after a full run.
EXPECTED_COSTS_PATH = REPOSITORY_DIRECTORY / "tests/costs.csv"
RECORDED_COSTS_PATH = REPOSITORY_DIRECTORY / "target/test-costs.csv"
CPU_PROPERTY = "cpu_seconds"


@dataclass
class Cost:
    wall_seconds: float = 0
    cpu_seconds: float = 0
    # The part of `wall_seconds` in which fixtures were set up or torn down.
    fixture_seconds: float = 0


def read_costs(path: Path) -> dict[str, Cost]:
    _, *rows = csv.reader(path.read_text().splitlines())
    return {file_name: Cost(*map(float, values)) for file_name, *values in rows}


def write_costs(path: Path, costs: dict[str, Cost]) -> None:
    path.parent.mkdir(exist_ok=True)
    with path.open("w") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["file", *(field.name for field in fields(Cost))])
        writer.writerows([file_name, *map(round, astuple(costs[file_name]))] for file_name in sorted(costs))


def get_file_name(node_id: str) -> str:
    return node_id.partition("::")[0]


def read_worker_cpu_seconds() -> float:
    """Returns the CPU time of this worker and of its descendants that have exited."""
    worker = psutil.Process()
    return sum(sum(process.cpu_times()[:4]) for process in (worker, psutil.Process(worker.ppid())))


class WorkerPlugin:
    def __init__(self) -> None:
        self.reported_cpu_seconds = 0.0

    def pytest_collection_finish(self) -> None:
        self.reported_cpu_seconds = read_worker_cpu_seconds()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        report = yield
        cpu_seconds = read_worker_cpu_seconds()
        report.user_properties.append((CPU_PROPERTY, cpu_seconds - self.reported_cpu_seconds))
        self.reported_cpu_seconds = cpu_seconds
        return report


class ControllerPlugin:
    def __init__(self) -> None:
        self.costs: dict[str, Cost] = defaultdict(Cost)

    def pytest_xdist_setupnodes(self, specs: Sequence[execnet.XSpec]) -> None:
        subreaper_path = Path(__file__).with_name("subreaper.py")
        for spec in specs:
            spec.python = shlex.join([sys.executable, "-I", str(subreaper_path), sys.executable])

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        cost = self.costs[get_file_name(report.nodeid)]
        cost.wall_seconds += report.duration
        cost.cpu_seconds += float(str(dict(report.user_properties).get(CPU_PROPERTY, 0)))
        cost.fixture_seconds += 0 if report.when == "call" else report.duration

    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter) -> None:
        write_costs(RECORDED_COSTS_PATH, self.costs)
        wall_seconds = sum(cost.wall_seconds for cost in self.costs.values())
        cpu_seconds = sum(cost.cpu_seconds for cost in self.costs.values())
        terminalreporter.write_line(
            f"The workers took {wall_seconds:.0f} s and {cpu_seconds:.0f} CPU seconds; see {RECORDED_COSTS_PATH}"
        )


def register_plugin(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(WorkerPlugin())
    elif config.getoption("numprocesses"):
        config.pluginmanager.register(ControllerPlugin())
