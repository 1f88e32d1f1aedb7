"""Autocommit calls that increment one hot row and then update another must not fail with 40001 in READ COMMITTED."""

import pytest

from harness import Cluster
from sessions.regressions.test_function_call_overflows_row_queue import MAX_BACKENDS, count_errors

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


def test_increment_before_update_of_hot_row(cluster: Cluster) -> None:
    assert count_errors(cluster, "SELECT sell_product()", SCHEMA, "SET waterline.enable_increments = on") == {}


def test_without_increments(cluster: Cluster) -> None:
    assert count_errors(cluster, "SELECT sell_product()", SCHEMA, "SET waterline.enable_increments = off") == {}
