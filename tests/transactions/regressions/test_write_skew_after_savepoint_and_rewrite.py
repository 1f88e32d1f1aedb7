"""A SERIALIZABLE read in a subtransaction that was rolled back stays protected when its storage is replaced."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
CREATE TABLE refunds (id int PRIMARY KEY, order_id int);
CREATE INDEX refunds_order_id ON refunds (order_id);
CREATE FUNCTION find_refund(refunded_order_id int) RETURNS int LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    refund_id int;
BEGIN
    SELECT id INTO STRICT refund_id FROM refunds WHERE order_id = refunded_order_id;
    RETURN refund_id;
EXCEPTION WHEN no_data_found THEN
    RETURN NULL;
END $$"""


def refund_order_twice(cluster: Cluster, maintenance_statement: str) -> None:
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked(SCHEMA)
        first.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE")
        # The exception releases the table lock of the read.
        assert first.run("SELECT find_refund(7) IS NULL") == "t"
        second.run_checked(maintenance_statement)
        second.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert second.run("SELECT find_refund(7) IS NULL") == "t"
        second.run_checked("INSERT INTO refunds VALUES (2, 7); COMMIT")
        outcome = first.run("INSERT INTO refunds VALUES (1, 7); COMMIT")
        assert (outcome, second.run("SELECT count(*) FROM refunds")) == ("40001", "1")


@pytest.mark.parametrize(
    "maintenance_statement",
    [
        "DROP INDEX CONCURRENTLY refunds_order_id",
        "REINDEX TABLE refunds",
        "VACUUM FULL refunds",
        "TRUNCATE refunds",
    ],
)
def test_replaced_storage_allows_no_write_skew(shared_cluster: Cluster, maintenance_statement: str) -> None:
    refund_order_twice(shared_cluster, maintenance_statement)


def test_unchanged_storage_allows_no_write_skew_control(shared_cluster: Cluster) -> None:
    refund_order_twice(shared_cluster, "VACUUM refunds")
