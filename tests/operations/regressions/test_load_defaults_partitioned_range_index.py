"""`waterline load` stores no default in place of a pandas range index whose values a file has lost."""

from pathlib import Path

import pandas
import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster, CommandError

FRAME = pandas.DataFrame({"label": list("abcd"), "region": [1, 2, 1, 2]}, pandas.RangeIndex(101, 105, name="order_id"))
COLUMNS = "order_id bigserial, label text, region int"


def load_dataset(cluster: Cluster, directory: Path, columns: str = COLUMNS) -> list[tuple[object, ...]]:
    cluster.query(f"DROP TABLE IF EXISTS orders; CREATE TABLE orders ({columns})")
    cluster.run_command("load", "orders", *directory.rglob("*.parquet"))
    return cluster.query("TABLE orders ORDER BY label")


def test_partitioned_range_index_is_refused(shared_cluster: Cluster, tmp_path: Path) -> None:
    FRAME.to_parquet(tmp_path, partition_cols=["region"])
    with pytest.raises(CommandError, match=r'no values for column "order_id".*index=True'):
        load_dataset(shared_cluster, tmp_path)
    assert shared_cluster.query("TABLE orders") == []
    assert load_dataset(shared_cluster, tmp_path, "label text, region int") == list(FRAME.itertuples(index=False))


def test_partitioned_stored_index_is_loaded(shared_cluster: Cluster, tmp_path: Path) -> None:
    FRAME.to_parquet(tmp_path, partition_cols=["region"], index=True)
    assert load_dataset(shared_cluster, tmp_path) == list(FRAME.itertuples())


def test_inherited_range_is_ignored_if_no_value_is_missing(shared_cluster: Cluster, tmp_path: Path) -> None:
    rows = pyarrow.Table.from_pandas(FRAME)
    (tmp_path / "order_id=101").mkdir()
    pyarrow.parquet.write_table(rows[:0], tmp_path / "empty.parquet")
    pyarrow.parquet.write_table(rows[:1], tmp_path / "order_id=101" / "first.parquet")
    pyarrow.parquet.write_table(rows[1:].append_column("order_id", [[102, 103, 104]]), tmp_path / "rest.parquet")
    assert load_dataset(shared_cluster, tmp_path) == list(FRAME.itertuples())
