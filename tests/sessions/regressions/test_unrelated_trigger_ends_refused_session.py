"""What follows a statement that fails in a queue does not depend on triggers, defaults, policies or views."""

from sessions.failed_batches import check_failed_statements

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE products (id int PRIMARY KEY);
CREATE TABLE sales (id int); CREATE TABLE orders_audit (id int);
CREATE TABLE orders (customer int REFERENCES customers ON DELETE CASCADE, product int REFERENCES products)
    INHERITS (sales);
CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE format('INSERT INTO %I SELECT $1.id', TG_TABLE_NAME || '_audit') USING NEW; RETURN NEW; END $$;
CREATE TRIGGER audit AFTER INSERT OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit_row();
CREATE VIEW order_view AS TABLE orders;
CREATE FUNCTION add_order() RETURNS void LANGUAGE sql AS 'INSERT INTO order_view VALUES (1)';
CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders';
CREATE FUNCTION enter_tenant() RETURNS text RETURN set_config('app.tenant', 'b', false);
CREATE TABLE visits (tenant text DEFAULT enter_tenant());
CREATE TABLE secrets (tenant text); CREATE POLICY own_secrets ON secrets USING (tenant = enter_tenant());
CREATE VIEW secret_view AS TABLE secrets;
CREATE FUNCTION audit_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE current_query(); END $$;
CREATE EVENT TRIGGER audit_ddl ON ddl_command_end EXECUTE FUNCTION audit_ddl()
"""
STATEMENTS = [
    "SELECT 1",
    "SELECT * FROM orders JOIN customers ON customer = customers.id, visits",
    "TABLE order_view",
    "SELECT count_orders()",
    "INSERT INTO orders_audit VALUES (1)",
    "DELETE FROM products",
    "DO $$ BEGIN UPDATE orders_audit -- all rows\n SET id = 1; END $$",
    "SELECT add_order()",
    "DELETE FROM sales",
    "DELETE FROM customers",
    "INSERT INTO visits DEFAULT VALUES",
    "TABLE secret_view",
    "CREATE SCHEMA other",
    "DO $$ BEGIN NULL; -- one\n -- two\n SET ROLE postgres; END $$",
]


def test_failed_statements(start_cluster):
    check_failed_statements(start_cluster, STATEMENTS, SCHEMA)
