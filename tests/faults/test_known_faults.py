"""Kinds of fault that have lost or doubled rows in other systems. `journal/decisions/fault-kinds.md` lists them all."""

import hashlib
from collections import Counter
from collections.abc import Callable

import duckdb
import psycopg
import pytest

from harness import ENGINES, Cluster, wait_until
from harness.engines import Engine, Row
from harness.oracle import Oracle

# Each pair of values is one key, in two forms where the type has them.
EQUAL_KEYS_BY_TYPE = {
    "smallint": ("-32768", "-32768"),
    "int": ("-1", "-1"),
    "bigint": ("9223372036854775807", "9223372036854775807"),
    "numeric": ("1.0", "1.000"),
    "numeric(10,3)": ("NaN", "NaN"),
    "real": ("NaN", "NaN"),
    "float8": ("-0", "0"),
    "bool": ("false", "false"),
    "text": ("é", "é"),
    'text COLLATE "en-x-icu"': ("B", "B"),
    "char(3)": ("a", "a "),
    "bytea": (r"\x00ff", r"\x00ff"),
    "date": ("-infinity", "-infinity"),
    "timestamp": ("1969-12-31 23:59:59.999999", "1969-12-31 23:59:59.999999"),
    "timestamptz": ("2024-01-01 00:00+00", "2024-01-01 01:00+01"),
    "time": ("24:00", "24:00"),
    "timetz": ("13:00+01", "13:00+01"),
    "interval": ("24 hours", "1 day"),
    "uuid": ("f" * 32, "f" * 32),
    "inet": ("10.0.0.1/8", "10.0.0.1/8"),
    "varbit": ("100000000", "100000000"),
    "int[]": ("{1,NULL}", "{1,NULL}"),
    "jsonb": ('{"a":1}', '{"a":1.00}'),
    "numrange": ("[1,2)", "[1.0,2)"),
}
# Iceberg cannot hold the keys of these types, so the catalog serves their tables only without the key column.
REFUSED_KEY_TYPES = {"numeric(10,3)", "date", "time"}


def check_engines_across_tiers(cluster: Cluster, check_engine: Callable[[Engine], None]) -> None:
    """Calls `check_engine` without a requested fold, after a fold and after an eviction. DuckDB sees only folds."""
    check_engine("postgres")
    check_engine("query-server")
    for is_evicted in (False, True):
        cluster.tier(evict=is_evicted)
        for engine in ENGINES:
            check_engine(engine)


def check_rows_across_tiers(cluster: Cluster, expected_rows_by_query: dict[str, list[Row]]) -> None:
    def check_rows(engine: Engine) -> None:
        for query, expected_rows in expected_rows_by_query.items():
            assert Counter(cluster.query(query, engine)) == Counter(expected_rows), f"{engine}: {query}"

    check_engines_across_tiers(cluster, check_rows)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    """Has a long `fold_interval_ms`, so that a change stays above the watermark until `tier` is called."""
    cluster: Cluster = start_shared_cluster({"settings.fold_interval_ms": 20_000})
    return cluster


def test_partial_update_keeps_a_large_untouched_column(cluster):
    note = "".join(hashlib.sha256(str(index).encode()).hexdigest() for index in range(16_000))
    cluster.query("CREATE TABLE noted (id int PRIMARY KEY, refunded int, note text)")
    cluster.query(f"INSERT INTO noted VALUES (1, 0, '{note}')")
    cluster.tier(evict=True)
    # Row 1 is cold. Row 2 is inserted and updated within one fold.
    cluster.query(f"INSERT INTO noted VALUES (2, 0, '{note}')")
    cluster.query("UPDATE noted SET refunded = 40", compute_index=1)
    check_rows_across_tiers(cluster, {"SELECT id, refunded, note FROM noted": [(1, 40, note), (2, 40, note)]})


def test_changed_and_swapped_cold_keys_leave_no_old_row(cluster):
    cluster.query("CREATE TABLE moved (id bigint PRIMARY KEY, old_id bigint)")
    cluster.query("INSERT INTO moved SELECT id, id FROM generate_series(1, 200) AS id")
    cluster.tier(evict=True)
    # Files are sorted by key, so the new keys are also outside the bounds of the old file.
    cluster.query("UPDATE moved SET id = id * 1000003 WHERE id > 100")
    cluster.query(
        """BEGIN; UPDATE moved SET id = 0 WHERE id = 1; UPDATE moved SET id = 1 WHERE id = 2;
           UPDATE moved SET id = 2 WHERE id = 0; COMMIT"""
    )
    rows = [(1, 2), (2, 1), *((old_id * (1_000_003 if old_id > 100 else 1), old_id) for old_id in range(3, 201))]
    expected_rows_by_query: dict[str, list[Row]] = {
        "SELECT id, old_id FROM moved": [*rows],
        "SELECT old_id FROM moved WHERE id = 1": [(2,)],
        "SELECT old_id FROM moved WHERE id BETWEEN 101 AND 200": [],
    }
    check_rows_across_tiers(cluster, expected_rows_by_query)


def test_infinite_dates_and_timestamps_filter_and_sort_as_on_heap(cluster):
    queries = [
        f"SELECT * FROM moments WHERE {column} {condition} ORDER BY {column} {direction}"
        for column in ("day", "moment", "instant")
        for condition in ("IS NOT NULL", "IS NULL", "= '-infinity'", "< '1900-01-01'", "> '2100-01-01'", "< 'infinity'")
        for direction in ("ASC", "DESC")
    ]
    with Oracle.connect(cluster) as oracle:
        oracle.run_on_both("CREATE TABLE moments (day date, moment timestamp, instant timestamptz)")
        oracle.run_on_both(
            """INSERT INTO moments SELECT value::date, value::timestamp, value::timestamptz
               FROM unnest(ARRAY['infinity', '2000-01-01', NULL, '-infinity', '1969-12-31']) AS value"""
        )
        oracle.run_on_both("CREATE INDEX ON moments (instant)")
        for is_evicted in (False, True):
            cluster.tier(evict=is_evicted)
            for query in queries:
                actual, expected = oracle.run_on_both(query)
                assert expected.rows and actual == expected, query


def test_hot_version_replaces_the_cold_one_for_every_key_type(cluster):
    cases = [(f"keyed_{index}", type_name, *keys) for index, (type_name, keys) in enumerate(EQUAL_KEYS_BY_TYPE.items())]
    for table, type_name, old_key, _ in cases:
        cluster.query(f"CREATE TABLE {table} (id {type_name} PRIMARY KEY, version int)")
        cluster.query(f"INSERT INTO {table} VALUES ('{old_key}', 1)")
    cluster.tier(evict=True)
    for table, _, _, new_key in cases:
        cluster.query(f"INSERT INTO {table} VALUES ('{new_key}', 2) ON CONFLICT (id) DO UPDATE SET version = 2")
    refused_tables = {table for table, type_name, *_ in cases if type_name in REFUSED_KEY_TYPES}

    def check_versions(engine: Engine) -> None:
        partial_tables = refused_tables if engine == "duckdb" else set()
        for table in partial_tables:
            with pytest.raises(duckdb.Error, match=r"id.* cannot hold"):
                cluster.query(f"SELECT version FROM {table}", engine)
        query = " UNION ALL ".join(
            f"SELECT '{table}' AS name, version FROM {table}{'__partial' if table in partial_tables else ''}"
            for table, *_ in cases
        )
        assert sorted(cluster.query(query, engine)) == sorted((table, 2) for table, *_ in cases), engine

    check_engines_across_tiers(cluster, check_versions)


@pytest.mark.parametrize("prefix", ["manifest/", "tables/"])
def test_failed_upload_loses_no_row_after_a_restart_without_local_state(start_cluster, prefix):
    cluster = start_cluster({"settings.fold_interval_ms": 100})
    cluster.query("CREATE TABLE items (id int PRIMARY KEY)")
    cluster.query("INSERT INTO items VALUES (1)")
    cluster.tier()
    cluster.set_object_store_faults({"rules": [{"action": "fail", "methods": ["PUT"], "key_contains": prefix}]})
    cluster.query("UPDATE items SET id = 2")
    wait_until(lambda: "object store failed" in cluster.run_command("status"), "the cause in the status")
    node_names = cluster.get_node_names("transcoder", "metadata", "pageserver", "compute")
    cluster.kill_node(*node_names)
    for node_name in node_names:
        if (cluster.directory / node_name).exists():
            cluster.delete_node_data(node_name)
    cluster.set_object_store_faults({})
    cluster.restart_node(*node_names)
    check_rows_across_tiers(cluster, {"SELECT id FROM items": [(2,)]})


def test_eviction_does_not_hide_a_serializable_conflict(cluster):
    cluster.query("CREATE TABLE balances (id int PRIMARY KEY, amount int)")
    cluster.query("INSERT INTO balances VALUES (1, 1), (2, 1)")
    with cluster.connect_postgres() as connection:
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert connection.execute("SELECT sum(amount) FROM balances").fetchall() == [(2,)]
        cluster.query(
            """BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(amount) FROM balances;
               UPDATE balances SET amount = 0 WHERE id = 2; COMMIT""",
            compute_index=1,
        )
        cluster.tier(evict=True)
        connection.execute("UPDATE balances SET amount = 0 WHERE id = 1")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    check_rows_across_tiers(cluster, {"SELECT id, amount FROM balances": [(1, 1), (2, 0)]})
