"""Sends and receives notifications at the level of PostgreSQL's protocol."""

from harness.wire import Message, WireClient, build_query, parse_error


def connect_client(url: str, sql: str = "") -> WireClient:
    client = WireClient(url)
    client.log_in()
    run_checked(client, sql)
    return client


def parse_notification(body: bytes) -> str:
    """Returns `CHANNEL:PAYLOAD`."""
    return body[4:-1].replace(b"\0", b":").decode(errors="backslashreplace")


def list_notifications(messages: list[Message]) -> list[str]:
    assert not [parse_error(body) for tag, body in messages if tag == b"E"]
    return [parse_notification(body) for tag, body in messages if tag == b"A"]


def run_checked(client: WireClient, sql: str) -> list[str]:
    """Returns the notifications that precede the ReadyForQuery of `sql`."""
    return list_notifications(client.exchange_messages(build_query(sql)))


def read_notification(client: WireClient) -> str:
    """Waits for the next notification without sending anything."""
    [notification] = list_notifications(client.read_until(b"A"))
    return notification
