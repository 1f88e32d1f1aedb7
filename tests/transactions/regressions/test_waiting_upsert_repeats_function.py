"""A function whose upsert has waited must keep the values that it read before the wait."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10);
    CREATE TABLE charges (id int PRIMARY KEY, amount int);
    CREATE FUNCTION charge_customer(OUT price int) LANGUAGE plpgsql AS $$ BEGIN
        SELECT amount INTO price FROM prices WHERE id = 1;
        INSERT INTO charges VALUES (1, price) ON CONFLICT (id) DO UPDATE SET amount = price;
    END $$"""


def charge_during_price_change(cluster: Cluster, is_speculation_enabled: bool) -> set[tuple[int, int]]:
    """Returns the results and charges, minus the price at the time when `pg_stat_activity` showed the wait."""
    with open_sessions(cluster, 0, 1) as (waiter, holder):
        holder.run_checked(SCHEMA)
        if not is_speculation_enabled:
            waiter.run_checked("SET waterline.enable_speculation = off")
        outcomes = set()
        for price in range(10, 18):
            for _ in range(3):
                waiter.run_checked("SELECT charge_customer()")
            holder.run_checked("BEGIN; SELECT FROM charges WHERE id = 1 FOR UPDATE")
            future = waiter.start_blocked("SELECT charge_customer()")
            holder.run_checked("SELECT pg_sleep(0.3); UPDATE prices SET amount = amount + 1; COMMIT")
            outcomes.add((int(get_summary(future)) - price, int(holder.run("SELECT amount FROM charges")) - price))
        return outcomes


def test_upsert_keeps_earlier_read(shared_cluster: Cluster) -> None:
    assert charge_during_price_change(shared_cluster, is_speculation_enabled=True) == {(0, 0)}


def test_upsert_keeps_earlier_read_control(shared_cluster: Cluster) -> None:
    assert charge_during_price_change(shared_cluster, is_speculation_enabled=False) == {(0, 0)}
