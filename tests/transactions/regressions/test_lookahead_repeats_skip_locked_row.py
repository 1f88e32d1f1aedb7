"""A correlated subquery with FOR UPDATE SKIP LOCKED must skip the rows that its own statement has already updated."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP TABLE IF EXISTS jobs, workers;
    CREATE TABLE jobs (id int PRIMARY KEY, queue text, worker_id int);
    CREATE TABLE workers (id int PRIMARY KEY, queue text);
    INSERT INTO jobs SELECT id, 'mail' FROM generate_series(1, 1000) AS id;
    INSERT INTO workers SELECT id, 'mail' FROM generate_series(1, 3) AS id;
    ANALYZE jobs, workers"""
ASSIGN_JOBS = """
    UPDATE jobs SET worker_id = workers.id FROM workers
    WHERE jobs.id = (SELECT id FROM jobs AS candidate
                     WHERE candidate.worker_id IS NULL AND candidate.queue = workers.queue
                     ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"""
EXPECTED = [(1, 1), (2, 2), (3, 3)]


def assign_jobs(url: str) -> list[tuple[int, int]]:
    """Returns each assigned job with its worker."""
    with psycopg.connect(url, autocommit=True) as connection:
        for sql in (SCHEMA, ASSIGN_JOBS):
            connection.execute(sql.encode())
        return connection.execute("SELECT id, worker_id FROM jobs WHERE worker_id IS NOT NULL ORDER BY id").fetchall()


def test_each_worker_gets_a_job(shared_cluster: Cluster) -> None:
    assert assign_jobs(shared_cluster.get_postgres_url()) == EXPECTED


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert assign_jobs(url) == EXPECTED
