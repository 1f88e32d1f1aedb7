"""`waterline verify --pin` must report a pin's damaged index, whatever DDL has followed the pin."""

import pytest

from harness import Cluster, CommandError
from regressions.test_verify_skips_indexed_values import FUNCTION


def pin_damaged_index(cluster: Cluster) -> None:
    cluster.query(
        f"""{FUNCTION.format("total")};
            CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))"""
    )
    cluster.query(FUNCTION.format("total + 1"))
    cluster.run_command("pin create", "nightly")


@pytest.mark.parametrize("statement", ["REINDEX INDEX by_total", "DROP INDEX by_total"])
@pytest.mark.xfail(reason="known issue", strict=True, raises=pytest.fail.Exception)
def test_pin_stays_damaged_after_ddl(start_cluster, statement: str) -> None:
    cluster: Cluster = start_cluster(computes=1)
    pin_damaged_index(cluster)
    cluster.query(statement)
    with pytest.raises(CommandError, match="do not have the values"):
        cluster.run_command("verify", "--pin=nightly")


def test_restored_pin_control(start_cluster) -> None:
    source, copy = start_cluster(computes=1), start_cluster(computes=1)
    pin_damaged_index(source)
    source.query("REINDEX INDEX by_total")
    copy.stop()
    for node_name in copy.get_node_names():
        copy.delete_node_data(node_name)
    copy.run_command("restore", "--from", source.config_path, "--pin=nightly")
    copy.start()
    with pytest.raises(CommandError, match="do not have the values"):
        copy.run_command("verify")
