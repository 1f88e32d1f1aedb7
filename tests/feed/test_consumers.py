"""A stock subscriber and pg_recvlogical must get every change while a node of each role is killed."""

import random
import re
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.change_feed import create_subscription, format_failover_conninfo
from harness.cluster import run_process
from harness.history import repeat_in_background
from harness.stock_postgres import run_stock_postgres

SCHEMA = """CREATE TABLE accounts (id int PRIMARY KEY, balance int, rank int UNIQUE);
    CREATE TABLE transfers (label text)"""
# The two accounts swap their unique ranks, which a subscriber can apply only in the original order.
TRANSFER = """CREATE PROCEDURE transfer(a int, b int, row_count int) LANGUAGE plpgsql AS $$
    DECLARE rank_a int; rank_b int;
    BEGIN
        UPDATE accounts SET balance = balance - 1, rank = NULL WHERE id = a RETURNING old.rank INTO rank_a;
        UPDATE accounts SET balance = balance + 1, rank = rank_a WHERE id = b RETURNING old.rank INTO rank_b;
        UPDATE accounts SET rank = rank_b WHERE id = a;
        INSERT INTO transfers SELECT rpad('<' || gen_random_uuid() || '>', 2000) FROM generate_series(1, row_count);
    END $$"""
CHECKSUMS = """SELECT (SELECT sum(hashtext(accounts::text)) FROM accounts), count(*), sum(hashtext(label))
    FROM transfers"""


def test_consumers_converge_across_a_kill_of_each_role(start_cluster, tmp_path: Path) -> None:
    cluster: Cluster = start_cluster({"settings.session_timeout_ms": 2000}, computes=2, page_servers=2)
    conninfo, output_path = format_failover_conninfo(cluster), tmp_path / "messages"
    cluster.query(f"{SCHEMA}; {TRANSFER}; INSERT INTO accounts SELECT i, 0, i FROM generate_series(0, 999) i")
    cluster.query("CREATE PUBLICATION bank FOR ALL TABLES")
    receiver = [str(POSTGRES_BIN_DIRECTORY / "pg_recvlogical"), f"--dbname={conninfo}", "--slot=receiver"]
    run_process(*receiver, "--create-slot", "--plugin=pgoutput")
    receiver += ["--start", f"--file={output_path}", "-F1", "-s1", "-oproto_version=1", "-opublication_names=bank"]

    def run_transfers() -> None:
        with suppress(psycopg.OperationalError), psycopg.connect(conninfo, autocommit=True) as connection:
            # 300 rows are logged as intents.
            for row_count in random.choices([1, 300], [200, 1], k=5):
                connection.execute("CALL transfer(%s, %s, %s)", [*sorted(random.sample(range(1000), 2)), row_count])

    def wait_for_consumers(*slots: str) -> None:
        with psycopg.connect(conninfo, autocommit=True) as connection:
            [(position,)] = connection.execute("SELECT pg_current_wal_lsn()")
            query = "SELECT FROM pg_replication_slots WHERE slot_name = ANY (%s) AND confirmed_flush_lsn >= %s"
            wait_until(lambda: connection.execute(query, [list(slots), position]).rowcount == len(slots), str(slots))

    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(receiver))
        stack.callback(process.kill)
        stock_url = stack.enter_context(run_stock_postgres("wal_retrieve_retry_interval=200ms"))
        subscriber = stack.enter_context(psycopg.connect(stock_url, autocommit=True))
        subscriber.execute(SCHEMA)
        with repeat_in_background(run_transfers), repeat_in_background(run_transfers):
            create_subscription(cluster, subscriber, "bank")
            for role in ["compute", "log", "pageserver", "transcoder", "metadata"]:
                name = cluster.get_leader(role) or cluster.get_node_names(role)[0]
                cluster.kill_node(name)
                run_transfers()
                wait_for_consumers("bank")
                cluster.restart_node(name)
        wait_for_consumers("bank", "receiver")
        assert subscriber.execute(CHECKSUMS).fetchall() == cluster.query(CHECKSUMS)
        labels = {label.encode() for (label,) in cluster.query("SELECT trim(label) FROM transfers")}
        assert len(labels) > 20
        assert set(re.findall(rb"<[-0-9a-f]{36}>", output_path.read_bytes())) == labels
        subscriber.execute("DROP SUBSCRIPTION bank")
        assert cluster.query("SELECT slot_name FROM pg_replication_slots") == [("receiver",)]
