"""In a LIKE pattern, a backslash must escape the next character in every engine, as in PostgreSQL."""

import itertools

import pytest

from harness import Cluster
from harness.readers import attach_engine, convert_arrow_table
from harness.trino_server import start_trino

CONDITION = r"code LIKE 'new\_%'"
KNOWN_ISSUE = pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE TABLE coupons AS SELECT unnest('{new_year, newcomer}'::text[]) AS code")
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize(
    "engine", ["duckdb", "clickhouse", "adbc", "pyiceberg", pytest.param("polars", marks=KNOWN_ISSUE)]
)
def test_default_escape(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        assert reader.read_rows("coupons", CONDITION) == [("new_year",)]


@KNOWN_ISSUE
def test_default_escape_in_trino(cluster: Cluster, tmp_path) -> None:
    with start_trino(tmp_path, cluster.run_command("connect", "trino", "--object-store-key")) as trino:
        [(schema,)] = trino.query("SHOW SCHEMAS LIKE 'public_at_%'")
        assert trino.query(f"SELECT code FROM coupons WHERE {CONDITION}", schema) == [("new_year",)]


def test_short_patterns_in_duckdb(cluster: Cluster) -> None:
    alphabets = {"texts": ["é", "É", "_", "%", "\\"], "patterns": ["é", "_", "%", r"\_", r"\%", r"\\", r"\É"]}
    with cluster.connect_postgres() as connection:
        for table, alphabet in alphabets.items():
            values = ["".join(parts) for length in range(4) for parts in itertools.product(alphabet, repeat=length)]
            connection.execute(f"CREATE TABLE {table} AS SELECT unnest(%s::text[]) AS value", [[*values, None]])
    cluster.tier()
    operators = ("LIKE", "NOT LIKE", "ILIKE", "NOT ILIKE")
    matches = ", ".join(f"texts.value {operator} patterns.value" for operator in operators)
    sql = f"SELECT *, {matches} FROM texts, patterns"
    with attach_engine(cluster, "duckdb") as reader:
        assert set(reader.execute_sql(sql)) == set(cluster.query(sql))


def test_escapes_in_pyiceberg(cluster: Cluster) -> None:
    cluster.query(r"CREATE TABLE paths AS SELECT unnest(ARRAY['a\b', 'a\%', 'a%', 'a%b', 'ab', 'a_', NULL]) AS path")
    cluster.tier()
    patterns = (r"a\\%", r"a\\b", r"a\b", r"a\%", r"a\%%", r"a\\\%", r"a\_", "a%", "%", "")
    with attach_engine(cluster, "pyiceberg") as reader:
        scan = reader.catalog.load_table("public.paths").scan()
        for operator, pattern in itertools.product(("LIKE", "NOT LIKE"), patterns):
            condition = f"path {operator} '{pattern}'"
            expected = sorted(cluster.query(f"SELECT * FROM paths WHERE {condition}"))
            assert sorted(reader.read_rows("paths", condition)) == expected, condition
            assert sorted(convert_arrow_table(scan.filter(condition).select("path").to_arrow())) == expected, condition


@KNOWN_ISSUE
def test_underscore_is_wildcard_in_pyiceberg(cluster: Cluster) -> None:
    with attach_engine(cluster, "pyiceberg") as reader:
        assert reader.read_rows("coupons", "code LIKE 'new_o%'") == [("newcomer",)]


def test_other_forms_in_duckdb_control(cluster: Cluster) -> None:
    with attach_engine(cluster, "duckdb") as reader:
        assert reader.read_rows("coupons", rf"{CONDITION} ESCAPE '\'") == [("new_year",)]
        assert reader.read_rows("coupons", f"{CONDITION} ESCAPE ''") == []
        assert reader.execute_sql("SELECT * LIKE 'co%' FROM coupons WHERE code COLLATE nocase LIKE '%YEAR'") == [
            ("new_year",)
        ]
