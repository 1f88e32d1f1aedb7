"""No query runs behind a SET ROLE in a failed DO block, however the block is quoted."""

from sessions.failed_batches import check_failed_statements

STATEMENTS = [
    r"DO E'BEGIN\nSET ROLE tenant_b; END'",
    r"DO E'BEGIN \x53ET ROLE tenant_b; END'",
    r"DO U&'BEGIN \0053ET ROLE tenant_b; END'",
    "DO 'BEGIN SE'\n'T ROLE tenant_b; END' LANGUAGE plpgsql",
    r"""SELECT U&"set\005fconfig"('role', 'tenant_b', false)""",
    "SELECT set_config('role', 'tenant_b', false /* , true) */)",
    "SELECT set_config('role', 'tenant_b' || left($$, true)$$, 0), false)",
    "SELECT query_to_xml('SELECT enter' || '_b()', true, true, '')",
    "CREATE FUNCTION enter() RETURNS void LANGUAGE sql AS 'SET ROLE tenant_b'; SELECT enter()",
    "DO $$ BEGIN PERFORM '; END $$",
    r"INSERT INTO notes VALUES (E'a\nb; reset', $$; SET ROLE tenant_b; set_config(enter_b())$$)",
    r"DO E'BEGIN\nSET LOCAL ROLE tenant_b; END'",
    "DO E'BEGIN\nSET ROLE tenant_b; END'",
]


def test_failed_statements(start_cluster) -> None:
    check_failed_statements(start_cluster, STATEMENTS)
