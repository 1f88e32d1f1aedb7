"""Autocommit calls that increment one hot row and then update another must not fail with 40001 in READ COMMITTED."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster

MAX_BACKENDS = 40
CLIENT_COUNT = 80
DURATION_SECONDS = 3
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE totals (id int PRIMARY KEY, sale_count int); INSERT INTO totals VALUES (1, 0);
    CREATE TABLE products (id int PRIMARY KEY, stock int, token text); INSERT INTO products VALUES (1, 1000000, '');
    CREATE FUNCTION sell_product() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE totals SET sale_count = sale_count + 1 WHERE id = 1;
        UPDATE products SET stock = stock - 1, token = md5(token) WHERE id = 1;
    END $$"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def count_errors(cluster: Cluster, are_increments_enabled: bool) -> Counter[str | None]:
    def run_client(connection: psycopg.Connection) -> Counter[str | None]:
        errors: Counter[str | None] = Counter()
        while time.monotonic() < deadline:
            try:
                connection.execute("SELECT sell_product()")
            except psycopg.Error as error:
                errors[error.sqlstate] += 1
        return errors

    cluster.query(SCHEMA)
    with ExitStack() as stack, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(CLIENT_COUNT)]
        for connection in connections:
            connection.execute(f"SET waterline.enable_increments = {are_increments_enabled}")
        deadline = time.monotonic() + DURATION_SECONDS
        return sum(executor.map(run_client, connections), Counter())


def test_increment_before_update_of_hot_row(cluster: Cluster) -> None:
    assert count_errors(cluster, are_increments_enabled=True) == {}


def test_without_increments_control(cluster: Cluster) -> None:
    assert count_errors(cluster, are_increments_enabled=False) == {}
