"""The main job on an independent S3 implementation, with a key prefix."""

from collections import Counter

import pytest

from harness import ENGINES, Cluster, wait_until, workload
from harness.bucket import check_engine_key, list_bucket
from harness.minio_server import SECRET_KEY, WRITER, MinioServer
from harness.random_history import RandomHistory
from harness.readers import CATALOG_ENGINES, attach_engine
from harness.workload import LoadOptions, PgbenchRun

ORDER_COUNT = 20_000


@pytest.fixture(scope="module")
def external_store(minio: MinioServer) -> MinioServer:
    return minio


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster({"settings.fold_interval_ms": 500})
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
    assert not any((cluster.directory / "object-store").rglob("*.parquet"))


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


def test_compaction_uploads_in_parts_and_its_inputs_are_collected(start_cluster) -> None:
    cluster = start_cluster({"settings.retention_seconds": 1, "settings.max_scan_seconds": 5})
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


def test_nodes_take_only_credentials_from_the_environment(start_cluster, minio: MinioServer, monkeypatch) -> None:
    cluster = start_cluster(computes=1)
    cluster.remove_node("object-store").kill()
    with monkeypatch.context() as environment:
        environment.setenv("AWS_ACCESS_KEY_ID", WRITER)
        environment.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        # A client that ignored the key would otherwise ask the machine's metadata service.
        environment.setenv("AWS_METADATA_ENDPOINT", f"http://{minio.address}")
        # Every request fails if either of these applies.
        environment.setenv("AWS_ENDPOINT_URL_S3", f"http://{minio.address}/absent-bucket")
        environment.setenv("AWS_SKIP_SIGNATURE", "true")
        cluster.start({"object_store.read_write": "environment"})
    cluster.query("CREATE TABLE answers AS SELECT 42 AS answer")
    cluster.tier(evict=True)
    for engine in ENGINES:
        assert cluster.query("SELECT answer FROM answers", engine) == [(42,)]
