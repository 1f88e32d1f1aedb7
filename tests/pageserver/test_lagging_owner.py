"""P3 for statements that get their rows from a lock owner, which has not applied an acknowledged commit yet."""

import itertools
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

from harness import Cluster
from harness.engines import Row
from harness.network import create_network

# Shorter than the failure detector's timeout, so that the owners keep their shards.
PARTITION_SECONDS = 0.8
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, value int, code int UNIQUE, label int);
    CREATE INDEX ON items (label);
    INSERT INTO items VALUES (1, 0, 1, 1);
    CREATE TABLE keyless (id int, value int)"""
UPDATE = "UPDATE items SET value = 1 WHERE id = 1"
INSERT = "INSERT INTO items VALUES (2, 1, 2, 2)"
DELETE = "DELETE FROM items WHERE id = 1"
# (write, later statement on another node, its rows)
CASES = [
    *(
        (UPDATE, f"SELECT value FROM items WHERE {column} = 1 FOR {mode} {policy}", [(1,)])
        for column in ("id", "code", "label")
        for mode in ("KEY SHARE", "SHARE")
        for policy in ("", "NOWAIT", "SKIP LOCKED")
    ),
    (UPDATE, "INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET label = 0 RETURNING value", [(1,)]),
    (UPDATE, "DELETE FROM items WHERE id = 1 RETURNING value", [(1,)]),
    (INSERT, "SELECT id FROM items WHERE id = 2 FOR KEY SHARE", [(2,)]),
    (INSERT, "UPDATE items SET label = 0 WHERE id = 2 RETURNING value", [(1,)]),
    (DELETE, "SELECT id FROM items WHERE id = 1 FOR KEY SHARE", []),
    (DELETE, "INSERT INTO items VALUES (1, 7, 1) ON CONFLICT DO NOTHING RETURNING value", [(7,)]),
    ("UPDATE items SET code = 5 WHERE id = 1", "SELECT code FROM items WHERE id = 1 FOR KEY SHARE", [(5,)]),
    ("INSERT INTO keyless VALUES (2, 1)", "UPDATE keyless SET id = 3 WHERE id = 2 RETURNING value", [(1,)]),
]


def test_locking_statements_see_a_commit_that_the_owner_has_not_applied(start_cluster) -> None:
    cluster: Cluster = start_cluster(page_servers=2)
    with create_network(cluster) as network, ExitStack() as stack, ThreadPoolExecutor(len(CASES)) as executor:
        connections = []
        for index in range(len(CASES)):
            options = f"-c search_path=case_{index}"
            writer, reader = (stack.enter_context(cluster.connect_postgres(node, options=options)) for node in (0, 1))
            writer.execute(f"CREATE SCHEMA case_{index}; {SCHEMA}")
            reader.execute("SELECT FROM items WHERE id = 0")
            connections.append((writer, reader))
        for (writer, _), (write, _, _) in zip(connections, CASES, strict=True):
            writer.execute(f"BEGIN; {write}")

        def commit_and_read(index: int) -> list[Row]:
            writer, reader = connections[index]
            writer.execute("COMMIT")
            return reader.execute(CASES[index][1]).fetchall()

        network.set_blocked_links(itertools.product(*map(cluster.get_node_names, ("log", "pageserver"))))
        futures = [executor.submit(commit_and_read, index) for index in range(len(CASES))]
        wait(futures, PARTITION_SECONDS)
        network.heal()
        assert [(*case[:2], future.result()) for case, future in zip(CASES, futures, strict=True)] == CASES
