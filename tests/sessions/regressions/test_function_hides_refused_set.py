"""No query runs behind a failed function that would have assigned a parameter, whatever the client sends next."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.paths import POSTGRES_BIN_DIRECTORY, REPOSITORY_DIRECTORY
from sessions.failed_batches import (
    QueueCase,
    build_calls,
    build_queries,
    check_failed_statements,
    check_queue_errors,
)

CHANGING_QUERY = "$$ SELECT 'a'::text, 'b'::text, set_config('app.tenant', 'b', false) $$"
HARMLESS_QUERY = "$$ SELECT 'é'::text, 'b'::text, 'c'::text $$"
COLUMNS = "AS result (name text, value text)"
SCHEMA = f"""CREATE EXTENSION pg_trgm; CREATE EXTENSION tablefunc;
    CREATE FUNCTION enter_scope(kind text) RETURNS text
        RETURN CASE kind WHEN 'tenant' THEN set_config('app.tenant', 'b', false)
            ELSE set_config('app.locale', 'de', false) END;
    CREATE FUNCTION enter_request(tenant text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF tenant = '' THEN RAISE 'no tenant'; END IF;
        RESET ALL; SET ROLE tenant_a; PERFORM set_config('App.Tenant', tenant, false), enter_locale(tenant);
        EXCEPTION WHEN raise_exception THEN END $$;
    CREATE FUNCTION enter_locale(name text) RETURNS text RETURN set_config('app.locale', name, false);
    CREATE PROCEDURE try_tenant(tenant text) LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('app.tenant', tenant, false); ASSERT tenant <> 'invalid';
        EXCEPTION WHEN assert_failure THEN END $$;
    CREATE FUNCTION pivot(text) RETURNS SETOF record LANGUAGE c STABLE STRICT AS '$libdir/tablefunc', 'crosstab';
    CREATE VIEW report AS SELECT * FROM crosstab({HARMLESS_QUERY}) {COLUMNS};
    CREATE VIEW changing_report AS SELECT * FROM crosstab({CHANGING_QUERY}) {COLUMNS};
    CREATE VIEW calling_report AS SELECT * FROM crosstab('SELECT 1, 2, enter_locale(''de'')') {COLUMNS};
    CREATE TABLE named_events (name text); CREATE TABLE tenant_events (name text); CREATE TABLE events (name text);
    CREATE FUNCTION evaluate() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE 'SELECT ' || TG_ARGV[1] USING NEW; RETURN NEW; END $$;
    CREATE TRIGGER assign AFTER INSERT ON named_events FOR EACH ROW
        EXECUTE FUNCTION evaluate('1', 'set_config($1.name, ''b'', false)');
    CREATE TRIGGER assign AFTER INSERT ON tenant_events FOR EACH ROW
        EXECUTE FUNCTION evaluate('1', 'set_config(''app.tenant'', $1.name, false)');
    CREATE TRIGGER measure AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION evaluate('1', 'length($1.name)')"""
STATEMENTS = [
    "SELECT set_limit(0.9)",
    "SELECT show_limit(), 'a' % 'b'",
    "TABLE report",
    f"SELECT * FROM crosstab({HARMLESS_QUERY}, 2) {COLUMNS}",
    f"SELECT * FROM crosstab(format('SELECT 1, 2, %L', now()), 'VALUES (2)') {COLUMNS}",
    f"SELECT * FROM connectby('events', 'name', 'name', current_user, 0) {COLUMNS}",
]
SOURCES = [
    f"crosstab({CHANGING_QUERY}) {COLUMNS}",
    f"public.crosstab({HARMLESS_QUERY}, {CHANGING_QUERY}) {COLUMNS}",
    f"crosstab(current_setting('app.query')) {COLUMNS}",
    f"pivot({CHANGING_QUERY}) {COLUMNS}",
    f"connectby('changing_report', 'name', 'value', 'a', 0) {COLUMNS}",
    "changing_report",
    "calling_report",
]
LIBRARY_SOURCE = """#include "postgres.h"
#include "fmgr.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(run);
Datum run(PG_FUNCTION_ARGS) { BODY; PG_RETURN_VOID(); }"""
INCLUDE_OPTIONS = [
    f"-I{POSTGRES_BIN_DIRECTORY.parent}/include",
    f"-I{POSTGRES_BIN_DIRECTORY.parent}/include/server",
    f"-I{REPOSITORY_DIRECTORY}/crates/postgres/include",
]
LIBRARY_BODIES = {"assign_tenant": 'SetConfigOption("app.tenant", "b", PGC_USERSET, PGC_S_SESSION)', "do_nothing": ""}
ENTER_SCOPE, ENTER_REQUEST, TRY_TENANT = "SELECT enter_scope($1)", "SELECT enter_request($1)", "CALL try_tenant($1)"
# The statement, and the failed and the retried arguments.
RETRIES = {
    "same branch": (ENTER_SCOPE, ["tenant"], ["tenant"]),
    "both branches": (ENTER_SCOPE, ["tenant", "locale"], ["tenant", "locale"]),
    "all parameters": (ENTER_REQUEST, ["a", "b"], ["c"]),
    "committed subtransaction": (TRY_TENANT, ["a"], ["b"]),
    "TG_ARGV, other name": ("INSERT INTO named_events VALUES ($1)", ["app.tenant"], ["app.locale"]),
    "TG_ARGV, same name": ("INSERT INTO named_events VALUES ($1)", ["app.tenant"], ["app.tenant"]),
    "TG_ARGV, constant name": ("INSERT INTO tenant_events VALUES ($1)", ["a"], ["b", "c"]),
    "TG_ARGV, no assignment": ("INSERT INTO events VALUES ($1)", ["a"], ["b"]),
    "other branch": (ENTER_SCOPE, ["tenant"], ["locale"]),
    "first branch": (ENTER_SCOPE, ["tenant", "locale"], ["tenant"]),
    "second branch": (ENTER_SCOPE, ["tenant", "locale"], ["locale"]),
    "no parameter": (ENTER_REQUEST, ["a"], [""]),
    "aborted subtransaction": (TRY_TENANT, ["a"], ["invalid"]),
}


def test_sql_functions_and_contrib_functions(start_cluster) -> None:
    statements = [*STATEMENTS, *(f"SELECT * FROM {source}" for source in SOURCES)]
    cases = {sql: QueueCase(build_queries(sql)) for sql in statements}
    for name, (sql, failed_values, retried_values) in RETRIES.items():
        retry = build_calls(sql, *zip(retried_values))
        cases[name] = QueueCase([build_calls(sql, *zip(failed_values))], [retry])
    check_queue_errors(start_cluster, cases, SCHEMA)


@pytest.mark.skipif(not shutil.which("cc"), reason="the library needs a C compiler")
def test_functions_of_other_libraries(start_cluster) -> None:
    with tempfile.TemporaryDirectory() as directory:
        # Under root, PostgreSQL runs as another user.
        Path(directory).chmod(0o755)
        schema = ""
        for name, body in LIBRARY_BODIES.items():
            command = ["cc", "-shared", "-fPIC", *INCLUDE_OPTIONS, "-xc", "-", "-o", f"{directory}/{name}.so"]
            subprocess.run(command, input=LIBRARY_SOURCE.replace("BODY", body), text=True, check=True)
            schema += f"CREATE FUNCTION {name}() RETURNS void LANGUAGE c AS '{directory}/{name}', 'run';"
        check_failed_statements(start_cluster, [f"SELECT {name}()" for name in LIBRARY_BODIES], schema)
