"""Fixtures for tests on real clusters."""

import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import Cluster, costs, scheduling
from harness.cluster import format_settings
from harness.fail_points import DIRECTORY_VARIABLE, FailPoints
from harness.lock_loss import LockLoss
from harness.minio_server import MinioServer, start_minio
from harness.network import create_network
from harness.paths import TEMPLATE_CACHE_VARIABLE

CORES_PER_WORKER = 1.6
LOG_TAIL_LINE_COUNT = 10
ROUTINE_LINE = re.compile(" (INFO|LOG:) ")
running_clusters: list[Cluster] = []


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--full-size", action="store_true", help="use the full data sizes and durations")
    parser.addoption("--keep-clusters", action="store_true", help="do not delete the directories of stopped clusters")
    parser.addoption("--offload-all", action="store_true", help="send every eligible query to the query server")
    parser.addoption("--minio", action="store_true", help="use MinIO instead of the local object store")


def pytest_configure(config: pytest.Config) -> None:
    costs.register_plugin(config)
    # The workers inherit these variables. By default, importing NumPy and closing an ADBC connection use every core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    os.environ.setdefault("GOMAXPROCS", "2")
    if TEMPLATE_CACHE_VARIABLE not in os.environ:
        directory = tempfile.TemporaryDirectory(prefix="waterline-templates-", ignore_cleanup_errors=True)
        config.add_cleanup(directory.cleanup)
        os.environ[TEMPLATE_CACHE_VARIABLE] = directory.name


def pytest_xdist_auto_num_workers() -> int:
    return max(1, int(len(os.sched_getaffinity(0)) / CORES_PER_WORKER))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.getoption("loadgroup", False):
        scheduling.schedule_items(items, config.workerinput["workercount"])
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


@pytest.fixture(scope="session")
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MinioServer]:
    with start_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture(scope="session")
def external_store(request: pytest.FixtureRequest) -> MinioServer | None:
    """The store of all clusters, unless each uses its own."""
    return request.getfixturevalue("minio") if request.config.getoption("--minio") else None


@contextmanager
def create_cluster_factory(config: pytest.Config, store: MinioServer | None) -> Iterator[Callable[..., Cluster]]:
    create_cluster = store.create_cluster if store else Cluster.create
    with ExitStack() as stack:

        def start_cluster(settings=None, **options) -> Cluster:
            directory = Path(tempfile.mkdtemp(prefix="waterline-"))
            if not config.getoption("--keep-clusters"):
                stack.callback(shutil.rmtree, directory)
            if config.getoption("--offload-all"):
                settings = ['compute.postgres_settings=["waterline.offload_min_rows = 0"]', *format_settings(settings)]
            cluster = stack.enter_context(create_cluster(directory, settings, **options))
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(pytestconfig: pytest.Config, external_store) -> Iterator[Callable[..., Cluster]]:
    """A function with the parameters of `Cluster.start`. Its clusters end with the test."""
    with create_cluster_factory(pytestconfig, external_store) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_shared_cluster(pytestconfig: pytest.Config, external_store) -> Iterator[Callable[..., Cluster]]:
    """Like `start_cluster`, for module-scoped fixtures."""
    with create_cluster_factory(pytestconfig, external_store) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    """A new cluster with the default configuration."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    """A default cluster that the module's tests share. They must use distinct table names and inject no faults."""
    return start_shared_cluster()


@pytest.fixture(params=["recovery-off", "cut-off"])
def lock_loss(request: pytest.FixtureRequest, start_cluster) -> Iterator[LockLoss]:
    """With the default settings, a node loses its locks in a failover only if it cannot reach their new owner."""
    if request.param == "recovery-off":
        yield LockLoss(start_cluster({"settings.lock_recovery": False}), None)
    else:
        cluster = start_cluster()
        with create_network(cluster) as network:
            yield LockLoss(cluster, network)


@pytest.fixture
def fail_points(monkeypatch: pytest.MonkeyPatch) -> Iterator[FailPoints]:
    """Controls the processes that start after it, so it must precede `cluster` among a test's parameters."""
    with tempfile.TemporaryDirectory(prefix="waterline-fail-points-") as directory:
        # Under root, PostgreSQL runs as another user.
        Path(directory).chmod(0o777)
        monkeypatch.setenv(DIRECTORY_VARIABLE, directory)
        yield FailPoints(Path(directory))


@pytest.fixture(scope="session")
def is_full_size(pytestconfig: pytest.Config) -> bool:
    return pytestconfig.getoption("--full-size")
