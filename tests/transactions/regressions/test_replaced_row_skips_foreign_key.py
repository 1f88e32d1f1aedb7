"""Two versions of one key that one statement inserts must each get their own foreign key check and AFTER trigger."""

from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE products (id int PRIMARY KEY); INSERT INTO products VALUES (1), (2);
    CREATE TABLE cart_items (id int PRIMARY KEY, product_id int REFERENCES products);
    CREATE TABLE audit (product_id int);
    CREATE FUNCTION replace_item() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN DELETE FROM cart_items WHERE id = NEW.id; RETURN NEW; END$$;
    CREATE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN INSERT INTO audit VALUES (NEW.product_id); RETURN NULL; END$$;
    CREATE TRIGGER replace_item BEFORE INSERT ON cart_items FOR EACH ROW EXECUTE FUNCTION replace_item();
    CREATE TRIGGER audit_item AFTER INSERT ON cart_items FOR EACH ROW EXECUTE FUNCTION audit_item()"""
READ_CTID = "SELECT ctid FROM products"


def insert_items(cluster, first_sql: str, values: str) -> list[str]:
    """Returns the result of the INSERT, and then the committed items and audit rows."""
    with open_sessions(cluster, 0) as (session,):
        session.run_checked(SCHEMA)
        session.run_checked(f"BEGIN; {first_sql}")
        summary = session.run(f"INSERT INTO cart_items VALUES {values}")
        session.run("COMMIT")
        return [
            summary,
            session.run("SELECT * FROM cart_items ORDER BY 1"),
            session.run("SELECT * FROM audit ORDER BY 1"),
        ]


def test_replaced_row_is_not_checked(shared_cluster):
    assert insert_items(shared_cluster, "SELECT", "(5, 9), (5, 1)") == ["INSERT 0 2", "5,1", "1 9"]


def test_replacing_row_cannot_be_an_orphan(shared_cluster):
    assert insert_items(shared_cluster, READ_CTID, "(5, 1), (5, 9)") == ["23503", "SELECT 0", "SELECT 0"]


def test_after_trigger_gets_the_replacing_row(shared_cluster):
    assert insert_items(shared_cluster, READ_CTID, "(5, 1), (5, 2)") == ["INSERT 0 2", "5,2", "1 2"]


def test_distinct_keys_control(shared_cluster):
    assert insert_items(shared_cluster, READ_CTID, "(5, 1), (6, 9)") == ["23503", "SELECT 0", "SELECT 0"]
    assert insert_items(shared_cluster, READ_CTID, "(5, 1), (6, 2)") == ["INSERT 0 2", "5,1 6,2", "1 2"]
