"""An overload that fails a plain SELECT closes no connection, whatever triggers other tables have."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import refuse_batches
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS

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


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE EVENT TRIGGER", "I"]
    return cluster


def query_after_refusal(cluster: Cluster, refused_statements: list[str]) -> list[str]:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        refuse_batches(cluster, client, [build_query(sql) for sql in refused_statements])
        return run_until_admitted(client, "SELECT 2")


def test_statements_that_reach_no_change_keep_session(shared_cluster: Cluster):
    statements = [
        "SELECT 1",
        "SELECT * FROM orders JOIN customers ON customer = customers.id, visits",
        "TABLE order_view",
        "SELECT count_orders()",
        "INSERT INTO orders_audit VALUES (1)",
        "DELETE FROM products",
        "DO $$ BEGIN UPDATE orders_audit -- all rows\n SET id = 1; END $$",
    ]
    assert query_after_refusal(shared_cluster, statements) == ["2", "SELECT 1", "I"]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT add_order()",
        "DELETE FROM sales",
        "DELETE FROM customers",
        "INSERT INTO visits DEFAULT VALUES",
        "TABLE secret_view",
        "CREATE SCHEMA other",
        "DO $$ BEGIN NULL; -- one\n -- two\n SET ROLE postgres; END $$",
    ],
    ids=["function and view", "parent", "foreign key action", "default", "policy", "event trigger", "comments"],
)
def test_statement_that_may_reach_change_ends_session(shared_cluster: Cluster, sql: str):
    assert query_after_refusal(shared_cluster, [sql]) == ["40001"]
