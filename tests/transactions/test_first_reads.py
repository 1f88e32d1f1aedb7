"""A statement's first read travels with the request for its position, and still sees every acknowledged write."""

import uuid
from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.engines import Row

Connections = list[psycopg.Connection[Row]]
ROW_COUNT = 2000
ROUND_COUNT = 10
SCHEMA = f"""
    CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, label int, value int, padding text);
    CREATE INDEX ON items (label);
    CREATE TABLE others (id serial PRIMARY KEY);
    INSERT INTO items SELECT 2 * n, 2 * n, 2 * n, 0 FROM generate_series(1, {ROW_COUNT}) AS n;
    ANALYZE items"""
# Each with the parity of the key that it writes, and the rows with that key afterwards. Even keys exist.
WRITES = {
    "insert": ("INSERT INTO items VALUES (%(key)s, %(key)s, %(key)s, 1)", 1, [(1,)]),
    "update": ("UPDATE items SET value = 1 WHERE id = %(key)s", 0, [(1,)]),
    "update-beyond-cache": ("UPDATE items SET value = 1, padding = repeat('x', 9000) WHERE id = %(key)s", 0, [(1,)]),
    "delete": ("DELETE FROM items WHERE id = %(key)s", 0, []),
}
CONDITIONS = (
    "id = %(key)s",
    "id IN (%(key)s, -1)",
    "code = %(key)s",
    "label = %(key)s",
    "id >= %(key)s AND id < %(key)s + 1",
)


@pytest.fixture(scope="module")
def connections(shared_cluster: Cluster) -> Iterator[Connections]:
    with shared_cluster.connect_postgres(0) as writer, shared_cluster.connect_postgres(1) as reader:
        writer.execute(SCHEMA)
        reader.execute("SET enable_seqscan = off")
        yield [writer, reader]


def count_uses(cluster: Cluster, reader: psycopg.Connection[Row], sql: str, keys: range, path: str) -> list[float]:
    """Returns the number of requests of pooled backends, and of uses of the fast path, while `sql` ran for each key."""
    names = ["waterline_client_pooled_requests_total", f'waterline_client_fast_paths_total{{path="{path}"}}']
    old_metrics = cluster.get_metrics("compute-1")
    for key in keys:
        reader.execute(sql.format(key=key).encode(), {"key": key} if "%" in sql else None)
    new_metrics = cluster.get_metrics("compute-1")
    return [new_metrics.get(name, 0) - old_metrics.get(name, 0) for name in names]


@pytest.mark.parametrize("name", WRITES)
def test_first_read_sees_the_write_acknowledged_on_another_node(connections: Connections, name: str) -> None:
    (writer, reader), (write, parity, expected) = connections, WRITES[name]
    key = 2 * list(WRITES).index(name) * ROUND_COUNT * len(CONDITIONS) + parity
    for condition in CONDITIONS * ROUND_COUNT:
        key += 2
        # The reader's last known write is then of another table, so it reads a range before it has its position.
        for _ in range(2):
            writer.execute("INSERT INTO others DEFAULT VALUES")
            reader.execute("SELECT waterline.current_lsn()")
        writer.execute(write, {"key": key})
        actual = reader.execute(f"SELECT value FROM items WHERE {condition}", {"key": key}).fetchall()
        assert actual == expected, condition


@pytest.mark.parametrize("condition", ["id = %(key)s", "id = -%(key)s", "id BETWEEN %(key)s AND %(key)s + 9"])
def test_uncached_read_takes_one_request(shared_cluster: Cluster, connections: Connections, condition: str) -> None:
    keys = iter(range(2 * ROW_COUNT, ROW_COUNT, -2))

    def has_read_with_one_request() -> bool:
        key = next(keys)
        # The gateway has no prediction for a statement that it has not seen.
        sql = f"SELECT value AS value_{key} FROM items WHERE {condition}"
        return count_uses(shared_cluster, connections[1], sql, range(key, key + 1), "read_with_position") == [1, 1]

    # A fold can add a request.
    wait_until(has_read_with_one_request)


@pytest.mark.parametrize("placeholder", ["%(key)t", "%(key)b", "{key}"])
def test_predicted_read_takes_no_request(shared_cluster: Cluster, connections: Connections, placeholder: str) -> None:
    table = f"predicted_{uuid.uuid4().hex}"
    connections[0].execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
    connections[0].execute(f"INSERT INTO {table} SELECT generate_series(1, {ROW_COUNT})")
    # The expression needs a backend.
    sql, read_count = f"SELECT id + 0 FROM {table} WHERE id = {placeholder}", 100
    first_keys = iter(range(1, ROW_COUNT, read_count))

    def has_read_without_request() -> bool:
        key = next(first_keys)
        keys = range(key, key + read_count)
        request_count, use_count = count_uses(shared_cluster, connections[1], sql, keys, "prefetch")
        # Without the fast path, each read adds at least one request.
        return use_count == read_count and request_count < read_count / 2

    wait_until(has_read_without_request)


def test_underestimated_range_continues_at_its_snapshot(connections: Connections) -> None:
    writer, reader = connections
    writer.execute("CREATE TABLE growing (id int PRIMARY KEY) WITH (autovacuum_enabled = off)")
    writer.execute("INSERT INTO growing VALUES (1), (2); ANALYZE growing")
    writer.execute("INSERT INTO growing SELECT generate_series(3, 30000)")
    for order in ("ASC", "DESC"):
        actual = reader.execute(f"SELECT id FROM growing WHERE id > 0 ORDER BY id {order}").fetchall()
        assert actual == sorted(((number,) for number in range(1, 30001)), reverse=order == "DESC")


def test_reads_continue_while_any_log_follower_is_paused(cluster: Cluster) -> None:
    with cluster.connect_postgres(0) as writer, cluster.connect_postgres(1) as reader:
        writer.execute("CREATE TABLE counter (id int PRIMARY KEY, value int); INSERT INTO counter VALUES (1, 0)")
        for follower in set(cluster.get_node_names("log")) - {cluster.get_leader()}:
            cluster.pause_node(follower)
            for _ in range(ROUND_COUNT):
                expected = writer.execute("UPDATE counter SET value = value + 1 RETURNING value").fetchall()
                assert reader.execute("SELECT value FROM counter WHERE id = 1").fetchall() == expected
            cluster.resume_node(follower)
