"""Random statements, whose rows and effects are independent of the order in which a table is scanned."""

from psycopg.pq import TransactionStatus

from differential.expressions import Column, join_names
from differential.schema import SchemaGenerator

CHILD_ID_COUNT = 60


class StatementGenerator(SchemaGenerator):
    # An open cursor makes most schema changes fail.
    has_cursors = False

    def generate_statement(self, status: TransactionStatus) -> str:
        if status == TransactionStatus.INERROR:
            return self.choose_option("ROLLBACK TO point", "ROLLBACK TO point", "ROLLBACK")
        is_in_transaction = status == TransactionStatus.INTRANS
        if self.draw_boolean(0.05):
            statement = self.generate_schema_change(is_in_transaction)
            # Whether a cursor has an index open depends on its plan.
            return f"CLOSE ALL; {statement}" if is_in_transaction and statement.startswith("REINDEX") else statement
        if not is_in_transaction and self.draw_boolean(0.1):
            return self.generate_begin()
        if is_in_transaction and self.draw_boolean(0.2):
            return self.generate_transaction_command()
        if is_in_transaction and self.has_cursors and self.draw_boolean(0.3):
            return self.generate_cursor_command()
        weights = {
            self.generate_insert: 8,
            self.generate_upsert: 3,
            self.generate_merge: 3,
            self.generate_copy: 2,
            self.generate_update: 4,
            self.generate_delete: 2,
            self.generate_child_change: 5,
            self.generate_block: 2,
            self.generate_call: 5,
            self.generate_bulk_change: 1,
            self.generate_select: 12,
            self.generate_join: 3,
        }
        return self.choices(list(weights), list(weights.values()))[0]()

    def generate_begin(self) -> str:
        level = self.choose_option("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
        direction, self.has_cursors = self.choose_option("", "DESC"), self.draw_boolean(0.5)
        return f"""BEGIN ISOLATION LEVEL {level};
            DECLARE scrolling SCROLL CURSOR FOR TABLE child ORDER BY id {direction};
            DECLARE locking CURSOR FOR TABLE child ORDER BY id {direction} FOR UPDATE;
            {"" if self.has_cursors else "CLOSE ALL;"} SAVEPOINT point"""

    def generate_transaction_command(self) -> str:
        return self.choose_option(
            *["SAVEPOINT point", "COMMIT"] * 2,
            "ROLLBACK TO point",
            "RELEASE point; SAVEPOINT point",
            f"SET CONSTRAINTS ALL {self.choose_option('DEFERRED', 'IMMEDIATE')}",
        )

    def generate_cursor_command(self) -> str:
        return self.choose_option(
            f"FETCH {self.choose_option('FORWARD', 'BACKWARD', 'ABSOLUTE')} {self.randint(-2, 6)} FROM scrolling",
            f"FETCH {self.choose_option('LAST', 'ALL', 'BACKWARD ALL')} FROM scrolling",
            "FETCH locking",
            "FETCH locking; UPDATE child SET amount = amount + 1000 WHERE CURRENT OF locking RETURNING *",
            "FETCH locking; DELETE FROM child WHERE CURRENT OF locking RETURNING *",
        )

    def generate_rows(self, columns: list[Column], row_count: int) -> str:
        rows = (
            [*(self.generate_value(column, 0.03) for column in columns), str(self.randrange(50))]
            for _ in range(row_count)
        )
        return "VALUES " + ", ".join(f"({', '.join(row)})" for row in rows)

    def generate_returning(self) -> str:
        return self.choose_option("", "RETURNING subject.*", "RETURNING old.*, new.*")

    def generate_insert(self) -> str:
        columns = self.columns if self.draw_boolean(0.8) else self.get_key()
        return f"""INSERT INTO subject ({join_names(columns)}, amount) {self.generate_rows(columns, self.randint(1, 3))}
            {self.choose_option("", "ON CONFLICT DO NOTHING")} {self.generate_returning()}"""

    def generate_upsert(self) -> str:
        name = self.choice(self.columns).name
        return f"""INSERT INTO subject ({join_names(self.columns)}, amount)
            {self.generate_rows(self.columns, self.randint(1, 3))} ON CONFLICT ({join_names(self.get_key())})
            DO UPDATE SET amount = subject.amount + 1, {name} = excluded.{name}
            {self.choose_option("", "WHERE subject.amount < excluded.amount")} {self.generate_returning()}"""

    def generate_merge(self) -> str:
        """One source row: with more, the join's order would decide which is applied first."""
        names, key = f"{join_names(self.columns)}, amount", self.get_key()
        name = self.choice(self.columns).name
        return f"""MERGE INTO subject USING ({self.generate_rows(self.columns, 1)}) AS source ({names})
            ON ({join_names(key, "subject.")}) = ({join_names(key, "source.")})
            WHEN MATCHED AND source.amount < 10 THEN DELETE
            WHEN MATCHED THEN UPDATE SET amount = source.amount, {name} = source.{name}
            WHEN NOT MATCHED THEN INSERT ({names}) VALUES ({join_names(self.columns, "source.")}, source.amount)
            {self.choose_option("", "WHEN NOT MATCHED BY SOURCE AND subject.amount = 7 THEN UPDATE SET amount = 8")}
            {self.generate_returning()}"""

    def generate_copy(self) -> str:
        if self.draw_boolean(0.3):
            return f"COPY {self.choose_option('child', '(TABLE subject)')} TO STDOUT"
        rows = ([self.generate_text(column).replace('"', '""') for column in self.columns] for _ in range(2))
        lines = ['"' + '","'.join(row) + '"' for row in rows]
        return "\n".join([f"COPY subject ({join_names(self.columns)}) FROM STDIN (FORMAT csv)", *lines])

    def generate_row_filter(self) -> str:
        if self.draw_boolean(0.4):
            return " AND ".join(f"{column.name} = {self.generate_value(column, 0)}" for column in self.get_key())
        return self.generate_filter(self.columns)

    def generate_update(self) -> str:
        column = self.choice(self.columns)
        assignment = self.choose_option("amount = amount + 1", *[f"{column.name} = {self.generate_value(column)}"] * 2)
        return f"UPDATE subject SET {assignment} WHERE {self.generate_row_filter()} {self.generate_returning()}"

    def generate_delete(self) -> str:
        conditions = f"{self.generate_row_filter()} AND {self.generate_condition(self.columns)}"
        return f"DELETE FROM subject WHERE {conditions} {self.generate_returning()}"

    def generate_child_change(self) -> str:
        key, child_id = self.get_key(), self.randrange(CHILD_ID_COUNT)
        names, values = join_names(key), ", ".join(self.generate_value(column) for column in key)
        return self.choose_option(
            f"INSERT INTO child VALUES ({child_id}, {values}, {self.randrange(200)}) RETURNING *",
            *[
                f"""INSERT INTO child SELECT {child_id} + rank, {names}, {self.randrange(200)} + rank
                FROM (SELECT {names}, row_number() OVER (ORDER BY {names}) AS rank FROM subject
                    WHERE {self.generate_filter(key)} AND ({names}) IS NOT NULL) AS parents
                WHERE rank < 4 ON CONFLICT (id) DO NOTHING RETURNING *"""
            ]
            * 3,
            f"UPDATE child SET amount = amount + 1 WHERE id BETWEEN {child_id} AND 99 RETURNING *",
            f"UPDATE child SET ({names}) = ({values}) WHERE id = {child_id} RETURNING *",
            f"UPDATE child SET id = {self.randrange(CHILD_ID_COUNT)} WHERE id = {child_id} RETURNING *",
            f"DELETE FROM child WHERE id BETWEEN {child_id} AND {child_id + 2} RETURNING *",
        )

    def generate_block(self) -> str:
        """Several writes in one client message, some of them under an exception handler."""
        generators = [self.generate_insert, self.generate_update, self.generate_delete, self.generate_child_change]
        first, second, third = (self.choice(generators)().split("RETURNING")[0] for _ in range(3))
        body = f"BEGIN {first}; BEGIN {second}; EXCEPTION WHEN integrity_constraint_violation THEN {third}; END; END"
        if self.draw_boolean(0.5):
            return f"DO $${body}$$"
        return f"CREATE OR REPLACE FUNCTION run_block() RETURNS void LANGUAGE plpgsql AS $${body}$$"

    def generate_call(self) -> str:
        arguments = ", ".join(f"'{self.generate_text(column)}'" for column in self.get_key())
        return f"SELECT change_row({arguments}, {self.randrange(50)})"

    def generate_bulk_change(self) -> str:
        """Changes more rows than fit in one batch."""
        first_id, step = 1000 + self.randrange(1000), self.randint(1, 3)
        return self.choose_option(
            f"""INSERT INTO child (id) SELECT generate_series({first_id}, {first_id + 1200 * step}, {step})
                {self.choose_option("", "ON CONFLICT (id) DO NOTHING", "ON CONFLICT (id) DO UPDATE SET amount = 9")}""",
            f"UPDATE child SET amount = -id WHERE id > {first_id} AND id % 7 = {step}",
            f"DELETE FROM child WHERE id > {first_id} AND id % 4 <> {step}",
            "DELETE FROM child WHERE id IN (SELECT generate_series(1000, 3000))",
        )

    def generate_select(self) -> str:
        if self.draw_boolean(0.1):
            return "SELECT run_block()"
        columns = self.choose_columns(self.columns)
        names, order = join_names(columns), self.generate_order(columns)
        source = f"FROM subject WHERE {self.generate_row_filter() if self.draw_boolean(0.85) else 'true'}"
        return self.choose_option(
            f"SELECT {names} {source}",
            f"SELECT * {source} {self.choose_option('', 'FOR UPDATE', 'FOR KEY SHARE SKIP LOCKED')}",
            f"SELECT {names}, rank() OVER (ORDER BY {order}) {source}",
            f"SELECT * FROM (SELECT * {source} ORDER BY {order} FETCH FIRST {self.randint(1, 5)} ROWS WITH TIES)",
            f"SELECT count(*), count({columns[0].name}), sum(doubled), max(amount) {source} GROUP BY {names}",
        )

    def generate_join(self) -> str:
        key, column = self.get_key(), self.choice(self.columns)
        return self.choose_option(
            f"""SELECT child.id, parent.* FROM child {self.choose_option("", "LEFT", "FULL")} JOIN
                (SELECT * FROM subject WHERE {self.generate_filter(self.columns)}) AS parent
                USING ({join_names(key)})""",
            f"""SELECT *, (SELECT count(*) FROM subject AS other
                WHERE other.{column.name} {self.choose_option("=", "<", ">=")} subject.{column.name}) FROM subject""",
            f"SELECT min(id), max(id), (SELECT count(*) FROM audit) FROM child WHERE id > {self.randrange(60)}",
        )
