"""The SQL of the operations, and a function that runs a list of them as one statement."""

from typing import NamedTuple

from histories.model import FIRST_ABSENT_OFFSET, GROUP_KEY_COUNT, Effect

PARAMETERS = ("key_id", "last_id", "old_category", "new_version", "new_category")
ROLLBACK_SQLSTATE = "P0001"


class Statement(NamedTuple):
    table: str
    effect: Effect
    # One of `key`, `range` and `category`.
    scope: str
    # Returns an id, the versions and the category. The last two are null if a write does not show what it replaced.
    sql: str


LIST_ROW = "id, versions, NULL::int"
REGISTER_ROW = "id, ARRAY[version], category"
UNREAD_ROW = "RETURNING id, NULL::int[], NULL::int"
OLD_REGISTER_ROW = "RETURNING old.id, ARRAY[old.version], old.category"
BY_ID = "WHERE id = {key_id}"
BY_NAME = "WHERE name = 'register ' || {key_id}::text"
BY_RANGE = "WHERE id BETWEEN {key_id} AND {last_id}"
BY_USED_RANGE = f"{BY_RANGE} AND mod(id, {GROUP_KEY_COUNT}) < {FIRST_ABSENT_OFFSET}"
BY_CATEGORY = "WHERE category = {old_category}"
READ_LISTS = f"SELECT {LIST_ROW} FROM lists"
READ_SECOND_LISTS = "SELECT id, second_versions, NULL::int FROM lists"
READ_REGISTERS = f"SELECT {REGISTER_ROW} FROM registers"
APPEND = "UPDATE lists SET versions = versions || {new_version}::int"
APPEND_SECOND = APPEND.replace("versions", "second_versions")
INSERT_LIST = "INSERT INTO lists VALUES ({key_id}, ARRAY[{new_version}::int])"
INSERT_REGISTER = "INSERT INTO registers (id, version, category)"
WRITE = "UPDATE registers SET version = {new_version}, category = {new_category}"

STATEMENTS = {
    "read_list": Statement("lists", Effect.READ, "key", f"{READ_LISTS} {BY_ID}"),
    "scan_lists": Statement("lists", Effect.READ, "range", f"{READ_LISTS} {BY_RANGE}"),
    "lock_list": Statement("lists", Effect.LOCK, "key", f"{READ_LISTS} {BY_ID} FOR UPDATE"),
    "share_list": Statement("lists", Effect.LOCK, "key", f"{READ_LISTS} {BY_ID} FOR SHARE"),
    "append": Statement("lists", Effect.UPDATE, "key", f"{APPEND} {BY_ID} {UNREAD_ROW}"),
    "append_returning": Statement(
        "lists", Effect.UPDATE, "key", f"{APPEND} {BY_ID} RETURNING id, trim_array(versions, 1), NULL::int"
    ),
    "append_filtered": Statement(
        "lists", Effect.UPDATE, "key", f"{APPEND} {BY_ID} AND versions <> ARRAY[-1] {UNREAD_ROW}"
    ),
    "append_to_range": Statement("lists", Effect.UPDATE, "range", f"{APPEND} {BY_RANGE} {UNREAD_ROW}"),
    "upsert_list": Statement(
        "lists",
        Effect.UPDATE,
        "key",
        f"{INSERT_LIST} ON CONFLICT (id) DO UPDATE SET versions = lists.versions || excluded.versions {UNREAD_ROW}",
    ),
    "insert_list": Statement("lists", Effect.INSERT, "key", f"{INSERT_LIST} {UNREAD_ROW}"),
    "offer_list": Statement("lists", Effect.INSERT, "key", f"{INSERT_LIST} ON CONFLICT DO NOTHING {UNREAD_ROW}"),
    "read_second_list": Statement("second_lists", Effect.READ, "key", f"{READ_SECOND_LISTS} {BY_ID}"),
    "scan_second_lists": Statement(
        "second_lists",
        Effect.READ,
        "range",
        f"{READ_SECOND_LISTS} {BY_USED_RANGE}",
    ),
    "append_second": Statement("second_lists", Effect.UPDATE, "key", f"{APPEND_SECOND} {BY_ID} {UNREAD_ROW}"),
    "read_register": Statement("registers", Effect.READ, "key", f"{READ_REGISTERS} {BY_ID}"),
    "read_by_name": Statement("registers", Effect.READ, "key", f"{READ_REGISTERS} {BY_NAME}"),
    "read_by_category": Statement("registers", Effect.READ, "category", f"{READ_REGISTERS} {BY_CATEGORY}"),
    "scan_registers": Statement("registers", Effect.READ, "range", f"{READ_REGISTERS} {BY_RANGE} ORDER BY id DESC"),
    "filter_registers": Statement(
        "registers", Effect.READ, "category", f"{READ_REGISTERS} {BY_RANGE} AND category + 0 = {{old_category}}"
    ),
    "lock_by_name": Statement("registers", Effect.LOCK, "key", f"{READ_REGISTERS} {BY_NAME} FOR NO KEY UPDATE"),
    "write": Statement("registers", Effect.UPDATE, "key", f"{WRITE} {BY_ID} {OLD_REGISTER_ROW}"),
    "write_by_name": Statement("registers", Effect.UPDATE, "key", f"{WRITE} {BY_NAME} {OLD_REGISTER_ROW}"),
    "write_by_category": Statement("registers", Effect.UPDATE, "category", f"{WRITE} {BY_CATEGORY} {OLD_REGISTER_ROW}"),
    "insert_register": Statement(
        "registers",
        Effect.INSERT,
        "key",
        f"{INSERT_REGISTER} VALUES ({{key_id}}, {{new_version}}, {{new_category}}) {UNREAD_ROW}",
    ),
    "delete": Statement("registers", Effect.DELETE, "key", f"DELETE FROM registers {BY_ID} {OLD_REGISTER_ROW}"),
}


def build_function_branch(name: str, statement: Statement) -> str:
    sql = statement.sql.format(**{parameter: parameter for parameter in PARAMETERS})
    add_row = "results := results || jsonb_build_array(jsonb_build_array(index, row_id, row_versions, row_category));"
    if statement.scope == "key":
        return f"WHEN '{name}' THEN {sql} INTO row_id, row_versions, row_category; IF FOUND THEN {add_row} END IF;"
    return f"WHEN '{name}' THEN FOR row_id, row_versions, row_category IN {sql} LOOP {add_row} END LOOP;"


# The function reports its results in its error, so that the reads behind an error are checked too.
SCHEMA = f"""
    CREATE TABLE lists (id int PRIMARY KEY, versions int[] NOT NULL, second_versions int[] NOT NULL DEFAULT '{{0}}');
    CREATE TABLE registers (
        id int PRIMARY KEY,
        name text GENERATED ALWAYS AS ('register ' || id::text) STORED UNIQUE,
        version int NOT NULL,
        category int NOT NULL);
    CREATE INDEX ON registers (category);

    CREATE FUNCTION run_operations(operations jsonb, ends_with_rollback boolean) RETURNS jsonb LANGUAGE plpgsql AS $$
    DECLARE
        results jsonb := '[]';
        row_id int; row_versions int[]; row_category int;
        {" ".join(f"{parameter} int;" for parameter in PARAMETERS)}
    BEGIN
        FOR index IN 0 .. jsonb_array_length(operations) - 1 LOOP
            {" ".join(f"{parameter} := operations -> index ->> '{parameter}';" for parameter in PARAMETERS)}
            CASE operations -> index ->> 'name'
                {" ".join(build_function_branch(name, statement) for name, statement in STATEMENTS.items())}
            END CASE;
        END LOOP;
        IF ends_with_rollback THEN RAISE '%', results; END IF;
        RETURN results;
    END $$"""
