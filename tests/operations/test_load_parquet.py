"""`waterline load` stores the values that an independent reader finds in generated Parquet files of several writers."""

import datetime
import random
import struct
import uuid
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import polars
import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster

ROW_COUNT = 600
EPOCH = datetime.datetime(1970, 1, 1)
STRING_PARTS = ["", "a", '"', ",", "\n", "\r", "\r\n", "\n\\.\n", "\\", "\\N", " ", "é", "東", "🙂", "prefix" * 20]


def generate_timestamp(generator: random.Random, years: int = 1900, unit: int = 1) -> datetime.datetime:
    limit = years * 365 * 86_400_000_000 // unit
    return EPOCH + datetime.timedelta(microseconds=generator.randint(-limit, limit) * unit)


def generate_decimal(generator: random.Random, precision: int, scale: int) -> Decimal:
    limit = 10 ** generator.randint(1, precision) - 1
    return Decimal(f"{generator.randint(-limit, limit)}e-{scale}")


def generate_float(generator: random.Random, code: str) -> float:
    [value] = struct.unpack(code, generator.randbytes(struct.calcsize(code)))
    return generator.choice([value, value, value, 0.5, -0.0, float("inf"), float("-inf"), float("nan")])


# By column: its Arrow type, its PostgreSQL type, and the generator of its values.
COLUMNS: dict[str, tuple[pyarrow.DataType, str, Callable[[random.Random], Any]]] = {
    "flag": (pyarrow.bool_(), "boolean", lambda g: g.random() < 0.5),
    "int8": (pyarrow.int8(), "smallint", lambda g: g.randint(-128, 127)),
    "int32": (pyarrow.int32(), "int", lambda g: g.randint(-(2**29), 2**29)),
    "int64": (pyarrow.int64(), "bigint", lambda g: g.randint(-(2**63), 2**63 - 1)),
    "uint32": (pyarrow.uint32(), "bigint", lambda g: g.getrandbits(29) + 7 * 2**29),
    "uint64": (pyarrow.uint64(), "numeric", lambda g: g.getrandbits(64)),
    "float32": (pyarrow.float32(), "float8", lambda g: generate_float(g, "f")),
    "float64": (pyarrow.float64(), "float8", lambda g: generate_float(g, "d")),
    "decimal9": (pyarrow.decimal128(9, 2), "numeric(9, 2)", lambda g: generate_decimal(g, 9, 2)),
    "decimal18": (pyarrow.decimal128(18, 18), "numeric", lambda g: generate_decimal(g, 18, 18)),
    "decimal38": (pyarrow.decimal128(38, 7), "numeric", lambda g: generate_decimal(g, 38, 7)),
    "string": (pyarrow.string(), "text", lambda g: "".join(g.choices(STRING_PARTS, k=g.randint(0, 4)))),
    "bytes": (pyarrow.binary(), "bytea", lambda g: g.randbytes(g.randint(0, 20))),
    "token": (pyarrow.binary(16), "uuid", lambda g: g.randbytes(16)),
    "day": (pyarrow.date32(), "date", lambda g: generate_timestamp(g).date()),
    "clock": (pyarrow.time64("us"), "time", lambda g: generate_timestamp(g).time()),
    "local_ms": (pyarrow.timestamp("ms"), "timestamp", lambda g: generate_timestamp(g, unit=1000)),
    "local_us": (pyarrow.timestamp("us"), "timestamp", generate_timestamp),
    "local_ns": (pyarrow.timestamp("ns"), "timestamp", lambda g: generate_timestamp(g, years=290)),
    "instant": (pyarrow.timestamp("us", "Asia/Tokyo"), "timestamptz", generate_timestamp),
    "duration": (pyarrow.duration("us"), "interval", lambda g: generate_timestamp(g, years=100) - EPOCH),
}
ENCODINGS = {
    "flag": ["PLAIN", "RLE"],
    "int32": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
    "int64": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
    "float64": ["BYTE_STREAM_SPLIT"],
    "decimal38": ["DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"],
    "string": ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"],
    "bytes": ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"],
    "token": ["DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"],
}


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(log_nodes=1, page_servers=1, computes=1)
    # No value may depend on these.
    for setting in ("timezone = 'America/New_York'", "datestyle = 'SQL, DMY'", "intervalstyle = sql_standard"):
        cluster.query(f"ALTER DATABASE postgres SET {setting}")
    return cluster


def generate_table(generator: random.Random) -> pyarrow.Table:
    arrays = {"id": pyarrow.array(range(ROW_COUNT))}
    for name, (arrow_type, _, generate_value) in COLUMNS.items():
        values = [generate_value(generator) for _ in range(generator.choice([3, ROW_COUNT]))]
        values += [None] * generator.choice([0, 1, len(values)])
        arrays[name] = pyarrow.array(generator.choices(values, k=ROW_COUNT), arrow_type)
    return pyarrow.table(arrays)


def write_with_pyarrow(rows: pyarrow.Table, path: Path, generator: random.Random, **options: Any) -> None:
    fields = [field.with_nullable(rows[field.name].null_count > 0) for field in rows.schema]
    pyarrow.parquet.write_table(
        rows.cast(pyarrow.schema(fields)),
        path,
        row_group_size=generator.randint(50, 2 * ROW_COUNT),
        data_page_size=generator.randint(1, 2000),
        write_batch_size=generator.randint(1, 100),
        data_page_version=generator.choice(["1.0", "2.0"]),
        compression=generator.choice(["none", "snappy", "gzip", "lz4", "zstd"]),
        store_decimal_as_integer=generator.random() < 0.5,
        write_page_checksum=True,
        **options,
    )


def write_with_encodings(rows: pyarrow.Table, path: Path, generator: random.Random) -> None:
    encodings = {name: generator.choice(choices) for name, choices in ENCODINGS.items()}
    write_with_pyarrow(rows, path, generator, use_dictionary=False, column_encoding=encodings)


def write_with_duckdb(rows: pyarrow.Table, path: Path, generator: random.Random) -> None:
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as writer:
        # pyarrow reads neither the intervals of DuckDB nor its deltas of large unsigned integers.
        writer.register("source", rows.drop_columns(["duration", "uint32"]))
        writer.execute(f"COPY source TO '{path}' (FORMAT parquet, PARQUET_VERSION {generator.choice(['v1', 'v2'])})")


def write_with_polars(rows: pyarrow.Table, path: Path, generator: random.Random) -> None:
    options = {"row_group_size": generator.randint(50, ROW_COUNT), "data_page_size": generator.randint(100, 2000)}
    polars.DataFrame(rows).write_parquet(path, **options)  # type: ignore[arg-type]


WRITERS = {
    "pyarrow": write_with_pyarrow,
    "encodings": write_with_encodings,
    "duckdb": write_with_duckdb,
    "polars": write_with_polars,
}


def normalize_value(value: object) -> object:
    match value:
        case float():
            return repr(value)
        case uuid.UUID():
            return value.bytes
        case _:
            return value


@pytest.mark.parametrize("writer", WRITERS)
def test_loaded_values_equal_those_that_pyarrow_reads(load_cluster, tmp_path, writer, is_full_size):
    paths, expected_rows = [], {}
    for seed in range(100 if is_full_size else 3):
        generator, path = random.Random(f"{writer} {seed}"), tmp_path / f"seed={seed}" / "rows.parquet"
        path.parent.mkdir()
        WRITERS[writer](generate_table(generator), path, generator)
        paths.append(path)
        rows = pyarrow.parquet.ParquetFile(path).read()
        rows = rows.set_column(rows.column_names.index("instant"), "instant", rows["instant"].cast("timestamp[us]"))
        expected_rows |= {(seed, row["id"]): row for row in rows.to_pylist()}
    definitions = ", ".join(f"{name} {sql_type}" for name, (_, sql_type, _) in COLUMNS.items())
    load_cluster.query(f"CREATE TABLE {writer} (seed int, id int, {definitions})")
    load_cluster.run_command("load", writer, *paths, "--task-size=50KiB")
    with load_cluster.connect_postgres() as connection:
        names = ", ".join("instant AT TIME ZONE 'UTC'" if name == "instant" else name for name in COLUMNS)
        loaded_rows = connection.execute(f"SELECT seed, id, {names} FROM {writer}", binary=True).fetchall()
    assert sorted(row[:2] for row in loaded_rows) == sorted(expected_rows)
    for seed, key, *values in loaded_rows:
        expected_values = {name: normalize_value(expected_rows[seed, key].get(name)) for name in COLUMNS}
        assert dict(zip(COLUMNS, map(normalize_value, values), strict=True)) == expected_values, (seed, key)
