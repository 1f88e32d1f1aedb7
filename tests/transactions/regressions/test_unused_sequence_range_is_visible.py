"""Other sessions must not observe the CACHE 1 values that a statement has reserved and will return unused."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from harness import Cluster
from harness.sessions import Session, get_summary, open_sessions


@contextmanager
def block_bulk_insert(loader: Session, holder: Session, sequence_options: str = "") -> Iterator[None]:
    """Blocks a five-row INSERT of `loader` after its first `nextval`. On exit, its second row violates a CHECK."""
    loader.run_checked(
        f"""CREATE SEQUENCE order_ids {sequence_options};
        CREATE TABLE orders (id bigint DEFAULT nextval('order_ids'), total int CHECK (total > 0));
        CREATE FUNCTION acquire_lock() RETURNS int LANGUAGE sql AS 'SELECT 0 FROM pg_advisory_xact_lock(1)'"""
    )
    holder.run_checked("BEGIN; SELECT pg_advisory_xact_lock(1)")
    future = loader.start_blocked("INSERT INTO orders (total) VALUES (1), (acquire_lock()), (1), (1), (1)")
    yield
    holder.run_checked("COMMIT")
    assert get_summary(future) == "23514"


def test_next_value_exceeds_earlier_last_value(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (loader, holder):
        with block_bulk_insert(loader, holder):
            last_value = int(holder.run("SELECT last_value FROM order_ids"))
        assert int(holder.run("SELECT nextval('order_ids')")) > last_value


@pytest.mark.parametrize("sequence_options", ["MAXVALUE 5", "MAXVALUE 5 CYCLE"])
def test_unused_values_do_not_exhaust_sequence(shared_cluster: Cluster, sequence_options: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (loader, holder):
        with block_bulk_insert(loader, holder, sequence_options):
            summary = holder.run("SELECT nextval('order_ids')")
        assert summary == "2"
