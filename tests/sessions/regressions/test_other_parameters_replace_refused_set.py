"""No query runs behind a failed `set_config`, whatever values other calls with the same text have."""

from sessions.failed_batches import AS_A, AS_B, QueueCase, build_calls, check_queue_errors

# The loop runs its query in a portal of its own.
WRAPPER_SCHEMA = """CREATE FUNCTION assign(name text, value text) RETURNS void LANGUAGE plpgsql
    AS $$ DECLARE result text; BEGIN FOR result IN SELECT set_config(name, value, false) LOOP END LOOP; END $$"""
SET_CONFIG = "SELECT set_config($1, $2, false)"
ASSIGN = "SELECT assign($1, $2)"
RUN_TEXT = "SELECT run_text($1)"
SWITCH = ("role", "tenant_b")
OTHER_NAME = ("app.request_id", "1")
# The statement, the failed and the later arguments, and the reply to READ.
CALLS = {
    "other name": (SET_CONFIG, [SWITCH], [OTHER_NAME], AS_A),
    "same": (SET_CONFIG, [SWITCH], [SWITCH], AS_B),
    "other value": (SET_CONFIG, [("role", "postgres")], [OTHER_NAME, SWITCH], AS_B),
    "wrapper": (ASSIGN, [SWITCH], [OTHER_NAME], AS_A),
    "wrapper in order": (ASSIGN, [OTHER_NAME, SWITCH], [OTHER_NAME, SWITCH], AS_B),
    "out of order": (RUN_TEXT, [("SET ROLE tenant_b",), ("SELECT",)], [("SELECT",), ("SET ROLE tenant_b",)], AS_B),
    "constant name": ("SELECT enter_tenant($1)", [("postgres",)], [("tenant_b",)], AS_B),
}


def test_calls_with_same_text(start_cluster) -> None:
    cases = {
        name: QueueCase([build_calls(sql, row) for row in failed], [build_calls(sql, row) for row in later], reply)
        for name, (sql, failed, later, reply) in CALLS.items()
    }
    failed, later = (build_calls(f"SELECT set_config('role', '{role}', false)", ()) for role in ("none", "tenant_b"))
    check_queue_errors(start_cluster, cases | {"other literal": QueueCase([failed], [later], AS_B)}, WRAPPER_SCHEMA)
