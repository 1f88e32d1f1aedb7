"""Compares an engine's result through the catalog with its result on plain Parquet files of the same rows.

The control has the engine's default settings. PyArrow writes its files from the rows that PostgreSQL returns.
"""

import re
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import polars
import psycopg
import pyarrow
import pyarrow.parquet

from harness.clickhouse_process import start_clickhouse
from harness.cluster import Cluster
from harness.engines import Row, create_duckdb
from harness.readers import attach_engine, convert_arrow_table
from harness.stock_pyiceberg import scan_parquet_file, start_stock_process
from harness.trino_server import start_trino

ExecuteSql = Callable[[str], list[Row]]
# By type OID. Every other type except `numeric(p,s)` is a string.
ARROW_TYPES = {
    20: pyarrow.int64(),
    21: pyarrow.int32(),
    23: pyarrow.int32(),
    700: pyarrow.float32(),
    701: pyarrow.float64(),
    1082: pyarrow.date32(),
    1114: pyarrow.timestamp("us"),
    1184: pyarrow.timestamp("us", "UTC"),
    1700: pyarrow.decimal128(38, 20),
    2950: pyarrow.uuid(),
}


def choose_arrow_type(column: psycopg.Column) -> pyarrow.DataType:
    if column.scale is not None:
        return pyarrow.decimal128(column.precision, column.scale)
    return ARROW_TYPES.get(column.type_code, pyarrow.string())


@contextmanager
def export_tables(cluster: Cluster, *tables: str) -> Iterator[dict[str, Path]]:
    """Yields the path of each table's file."""
    with tempfile.TemporaryDirectory() as directory, cluster.connect_postgres() as connection:
        paths = {table: Path(directory, f"{table}.parquet") for table in tables}
        for table, path in paths.items():
            cursor = connection.execute(f"SELECT * FROM {table}")
            schema = pyarrow.schema(
                pyarrow.field(column.name, choose_arrow_type(column), metadata={"PARQUET:field_id": str(field_id)})
                for field_id, column in enumerate(cursor.description or [], 1)
            )
            arrays = [[getattr(value, "bytes", value) for value in values] for values in zip(*cursor, strict=True)]
            pyarrow.parquet.write_table(pyarrow.table(arrays, schema=schema), path, store_schema=False)
        yield paths


@dataclass
class ControlledEngine:
    cluster: Cluster
    query_catalog: ExecuteSql
    query_control: ExecuteSql

    def assert_equals_control(self, sql: str) -> list[Row]:
        """Returns the rows. `sql` must determine their order."""
        rows, control_rows = self.query_catalog(sql), self.query_control(sql)
        assert rows == control_rows, f"{sql}: the catalog gives {rows}, and plain Parquet {control_rows}"
        return rows

    def assert_dialect_differs(self, sql: str) -> None:
        """Fails if the engine has adopted PostgreSQL's result, which outdates docs/guide/engine-differences.md."""
        rows = self.assert_equals_control(sql)
        assert rows != self.cluster.query(sql), f"{sql}: PostgreSQL also gives {rows}"

    def assert_equals_postgres(self, sql: str, postgres_sql: str | None = None) -> None:
        rows, expected = self.assert_equals_control(sql), self.cluster.query(postgres_sql or sql)
        assert rows == expected, f"{sql}: the engine gives {rows}, and PostgreSQL {expected}"


@contextmanager
def attach_with_control(cluster: Cluster, engine: str, *tables: str) -> Iterator[ControlledEngine]:
    """`engine` is `duckdb`, `clickhouse` or `polars`. Queries refer to `tables` by their plain names."""

    def rename_tables(execute_sql: ExecuteSql, format_name: Callable[[str], str]) -> ExecuteSql:
        return lambda sql: execute_sql(re.sub(rf"\b({'|'.join(tables)})\b", lambda match: format_name(match[0]), sql))

    def register_frames(scan_table: Callable[[str], polars.LazyFrame]) -> ExecuteSql:
        context = polars.SQLContext({table: scan_table(table) for table in tables})
        return lambda sql: context.execute(sql).collect().rows()

    reader: Any
    with export_tables(cluster, *tables) as paths, attach_engine(cluster, engine) as reader:
        if engine == "polars":
            query_catalog = register_frames(lambda table: reader.scan_table(("public", table)))
            query_control = register_frames(lambda table: polars.scan_parquet(paths[table]))
            yield ControlledEngine(cluster, query_catalog, query_control)
        elif engine == "duckdb":
            with create_duckdb() as connection:
                for table, path in paths.items():
                    connection.read_parquet(str(path)).create_view(table)
                yield ControlledEngine(cluster, reader.execute_sql, lambda sql: connection.execute(sql).fetchall())
        else:
            with start_clickhouse("SELECT 1") as run_query:
                yield ControlledEngine(
                    cluster,
                    rename_tables(reader.execute_sql, reader.format_table_name),
                    rename_tables(
                        lambda sql: convert_arrow_table(run_query(sql)), lambda table: f"file('{paths[table]}')"
                    ),
                )


@contextmanager
def attach_trino_with_control(cluster: Cluster, directory: Path, create_sql: str) -> Iterator[ControlledEngine]:
    """This Trino has no connector for a lone file, so it writes the control's Parquet file itself, by `create_sql`."""
    control_properties = (
        "connector.name=iceberg\niceberg.file-format=PARQUET\niceberg.catalog.type=TESTING_FILE_METASTORE\n"
        f"hive.metastore.catalog.dir=file://{directory}/control\n"
    )
    properties = cluster.run_command("connect", "trino", "--object-store-key")
    with start_trino(directory, properties, control_properties) as trino:
        for sql in ("CREATE SCHEMA plain", create_sql):
            trino.query(sql, "plain", "control")
        [(schema,)] = trino.query("SHOW SCHEMAS LIKE 'public_at_%'")
        yield ControlledEngine(
            cluster, lambda sql: trino.query(sql, schema), lambda sql: trino.query(sql, "plain", "control")
        )


@contextmanager
def attach_pyiceberg_with_control(cluster: Cluster, table: str) -> Iterator[Callable[[str], list[Row] | None]]:
    """Yields a function that asserts equal results for a filter. It returns the rows, or `None` if both scans fail."""
    with (
        export_tables(cluster, table) as paths,
        attach_engine(cluster, "pyiceberg") as reader,
        start_stock_process() as process,
    ):

        def compare_filter(condition: str) -> list[Row] | None:
            results: list[list[Row] | None] = []
            scan_rows: Callable[[], list[Row]]
            for scan_rows in (
                lambda: reader.read_rows(table, condition),
                lambda: process.apply(scan_parquet_file, (paths[table], condition)),
            ):
                try:
                    results.append(scan_rows())
                except (ValueError, TypeError, ArithmeticError, pyarrow.ArrowException):
                    results.append(None)
            # The patched reader compares decimals after the scan, and so accepts some more constants.
            if results[0] is not None and results[1] is None:
                results[1] = cluster.query(f"SELECT * FROM {table} WHERE {condition}")
            # The text makes NaN equal to itself.
            actual, expected = (rows and Counter(map(repr, rows)) for rows in results)
            assert actual == expected, f"{condition}: the catalog gives {actual}, and plain Parquet {expected}"
            return results[0]

        yield compare_filter
