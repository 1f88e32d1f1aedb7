"""A PyIceberg filter on a column that older files lack must select PostgreSQL's rows, or be refused."""

from decimal import Decimal
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest
from pyiceberg.exceptions import RESTError
from pyiceberg.expressions import EqualTo
from pyiceberg.io.pyarrow import ArrowScan, PyArrowFileIO
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.table import FileScanTask
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import SortOrder
from pyiceberg.types import DecimalType, NestedField, StructType

from harness import Cluster
from harness.readers import attach_engine, convert_arrow_table, execute_python_settings
from harness.stock_pyiceberg import scan_catalog_table, start_stock_process

CASES = {
    "date": ("date DEFAULT '2024-03-01'", "added = '2024-03-01'"),
    "date_not_equal": ("date DEFAULT '2024-03-01'", "added != '2024-03-01'"),
    "date_range": ("date DEFAULT '2024-03-01'", "added >= '2024-01-01'"),
    "timestamptz": ("timestamptz DEFAULT '2024-03-01 10:00+00'", "added = '2024-03-01T10:00:00+00:00'"),
    "uuid": ("uuid DEFAULT '00000000-0000-0000-0000-0000000000f1'", "added = '00000000-0000-0000-0000-0000000000f1'"),
    "no_default": ("int", "added != 3"),
    "negation": ("int", "NOT (added = 3)"),
    "disjunction": ("int", "added != 3 OR id < 5"),
}


def compare_filter(cluster: Cluster, table: str, case: str, is_rewritten: bool) -> None:
    definition, condition = CASES[case]
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} SELECT generate_series(1, 100)")
    cluster.tier()
    cluster.query(f"ALTER TABLE {table} ADD added {definition}")
    if is_rewritten:
        cluster.query(f"VACUUM FULL {table}")
    cluster.tier()
    [(expected_count,)] = cluster.query(f"SELECT count(*) FROM {table} WHERE {condition}")
    with attach_engine(cluster, "pyiceberg") as reader:
        assert len(reader.read_rows(table, condition)) == expected_count


@pytest.mark.parametrize("case", CASES)
def test_filter_on_added_column(shared_cluster: Cluster, case: str) -> None:
    compare_filter(shared_cluster, f"orders_{case}", case, is_rewritten=False)


@pytest.mark.parametrize("case", CASES)
def test_filter_on_added_column_control(shared_cluster: Cluster, case: str) -> None:
    compare_filter(shared_cluster, f"rewritten_{case}", case, is_rewritten=True)


def test_stock_client_is_refused_until_purge(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    for sql in (
        "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)",
        "ALTER TABLE orders ADD due_on date DEFAULT '2024-03-01', ADD discount int",
    ):
        cluster.query(sql)
        cluster.tier()
    settings = cluster.run_command("connect", "pyiceberg")
    with start_stock_process() as process:
        with pytest.raises(RESTError, match=r"discount.* unpatched PyIceberg"):
            process.apply(scan_catalog_table, (settings, "orders", "discount != 3"))
        assert process.apply(scan_catalog_table, (settings, "orders__partial", "id = 1")) == [(1,)]
        cluster.run_command("purge", "orders")
        for condition in ("due_on = '2024-03-01'", "discount != 3"):
            expected = cluster.query(f"SELECT * FROM orders WHERE {condition} ORDER BY id")
            assert sorted(process.apply(scan_catalog_table, (settings, "orders", condition))) == expected


def test_stock_client_reads_defaults_that_it_compares_correctly(shared_cluster: Cluster) -> None:
    for sql in (
        "CREATE TABLE items AS SELECT 1 AS id",
        """ALTER TABLE items ADD is_active boolean DEFAULT false, ADD quantity int DEFAULT 0,
           ADD weight bigint DEFAULT 5, ADD fee numeric(6,2) DEFAULT 1.50, ADD note text DEFAULT 'a'""",
    ):
        shared_cluster.query(sql)
        shared_cluster.tier()
    constants = {"quantity": (0, 1), "weight": (5, 1), "fee": ("1.50", "2.50"), "note": ("'a'", "'b'")}
    predicates = [f"{operator} {{{index}}}" for operator in ("=", "!=", "<", ">=") for index in (0, 1)]
    predicates += ["IN ({0}, {1})", "NOT IN ({0}, {1})", "IS NULL", "IS NOT NULL"]
    conditions = [f"{name} {predicate.format(*constants[name])}" for name in constants for predicate in predicates]
    conditions += ["is_active = true", "is_active = false", "note LIKE 'a%'", "note NOT LIKE 'a%'"]
    settings = shared_cluster.run_command("connect", "pyiceberg")
    with start_stock_process() as process:
        for condition in conditions:
            expected = shared_cluster.query(f"SELECT * FROM items WHERE {condition}")
            assert process.apply(scan_catalog_table, (settings, "items", condition)) == expected, condition


def test_filter_with_projection_limit_and_deletes(shared_cluster: Cluster) -> None:
    for sql in (
        "CREATE TABLE mixed AS SELECT generate_series(1, 100) AS id",
        """ALTER TABLE mixed ADD "due.on" date DEFAULT '2024-03-01'; DELETE FROM mixed WHERE id % 10 = 0;
           INSERT INTO mixed VALUES (101, '2024-03-01'), (102, NULL), (103, '2025-01-01')""",
    ):
        shared_cluster.query(sql)
        shared_cluster.tier()
    expected = shared_cluster.query("""SELECT id FROM mixed WHERE "due.on" = '2024-03-01' ORDER BY id""")
    settings = shared_cluster.run_command("connect", "pyiceberg")
    # A program runs the settings again before each report.
    table = execute_python_settings(settings * 2)["catalog"].load_table("public.mixed")
    scan = table.scan(EqualTo("due.on", "2024-03-01"), selected_fields=("id",))
    assert sorted(convert_arrow_table(scan.to_arrow())) == expected
    assert sorted(convert_arrow_table(scan.to_arrow_batch_reader().read_all())) == expected
    assert scan.count() == len(expected)
    assert len(scan.update(limit=7).to_arrow()) == 7


def test_settings_keep_filters_on_nested_fields_of_other_catalogs(shared_cluster: Cluster, tmp_path: Path) -> None:
    execute_python_settings(shared_cluster.run_command("connect", "pyiceberg"))
    schema = Schema(NestedField(1, "price", StructType(NestedField(2, "net", DecimalType(6, 2)))))
    rows = [{"price": {"net": Decimal(net)}} for net in ("1.00", "2.00")]
    path = str(tmp_path / "prices.parquet")
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows, schema.as_arrow()), path)
    file = DataFile.from_args(file_path=path, file_format=FileFormat.PARQUET)
    file.spec_id = 0
    metadata = new_table_metadata(schema, PartitionSpec(), SortOrder(), str(tmp_path), {})
    scan = ArrowScan(metadata, PyArrowFileIO(), schema, EqualTo("price.net", Decimal("2.00")))
    assert scan.to_table([FileScanTask(file)]).to_pylist() == rows[1:]
