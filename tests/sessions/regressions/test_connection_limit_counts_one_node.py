"""The CONNECTION LIMIT of a role must count its sessions on all compute nodes."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import Cluster, wait_until, wire


def get_second_login_error(cluster: Cluster, second_node_index: int) -> str | None:
    cluster.query("CREATE ROLE guest LOGIN PASSWORD 'guest' CONNECTION LIMIT 1")
    urls = [cluster.get_postgres_url(index) + "?user=guest&password=guest" for index in (0, second_node_index)]
    with wire.WireClient(urls[0]) as first, wire.WireClient(urls[1]) as second:
        assert b"E" not in dict(first.log_in())
        return wire.parse_error(dict(second.log_in()).get(b"E", b"")).get("C")


def test_login_on_another_node_is_refused(cluster: Cluster):
    assert get_second_login_error(cluster, 1) == "53300"


def test_login_on_the_same_node_is_refused_control(cluster: Cluster):
    assert get_second_login_error(cluster, 0) == "53300"


def log_in(stack: ExitStack, cluster: Cluster, node_index: int) -> str | None:
    """Returns the SQLSTATE of a refusal. A session stays open until the end of `stack`."""
    url = cluster.get_postgres_url(node_index, database="shop") + "?user=guest&password=guest"
    return wire.parse_error(dict(stack.enter_context(wire.WireClient(url)).log_in()).get(b"E", b"")).get("C")


def create_database(cluster: Cluster, connection_limit: int) -> None:
    cluster.query("CREATE ROLE guest LOGIN PASSWORD 'guest'")
    cluster.query(f"CREATE DATABASE shop CONNECTION LIMIT {connection_limit}")


def test_new_limit_counts_open_sessions(cluster: Cluster):
    create_database(cluster, -1)
    with ExitStack() as stack:
        assert log_in(stack, cluster, 0) is None
        cluster.query("ALTER DATABASE shop CONNECTION LIMIT 2")
        assert [log_in(stack, cluster, index) for index in (1, 1, 0)] == [None, "53300", "53300"]
    with ExitStack() as stack:
        wait_until(lambda: log_in(stack, cluster, 1) is None, "a free connection")


def test_concurrent_logins_fill_the_limit(cluster: Cluster):
    create_database(cluster, 5)
    with ExitStack() as stack, ThreadPoolExecutor(12) as executor:
        results = list(executor.map(lambda index: log_in(stack, cluster, index % 2), range(12)))
    assert results.count(None) == 5


def test_login_does_not_need_the_other_node(cluster: Cluster):
    create_database(cluster, 5)
    cluster.kill_node("compute-1")
    with ExitStack() as stack:
        assert log_in(stack, cluster, 0) is None
