"""`waterline load` applies an owner's custom setting whose name ends like those of PostgreSQL's timeouts."""

from pathlib import Path

from harness import Cluster


def test_default_reads_custom_timeout(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("""
        CREATE ROLE cashier; ALTER ROLE cashier SET shop.payment_timeout = '3 days';
        CREATE TABLE invoices (id int PRIMARY KEY, term text DEFAULT current_setting('shop.payment_timeout', true));
        ALTER TABLE invoices OWNER TO cashier""")
    (tmp_path / "invoices.csv").write_text("id\n1\n")
    shared_cluster.run_command("load", "invoices", tmp_path / "invoices.csv")
    assert shared_cluster.query("TABLE invoices") == [(1, "3 days")]
