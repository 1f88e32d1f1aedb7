"""A transaction must not keep the locks of rows that its statement locked ahead and never reached."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

JOB_COUNT = 1000
SCHEMA = f"""
    DROP TABLE IF EXISTS jobs, items;
    CREATE TABLE jobs (id int PRIMARY KEY, priority int);
    CREATE TABLE items (id int PRIMARY KEY, is_due boolean);
    INSERT INTO jobs SELECT n, n FROM generate_series(1, {JOB_COUNT}) AS n;
    INSERT INTO items SELECT generate_series(1, 20000), false;
    ANALYZE jobs, items"""
SKIP_TRIGGER = """
    CREATE OR REPLACE FUNCTION skip_job() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN IF NEW.priority > 1 THEN NEW := NULL; END IF; RETURN NEW; END';
    CREATE TRIGGER skip_job BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION skip_job()"""
UPDATE_ITEMS = "UPDATE items SET is_due = true"
# In PostgreSQL each of these transactions locks exactly one job.
CASES = {
    "exists": [f"{UPDATE_ITEMS} WHERE EXISTS (SELECT FROM jobs FOR UPDATE SKIP LOCKED)"],
    "outer_limit": [
        "WITH batch AS (SELECT id FROM jobs ORDER BY id LIMIT 100 FOR UPDATE SKIP LOCKED) SELECT * FROM batch LIMIT 1",
        UPDATE_ITEMS,
    ],
    "outer_limit_in_nested_statement": [
        f"""CREATE OR REPLACE FUNCTION take_job() RETURNS void LANGUAGE sql AS $$
            WITH batch AS (SELECT id FROM jobs ORDER BY id LIMIT 100 FOR UPDATE SKIP LOCKED) TABLE batch LIMIT 1;
            {UPDATE_ITEMS} $$""",
        "SELECT take_job()",
    ],
    "skipping_trigger": [
        "INSERT INTO jobs SELECT n, n FROM generate_series(1, 100) AS n ON CONFLICT (id) DO UPDATE SET priority = 0",
        UPDATE_ITEMS,
    ],
}
COUNT_FREE_JOBS = "SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) AS free_jobs"


def count_free_jobs(url: str, name: str) -> int:
    with psycopg.connect(url, autocommit=True) as holder, psycopg.connect(url, autocommit=True) as worker:
        holder.execute(f"{SCHEMA}; {SKIP_TRIGGER}".encode())
        with holder.transaction():
            for statement in CASES[name]:
                holder.execute(statement.encode())
            return worker.execute(COUNT_FREE_JOBS).fetchall()[0][0]


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("name", CASES)
def test_other_jobs_are_free(shared_cluster: Cluster, name: str) -> None:
    assert count_free_jobs(shared_cluster.get_postgres_url(), name) == JOB_COUNT - 1


@pytest.mark.parametrize("name", CASES)
def test_stock_postgres_control(stock_url: str, name: str) -> None:
    assert count_free_jobs(stock_url, name) == JOB_COUNT - 1
