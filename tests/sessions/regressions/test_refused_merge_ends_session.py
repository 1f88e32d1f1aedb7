"""What follows a statement that fails in a queue does not depend on whether it resembles a change of a setting."""

from sessions.failed_batches import check_failed_statements

MERGE = """MERGE INTO items USING (SELECT 1) AS source (id) ON items.id = source.id
    WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED THEN INSERT VALUES (source.id)"""
SCHEMA = f"""CREATE TABLE items (id int PRIMARY KEY, reset int, set int, load int, discard int, execute int);
    CREATE FUNCTION add_item() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {MERGE}; END $$;
    CREATE FUNCTION enter_locally(name text) RETURNS text RETURN set_config(name, '}} (' || lower(name), true);
    CREATE FUNCTION enter_tenant() RETURNS text RETURN set_config('app.a', set_config('app.b', 'b', true), false);
    CREATE FUNCTION enter_nested() RETURNS text RETURN set_config('app.a', set_config('app.b', 'b', false), true);
    CREATE FUNCTION order_to_xml(id int) RETURNS text RETURN id::text"""
HARMLESS_STATEMENTS = [
    MERGE,
    "SELECT add_item()",
    "SELECT order_to_xml(1)",
    "SELECT ts_rewrite('a & b', 'a', 'c')",
    "SELECT enter_locally('app.a')",
    r"""SELECT U&"\0069d", U&'d\0061t\+000061' FROM items""",
    "SELECT CASE WHEN id = 1 THEN reset WHEN id = 2 THEN set ELSE CASE id WHEN 3 THEN load END END FROM items",
    "SELECT CASE WHEN id = 1 THEN execute ELSE discard END, execute + 1 AS total FROM items ORDER BY execute DESC",
    "SELECT set_config('app.a', 'a', true::boolean), set_config('app.b', 'b', 'on'), 1",
    "DO $$ DECLARE id int; load numeric; BEGIN load := 1; END $$",
    """DO $$ DECLARE sql text := 'TABLE items';
        BEGIN EXECUTE sql; sql := format('DELETE FROM items WHERE id = %L', 1);
        RAISE LOG '%', sql; EXECUTE sql; END $$""",
]
CHANGING_STATEMENTS = [
    "SELECT enter_tenant()",
    "SELECT enter_nested()",
    "SELECT run_text('RESET ROLE')",
    r"""SELECT U&"enter\005Ftenant"()""",
    """SELECT U&"enter!005Ftenant" UESCAPE '!' ()""",
    "SELECT query_to_xml_and_xmlschema('SELECT enter' || '_tenant()', true, true, '')",
    "SELECT set_config('app.a', 'a', 'off'::boolean), 1",
    "DO $$ BEGIN CASE WHEN true THEN RESET ROLE; END CASE; END $$",
    "DO $$ BEGIN IF true THEN EXECUTE CASE WHEN true THEN 'RESET ROLE' END; END IF; END $$",
    "DO $$ BEGIN IF false THEN NULL; ELSE DO 'BEGIN RESET ROLE; END'; END IF; END $$",
    "DO $$ DECLARE item record; BEGIN FOR item IN EXECUTE 'SELECT enter' || '_tenant()' LOOP END LOOP; END $$",
    "DO $$ DECLARE sql text := 'SELECT 1'; BEGIN sql := 'RESET ROLE'; EXECUTE sql; END $$",
    "DO $$ DECLARE sql text := 'SELECT 1'; BEGIN SELECT 'RESET ROLE' INTO sql; EXECUTE sql; END $$",
    "DO $$ DECLARE sql text := 'SELECT 1'; BEGIN sql := sql || '; RESET ROLE'; EXECUTE sql; END $$",
    "DO $$ DECLARE sql text; other ALIAS FOR sql; BEGIN other := 'RESET ROLE'; EXECUTE sql; END $$",
    "EXPLAIN (ANALYZE) EXECUTE unknown",
    "SELECT ts_rewrite('a', 'SELECT enter' || '_tenant()::tsquery, NULL::tsquery')",
    "LOAD 'auto_explain'",
]


def test_failed_statements(start_cluster) -> None:
    check_failed_statements(start_cluster, HARMLESS_STATEMENTS + CHANGING_STATEMENTS, SCHEMA)
