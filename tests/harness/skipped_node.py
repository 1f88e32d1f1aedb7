"""Schema changes that a paused compute node misses."""

import uuid
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg

from harness.cluster import Cluster
from harness.polling import wait_until
from harness.sessions import Session


@contextmanager
def pause_second_node(cluster: Cluster) -> Iterator[None]:
    """Pauses compute-1 during the block, and then waits until it has applied the block's schema changes."""
    marker = f"marker_{uuid.uuid4().hex}"
    cluster.pause_node("compute-1")
    try:
        yield
    finally:
        cluster.resume_node("compute-1")
    # A node commits DDL only after it has applied all earlier entries.
    wait_until(
        lambda: cluster.query(f"CREATE SCHEMA IF NOT EXISTS {marker}", compute_index=1) == [],
        "the catalog replay on compute-1",
        ignored_errors=(psycopg.OperationalError,),
    )


def run_unless_terminated(session: Session, sql: str) -> str:
    """Like `Session.run`, but returns 57P01 if the server has terminated `session`."""
    try:
        return session.run(sql)
    except psycopg.errors.AdminShutdown:
        return "57P01"
