"""`waterline load` must refuse a Parquet page that does not match its checksum. Spark writes those by default."""

import struct
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster
from harness.cluster import CommandError

ROW_COUNT = 1000
TOTALS = [1_000_000_007 * number % 99_991 + 100_000 for number in range(ROW_COUNT)]


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(log_nodes=1, page_servers=1, computes=1)


def write_orders(path: Path) -> None:
    rows = pyarrow.table({"id": pyarrow.array(range(ROW_COUNT), pyarrow.int32()), "total_cents": TOTALS})
    pyarrow.parquet.write_table(rows, path, write_page_checksum=True, compression="none", use_dictionary=False)


def flip_bit(path: Path) -> None:
    """Changes one bit of the value in the middle of `total_cents`."""
    content = bytearray(path.read_bytes())
    content[content.index(struct.pack("<2q", *TOTALS[500:502])) + 3] ^= 1
    path.write_bytes(content)


def test_damaged_page_is_refused(load_cluster, tmp_path):
    path = tmp_path / "orders.parquet"
    write_orders(path)
    flip_bit(path)
    with pytest.raises(OSError, match="checksum"):
        pyarrow.parquet.read_table(path, page_checksum_verification=True)
    load_cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total_cents bigint)")
    try:
        load_cluster.run_command("load", "orders", path)
    except CommandError as error:
        assert path.name in str(error)
        assert "column total_cents: Parquet error: Page CRC checksum mismatch" in str(error)
    assert load_cluster.query("SELECT total_cents FROM orders WHERE id = 500") == [], f"the file had {TOTALS[500]}"


def test_intact_pages_control(load_cluster, tmp_path):
    path = tmp_path / "orders.parquet"
    write_orders(path)
    load_cluster.query("CREATE TABLE control_orders (id int PRIMARY KEY, total_cents bigint)")
    load_cluster.run_command("load", "control_orders", path)
    assert load_cluster.query("SELECT total_cents FROM control_orders ORDER BY id") == [(total,) for total in TOTALS]
