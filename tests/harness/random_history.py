"""Random transactions on a cluster, beside a model of the state after each."""

import random
from uuid import UUID

from harness.cluster import Cluster
from harness.engines import Engine, Row

POSITION_ENGINES: tuple[Engine, ...] = ("postgres", "query-server")
KEY_COUNT = 300
# The tables hold the same rows under increasing, random and composite text keys.
KEY_COLUMNS = {"by_number": "id", "by_uuid": "token", "by_text": "region, name"}
COLUMNS = "id int, token uuid, region text, name text, step int"
READ_QUERY = " UNION ALL ".join(
    [*(f"SELECT '{table}', id, step FROM {table}" for table in KEY_COLUMNS), "SELECT 'steps', 0, step FROM steps"]
)


def build_row(row_id: int, step: int) -> Row:
    return row_id, UUID(int=random.Random(row_id).getrandbits(128)), f"region {row_id % 7}", f"é{row_id}", step


class RandomHistory:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.generator = cluster, random.Random(seed)
        for table, key in KEY_COLUMNS.items():
            cluster.query(f"CREATE TABLE {table} ({COLUMNS}, PRIMARY KEY ({key})); CREATE INDEX ON {table} (step)")
        cluster.query("CREATE TABLE steps AS SELECT 0 AS step")
        # For each step, a position after its commit, and for each row id the step that last wrote it.
        self.lsns = [cluster.get_current_lsn()]
        self.states: list[dict[int, int]] = [{}]

    def run_transaction(self) -> None:
        """Inserts, replaces and deletes rows. One transaction in five is rolled back."""
        step, state = len(self.states), dict(self.states[-1])
        with self.cluster.connect_postgres(self.generator.randrange(2), autocommit=False) as connection:
            connection.execute("UPDATE steps SET step = %s", [step])
            for row_id in self.generator.choices(range(min(KEY_COUNT, 5 * step)), k=self.generator.randint(1, 15)):
                is_deleted = self.generator.random() < 0.3
                for table, key in KEY_COLUMNS.items():
                    upsert = f"INSERT INTO {table} VALUES (%s, %s, %s, %s, %s) ON CONFLICT ({key}) DO UPDATE"
                    if is_deleted:
                        connection.execute(f"DELETE FROM {table} WHERE id = %s", [row_id])
                    else:
                        connection.execute(f"{upsert} SET step = excluded.step", build_row(row_id, step))
                state[row_id] = step
                if is_deleted:
                    del state[row_id]
            if self.generator.random() < 0.2:
                connection.rollback()
                return
        self.lsns.append(self.cluster.get_current_lsn())
        self.states.append(state)

    def run_folds(self, fold_count: int) -> None:
        for _ in range(fold_count):
            for _ in range(self.generator.randint(1, 5)):
                self.run_transaction()
            self.cluster.tier()

    def read_step(self, engine: Engine, lsn: int) -> int:
        """Returns the last step that is visible at `lsn`, after comparing every table with its state."""
        rows = self.cluster.query(READ_QUERY, engine, at_lsn=lsn)
        [step] = [step for table, _, step in rows if table == "steps"]
        expected_rows = [(table, *entry) for table in KEY_COLUMNS for entry in self.states[step].items()]
        assert sorted(rows) == sorted([*expected_rows, ("steps", 0, step)]), (engine, lsn)
        return int(step)

    def check_look_ups(self, lsn: int, state: dict[int, int]) -> None:
        row_id, token, region, name, step = build_row(self.generator.randrange(KEY_COUNT), max([0, *state.values()]))
        conditions = [f"id = {row_id}", f"token = '{token}'", f"region = '{region}' AND name = '{name}'"]
        with self.cluster.connect_postgres() as connection:
            connection.execute(f"SET waterline.read_lsn = {lsn}; SET enable_seqscan = off")
            for table, condition in zip(KEY_COLUMNS, conditions, strict=True):
                rows = connection.execute(f"SELECT step FROM {table} WHERE {condition}").fetchall()
                assert rows == ([(state[row_id],)] if row_id in state else []), (table, lsn)
                rows = connection.execute(f"SELECT id FROM {table} WHERE step = {step}").fetchall()
                assert sorted(rows) == sorted((other,) for other in state if state[other] == step), (table, lsn)

    def check_every_position(self) -> None:
        previous_step = 0
        for lsn in range(self.lsns[0], self.lsns[-1] + 1):
            [step] = {self.read_step(engine, lsn) for engine in POSITION_ENGINES}
            assert previous_step <= step and (lsn not in self.lsns or step == self.lsns.index(lsn)), lsn
            self.check_look_ups(lsn, self.states[step])
            previous_step = step
