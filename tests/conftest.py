"""Fixtures for tests on real clusters."""

import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import Cluster

CORES_PER_CLUSTER = 3
LOG_TAIL_LINE_COUNT = 10
ROUTINE_LINE = re.compile(" (INFO|LOG:) ")
running_clusters: list[Cluster] = []


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--full-size", action="store_true", help="use the full data sizes and durations")
    parser.addoption("--keep-clusters", action="store_true", help="do not delete the directories of stopped clusters")


def pytest_xdist_auto_num_workers() -> int:
    return max(1, len(os.sched_getaffinity(0)) // CORES_PER_CLUSTER)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.getoption("--full-size"):
        for item in items:
            item.add_marker(pytest.mark.timeout(4 * 3600), append=False)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Adds the nodes' last warnings and errors to the report of a failure."""
    report = yield
    for cluster in running_clusters if report.failed else []:
        for node_name in cluster.get_node_names():
            lines = [line for line in cluster.read_log(node_name).splitlines() if not ROUTINE_LINE.search(line)]
            if lines:
                report.sections.append(
                    (f"log of {node_name}", "\n".join(line[:300] for line in lines[-LOG_TAIL_LINE_COUNT:]))
                )
    return report


@contextmanager
def create_cluster_factory(config: pytest.Config) -> Iterator[Callable[..., Cluster]]:
    with ExitStack() as stack:

        def start_cluster(settings=None, **options) -> Cluster:
            directory = Path(tempfile.mkdtemp(prefix="waterline-"))
            if not config.getoption("--keep-clusters"):
                stack.callback(shutil.rmtree, directory)
            cluster = stack.enter_context(Cluster.create(directory, settings, **options))
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(pytestconfig: pytest.Config) -> Iterator[Callable[..., Cluster]]:
    """A function with the parameters of `Cluster.start`. Its clusters end with the test."""
    with create_cluster_factory(pytestconfig) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_shared_cluster(pytestconfig: pytest.Config) -> Iterator[Callable[..., Cluster]]:
    """Like `start_cluster`, for module-scoped fixtures."""
    with create_cluster_factory(pytestconfig) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    """A new cluster with the default configuration."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    """A default cluster that the module's tests share. They must use distinct table names and inject no faults."""
    return start_shared_cluster()


@pytest.fixture(scope="session")
def is_full_size(pytestconfig: pytest.Config) -> bool:
    return pytestconfig.getoption("--full-size")
