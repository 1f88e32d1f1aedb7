"""Ordinary reads must keep the query server and the compute node's own process within memory_budget."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.offload import disable_offload


def get_peak_mib(cluster, node_name):
    status = Path(f"/proc/{cluster.get_node_status(node_name)['pid']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    print(f"peak_mib = {peak_mib}")
    return peak_mib


def check_distinct_memory(cluster, description_bytes):
    cluster.query(
        f"""CREATE TABLE products (id integer PRIMARY KEY, description text);
        CREATE TABLE orders (id integer PRIMARY KEY, product_id integer);
        INSERT INTO products SELECT id, repeat(md5(id::text), {description_bytes // 32})
        FROM generate_series(0, 3) AS id;
        INSERT INTO orders SELECT id, id % 4 FROM generate_series(1, 9000) AS id;
        ANALYZE"""
    )
    cluster.tier()
    rows = "SELECT DISTINCT orders.id, description FROM orders JOIN products ON products.id = product_id"
    try:
        assert cluster.query(f"SELECT count(*) FROM ({rows}) AS distinct_rows", "query-server") == [(9000,)]
    except Exception as error:
        assert "ResourceExhausted" in str(error)
    assert get_peak_mib(cluster, "query-0") <= 2048


def test_query_server_distinct_fits_the_default_budget(cluster):
    check_distinct_memory(cluster, 320_000)


def test_query_server_distinct_fits_the_default_budget_control(cluster):
    check_distinct_memory(cluster, 3_200)


@pytest.fixture(scope="module")
def wide_cluster(start_shared_cluster):
    cluster = start_shared_cluster({"query.memory_budget": "512MiB"}, computes=1)
    cluster.query(
        """CREATE TABLE products AS SELECT id, repeat(md5(id::text), 3125) AS body FROM generate_series(0, 3) AS id;
        CREATE TABLE orders AS SELECT id, id % 4 AS product_id FROM generate_series(1, 9000) AS id;
        CREATE TABLE extended AS TABLE orders"""
    )
    cluster.tier()
    cluster.query(f"ALTER TABLE extended ADD body text DEFAULT '{'x' * 100_000}'")
    cluster.tier()
    return cluster


JOINED = "orders JOIN products ON products.id = product_id"


@pytest.mark.parametrize(
    "sql, expected",
    [
        ("SELECT sum(length(body)) FROM extended", 900_000_000),
        ("SELECT sum(length(body || 'x')) FROM extended WHERE id % 2 = 0", 450_004_500),
        (f"SELECT sum(length(body || 'x')) FROM {JOINED}", 900_009_000),
        (f"SELECT count(*) FROM (SELECT DISTINCT orders.id, body FROM {JOINED}) AS pairs", 9000),
        (f"SELECT orders.id FROM {JOINED} ORDER BY body, orders.id OFFSET 8999", 8999),
    ],
)
def test_query_server_fits_wide_rows_in_512_mib(wide_cluster, sql, expected):
    wide_cluster.restart_node("query-0")
    assert wide_cluster.query(sql, "query-server") == [(expected,)]
    assert get_peak_mib(wide_cluster, "query-0") <= 512


def check_scan_memory(start_cluster, scan_count):
    cluster = start_cluster({"compute.memory_budget": "512MiB"})
    disable_offload(cluster)
    cluster.query("CREATE TABLE events (id integer PRIMARY KEY, payload bytea)")
    payload = "(SELECT string_agg(sha512((id || '-' || part)::bytea), '') FROM generate_series(1, 12) AS part)"
    cluster.query(f"INSERT INTO events SELECT id, {payload} FROM generate_series(1, 120000) AS id", compute_index=1)
    cluster.run_command("tier", "--compact", "--evict")
    with ThreadPoolExecutor(scan_count) as executor:
        totals = executor.map(cluster.query, ["SELECT sum(length(payload)) FROM events"] * scan_count * 3)
        assert all(total == [(120_000 * 768,)] for total in totals)
    assert get_peak_mib(cluster, "compute-0") <= 512


def test_compute_node_scans_fit_a_budget_of_512_mib(start_cluster):
    check_scan_memory(start_cluster, 8)


def test_compute_node_scans_fit_a_budget_of_512_mib_control(start_cluster):
    check_scan_memory(start_cluster, 1)
