"""An expression in a deferred trigger must keep its snapshot across a wait for a table lock."""

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """CREATE FUNCTION set_amount() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE price int; BEGIN
        price = run_sql('SELECT FROM audit_log') + get_stable_price();
        UPDATE charges SET amount = price WHERE id = NEW.id; RETURN NULL; END $$;
    CREATE TABLE audit_log (id int PRIMARY KEY);
    CREATE CONSTRAINT TRIGGER set_amount AFTER INSERT ON charges INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION set_amount()"""


def check_snapshot(url: str, constraint_mode: str = "DEFERRED") -> None:
    statement = f"""BEGIN; SET CONSTRAINTS ALL {constraint_mode}; INSERT INTO charges VALUES (3); COMMIT;
        SELECT amount FROM charges WHERE id = 3"""
    amount = run_behind_lock(
        url,
        setup_sql=SETUP_SQL,
        lock_sql="LOCK audit_log",
        statement=statement,
        holder_sql="UPDATE prices SET amount = 11",
    )
    assert amount == b"10"


def test_immediate_trigger_control(shared_cluster: Cluster) -> None:
    check_snapshot(shared_cluster.get_postgres_url(), "IMMEDIATE")


def test_expression_keeps_its_snapshot(shared_cluster: Cluster) -> None:
    check_snapshot(shared_cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_snapshot(url)
