"""The CONNECTION LIMIT of a role must count its sessions on all compute nodes."""

import pytest

from harness import Cluster, wire

XFAIL_REASON = "security: The CONNECTION LIMIT of a role or database applies to each compute node separately."


def get_second_login_error(cluster: Cluster, second_node_index: int) -> str | None:
    cluster.query("CREATE ROLE guest LOGIN PASSWORD 'guest' CONNECTION LIMIT 1")
    urls = [cluster.get_postgres_url(index) + "?user=guest&password=guest" for index in (0, second_node_index)]
    with wire.WireClient(urls[0]) as first, wire.WireClient(urls[1]) as second:
        assert b"E" not in dict(first.log_in())
        return wire.parse_error(dict(second.log_in()).get(b"E", b"")).get("C")


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_login_on_another_node_is_refused(cluster: Cluster):
    assert get_second_login_error(cluster, 1) == "53300"


def test_login_on_the_same_node_is_refused_control(cluster: Cluster):
    assert get_second_login_error(cluster, 0) == "53300"
