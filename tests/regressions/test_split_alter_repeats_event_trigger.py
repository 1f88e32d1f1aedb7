"""One ALTER TABLE must fire an event trigger once, also if it adds a primary key USING INDEX and a foreign key."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE items (id int, parent_id int); CREATE UNIQUE INDEX items_id ON items (id);
    CREATE TABLE audit (tag text);
    CREATE FUNCTION log_command() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (tg_tag); END';
    CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_command()"""


def count_audit_rows(cluster: Cluster, command: str) -> str:
    with open_sessions(cluster, 0) as [session]:
        session.run_checked(f"BEGIN; {SCHEMA}")
        session.run_checked(f"ALTER TABLE items ADD PRIMARY KEY USING INDEX items_id, {command}")
        return session.run("SELECT count(*) FROM audit")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_foreign_key(cluster: Cluster) -> None:
    assert count_audit_rows(cluster, "ADD FOREIGN KEY (parent_id) REFERENCES items") == "1"


def test_check_constraint_control(cluster: Cluster) -> None:
    assert count_audit_rows(cluster, "ADD CHECK (parent_id > 0)") == "1"
