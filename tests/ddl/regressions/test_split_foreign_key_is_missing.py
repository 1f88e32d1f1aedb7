"""A later command of one ALTER TABLE can name the foreign key that an earlier one adds, also beside USING INDEX."""

import pytest

from harness import Cluster

TABLES = """
    DROP TABLE IF EXISTS lines, orders;
    CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int NOT NULL, order_id int);
    CREATE UNIQUE INDEX lines_id ON lines (id)
"""
FOREIGN_KEY = "ADD CONSTRAINT lines_order FOREIGN KEY (order_id) REFERENCES orders NOT VALID"
COMMANDS = ["VALIDATE CONSTRAINT lines_order", "ALTER CONSTRAINT lines_order DEFERRABLE"]


@pytest.mark.parametrize("command", COMMANDS)
def test_command_finds_foreign_key_beside_promoted_index(shared_cluster: Cluster, command: str):
    shared_cluster.query(TABLES)
    shared_cluster.query(f"ALTER TABLE lines ADD PRIMARY KEY USING INDEX lines_id, {FOREIGN_KEY}, {command}")


def test_command_finds_foreign_key_control(shared_cluster: Cluster):
    for command in COMMANDS:
        shared_cluster.query(TABLES)
        shared_cluster.query(f"ALTER TABLE lines ADD PRIMARY KEY (id), {FOREIGN_KEY}, {command}")


def test_existing_foreign_key_is_validated_against_promoted_index(shared_cluster: Cluster):
    shared_cluster.query(f"{TABLES}; INSERT INTO lines VALUES (1, 1), (2, 1)")
    shared_cluster.query(
        "ALTER TABLE lines ADD CONSTRAINT parent FOREIGN KEY (order_id) REFERENCES lines (id) NOT VALID"
    )
    shared_cluster.query(
        "SET LOCAL enable_seqscan = off;"
        " ALTER TABLE lines ADD PRIMARY KEY USING INDEX lines_id, VALIDATE CONSTRAINT parent"
    )


def test_triggers_of_new_foreign_key_are_disabled(shared_cluster: Cluster):
    shared_cluster.query(TABLES)
    shared_cluster.query(f"ALTER TABLE lines ADD PRIMARY KEY USING INDEX lines_id, {FOREIGN_KEY}, DISABLE TRIGGER ALL")
    assert shared_cluster.query("INSERT INTO lines VALUES (1, 404) RETURNING order_id") == [(404,)]
