"""The grammar of schemas, initial rows and DDL."""

from programs.routines import MAX_DEPTH, VARIABLES, RoutineGrammar, Scope
from programs.statements import KEYS, TABLES, Chooser, StatementGrammar

ROLE = "program_user"
FOREIGN_KEY_OPTIONS = ("", "", "ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL", "INITIALLY DEFERRED")
CACHE_WARMING_SQL = "; ".join(f"SELECT * FROM {table} WHERE id = {key}" for table in TABLES for key in KEYS)
# Reads each table by its primary key and by its secondary index.
FINAL_QUERIES = tuple(
    f"SELECT t::text FROM {table} t {clause}"
    for table in TABLES
    for clause in ("ORDER BY id", "WHERE link >= 0 ORDER BY link, id")
)


def format_schema_creation(name: str, schema_sql: str) -> str:
    grant = f"GRANT ALL ON SCHEMA {name} TO {ROLE}"
    return f"DROP SCHEMA IF EXISTS {name} CASCADE; CREATE SCHEMA {name}; {grant}; {schema_sql}"


def generate_trigger(chooser: Chooser, name: str) -> str:
    event = chooser.choice(("AFTER INSERT", "AFTER UPDATE", "BEFORE UPDATE", "AFTER INSERT OR UPDATE OR DELETE"))
    return (
        f"CREATE TRIGGER {name} {event} ON {chooser.choose_option('table', TABLES)} FOR EACH ROW "
        "WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION run_trigger()"
    )


def generate_trigger_function(chooser: Chooser) -> str:
    """The body runs for one key only, because the order of a statement's rows is unspecified."""
    chooser.disable_flags("session state", "raise", "no wait", "checksum first", "checksum last")
    body = RoutineGrammar(StatementGrammar(chooser), "").generate_body("k", Scope(MAX_DEPTH), 2)
    return (
        f"CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE {VARIABLES} "
        f"k int := coalesce(OLD.id, NEW.id); trace text := ''; "
        f"BEGIN IF k <> {chooser.choice(KEYS)} THEN RETURN NEW; END IF;"
        f"{body}\n  RETURN NEW; END $$"
    )


def generate_schema(chooser: Chooser) -> str:
    statements = [
        "CREATE DOMAIN quantity AS int",
        "CREATE SEQUENCE counter",
        "CREATE SEQUENCE keys CACHE 128",
        "CREATE FUNCTION get_increment() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
    ]
    for table in TABLES:
        amount_type = chooser.choice(
            ("int", "int", "int", "quantity", "int CHECK (amount < 150)", "int CHECK (amount >= 0)")
        )
        columns = f"id int PRIMARY KEY, link int, amount {amount_type}"
        statements.append(f"CREATE TABLE {table} ({columns})")
        if table != "children" and chooser.random() < 0.3:
            statements.append(f"ALTER TABLE {table} ADD CONSTRAINT {table}_link UNIQUE (link)")
        elif chooser.random() < 0.8:
            statements.append(f"CREATE INDEX ON {table} (link/*+, id*/)")
    if chooser.random() < 0.5:
        options = chooser.choice(FOREIGN_KEY_OPTIONS)
        statements.append(f"ALTER TABLE children ADD FOREIGN KEY (link) REFERENCES parents {options}")
    statements.append(generate_trigger_function(chooser))
    if chooser.random() < 0.3:
        statements.append(generate_trigger(Chooser(str(chooser.random())), "initial_trigger"))
    statements.append(f"GRANT ALL ON {', '.join(TABLES)}, counter TO {ROLE}")
    return ";\n".join(statements)


def generate_initial_rows(chooser: Chooser) -> str:
    """Returns SQL that replaces all rows without firing triggers. The rows satisfy every schema's constraints."""
    statements = ["SET LOCAL session_replication_role = replica", *(f"DELETE FROM {table}" for table in TABLES)]
    parent_keys = [key for key in KEYS if chooser.random() < 0.85] or [1]
    links = {
        "parents": {key: key for key in parent_keys},
        "children": {key: chooser.choice(parent_keys) for key in KEYS if chooser.random() < 0.5},
        "entries": {key: key for key in KEYS if chooser.random() < 0.5},
    }
    for table in TABLES:
        if rows := [f"({key}, {link}, {chooser.randrange(50)})" for key, link in links[table].items()]:
            statements.append(f"INSERT INTO {table} VALUES {', '.join(rows)}")
    return "; ".join(statements)


def generate_ddl(grammar: StatementGrammar) -> list[str]:
    """Returns the statements of one schema change."""
    chooser = grammar.chooser
    table = grammar.choose_table("access")
    number = chooser.randrange(2, 100)
    alter_table = f"ALTER TABLE {table}"
    options = (
        [f"TRUNCATE {table}" + (", children" if table == "parents" else "")],
        [f"{alter_table} ADD extra_{number} int DEFAULT {number}"],
        [f"{alter_table} ADD extra_{number} int", f"UPDATE {table} SET extra_{number} = amount"],
        [f"{alter_table} ADD CHECK (amount < {number + 50})"],
        [f"{alter_table} ALTER amount TYPE bigint"],
        [f"{alter_table} DROP amount, ADD amount int DEFAULT {number}"],
        [f"{alter_table} DROP CONSTRAINT IF EXISTS {table}_link, ADD CONSTRAINT {table}_link UNIQUE (link)"],
        ["ALTER TABLE entries ADD FOREIGN KEY (link) REFERENCES parents"],
        [f"CREATE INDEX ON {table} (link, amount)"],
        [generate_trigger(chooser, f"trigger_{number}")],
        [f"ALTER DOMAIN quantity ADD CHECK (VALUE < {number + 50})"],
        [
            "CREATE OR REPLACE FUNCTION get_increment() RETURNS int STABLE "
            f"LANGUAGE plpgsql AS 'BEGIN RETURN {number}; END'"
        ],
        [f"REVOKE {chooser.choice(('ALL', 'INSERT', 'UPDATE'))} ON {table} FROM {ROLE}"],
        [
            f"{alter_table} RENAME TO old_{number}",
            f"CREATE TABLE {table} (LIKE old_{number} INCLUDING ALL)",
            f"DO $$ BEGIN GRANT ALL ON {table} TO {ROLE}; END $$",
            f"INSERT INTO {table} SELECT * FROM old_{number}",
            f"DROP TABLE old_{number}",
        ],
    )
    return chooser.choose_option("DDL", options)
