"""A pin from before the upgrade stays readable when its table is rewritten or dropped afterwards."""

import os
import tempfile
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import pytest

from harness import Cluster, reserve_ports


@pytest.fixture
def upgraded() -> Iterator[tuple[Cluster, int]]:
    """Yields an upgraded cluster and the position of a pin that the previous release created."""
    if "WATERLINE_OLD_BINARY" not in os.environ:
        pytest.skip("WATERLINE_OLD_BINARY is not set")
    with tempfile.TemporaryDirectory(prefix="waterline-") as directory, reserve_ports() as base_port:
        os.chmod(directory, 0o711)
        cluster = Cluster(Path(directory))
        cluster.binary = Path(os.environ["WATERLINE_OLD_BINARY"])
        try:
            cluster.start(base_port=base_port, computes=1)
            cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total numeric(8,2), status text)")
            cluster.query("INSERT INTO orders SELECT generate_series(1, 100), 2.5, 'paid'")
            pinned_lsn = int(cluster.run_command("pin create", "year_end").split()[1])
            cluster.stop()
            cluster.binary = Cluster.binary
            cluster.start()
            yield cluster, pinned_lsn
        finally:
            cluster.stop()


def check_pin(cluster: Cluster, pinned_lsn: int) -> None:
    assert cluster.query("SELECT sum(total) FROM orders", "query-server", at_lsn=pinned_lsn) == [(Decimal(250),)]


@pytest.mark.parametrize("sql", ["VACUUM FULL orders", "DROP TABLE orders"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_query_server_reads_the_pin_after_ddl(upgraded, sql):
    upgraded[0].query(sql)
    check_pin(*upgraded)


def test_query_server_reads_the_pin_without_ddl_control(upgraded):
    check_pin(*upgraded)
