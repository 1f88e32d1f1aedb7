"""A batch can run other statements before it binds the unnamed statement of an earlier batch."""

from harness import Cluster
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query, parse_error


def build_call(statement: str, *values: str) -> bytes:
    return build_bind(statement, *values) + build_execute()


def run_batch(client: WireClient, messages: bytes) -> list[str]:
    """Returns the command tags and SQLSTATEs."""
    replies = client.exchange_messages(messages)
    return [body[:-1].decode() if tag == b"C" else parse_error(body)["C"] for tag, body in replies if tag in b"CE"]


def test_rollback_before_bind(cluster: Cluster) -> None:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        run_batch(client, build_query("CREATE TABLE items (id int PRIMARY KEY)"))
        run_batch(client, build_parse("undo", "ROLLBACK TO first") + SYNC)
        run_batch(client, build_query("BEGIN; SAVEPOINT first"))
        run_batch(client, build_parse("", "INSERT INTO items VALUES ($1)") + build_call("", "1") + SYNC)
        assert run_batch(client, build_call("", "1") + SYNC) == ["23505"]
        assert run_batch(client, build_call("undo") + build_call("", "2") + SYNC) == ["ROLLBACK", "INSERT 0 1"]


def test_isolation_level_before_bind(cluster: Cluster) -> None:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        run_batch(client, build_parse("begin", "BEGIN ISOLATION LEVEL REPEATABLE READ") + SYNC)
        run_batch(client, build_parse("", "SELECT 1 / $1::int") + build_call("", "1") + SYNC)
        assert run_batch(client, build_call("", "0") + SYNC) == ["22012"]
        assert run_batch(client, build_call("begin") + build_call("", "1") + SYNC) == ["BEGIN", "SELECT 1"]
