"""SERIALIZABLE validates the reads of foreign key triggers, which use the newest snapshot."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE);
CREATE TABLE invoices (id int PRIMARY KEY, customer_id int REFERENCES customers);
CREATE TABLE legal_holds (order_id int PRIMARY KEY);
CREATE TABLE decisions (id int PRIMARY KEY);
CREATE TABLE unrelated_events (id int);
CREATE TABLE payments (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE payments_all PARTITION OF payments DEFAULT;
CREATE TABLE refunds (payment_id int REFERENCES payments);
CREATE FUNCTION check_legal_hold() RETURNS trigger LANGUAGE plpgsql STABLE AS $$
BEGIN
    ASSERT NOT EXISTS (SELECT FROM legal_holds WHERE order_id = OLD.id);
    RETURN OLD;
END $$;
CREATE TRIGGER check_legal_hold BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION check_legal_hold();
INSERT INTO customers VALUES (1), (2);
INSERT INTO orders VALUES (1, 1);
INSERT INTO invoices VALUES (1, 2)"""
CAUGHT_VIOLATION = "DO $$ BEGIN {}; ASSERT false; EXCEPTION WHEN foreign_key_violation THEN NULL; END $$"
# A statement that reads through a foreign key, and a write that would change its outcome.
CASES = {
    "cascade_trigger": ("DELETE FROM customers WHERE id = 1", "INSERT INTO legal_holds VALUES (1)"),
    "existing_child": (CAUGHT_VIOLATION.format("DELETE FROM customers WHERE id = 2"), "DELETE FROM invoices"),
    "missing_parent": (CAUGHT_VIOLATION.format("INSERT INTO refunds VALUES (1)"), "INSERT INTO payments VALUES (1)"),
    "failed_constraint": (
        "DO $$ BEGIN ALTER TABLE invoices ADD CHECK (id > 1); EXCEPTION WHEN check_violation THEN NULL; END $$",
        "DELETE FROM invoices",
    ),
}


def run_write_skew(cluster: Cluster, case: str, has_unrelated_commit: bool) -> None:
    reading_statement, writing_statement = CASES[case]
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked(SCHEMA)
        first.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE")
        if has_unrelated_commit:
            first.run_checked("SELECT 1")
            second.run_checked("INSERT INTO unrelated_events VALUES (1)")
            first.run_checked(reading_statement)
        else:
            first.run_checked(f"SELECT 1; {reading_statement}")
        second.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert second.run("SELECT count(*) FROM decisions") == "0"
        second.run_checked(f"{writing_statement}; COMMIT")
        assert first.run("INSERT INTO decisions VALUES (1); COMMIT") == "40001"


@pytest.mark.parametrize("case", CASES)
def test_read_above_the_snapshot_is_validated(shared_cluster: Cluster, case: str) -> None:
    run_write_skew(shared_cluster, case, has_unrelated_commit=True)


@pytest.mark.parametrize("case", CASES)
def test_read_at_the_snapshot_is_validated_control(shared_cluster: Cluster, case: str) -> None:
    run_write_skew(shared_cluster, case, has_unrelated_commit=False)


def test_validated_constraint_tolerates_writers(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (validator, writer):
        validator.run_checked(f"{SCHEMA}; ALTER TABLE decisions ADD CONSTRAINT positive CHECK (id > 0) NOT VALID")
        validator.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
        writer.run_checked("INSERT INTO decisions VALUES (1)")
        validator.run_checked("ALTER TABLE decisions VALIDATE CONSTRAINT positive")
        writer.run_checked("INSERT INTO decisions VALUES (2)")
        validator.run_checked("COMMIT")
