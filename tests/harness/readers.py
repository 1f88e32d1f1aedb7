"""Analytics engines, each attached by executing what `waterline connect` prints for it."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import polars
import pyarrow

from harness.clickhouse_process import start_clickhouse
from harness.cluster import Cluster
from harness.engines import Row, create_duckdb, normalize_rows

CATALOG_ENGINES = ("duckdb", "pyiceberg", "polars", "clickhouse")
READER_ENGINES = (*CATALOG_ENGINES, "adbc")
# ClickHouse is otherwise refused a plain `numeric`.
RESCALING_SETTINGS = {"analytics.allow_decimal_rescaling": True}

# The AWS libraries in these engines would otherwise ask the instance metadata service for a region.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def convert_arrow_table(table: pyarrow.Table) -> list[Row]:
    return normalize_rows(list(zip(*(column.to_pylist() for column in table.columns), strict=True)))


@dataclass
class SqlReader:
    """Like the other readers, reads tables of the schema `public` and filters them by an SQL condition."""

    execute_sql: Callable[[str], list[Row]]
    format_table_name: Callable[[str], str] = quote_identifier

    def read_rows(self, table: str, condition: str = "true") -> list[Row]:
        return normalize_rows(self.execute_sql(f"SELECT * FROM {self.format_table_name(table)} WHERE {condition}"))

    def count_rows(self, table: str) -> int:
        return int(self.execute_sql(f"SELECT count(*) FROM {self.format_table_name(table)}")[0][0])


@dataclass
class PyIcebergReader:
    catalog: Any

    def read_rows(self, table: str, condition: str = "true") -> list[Row]:
        return convert_arrow_table(self.catalog.load_table(("public", table)).scan(condition).to_arrow())

    def count_rows(self, table: str) -> int:
        return int(self.catalog.load_table(("public", table)).scan().count())


@dataclass
class PolarsReader:
    scan_table: Callable[[tuple[str, str]], polars.LazyFrame]

    def read_rows(self, table: str, condition: str = "true") -> list[Row]:
        return normalize_rows(self.scan_table(("public", table)).filter(polars.sql_expr(condition)).collect().rows())

    def count_rows(self, table: str) -> int:
        return int(self.scan_table(("public", table)).select(polars.len()).collect().item())


def execute_python_settings(settings: str) -> dict[str, Any]:
    variables: dict[str, Any] = {}
    exec(settings, variables)
    return variables


@contextmanager
def attach_engine(
    cluster: Cluster, engine: str, *arguments: str
) -> Iterator[SqlReader | PyIcebergReader | PolarsReader]:
    settings = cluster.run_command("connect", engine, *arguments)
    if engine == "duckdb":
        with create_duckdb() as connection:
            connection.execute(settings)
            yield SqlReader(lambda sql: connection.execute(sql).fetchall())
    elif engine == "pyiceberg":
        yield PyIcebergReader(execute_python_settings(settings)["catalog"])
    elif engine == "polars":
        yield PolarsReader(execute_python_settings(settings)["scan_table"])
    elif engine == "clickhouse":
        with start_clickhouse(settings) as run_query:
            yield SqlReader(
                lambda sql: convert_arrow_table(run_query(sql)),
                lambda table: "waterline." + quote_identifier(f"public.{table}"),
            )
    else:
        with execute_python_settings(settings)["connection"] as connection, connection.cursor() as cursor:
            yield SqlReader(lambda sql: cursor.execute(sql).fetchall())
