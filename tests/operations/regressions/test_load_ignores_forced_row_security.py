"""`waterline load` applies FORCE ROW LEVEL SECURITY as a COPY by the table's owner does."""

from pathlib import Path

from harness import Cluster, CommandError

SCHEMA = """
CREATE ROLE {name}; CREATE SCHEMA {name} AUTHORIZATION {name}; SET ROLE {name};
CREATE TABLE prices (amount int, is_current boolean); INSERT INTO prices VALUES (10, true), (99, false);
ALTER TABLE prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY current_prices ON prices USING (is_current);
CREATE FUNCTION get_price() RETURNS int STABLE RETURN (SELECT max(amount) FROM prices);
CREATE TABLE orders (id int PRIMARY KEY, price int DEFAULT get_price())"""


def test_default_obeys_policy(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query(SCHEMA.format(name="loader"))
    (tmp_path / "orders.csv").write_text("id\n1\n")
    shared_cluster.run_command("load", "loader.orders", tmp_path / "orders.csv")
    assert shared_cluster.query("TABLE loader.orders") == [(1, 10)]


def test_row_that_violates_policy_is_refused(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query(SCHEMA.format(name="pricer") + "; TRUNCATE prices")
    (tmp_path / "prices.csv").write_text("99,false\n")
    try:
        shared_cluster.run_command("load", "pricer.prices", tmp_path / "prices.csv")
    except CommandError as error:
        assert "row-level security" in str(error)
    assert shared_cluster.query("TABLE pricer.prices") == []


def test_copy_control(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute(SCHEMA.format(name="copier"))
        with connection.cursor().copy("COPY orders (id) FROM STDIN") as copy:
            copy.write("1\n")
    assert shared_cluster.query("TABLE copier.orders") == [(1, 10)]
