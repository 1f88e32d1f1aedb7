"""A session does not continue after an overload has refused a function that would have assigned a parameter."""

import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster
from harness.paths import POSTGRES_BIN_DIRECTORY, REPOSITORY_DIRECTORY
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import SESSION_END, run_until_served
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.regressions.test_unrelated_trigger_ends_refused_session import query_after_refusal
from sessions.test_refused_batches import MAX_BACKENDS, hold_all_backends, summarize_reply

CHANGING_QUERY = "$$ SELECT 'a'::text, 'b'::text, set_config('app.tenant', 'b', false) $$"
HARMLESS_QUERY = "$$ SELECT 'é'::text, 'b'::text, 'c'::text $$"
COLUMNS = "AS result (name text, value text)"
SCHEMA = f"""CREATE EXTENSION pg_trgm; CREATE EXTENSION tablefunc;
    CREATE FUNCTION enter_scope(kind text) RETURNS text
        RETURN CASE kind WHEN 'tenant' THEN set_config('app.tenant', 'b', false)
            ELSE set_config('app.locale', 'de', false) END;
    CREATE FUNCTION enter_request(tenant text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF tenant = '' THEN RAISE 'no tenant'; END IF;
        RESET ALL; SET ROLE postgres; PERFORM set_config('App.Tenant', tenant, false), enter_locale(tenant);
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
SUCCESS = ["2", "SELECT 1", "I"]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE TRIGGER", "I"]
    return cluster


def run_after_refusal(cluster: Cluster, cases: dict[str, tuple[bytes, list[bytes]]]) -> dict[str, list[str]]:
    """Each case has a refused batch and the later ones. Returns the end of each last reply. All share one overload."""
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in cases}
        for client in clients.values():
            client.log_in()
        with hold_all_backends(cluster):
            for name, (refused_batch, _) in cases.items():
                clients[name].socket.sendall(refused_batch)
            for name, client in clients.items():
                assert summarize_reply(client.read_until()) == ["40001", "I"], name
        replies = {}
        for name, (_, later_batches) in cases.items():
            for batch in later_batches:
                if (reply := run_until_served(clients[name], batch))[-1:] == SESSION_END:
                    break
            replies[name] = SESSION_END if reply[-1:] == SESSION_END else reply
        return replies


def test_assigning_c_function_ends_session(shared_cluster: Cluster) -> None:
    assert query_after_refusal(shared_cluster, ["SELECT set_limit(0.9)"]) == ["40001"]


def test_other_c_function_control(shared_cluster: Cluster) -> None:
    statements = [
        "SELECT show_limit(), 'a' % 'b'",
        "TABLE report",
        f"SELECT * FROM crosstab({HARMLESS_QUERY}, 2) {COLUMNS}",
        f"SELECT * FROM crosstab(format('SELECT 1, 2, %L', now()), 'VALUES (2)') {COLUMNS}",
        f"SELECT * FROM connectby('events', 'name', 'name', current_user, 0) {COLUMNS}",
    ]
    assert query_after_refusal(shared_cluster, statements) == SUCCESS


def test_query_in_c_function_ends_session(shared_cluster: Cluster) -> None:
    sources = [
        f"crosstab({CHANGING_QUERY}) {COLUMNS}",
        f"public.crosstab({HARMLESS_QUERY}, {CHANGING_QUERY}) {COLUMNS}",
        f"crosstab(current_setting('app.query')) {COLUMNS}",
        f"pivot({CHANGING_QUERY}) {COLUMNS}",
        f"connectby('changing_report', 'name', 'value', 'a', 0) {COLUMNS}",
        "changing_report",
        "calling_report",
    ]
    cases = {source: (build_query(f"SELECT * FROM {source}"), [build_query("SELECT 2")]) for source in sources}
    assert run_after_refusal(shared_cluster, cases) == dict.fromkeys(sources, SESSION_END)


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


@pytest.mark.skipif(not shutil.which("cc"), reason="the library needs a C compiler")
def test_unlisted_library_counts_by_its_imports(shared_cluster: Cluster) -> None:
    with tempfile.TemporaryDirectory() as directory:
        # Under root, PostgreSQL runs as another user.
        Path(directory).chmod(0o755)
        for name, body in LIBRARY_BODIES.items():
            command = ["cc", "-shared", "-fPIC", *INCLUDE_OPTIONS, "-xc", "-", "-o", f"{directory}/{name}.so"]
            subprocess.run(command, input=LIBRARY_SOURCE.replace("BODY", body), text=True, check=True)
            with WireClient(shared_cluster.get_postgres_url()) as client:
                client.log_in()
                definition = f"CREATE FUNCTION {name}() RETURNS void LANGUAGE c AS '{directory}/{name}', 'run'"
                assert run_until_admitted(client, definition) == ["CREATE FUNCTION", "I"]
        cases = {name: (build_query(f"SELECT {name}()"), [build_query("SELECT 2")]) for name in LIBRARY_BODIES}
        assert run_after_refusal(shared_cluster, cases) == {"assign_tenant": SESSION_END, "do_nothing": SUCCESS}


def build_calls(sql: str, *values: str) -> bytes:
    return build_parse("", sql) + b"".join(build_bind("", value) + build_execute() for value in values) + SYNC


ENTER_SCOPE, ENTER_REQUEST, TRY_TENANT = "SELECT enter_scope($1)", "SELECT enter_request($1)", "CALL try_tenant($1)"
# The statement, the refused and the retried arguments, and the outcome. "ends" is at the retry or at the next query.
RETRIES = {
    "same branch": (ENTER_SCOPE, ["tenant"], ["tenant"], "continues"),
    "both branches": (ENTER_SCOPE, ["tenant", "locale"], ["tenant", "locale"], "continues"),
    "all parameters": (ENTER_REQUEST, ["a", "b"], ["c"], "continues"),
    "committed subtransaction": (TRY_TENANT, ["a"], ["b"], "continues"),
    "TG_ARGV, other name": ("INSERT INTO named_events VALUES ($1)", ["app.tenant"], ["app.locale"], "retry ends"),
    "TG_ARGV, same name": ("INSERT INTO named_events VALUES ($1)", ["app.tenant"], ["app.tenant"], "continues"),
    "TG_ARGV, constant name": ("INSERT INTO tenant_events VALUES ($1)", ["a"], ["b", "c"], "continues"),
    "TG_ARGV, no assignment": ("INSERT INTO events VALUES ($1)", ["a"], ["b"], "continues"),
}
INCOMPLETE_RETRIES = {
    "other branch": (ENTER_SCOPE, ["tenant"], ["locale"], "ends"),
    "first branch": (ENTER_SCOPE, ["tenant", "locale"], ["tenant"], "ends"),
    "second branch": (ENTER_SCOPE, ["tenant", "locale"], ["locale"], "ends"),
    "no parameter": (ENTER_REQUEST, ["a"], [""], "ends"),
    "aborted subtransaction": (TRY_TENANT, ["a"], ["invalid"], "ends"),
}


def check_retries(cluster: Cluster, retries: dict[str, tuple[str, list[str], list[str], str]]) -> None:
    cases, expected_replies = {}, {}
    for name, (sql, refused_values, retried_values, outcome) in retries.items():
        queries = [] if outcome == "retry ends" else [build_query("SELECT 2")]
        cases[name] = (build_calls(sql, *refused_values), [build_calls(sql, *retried_values), *queries])
        expected_replies[name] = SUCCESS if outcome == "continues" else SESSION_END
    assert run_after_refusal(cluster, cases) == expected_replies


def test_only_computed_name_needs_same_arguments(shared_cluster: Cluster) -> None:
    check_retries(shared_cluster, RETRIES)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="security: After an overload or an outage has failed a call of a function whose argument selects which "
    "parameter it assigns, a call with another argument counts as its repetition, so a client that ignores the error "
    "continues under its previous role or settings.",
)
def test_other_branch_is_no_repetition(shared_cluster: Cluster) -> None:
    check_retries(shared_cluster, INCOMPLETE_RETRIES)
