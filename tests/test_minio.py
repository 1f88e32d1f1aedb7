"""The main job on an independent S3 implementation, with a key prefix and MinIO's own STS."""

import json
import os
import subprocess
from collections import Counter
from collections.abc import Iterator

import pyarrow.fs
import pytest
from minio import MinioAdmin
from minio.credentials import StaticProvider

from harness import ENGINES, TOOLS_DIRECTORY, Cluster, reserve_ports, wait_until, workload
from harness.bucket import check_engine_key, list_bucket
from harness.paths import REPOSITORY_DIRECTORY
from harness.random_history import RandomHistory
from harness.readers import CATALOG_ENGINES, attach_engine
from harness.workload import LoadOptions, PgbenchRun

ORDER_COUNT = 20_000
WRITER, READER, ENGINE, SECRET_KEY = "minio-root", "minio-reader", "minio-engine", "minio-password"
PREFIX = "clusters/one"


def read_documented_policy() -> dict[str, object]:
    text = (REPOSITORY_DIRECTORY / "docs/analytics.md").read_text().split("```json\n")[1].split("```")[0]
    return dict(json.loads(text.replace("BUCKET/PREFIX", f"waterline/{PREFIX}")))


def format_key(user: str) -> str:
    return f'{{access_key_id = "{user}", secret_access_key = "{SECRET_KEY}"}}'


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
                admin.user_add(ENGINE, SECRET_KEY)
                admin.policy_add("engine", policy=read_documented_policy())
                admin.policy_set("engine", user=ENGINE)
                yield endpoint
            finally:
                process.kill()


def list_store_settings(endpoint: str, prefix: str) -> list[str]:
    store = [
        f'endpoint="{endpoint}"',
        f'prefix="{prefix}"',
        f"read_write={format_key(WRITER)}",
        f"read_only={format_key(READER)}",
    ]
    return [*(f"object_store.{key}" for key in store), f"analytics.engine_key={format_key(ENGINE)}"]


@pytest.fixture(scope="module")
def cluster(minio_endpoint: str, start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(
        ["settings.fold_interval_ms=500", *list_store_settings(minio_endpoint, PREFIX)]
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


@pytest.mark.parametrize("engine", CATALOG_ENGINES)
def test_engine_reads_with_vended_credentials(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        assert Counter(reader.read_rows("orders")) == Counter(cluster.query("SELECT * FROM orders"))


def test_documented_policy_restricts_the_engine_key(cluster: Cluster) -> None:
    cluster.query("SELECT count(*) FROM orders", "duckdb")
    check_engine_key(cluster)


def test_every_position_equals_the_model(cluster: Cluster) -> None:
    history = RandomHistory(cluster, seed=2)
    history.run_folds(9)
    cluster.run_command("tier", "--compact", "--evict")
    history.check_every_position()


def test_compaction_uploads_in_parts_and_its_inputs_are_collected(minio_endpoint: str, start_cluster) -> None:
    retention = ["settings.retention_seconds=1", "settings.max_scan_seconds=5"]
    cluster = start_cluster([*retention, *list_store_settings(minio_endpoint, "clusters/two")])
    cluster.query("CREATE TABLE hashes (id bigint PRIMARY KEY, hash bytea)")
    for batch in range(8):
        ids = f"generate_series({batch * 50_000 + 1}::bigint, {(batch + 1) * 50_000})"
        cluster.query(f"INSERT INTO hashes SELECT id, sha512(int8send(id)) FROM {ids} AS id")
        cluster.tier()
    cluster.run_command("tier", "--compact", "--evict")

    def list_sizes() -> list[int]:
        objects = list_bucket(cluster)
        return [size for key, size in objects.items() if key.startswith("tables/") and "/system/" not in key]

    wait_until(lambda: len(list_sizes()) == 1, "garbage collection")
    assert list_sizes()[0] > 16 << 20
    for engine in ENGINES:
        assert cluster.query("SELECT count(DISTINCT hash), max(id) FROM hashes", engine) == [(400_000, 400_000)]
