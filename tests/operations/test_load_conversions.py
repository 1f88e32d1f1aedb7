"""`waterline load` converts the listed pairs of Parquet and PostgreSQL types exactly, and names any other value."""

import datetime
import subprocess
from decimal import Decimal
from pathlib import Path

import duckdb
import numpy
import pandas
import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster, CommandError
from harness.cluster import run_process

NOON = datetime.datetime(2024, 2, 29, 12)
# By case: an array of one value, the column's type, and the text of the stored value.
ARROW_VALUES = {
    "whole_double": (pyarrow.array([2.0**60]), "bigint", str(2**60)),
    "whole_decimal": (pyarrow.array([Decimal("-10.00")]), "int", "-10"),
    "wide_decimal": (pyarrow.array([Decimal(f"-{'9' * 70}.5")]), "numeric", f"-{'9' * 70}.5"),
    "half_float": (pyarrow.array(numpy.array([1.5], numpy.float16)), "real", "1.5"),
    "date_key": (pyarrow.array([20240229]), "date", "2024-02-29"),
    "midnight": (pyarrow.array([datetime.datetime(2024, 2, 29)]), "date", "2024-02-29"),
    "before_year_1": (pyarrow.array([-719_163 * 86_400], "timestamp[s]"), "timestamp", "0001-12-31 00:00:00 BC"),
    "instant_before_year_1": (
        pyarrow.array([-719_163 * 86_400], pyarrow.timestamp("s", "UTC")),
        "timestamptz",
        "0001-12-31 00:00:00+00 BC",
    ),
    "after_year_9999": (pyarrow.array([2_932_897], "date32"), "date", "10000-01-01"),
    "last_nanosecond": (pyarrow.array([2**63 - 1], "timestamp[ns]"), "text", "2262-04-11T23:47:16.854775807"),
    "end_of_day": (pyarrow.array([86_400_000_000], "time64[us]"), "time", "24:00:00"),
    "negative_duration": (pyarrow.array([-5_500], "duration[ms]"), "interval", "-00:00:05.5"),
    "long_duration": (pyarrow.array([2**63 - 2], "duration[us]"), "interval", "2562047788:00:54.775806"),
    "backslashes": (pyarrow.array([r"\101"]), "bytea", r"\x5c313031"),
    "hexadecimal": (pyarrow.array([r"\x00ff"]), "bytea", r"\x00ff"),
    "unannotated_xml": (pyarrow.array([b"<a/>"]), "xml", "<a/>"),
    "domain": (pyarrow.array([b"\0"]), "payload", r"\x00"),
    "null_of_other_type": (pyarrow.array([None], "double"), "date", None),
    "null_type": (pyarrow.array([None]), "uuid", None),
}
DUCKDB_VALUES = {
    "months": ("INTERVAL '14 months 3 days 7 hours 0.001 seconds'", "interval", "1 year 2 mons 3 days 07:00:00.001"),
    "infinite_date": ("'-infinity'::date", "date", "-infinity"),
    "infinite_timestamp": ("'infinity'::timestamp", "timestamptz", "infinity"),
    "infinite_nanoseconds": ("'infinity'::timestamp_ns", "timestamp", "infinity"),
    "token": ("'ea3ab57f-0cbc-40c8-95f2-fc84a87364ab'::uuid", "text", "ea3ab57f-0cbc-40c8-95f2-fc84a87364ab"),
    "utc_time": ("'12:00:00+00'::timetz", "timetz", "12:00:00+00"),
}
REFUSED_VALUES = {
    "zero_byte": ("a\0b", "text", "zero byte"),
    "invalid_utf8": (b"\xff", "text", "not UTF-8"),
    "fraction": (1.5, "int", "type integer cannot store 1.5"),
    "time_of_day": (NOON, "date", "2024-02-29T12:00:00 has a time of day"),
    "epoch_seconds": (1_709_160_101, "date", "integer has no exact conversion to type date"),
    "unitless_interval": (5, "interval", "integer has no exact conversion to type interval"),
}


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(log_nodes=1, page_servers=1, computes=1)


def check_row(cluster: Cluster, table: str, path: Path, cases: dict) -> None:
    cluster.query(f"CREATE TABLE {table} ({', '.join(f'{name} {case[1]}' for name, case in cases.items())})")
    cluster.run_command("load", table, path)
    [row] = cluster.query(f"SELECT {', '.join(f'{name}::text' for name in cases)} FROM {table}")
    assert dict(zip(cases, row, strict=True)) == {name: case[2] for name, case in cases.items()}


def test_arrow_values_are_exact(load_cluster, tmp_path):
    load_cluster.query("CREATE DOMAIN blob AS bytea; CREATE DOMAIN payload AS blob")
    rows = pyarrow.table({name: case[0] for name, case in ARROW_VALUES.items()})
    pyarrow.parquet.write_table(rows, tmp_path / "rows.parquet")
    check_row(load_cluster, "arrow_values", tmp_path / "rows.parquet", ARROW_VALUES)


def test_duckdb_values_are_exact(load_cluster, tmp_path):
    with duckdb.connect() as writer:
        values = ", ".join(f"{case[0]} AS {name}" for name, case in DUCKDB_VALUES.items())
        writer.execute(f"COPY (SELECT {values}) TO '{tmp_path}/rows.parquet'")
    check_row(load_cluster, "duckdb_values", tmp_path / "rows.parquet", DUCKDB_VALUES)


@pytest.mark.parametrize("case", REFUSED_VALUES)
def test_inexact_value_is_named_and_discards_the_load(load_cluster, tmp_path, case):
    value, column_type, cause = REFUSED_VALUES[case]
    pyarrow.parquet.write_table(pyarrow.table({"value": [None] * 199 + [value]}), tmp_path / "rows.parquet")
    load_cluster.query(f"CREATE TABLE {case} (value {column_type})")
    with pytest.raises(CommandError, match=rf"nothing was loaded: \S*rows\.parquet: row 200, column value: .*{cause}"):
        load_cluster.run_command("load", case, tmp_path / "rows.parquet", "--task-size=1KiB")
    assert load_cluster.query(f"TABLE {case}") == []
    with pytest.raises(CommandError, match="no interrupted load"):
        load_cluster.run_command("load", case, "--abort")


def test_unnamed_index_of_pandas_is_ignored(load_cluster, tmp_path):
    pandas.DataFrame({"id": [1, None, 3]}, index=[7, 2, 9]).to_parquet(tmp_path / "rows.parquet")
    load_cluster.query("CREATE TABLE frames (id int)")
    load_cluster.run_command("load", "frames", tmp_path / "rows.parquet")
    assert load_cluster.query("TABLE frames ORDER BY id") == [(1,), (3,), (None,)]


def test_period_of_pandas_is_not_loaded_as_its_ordinal(load_cluster, tmp_path):
    pandas.DataFrame({"month": pandas.period_range("2024-01", periods=2, freq="M")}).to_parquet(
        tmp_path / "rows.parquet"
    )
    load_cluster.query("CREATE TABLE periods (month text)")
    with pytest.raises(CommandError, match=r'column "month": it has the unknown extension type "pandas\.period"'):
        load_cluster.run_command("load", "periods", tmp_path / "rows.parquet")


def test_julian_date_of_spark_is_refused(load_cluster, tmp_path):
    def load_days(metadata: dict[str, str]) -> None:
        rows = pyarrow.table({"day": [datetime.date(1600, 1, 1), datetime.date(1500, 1, 1)]}, metadata=metadata)
        pyarrow.parquet.write_table(rows, tmp_path / "rows.parquet")
        load_cluster.run_command("load", "spark_days", tmp_path / "rows.parquet")

    load_cluster.query("CREATE TABLE spark_days (day date)")
    for metadata in ({"org.apache.spark.version": "2.4.8"}, {"org.apache.spark.legacyDateTime": ""}):
        with pytest.raises(CommandError, match=r"row 2, column day: .* Julian calendar"):
            load_days(metadata)
    load_days({"org.apache.spark.version": "3.5.0"})
    assert load_cluster.query("SELECT min(day)::text FROM spark_days") == [("1500-01-01",)]


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_hive_directories_give_the_columns_that_a_file_lacks(load_cluster, tmp_path, file_format):
    rows, table = [(1, "a\nb", 2024, 'São "P"/=,'), (2, None, 2024, None), (3, "c", None, "x")], f"hive_{file_format}"
    with duckdb.connect() as writer:
        writer.execute("CREATE TABLE source (id int, note text, year int, city text)")
        writer.executemany("INSERT INTO source VALUES (?, ?, ?, ?)", rows)
        writer.execute(f"COPY source TO '{tmp_path}/id=9' (FORMAT {file_format}, PARTITION_BY (year, city))")
    load_cluster.query(f"CREATE TABLE {table} (id int, note text, year int, city text DEFAULT 'none')")
    load_cluster.run_command("load", table, *tmp_path.rglob(f"*.{file_format}"))
    assert load_cluster.query(f"TABLE {table} ORDER BY id") == rows


def test_money_keeps_its_amount_under_every_lc_monetary(start_cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("creating a mount namespace is not permitted")
    cluster, path = start_cluster(log_nodes=1, page_servers=1, computes=1), tmp_path / "rows.parquet"
    (directory := cluster.directory / "locales").mkdir()
    for locale in ("de_DE", "ja_JP"):
        run_process("localedef", "-i", locale, "-f", "UTF-8", directory / f"{locale}.utf8")
    cluster.stop()
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /usr/lib/locale && exec "$@"', directory]
    run_process(*prefix, cluster.binary, "local", "start", "--dir", cluster.directory)
    cluster.query("CREATE TABLE prices (amount money, estimate money)")
    pyarrow.parquet.write_table(pyarrow.table({"amount": [Decimal("-1234.50")], "estimate": [0.25]}), path)
    cluster.query("ALTER DATABASE postgres SET lc_monetary = 'ja_JP.utf8'")
    with pytest.raises(CommandError, match=r"row 1, column amount: type money cannot store -1234\.50"):
        cluster.run_command("load", "prices", path)
    cluster.query("ALTER DATABASE postgres SET lc_monetary = 'de_DE.utf8'")
    cluster.run_command("load", "prices", path)
    assert cluster.query("SELECT amount::numeric, estimate::numeric FROM prices") == [
        (Decimal("-1234.50"), Decimal("0.25"))
    ]
