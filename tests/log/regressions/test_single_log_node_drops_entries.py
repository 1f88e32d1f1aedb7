"""A log of one node must not take damage in its last segment for a torn write."""

import pytest

from harness import Cluster, wait_until


@pytest.mark.parametrize("damage", ["middle_entry", "last_entry", "truncation"])
def test_single_log_node_refuses_to_drop_acknowledged_entries(start_cluster, damage: str) -> None:
    cluster: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, log_nodes=1)
    cluster.query("CREATE TABLE orders (id int)")
    for order_id in range(20):
        cluster.query(f"INSERT INTO orders VALUES ({order_id})")
    cluster.kill_node("compute-0")
    cluster.stop()
    segment_path = max((cluster.directory / "log-0").glob("*.segment"))
    intact_content = segment_path.read_bytes()
    end_offset = len(intact_content.rstrip(b"\0"))
    content = bytearray(intact_content)
    if damage == "truncation":
        del content[end_offset - 500 :]
    else:
        content[end_offset - (1 if damage == "last_entry" else 500)] ^= 1
    segment_path.write_bytes(content)

    cluster.restart_node("log-0", is_waiting=False)
    wait_until(lambda: "no other log node has a copy" in cluster.read_log("log-0"), "the refusal", 20)
    assert segment_path.read_bytes() == content

    cluster.kill_node("log-0")
    segment_path.write_bytes(intact_content)
    cluster.start()
    assert cluster.query("SELECT count(*) FROM orders") == [(20,)]
