"""What follows a write that fails in a queue does not depend on the dynamic SQL of its table's trigger."""

from sessions.failed_batches import check_failed_statements

# Each table's trigger executes this expression.
EXPRESSIONS = {
    "formatted": "format('INSERT INTO %I.%I (id) SELECT $1.id', TG_TABLE_SCHEMA, TG_TABLE_NAME || '_audit') USING NEW",
    "concatenated": "'INSERT INTO ' || TG_TABLE_NAME || '_audit VALUES (' || quote_literal(NEW.id) || ')'",
    "positional": "format('UPDATE %2$s SET id = %1$L WHERE id %% 2 = 0', NEW.id, TG_RELID::regclass)",
    "argument": "'INSERT INTO ' || TG_ARGV[0] || ' SELECT $1.id' USING NEW",
    "command": "format('SET ROLE %I', NEW.id)",
    "known_function": "'SELECT enter' || '_tenant()'",
    "computed_function": "format('SELECT %I()', NEW.id)",
    "computed_text": "format('SELECT 1; %s', NEW.id)",
    "role_argument": "'SET ROLE ' || TG_ARGV[0]",
    "assigned_argument": "'SELECT 1'; TG_ARGV[0] := NEW.id; EXECUTE 'SELECT ' || TG_ARGV[0]",
    "unquoted": "'INSERT INTO audit VALUES (' || NEW.id || ')'",
}


def test_failed_inserts(start_cluster) -> None:
    schema = "CREATE FUNCTION enter_tenant() RETURNS text RETURN set_config('app.tenant', 'b', false);"
    for table, expression in EXPRESSIONS.items():
        schema += f"""CREATE TABLE {table} (id int);
        CREATE FUNCTION audit_{table}() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN EXECUTE {expression}; RETURN NEW; END $$;
        CREATE TRIGGER audit AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION audit_{table}('audit');"""
    check_failed_statements(start_cluster, [f"INSERT INTO {table} VALUES (1)" for table in EXPRESSIONS], schema)
