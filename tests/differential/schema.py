"""Random schemas and schema changes.

`subject` has random columns, of which the first two are its key, and the integer `amount`. `child` refers to that key.
Triggers record the changes of `subject` in `audit`, which has no key.
"""

import re

import psycopg

from differential.expressions import Column, ExpressionGenerator, join_names
from differential.values import CONVERSIONS_BY_TYPE, TYPE_DEFINITIONS, VALUES_BY_TYPE
from harness.engines import Row

TABLE_NAMES = ["subject", "child", "audit"]
KEY_COLUMN_COUNT = 2
UNHASHABLE_TYPES = {"money", "bit varying"}
COLUMNS_QUERY = """
SELECT attname, format_type(atttypid, atttypmod)
    || CASE WHEN attcollation > 1000 THEN ' COLLATE ' || attcollation::regcollation ELSE '' END
FROM pg_attribute WHERE attrelid = 'subject'::regclass AND attname ~ '^column_' ORDER BY attnum"""
TRIGGER_FUNCTIONS = [
    """CREATE FUNCTION record_row() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO audit VALUES (TG_OP, OLD::text, NEW::text); RETURN NULL; END'""",
    """CREATE FUNCTION record_statement() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO audit SELECT TG_OP, NULL, changed::text FROM changed; RETURN NULL; END'""",
    """CREATE FUNCTION adjust_row() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN IF NEW.amount = 13 THEN RETURN NULL; END IF; NEW.amount = NEW.amount % 40; RETURN NEW; END'""",
]
TRIGGERS = {
    "after_row": """TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON subject
        FOR EACH ROW EXECUTE FUNCTION record_row()""",
    "before_row": "TRIGGER before_row BEFORE INSERT OR UPDATE ON subject FOR EACH ROW EXECUTE FUNCTION adjust_row()",
    "at_commit": """CONSTRAINT TRIGGER at_commit AFTER UPDATE OR DELETE ON subject INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION record_row()""",
    "after_statement": """TRIGGER after_statement AFTER UPDATE ON subject REFERENCING OLD TABLE AS changed
        EXECUTE FUNCTION record_statement()""",
}


class SchemaGenerator(ExpressionGenerator):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.name_count = 0
        self.columns = [self.generate_column() for _ in range(4)]
        self.is_partitioned = self.draw_boolean(0.3)

    def read_columns(self, connection: psycopg.Connection[Row]) -> None:
        """Takes the columns from the catalog, since a schema change may fail or be rolled back."""
        self.columns = [Column(*row) for row in connection.execute(COLUMNS_QUERY)]

    def get_key(self) -> list[Column]:
        return self.columns[:KEY_COLUMN_COUNT]

    def generate_column(self) -> Column:
        self.name_count += 1
        return Column(f"column_{self.name_count}", self.choice(list(VALUES_BY_TYPE)))

    def generate_schema(self) -> list[str]:
        key_names = join_names(self.get_key())
        definitions = [f"{column.name} {column.type_name}" for column in self.columns]
        generated_column = f"doubled int GENERATED ALWAYS AS (amount * 2) {self.choose_option('STORED', 'VIRTUAL')}"
        key = self.choose_option(*[f"PRIMARY KEY ({key_names})"] * 3, f"UNIQUE ({key_names})")
        partitioning, partitions = self.generate_partitions() if self.is_partitioned else ("", [])
        return [
            *TYPE_DEFINITIONS,
            *TRIGGER_FUNCTIONS,
            f"""CREATE TABLE subject ({", ".join(definitions)}, amount int DEFAULT 0, {generated_column},
                CONSTRAINT subject_key {key}) {partitioning}""",
            *partitions,
            f"""CREATE TABLE child (id int PRIMARY KEY, {", ".join(definitions[:KEY_COLUMN_COUNT])},
                amount int UNIQUE DEFERRABLE INITIALLY {self.choose_option("DEFERRED", "IMMEDIATE")})""",
            "CREATE TABLE audit (operation text, old_row text, new_row text)",
            self.generate_foreign_key(),
            self.generate_function(),
            *([f"CREATE INDEX ON child ({key_names})"] if self.draw_boolean(0.5) else []),
            *(f"CREATE {trigger}" for trigger in TRIGGERS.values() if self.draw_boolean(0.25)),
            self.generate_index(),
            self.generate_index(),
        ]

    def generate_function(self) -> str:
        """Returns a function whose statements have parameters, and so get generic plans."""
        names = join_names(self.get_key())
        lock_clause = self.choose_option("", "FOR UPDATE")
        types = ", ".join(column.type_name.split(" COLLATE")[0] for column in self.get_key())
        return f"""CREATE FUNCTION change_row({types}, int) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE result int;
            BEGIN
                SELECT amount INTO result FROM subject WHERE ({names}) = ($1, $2) {lock_clause};
                IF NOT FOUND THEN
                    INSERT INTO subject ({names}, amount) VALUES ($1, $2, $3);
                ELSIF result % 5 = 0 THEN
                    DELETE FROM subject WHERE ({names}) = ($1, $2);
                END IF;
                UPDATE subject SET amount = amount + 1 WHERE ({names}) = ($1, $2) RETURNING amount INTO result;
                IF $3 < 20 AND FOUND THEN
                    INSERT INTO child VALUES ($3 + 100, $1, $2, result + 300);
                END IF;
                DELETE FROM child WHERE id = $3 + 80;
                RETURN result + (SELECT count(*) FROM child WHERE id = $3);
            END $$"""

    def generate_partitions(self) -> tuple[str, list[str]]:
        column = self.columns[0]
        if column.type_name in UNHASHABLE_TYPES or self.draw_boolean(0.5):
            method, bounds = "LIST", [f"FOR VALUES IN ('{self.generate_text(column)}')", "DEFAULT"]
        else:
            method, bounds = "HASH", [f"FOR VALUES WITH (MODULUS 2, REMAINDER {index})" for index in range(2)]
        partitions = [f"CREATE TABLE part_{index} PARTITION OF subject {bound}" for index, bound in enumerate(bounds)]
        return f"PARTITION BY {method} ({column.name})", partitions

    def generate_foreign_key(self) -> str:
        names, actions = join_names(self.get_key()), ["CASCADE", "CASCADE", "SET NULL", "NO ACTION", "RESTRICT"]
        return f"""ALTER TABLE child ADD CONSTRAINT reference FOREIGN KEY ({names}) REFERENCES subject ({names})
            ON UPDATE {self.choice(actions)} ON DELETE {self.choice(actions)}
            {self.choose_option("", "DEFERRABLE", "INITIALLY DEFERRED")}"""

    def generate_index(self, option: str = "") -> str:
        """`amount` is in no unique index, because the outcome of incrementing it would depend on the row order."""
        is_unique = self.draw_boolean(0.2) and not option
        columns = self.sample(self.columns, 3) if is_unique else self.choose_columns(self.columns)
        elements = self.generate_order(columns)
        if not is_unique:
            first = columns[0].name
            elements = self.choose_option("", "", "", "(amount % 3), ", f"({first} IS NULL) DESC, ") + elements
        predicate = self.generate_condition(self.columns) if self.draw_boolean(0.2) else "true"
        return f"""CREATE {"UNIQUE" if is_unique else ""} INDEX {option} {self.generate_index_name()}
            ON subject ({elements}) {self.choose_option("", "", "INCLUDE (amount)", "NULLS NOT DISTINCT")}
            {"" if predicate == "true" or (is_unique and "amount" in predicate) else f"WHERE {predicate}"}"""

    def generate_index_name(self) -> str:
        return f"index_{self.randrange(6)}"

    def generate_default(self, column: Column) -> str:
        """Avoids the values that Iceberg's JSON cannot express, for which the catalog refuses the table."""
        value = self.generate_value(column)
        return "NULL" if re.match(r"\('(NaN'|-?Infinity'|294276)", value) else value

    def generate_column_change(self) -> str:
        column, new_column = self.choice(self.columns), self.generate_column()
        default = self.choose_option(
            self.generate_default(new_column), f"(CASE WHEN random() < 2 THEN NULL END)::{new_column.type_name}"
        )
        changes = [
            f"ALTER {column.name} SET DEFAULT {self.generate_value(column)}",
            f"ALTER {column.name} {self.choose_option('SET', 'DROP', 'DROP')} NOT NULL",
            *[f"ADD {new_column.name} {new_column.type_name} DEFAULT ({default})"] * 2,
        ]
        if column not in self.get_key():
            changes.append(f"RENAME {column.name} TO {new_column.name}")
            changes += [f"DROP {column.name}"] * 4 * (len(self.columns) > 4)
        # With some key types, whether PostgreSQL's foreign key fails afterwards depends on its plans.
        if column not in self.get_key() or not any(
            re.search(r"\[]|range|numeric|mood|pair", key.type_name) for key in self.get_key()
        ):
            changes += [f"ALTER {column.name} TYPE {name}" for name in CONVERSIONS_BY_TYPE.get(column.type_name, [])]
        return f"ALTER TABLE subject {self.choice(changes)}"

    def generate_schema_change(self, is_in_transaction: bool) -> str:
        option = "" if is_in_transaction or self.is_partitioned else self.choose_option("", "CONCURRENTLY")
        trigger_name, key_names = self.choice(list(TRIGGERS)), join_names(self.get_key())
        key = self.choose_option("PRIMARY KEY", "UNIQUE")
        return self.choose_option(
            *[self.generate_index(option)] * 5,
            *[self.generate_column_change()] * 8,
            f"DROP INDEX {option} {self.generate_index_name()}",
            f"REINDEX {self.choose_option('TABLE', 'INDEX')} {option} "
            f"{self.choose_option('subject', 'child', 'subject_key', self.generate_index_name())}",
            f"CREATE {TRIGGERS[trigger_name]}",
            f"DROP TRIGGER {trigger_name} ON subject",
            f"ALTER TABLE subject DROP CONSTRAINT subject_key CASCADE, ADD CONSTRAINT subject_key {key} ({key_names})",
            self.generate_foreign_key(),
            self.choose_option("TRUNCATE audit", "TRUNCATE child", "TRUNCATE subject CASCADE"),
            self.choose_option("ANALYZE subject, child", "VACUUM FULL subject", "CLUSTER child USING child_pkey"),
        )
