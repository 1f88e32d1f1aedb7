"""A price that changes from 10 to 11 while a statement waits, which shows the snapshot of that statement."""

from harness.cluster import Cluster
from harness.sessions import get_summary, open_sessions

PRICE = "(SELECT amount FROM prices WHERE id = 1)"
SCHEMA = f"""
    CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10);
    CREATE TABLE charges (id int PRIMARY KEY, code int UNIQUE, amount int); INSERT INTO charges VALUES (1, 1), (2, 2);
    CREATE FUNCTION get_stable_price() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN {PRICE}; END $$;
    CREATE FUNCTION get_volatile_price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN {PRICE}; END $$;
    CREATE FUNCTION run_sql(sql text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; RETURN 0; END $$"""


def run_during_price_change(cluster: Cluster, lock_sql: str, setup_sql: str, statement: str) -> str:
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(SCHEMA)
        holder.run_checked(lock_sql)
        waiter.run_checked(setup_sql)
        future = waiter.start_blocked(statement)
        holder.run_checked("UPDATE prices SET amount = 11; COMMIT")
        return get_summary(future)
