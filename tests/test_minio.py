"""The main job on an independent S3 implementation, with a key prefix and MinIO's own STS."""

import os
import subprocess
from collections import Counter
from collections.abc import Iterator

import pyarrow.fs
import pytest
from minio import MinioAdmin
from minio.credentials import StaticProvider

from harness import ENGINES, TOOLS_DIRECTORY, Cluster, reserve_ports, wait_until, workload
from harness.readers import attach_engine
from harness.workload import LoadOptions, PgbenchRun

ORDER_COUNT = 20_000
WRITER, READER, SECRET_KEY = "minio-root", "minio-reader", "minio-password"


@pytest.fixture(scope="module")
def minio_endpoint(tmp_path_factory) -> Iterator[str]:
    directory = tmp_path_factory.mktemp("minio")
    environment = os.environ | {"MINIO_ROOT_USER": WRITER, "MINIO_ROOT_PASSWORD": SECRET_KEY}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory)}
    with reserve_ports() as port:
        command = [TOOLS_DIRECTORY / "minio/bin/minio", "server", "--quiet", f"--address=127.0.0.1:{port}", "data"]
        with subprocess.Popen([str(argument) for argument in command], cwd=directory, env=environment) as process:
            try:
                endpoint = f"http://127.0.0.1:{port}"
                keys = {"access_key": WRITER, "secret_key": SECRET_KEY, "region": "us-east-1"}
                store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint, allow_bucket_creation=True, **keys)
                wait_until(lambda: store.create_dir("waterline") is None, "MinIO", ignored_errors=(OSError,))
                admin = MinioAdmin(
                    endpoint=f"127.0.0.1:{port}", credentials=StaticProvider(WRITER, SECRET_KEY), secure=False
                )
                admin.user_add(READER, SECRET_KEY)
                admin.policy_set("readonly", user=READER)
                yield endpoint
            finally:
                process.kill()


@pytest.fixture(scope="module")
def cluster(minio_endpoint: str, start_shared_cluster) -> Cluster:
    store = [f'endpoint="{minio_endpoint}"', 'prefix="clusters/one"']
    for name, user in (("read_write", WRITER), ("read_only", READER)):
        store.append(f'{name}={{access_key_id = "{user}", secret_access_key = "{SECRET_KEY}"}}')
    cluster: Cluster = start_shared_cluster(
        ["settings.fold_interval_ms=500", *(f"object_store.{key}" for key in store)]
    )
    workload.load_history(cluster, ORDER_COUNT)
    cluster.tier(evict=True)
    return cluster


def test_main_job_survives_the_loss_of_every_cache(cluster: Cluster) -> None:
    old_counts = workload.count_rows(cluster)
    with PgbenchRun.start(cluster, LoadOptions(ORDER_COUNT, 5, mix="returns", client_count=4)) as run:
        while run.is_running():
            for engine in ENGINES:
                workload.check_invariants(cluster, engine)
        transactions = run.wait_for_transactions()
    cluster.stop()
    for node_name in cluster.get_node_names("pageserver", "compute", "transcoder", "metadata"):
        cluster.delete_node_data(node_name)
    cluster.start()
    cluster.tier()
    workload.check_acknowledged_rows(cluster, old_counts, "returns", transactions)
    workload.compare_reports(cluster)
    cluster.run_command("verify")
    assert cluster.list_objects() == []


# ClickHouse is left out: chdb returns the right rows from MinIO, but then takes minutes to close its session.
@pytest.mark.parametrize("engine", ["duckdb", "pyiceberg", "polars"])
def test_engine_reads_with_vended_credentials(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        assert Counter(reader.read_rows("orders")) == Counter(cluster.query("SELECT * FROM orders"))
