"""After a change of the tokens or grants, vended credentials read their loaded table and no later object."""

import json
import re
from functools import partial
from itertools import permutations

import pyarrow.fs
import pytest

from harness import Cluster, wait_until
from harness.bucket import list_bucket, open_bucket
from harness.engines import attach_catalog, create_duckdb
from harness.minio_server import MinioServer
from harness.rotation import CATALOG_PATH, accepts_token, set_credential

TOKEN = "token-of-the-analyst-ana"
USER_SETTING = f'analytics.user=[{{name = "ana", token = "{TOKEN}", grants = [{{database = "postgres"}}]}}]'
UPLOAD_PART_BYTES = 16 << 20


@pytest.fixture(scope="module", params=["built-in", "minio"])
def external_store(request: pytest.FixtureRequest) -> MinioServer | None:
    return request.getfixturevalue("minio") if request.param == "minio" else None


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster([USER_SETTING], computes=1)


def load_table(cluster: Cluster, name: str, token: str) -> tuple[pyarrow.fs.FileSystem, dict[str, int]]:
    """Returns the bucket with the vended credentials, and the size of each object under the table's prefixes."""
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    prefix = json.loads(cluster.send_request(address, CATALOG_PATH, token))["overrides"]["prefix"]
    table = json.loads(cluster.send_request(address, f"/v1/{prefix}/namespaces/public/tables/{name}", token))
    names = ("access_key_id", "secret_access_key", "session_token")
    bucket = open_bucket(cluster, {name: table["config"]["s3." + name.replace("_", "-")] for name in names})
    root = table["metadata"]["location"] + "/"
    prefixes = tuple(entry["prefix"].removeprefix(root) for entry in table["storage-credentials"])
    return bucket, {key: size for key, size in list_bucket(cluster).items() if key.startswith(prefixes)}


def test_revoked_grant_reads_only_earlier_objects(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE salaries AS SELECT 1 AS id, ''::bytea AS hash")
    cluster.tier()
    bucket, earlier_sizes = load_table(cluster, "salaries", TOKEN)
    config, count = re.subn(r'database = "postgres"', 'database = "template1"', cluster.config_path.read_text())
    assert count == 1
    cluster.replace_config(config)
    cluster.query("INSERT INTO salaries VALUES (2, '')")
    cluster.tier()
    # One value cannot be split among files.
    cluster.query(
        "INSERT INTO salaries SELECT 3, string_agg(sha512(int8send(id)), '') FROM generate_series(1, 280000) AS id"
    )
    cluster.tier()
    _, sizes = load_table(cluster, "salaries", cluster.get_config()["credentials"]["analytics_token"])

    later_keys = sizes.keys() - earlier_sizes.keys()
    assert max(sizes[key] for key in later_keys) > UPLOAD_PART_BYTES
    for keys in (earlier_sizes, later_keys):
        assert {key.split("/")[0] for key in keys} == {"iceberg", "tables"}
    for key, size in earlier_sizes.items():
        assert len(bucket.open_input_file(key).read()) == size
    for key in later_keys:
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            bucket.open_input_file(key)


@pytest.mark.parametrize("has_token_change", [False, True])
def test_duckdb_reads_several_positions_of_one_table(cluster: Cluster, has_token_change: bool) -> None:
    table, token = f"orders_{int(has_token_change)}", cluster.get_config()["credentials"]["analytics_token"]
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    cluster.query(f"CREATE TABLE {table} (id int)")
    pins = [f"{table}_{number}" for number in range(3)]
    with create_duckdb() as connection:
        connection.execute("SET enable_external_file_cache = false")
        for number, pin in enumerate(pins):
            if has_token_change:
                new_token = f"secondary-token-of-{pin}"
                set_credential(cluster, "analytics_token", token, new_token)
                wait_until(partial(accepts_token, cluster, address, CATALOG_PATH, new_token), "the new token")
            cluster.query(f"INSERT INTO {table} VALUES ({number})")
            cluster.tier()
            cluster.run_command("pin create", pin)
            if number == 0:
                attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, f"public_pin_{pin}")
            # DuckDB has one credential for each prefix, which can be that of any of the positions.
            for order in permutations(pins[: number + 1]):
                tables = ", ".join(f"waterline.public_pin_{pin}.{table} AS {pin}" for pin in order)
                query = f"SELECT count(*), max({' + '.join(f'{pin}.id' for pin in order)}) FROM {tables}"
                assert connection.execute(query).fetchall() == [[(1, 0), (2, 1), (6, 3)][number]]
