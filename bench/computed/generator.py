"""A local DuckDB that generates any row of a computed history."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psutil

from harness import engines

MAX_GROUP_ROW_COUNT = 1 << 20
DURATION_US = 1826 * 86_400_000_000
GENERATOR_SQL, BLOCK_SQL = (
    Path(__file__).with_name("generator.sql").read_text().split("-- The statements from here on take seconds.")
)


@dataclass(frozen=True)
class Parameters:
    order_count: int
    customer_count: int
    is_aged: bool

    def format_label(self) -> str:
        state = "aged" if self.is_aged else "not aged"
        return f"computed history of {self.order_count:,} orders and {self.customer_count:,} customers, {state}"

    def compute_variables(self) -> dict[str, int]:
        min_count = max(8, -(-self.order_count // MAX_GROUP_ROW_COUNT))
        block_count = next(
            count
            for count in range(min_count, 2 * min_count + 1)
            if self.customer_count % count == 0 and self.order_count % (4 * count) == 0
        )
        block_customer_count = self.customer_count // block_count
        group_block_counts = range(1, MAX_GROUP_ROW_COUNT // block_customer_count + 1)
        return {
            "order_count": self.order_count,
            "block_count": block_count,
            "block_order_count": self.order_count // block_count,
            "cart_count": self.order_count // block_count // 4,
            "block_customer_count": block_customer_count,
            "profile_count": block_customer_count * max(n for n in group_block_counts if block_count % n == 0),
            "order_interval_us": DURATION_US // self.order_count,
        }


@contextmanager
def open_generator(parameters: Parameters, has_blocks: bool = True) -> Iterator[duckdb.DuckDBPyConnection]:
    """Without `has_blocks` it has only the products."""
    with (
        tempfile.TemporaryDirectory(prefix="waterline-generator-") as directory,
        engines.create_duckdb(len(psutil.Process().cpu_affinity())) as connection,
    ):
        connection.execute(f"SET temp_directory = {engines.quote_literal(directory)}")
        connection.execute(f"SET VARIABLE is_aged = {parameters.is_aged}")
        for name, value in parameters.compute_variables().items():
            connection.execute(f"SET VARIABLE {name} = {value}::bigint")
        connection.execute(GENERATOR_SQL + (BLOCK_SQL if has_blocks else ""))
        yield connection


def require_equal_rows(connection: duckdb.DuckDBPyConnection, subject: str, actual: str, expected: str) -> None:
    """`actual` and `expected` are queries."""
    require_no_rows(connection, f"{subject} are unexpected", f"({actual}) EXCEPT ALL ({expected})", expected)
    require_no_rows(connection, f"{subject} are missing", f"({expected}) EXCEPT ALL ({actual})")


def require_no_rows(connection: duckdb.DuckDBPyConnection, message: str, query: str, expected: str = "") -> None:
    """The error shows the rows of `expected` that have the same first column as the first row of `query`."""
    if rows := connection.execute(f"FROM ({query}) LIMIT 3").fetchall():
        if expected:
            expected_rows = connection.execute(f"FROM ({expected}) WHERE #1 = ? LIMIT 5", [rows[0][0]]).fetchall()
            raise AssertionError(f"{message}, such as {rows[0]}; expected {expected_rows}")
        raise AssertionError(f"{message}, such as {rows}")
