"""`waterline load` stores the named index of a pandas data frame."""

from pathlib import Path

import pandas
import pytest

from harness import Cluster


@pytest.mark.parametrize("order_ids", [range(101, 1101), range(3000, 0, -3), [*range(101, 1100), 2000]])
def test_named_index_is_stored(shared_cluster: Cluster, tmp_path: Path, order_ids: range | list[int]) -> None:
    path, expected = tmp_path / "orders.parquet", [(order_id, str(order_id)) for order_id in order_ids]
    frame = pandas.DataFrame({"label": [label for _, label in expected]}, pandas.Index(order_ids, name="order_id"))
    frame.to_parquet(path, row_group_size=300)
    shared_cluster.query(
        "DROP TABLE IF EXISTS orders; CREATE TABLE orders (order_id bigserial PRIMARY KEY, label text)"
    )
    shared_cluster.run_command("load", "--task-size=8KiB", "orders", path)
    assert shared_cluster.query("TABLE orders ORDER BY 1") == sorted(expected)
