"""A listener gets every notification despite a fault, or else loses its connection with an error."""

import base64
import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.notifications import connect_client, list_notifications, read_notification, run_checked
from harness.wire import parse_error


def test_log_failover_loses_no_notification(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE jobs (id int PRIMARY KEY)")
    stop_event = Event()

    def send_notifications() -> None:
        with cluster.connect_postgres() as connection:
            for job_id in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                with suppress(psycopg.OperationalError):
                    connection.execute("INSERT INTO jobs VALUES (%s) RETURNING pg_notify('jobs', id::text)", [job_id])
            connection.execute("NOTIFY jobs, 'end'")

    def wait_for_new_job() -> None:
        [(job_count,)] = cluster.query("SELECT count(*) FROM jobs")
        wait_until(lambda: cluster.query("SELECT count(*) FROM jobs") != [(job_count,)], "a new job")

    with connect_client(cluster.get_postgres_url(1), "LISTEN jobs") as listener, ThreadPoolExecutor(2) as executor:
        receiver = executor.submit(lambda: list(iter(lambda: read_notification(listener), "jobs:end")))
        sender = executor.submit(send_notifications)
        try:
            # This stops the leader, and the follower that the listener's node reads from.
            for node_name in cluster.get_node_names("log"):
                wait_for_new_job()
                cluster.kill_node(node_name)
                wait_for_new_job()
                cluster.restart_node(node_name)
                wait_until(cluster.is_healthy, "a healthy cluster")
        finally:
            stop_event.set()
        sender.result()
        assert receiver.result() == [f"jobs:{job_id}" for (job_id,) in cluster.query("SELECT id FROM jobs ORDER BY id")]


def test_slow_listeners_are_disconnected(start_cluster) -> None:
    cluster = start_cluster({"settings.max_notification_queue_mib": 1})
    url, node_name = cluster.get_postgres_url(), cluster.get_node_names("compute")[0]
    sql = "SELECT pg_notify('a', rpad(n::text, 7000)) FROM generate_series({0}, {0} + 99) n"
    with (
        connect_client(url, "LISTEN a") as reader,
        connect_client(url, "LISTEN a") as stalled,
        connect_client(url, "LISTEN a; COMMIT; BEGIN") as in_transaction,
        connect_client(url, "LISTEN b; COMMIT; BEGIN") as other_channel,
    ):
        run_checked(reader, "NOTIFY b")
        sent: list[str] = []
        while cluster.get_metrics(node_name).get("waterline_compute_disconnected_listeners_total", 0) < 2:
            notifications = run_checked(reader, sql.format(len(sent)))
            assert len(notifications) == 100
            sent += notifications
        assert cluster.query("SELECT pg_notification_queue_usage() BETWEEN 1e-9 AND 0.01") == [(True,)]
        assert run_checked(other_channel, "COMMIT") == ["b:"]
        assert run_checked(in_transaction, "COMMIT") == []
        for listener in (stalled, in_transaction):
            *messages, (_, error) = listener.read_until(b"")
            assert list_notifications(messages) == sent[: len(messages)]
            assert [parse_error(error)[field] for field in "SC"] == ["FATAL", "54000"]


def send_random_notifications(cluster: Cluster, mib: int) -> None:
    with cluster.connect_postgres() as connection:
        for _ in range(mib):
            payloads = [base64.b85encode(random.randbytes(4096)).decode() for _ in range(256)]
            connection.execute("SELECT pg_notify('unread', unnest(%s::text[]))", [payloads])


def test_notifications_are_subject_to_backpressure(start_cluster) -> None:
    """The commit is larger than the 70% of the budget that data may take until it is tiered."""
    cluster = start_cluster({"log.disk_budget": "64MiB"}, log_nodes=1, page_servers=1, computes=1)
    sql = "SELECT count(pg_notify('a', rpad(n::text, 7900))) FROM generate_series(1, 6500) n"
    with pytest.raises(psycopg.errors.DiskFull):
        cluster.query(sql)


def test_listener_is_disconnected_after_log_truncation(start_cluster) -> None:
    cluster = start_cluster({"log.disk_budget": "64MiB", "settings.fold_interval_ms": 200}, log_nodes=1, page_servers=1)
    with connect_client(cluster.get_postgres_url(1), "LISTEN a") as listener:
        cluster.pause_node("compute-1")
        for _ in range(10):
            send_random_notifications(cluster, mib=8)
            cluster.wait_for_fold(timeout_seconds=120)
        cluster.resume_node("compute-1")
        [(_, error)] = listener.read_until(b"")
        assert [parse_error(error)[field] for field in "SC"] == ["FATAL", "08006"]
    with connect_client(cluster.get_postgres_url(1), "LISTEN a") as listener:
        cluster.query("NOTIFY a")
        assert read_notification(listener) == "a:"
