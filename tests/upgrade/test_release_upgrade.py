"""A real build of release b3081022 is upgraded node by node under load, rolled back, upgraded again and finalized.

`WATERLINE_OLD_BINARY` names the `waterline` of that release. The checks use only what the clients sent and received.
"""

import itertools
import random
import re
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import psycopg
import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.paths import WATERLINE_BINARY
from upgrade.releases import OLD_BINARY, REQUIRES_OLD_BINARY

TIMEOUT_SECONDS = 120
COLD_ORDER_COUNT = 2000
WRITER_COUNT = 4
SETTINGS = {"settings.fold_interval_ms": 500}
OPTIONS = {"transcoders": 2, "metadata_services": 2}
ROLES = ["log", "pageserver", "transcoder", "metadata", "compactor", "query", "compute", "object-store"]
# These SQLSTATEs promise that the transaction has not committed (DU9).
ABORT_SQLSTATES = {"40001", "40P01", "57014", "53100", "58000", "58030", "72000"}
SHUTDOWN_SQLSTATES = {None, "57P01", "57P03", "57P05", "08006", "08007"}
SCHEMA = f"""
    CREATE TABLE orders (id bigint PRIMARY KEY, number serial UNIQUE, refunded int NOT NULL DEFAULT 0, tags text[]);
    CREATE INDEX ON orders (refunded);
    CREATE INDEX ON orders USING gin (tags);
    CREATE TABLE refunds (id bigint PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders);
    CREATE TABLE events (label text, source regclass);
    CREATE PUBLICATION events FOR TABLE events;
    INSERT INTO orders (id) SELECT generate_series(1, {COLD_ORDER_COUNT})
"""
BALANCE_QUERY = "SELECT (SELECT sum(refunded) FROM orders)::bigint, (SELECT count(*) FROM refunds)"
PEEK_QUERY = """SELECT lsn::text, data FROM pg_logical_slot_peek_binary_changes(
    'events', NULL, 2000, 'proto_version', '1', 'publication_names', 'events')"""

pytestmark = REQUIRES_OLD_BINARY
Connection = psycopg.Connection


class Workload:
    """Runs the clients, and records each transaction's outcome by its id."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.ids = itertools.count(1_000_000)
        self.outcomes: dict[int, str] = {}
        self.kinds: dict[int, str] = {}
        self.writer_ids: dict[int, list[int]] = defaultdict(list)
        self.schema_steps: dict[int, list[str]] = {}
        self.listener_sessions: list[list[tuple[int, int]]] = []
        self.feed_ids: dict[str, int] = {}
        self.violations: list[str] = []
        self.error_counts: Counter[tuple[str, str | None]] = Counter()
        self.success_counts: Counter[str] = Counter()

    def run_client(self, name: str, node_index: int, run_step: Callable[[Connection, int], None]) -> None:
        """Repeats `run_step`, and changes to the other compute node after a lost connection."""
        home_index = node_index
        while not self.stop_event.is_set():
            try:
                with self.cluster.connect_postgres(node_index, connect_timeout=10) as connection:
                    for _ in range(50):
                        if not self.stop_event.wait(0.02):
                            run_step(connection, node_index)
                            self.success_counts[name] += 1
                node_index = home_index
            except psycopg.Error as error:
                self.error_counts[name, error.sqlstate] += 1
                if error.sqlstate not in ABORT_SQLSTATES | SHUTDOWN_SQLSTATES | {"55006"}:
                    self.violations.append(f"{name} on compute-{node_index}: {error.sqlstate} {error}")
                node_index = 1 - node_index
                self.stop_event.wait(0.1)
            except Exception as error:
                self.violations.append(f"{name} on compute-{node_index}: {error!r}")

    def write_transaction(self, writer_index: int, connection: Connection) -> None:
        id = next(self.ids)
        self.kinds[id], self.outcomes[id] = random.choice(["orders", "refunds"]), "aborted"
        self.writer_ids[writer_index].append(id)
        connection.execute("BEGIN")
        if self.kinds[id] == "orders":
            connection.execute("INSERT INTO orders (id, tags) VALUES (%s, %s)", [id, [f"tag{id % 7}"]])
        else:
            order_id = random.randint(1, COLD_ORDER_COUNT)
            connection.execute("UPDATE orders SET refunded = refunded + 1 WHERE id = %s", [order_id])
            connection.execute("INSERT INTO refunds VALUES (%s, %s)", [id, order_id])
        connection.execute("INSERT INTO events VALUES (%s, %s::regclass)", [f"<{id}>", self.kinds[id]])
        connection.execute("SELECT pg_notify('events', %s)", [f"{writer_index} {id}"])
        if id % 10 == 0:
            connection.execute("ROLLBACK")
            return
        self.outcomes[id] = "unknown"
        try:
            assert connection.execute("COMMIT").statusmessage == "COMMIT"
        except psycopg.Error as error:
            self.outcomes[id] = "aborted" if error.sqlstate in ABORT_SQLSTATES else "unknown"
            raise
        self.outcomes[id] = "committed"

    def change_schema(self, connection: Connection, node_index: int) -> None:
        id = next(self.ids)
        steps = self.schema_steps[id] = []
        statements = {
            "create": f"CREATE TABLE t{id} AS SELECT generate_series(1, 20) AS id",
            "column": f"ALTER TABLE t{id} ADD COLUMN note int DEFAULT 7",
            "index": f"CREATE UNIQUE INDEX CONCURRENTLY i{id} ON t{id} (id)",
            "analyze": f"ANALYZE t{id}",
            "comment": f"COMMENT ON TABLE orders IS '{id}'",
        }
        for step, statement in statements.items():
            connection.execute(statement)
            steps.append(step)
        with suppress(psycopg.OperationalError), self.cluster.connect_postgres(1 - node_index) as other:
            assert other.execute(f"SELECT count(*), sum(note) FROM t{id}").fetchall() == [(20, 140)]
        self.stop_event.wait(1)

    def listen_for_events(self, connection: Connection, _: int) -> None:
        if not connection.execute("SELECT pg_listening_channels()").fetchall():
            connection.execute("LISTEN events")
            received: list[tuple[int, int]] = []
            self.listener_sessions.append(received)
            connection.add_notify_handler(lambda event: received.append(tuple(map(int, event.payload.split()))))
        self.stop_event.wait(0.3)

    def read_feed(self, connection: Connection, _: int = 0) -> int:
        rows = connection.execute(PEEK_QUERY).fetchall()
        for lsn, data in rows:
            if data[:1] == b"I":
                match = re.search(rb"<(\d+)>t....(?:public\.)?(\w+)$", data, re.DOTALL)
                assert match and match[2].decode() == self.kinds[int(match[1])], data
                assert self.feed_ids.setdefault(lsn, int(match[1])) == int(match[1]), lsn
        if rows:
            connection.execute("SELECT pg_replication_slot_advance('events', %s)", [rows[-1][0]])
        self.stop_event.wait(0.2)
        return len(rows)

    def check_balance(self, connection: Connection, _: int) -> None:
        committed_count = sum(
            outcome == "committed" and self.kinds[id] == "refunds" for id, outcome in self.outcomes.copy().items()
        )
        connection.execute(f"SET waterline.offload_min_rows = {random.choice([0, 1_000_000])}")
        [(refunded_count, refund_count)] = connection.execute(BALANCE_QUERY).fetchall()
        assert refunded_count == refund_count >= committed_count, (refunded_count, refund_count, committed_count)
        self.stop_event.wait(0.2)

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        clients = [("ddl", 0, self.change_schema), ("feed", 1, self.read_feed), ("reader", 1, self.check_balance)]
        clients += [("listener", 0, self.listen_for_events)]
        for index in range(WRITER_COUNT):
            write = lambda connection, _, index=index: self.write_transaction(index, connection)  # noqa: E731
            clients.append((f"writer-{index}", index % 2, write))
        self.client_names = [name for name, _, _ in clients]
        threads = [threading.Thread(target=self.run_client, args=client, daemon=True) for client in clients]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self.stop_event.set()
            for thread in threads:
                thread.join(TIMEOUT_SECONDS)
        assert not any(thread.is_alive() for thread in threads)

    def wait_for_progress(self) -> None:
        """Waits until every client has completed a further step."""
        counts = self.success_counts.copy()
        list_stalled = lambda: [name for name in self.client_names if self.success_counts[name] <= counts[name]]  # noqa: E731
        with suppress(TimeoutError):
            wait_until(lambda: self.violations or not list_stalled(), "progress", TIMEOUT_SECONDS)
        assert (self.violations, list_stalled()) == ([], []), self.error_counts

    def check_record(self) -> None:
        assert self.violations == []
        self.cluster.tier(evict=True)
        query = f"SELECT id FROM orders WHERE id > {COLD_ORDER_COUNT} UNION ALL SELECT id FROM refunds ORDER BY 1"
        stored_ids = [id for (id,) in self.cluster.query(query)]
        stored_set = set(stored_ids)
        assert [id for id, outcome in self.outcomes.items() if outcome == "committed" and id not in stored_set] == []
        assert [id for id in stored_ids if self.outcomes[id] == "aborted"] == []
        for engine, node_index in [*((engine, 0) for engine in ENGINES), ("postgres", 1)]:
            assert [id for (id,) in self.cluster.query(query, engine, node_index)] == stored_ids, engine
            labels = self.cluster.query("SELECT label FROM events", engine, node_index)
            assert sorted(int(label[1:-1]) for (label,) in labels) == stored_ids, engine
            [(refunded_count, refund_count)] = self.cluster.query(BALANCE_QUERY, engine, node_index)
            assert refunded_count == refund_count, engine
        with self.cluster.connect_postgres() as connection:
            while self.read_feed(connection):
                pass
        assert sorted(self.feed_ids.values()) == stored_ids
        for received, writer_index in itertools.product(self.listener_sessions, range(WRITER_COUNT)):
            if ids := [id for index, id in received if index == writer_index]:
                # A commit with an unknown outcome may follow the writer's next one.
                sent_ids = [id for id in self.writer_ids[writer_index] if min(ids) <= id <= max(ids)]
                expected = [id for id in sent_ids if self.outcomes[id] == "committed"]
                assert [id for id in ids if self.outcomes[id] == "committed"] == expected
                assert len(set(ids)) == len(ids) and set(ids) <= stored_set
        for node_index in range(2):
            with self.cluster.connect_postgres(node_index) as connection:
                for id, steps in self.schema_steps.items():
                    if "column" in steps:
                        assert connection.execute(f"SELECT sum(note) FROM t{id}").fetchall() == [(140,)]
                    if "index" in steps:
                        with pytest.raises(psycopg.errors.UniqueViolation):
                            connection.execute(f"INSERT INTO t{id} VALUES (1)")
        self.cluster.run_command("verify")
        print(Counter(self.outcomes.values()), self.success_counts, self.error_counts, sep="\n")


def replace_binary(cluster: Cluster, node_name: str, binary: Path, is_killed: bool) -> None:
    """Stops a node with SIGTERM, as `systemctl restart` does, or with SIGKILL, and starts it from `binary`."""
    if is_killed:
        cluster.kill_node(node_name)
    else:
        psutil.Process(cluster.get_node_status(node_name)["pid"]).terminate()
        wait_until(lambda: cluster.get_node_status(node_name)["state"] == "stopped", f"{node_name} to exit")
    cluster.binary = binary
    cluster.restart_node(node_name)
    cluster.run_command("status", "--wait", TIMEOUT_SECONDS)


def list_node_names(cluster: Cluster, order: str) -> list[str]:
    names = [name for role in ROLES for name in cluster.get_node_names(role)]
    assert sorted(names) == sorted(cluster.get_node_names())
    if order == "by_machine":
        return sorted(names, key=lambda name: name.rsplit("-", 1)[1])
    if order == "shuffled_and_killed":
        return random.Random(1).sample(names, len(names))
    return names if order == "storage_first" else names[::-1]


@pytest.mark.parametrize("order", ["storage_first", "compute_first", "by_machine", "shuffled_and_killed"])
def test_upgrade_rollback_and_finalization_lose_nothing(start_cluster, monkeypatch, order: str) -> None:
    monkeypatch.setattr(Cluster, "binary", OLD_BINARY)
    cluster = start_cluster(SETTINGS, **OPTIONS)
    cluster.query(SCHEMA)
    cluster.query("SELECT pg_create_logical_replication_slot('events', 'pgoutput')")
    cluster.tier(evict=True)
    pinned_lsn = int(cluster.run_command("pin create", "before_upgrade").split()[-1])
    workload, names = Workload(cluster), list_node_names(cluster, order)
    with workload.run_clients():
        workload.wait_for_progress()
        for binary in (WATERLINE_BINARY, OLD_BINARY, WATERLINE_BINARY):
            for name in names:
                replace_binary(cluster, name, binary, is_killed=order == "shuffled_and_killed")
                workload.wait_for_progress()
                if binary == WATERLINE_BINARY and name == names[-2]:
                    with pytest.raises(CommandError, match=f"{names[-1]} supports versions 4 to 5"):
                        cluster.run_command("upgrade finalize")
            assert cluster.run_command("upgrade status").startswith("The cluster has version 5.")
            cluster.run_command("verify")
        assert "from 5 to 6" in cluster.run_command("upgrade finalize")
        workload.wait_for_progress()
        replace_binary(cluster, "compute-0", WATERLINE_BINARY, is_killed=False)
        workload.wait_for_progress()
    workload.check_record()
    assert cluster.query("SELECT count(*), sum(refunded) FROM orders", at_lsn=pinned_lsn) == [(COLD_ORDER_COUNT, 0)]
    cluster.run_command("verify", "--pin", "before_upgrade")
