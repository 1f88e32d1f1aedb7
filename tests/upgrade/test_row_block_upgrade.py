"""Files of release b3081022 get row blocks only after the finalization, and give the same rows before and after.

`WATERLINE_OLD_BINARY` names the `waterline` of that release.
"""

from harness import Cluster, wait_until
from harness.paths import WATERLINE_BINARY
from operations.test_branches import create_branch
from upgrade.releases import OLD_BINARY, REQUIRES_OLD_BINARY

pytestmark = REQUIRES_OLD_BINARY
SETTINGS = {"settings.max_resident_table_rows": 0, "settings.fold_interval_ms": 500}
SCHEMA = """
    CREATE TABLE orders (id text COLLATE "C" PRIMARY KEY, number bigint, total numeric(38,2), ratio float8,
        time timestamptz, dropped text, note text);
    INSERT INTO orders SELECT 'customer/' || repeat('0', i % 3 * 20) || md5(i::text),
        (ARRAY[-9223372036854775808, 9223372036854775807, NULL, i])[i % 4 + 1],
        (ARRAY['NaN', repeat('9', 36), '-' || repeat('9', 36), NULL, i::text])[i % 5 + 1]::numeric,
        (ARRAY['NaN', '-0', 'Infinity', NULL, '1e-320', '1', '2'])[i % 7 + 1]::float8,
        (ARRAY['infinity', '-infinity', '2020-01-01'])[i % 3 + 1]::timestamptz, md5(i || 'dropped'),
        CASE WHEN i % 5000 = 0 THEN (SELECT string_agg(md5(n::text), '') FROM generate_series(i, i + 5000) n) END
    FROM generate_series(1, 30000) i;
    CREATE INDEX ON orders (number)
"""
CHANGES = """
    ALTER TABLE orders DROP COLUMN dropped, ADD COLUMN status text DEFAULT 'placed';
    DELETE FROM orders WHERE hashtext(id) % 100 = 1;
    UPDATE orders SET status = NULL WHERE hashtext(id) % 100 = 2
"""


def read_rows(cluster: Cluster) -> list[tuple[str, str]]:
    return cluster.query("SELECT id, md5(orders::text) FROM orders ORDER BY id")


def check_cold_reads(cluster: Cluster, expected_rows: list[tuple[str, str]]) -> None:
    cluster.tier(evict=True)
    with cluster.connect_postgres() as connection:
        for index in range(300, len(expected_rows) - 300, 499):
            for condition, expected in [
                ("id = %s", expected_rows[index : index + 1]),
                ("id >= %s ORDER BY id LIMIT 300", expected_rows[index : index + 300]),
                ("id <= %s ORDER BY id DESC LIMIT 300", expected_rows[index : index - 300 : -1]),
            ]:
                query = f"SELECT id, md5(orders::text) FROM orders WHERE {condition}"
                assert connection.execute(query, [expected_rows[index][0]]).fetchall() == expected
    assert read_rows(cluster) == expected_rows


def count_unconverted_bytes(cluster: Cluster) -> float:
    return cluster.get_metrics("metadata-0")["waterline_unconverted_file_bytes"]


def replace_binary(cluster: Cluster, *node_names: str) -> None:
    cluster.kill_node(*node_names)
    cluster.binary = WATERLINE_BINARY
    cluster.restart_node(*node_names)
    cluster.run_command("status", "--wait", 120)


def test_files_are_converted_only_after_the_finalization(start_cluster, monkeypatch) -> None:
    monkeypatch.setattr(Cluster, "binary", OLD_BINARY)
    cluster = start_cluster(SETTINGS, log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    cluster.run_command("tier", "--compact")
    replace_binary(cluster, *cluster.get_node_names("compactor", "metadata", "transcoder"))
    cluster.query("DELETE FROM orders WHERE hashtext(id) % 5 = 0")
    expected_rows = read_rows(cluster)
    cluster.run_command("tier", "--compact")
    check_cold_reads(cluster, expected_rows)

    replace_binary(cluster, *cluster.get_node_names("log", "pageserver", "query", "compute", "object-store"))
    monkeypatch.setattr(Cluster, "binary", WATERLINE_BINARY)
    wait_until(lambda: count_unconverted_bytes(cluster) > 0)
    cluster.run_command("upgrade finalize")
    # The manifest gets the new version with the next commit.
    cluster.query("CREATE TABLE refunds (id bigint)")
    wait_until(lambda: count_unconverted_bytes(cluster) == 0)
    wait_until(lambda: cluster.get_metrics("pageserver-0").get("waterline_column_preloaded_files", 0) > 0)
    check_cold_reads(cluster, expected_rows)

    cluster.query(CHANGES)
    expected_rows = read_rows(cluster)
    check_cold_reads(cluster, expected_rows)
    with create_branch(cluster, "staging") as branch:
        check_cold_reads(branch, expected_rows)
    cluster.run_command("verify")
