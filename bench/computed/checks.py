"""Compares an idle cluster with the generator, plus the rows that the transactions have inserted.

Every transaction that changes an old row inserts a row that names it, or updates one of the last orders. So the new
rows give the keys that were touched, and `ledger.py` compares the new rows with what the clients asked for.
"""

import random
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from bench.computed.generator import Parameters, require_equal_rows, require_no_rows
from harness import Cluster, Engine, engines, workload
from harness.engines import Row

# A client that has placed no order updates the one whose distance from the last is its client_id.
MAX_CLIENT_COUNT = 10_000
SAMPLE_KEY_COUNT = 200
SAMPLE_CUSTOMER_COUNT = 4
MAX_SAMPLE_CUSTOMER_ORDER_COUNT = 200
BATCH_KEY_COUNT = 100
CONNECTION_COUNT = 8
RANGE_ORDER_COUNT = 100_000
# The fractions of the history that report 2 reads.
QUARTER_FRACTIONS = (0.56, 0.59)
WHOLE_REPORTS_SQL = Path(__file__).with_name("whole_reports.sql").read_text()


def restrict_statement(statement: str, order_ids: range, early_refund_count: int, order_count: int) -> str:
    """Restricts the tables to `order_ids`. It leaves out the late refunds, which only a scan of them all can find."""
    condition = f"order_id >= {order_ids.start} AND order_id < {order_ids.stop}"
    return f"""
        WITH orders AS (SELECT * FROM public.orders WHERE {condition}),
             order_lines AS (SELECT * FROM public.order_lines WHERE {condition}),
             refunds AS (SELECT * FROM public.refunds WHERE {condition} AND refund_id <= {early_refund_count} UNION ALL
                         SELECT * FROM public.refunds WHERE {condition} AND refund_id > {order_count})
        {statement}"""


def compare_results(cluster: Cluster, statement: str, expected_rows: list[Row], engine_names: Sequence[Engine]) -> None:
    expected_rows = engines.normalize_rows(expected_rows)
    for engine in engine_names:
        rows = cluster.query(statement, engine)
        if rows != expected_rows:
            unexpected_rows, missing_rows = set(rows) - set(expected_rows), set(expected_rows) - set(rows)
            samples = [sorted(rows, key=repr)[:3] for rows in (unexpected_rows, missing_rows)]
            raise AssertionError(f"{engine} returned {samples[0]} instead of {samples[1]} for:\n{statement}")


class StateChecker:
    def __init__(self, cluster: Cluster, parameters: Parameters, generator: duckdb.DuckDBPyConnection) -> None:
        self.cluster, self.parameters, self.generator = cluster, parameters, generator

    def query_value(self, query: str) -> int:
        return int(self.generator.execute(query).fetchall()[0][0])

    def fetch_new_rows(self) -> None:
        """Creates new_orders, new_lines and new_refunds from the query server's rows."""
        tables = {
            "orders": ("orders", "order_id"),
            "lines": ("order_lines", "order_id"),
            "refunds": ("refunds", "refund_id"),
        }
        for name, (table, column) in tables.items():
            with self.cluster.connect_query_server() as connection, connection.cursor() as cursor:
                cursor.execute(f"SELECT * FROM {table} WHERE {column} > {self.parameters.order_count}")
                self.generator.from_arrow(cursor.fetch_record_batch()).create(f"new_{name}")

    def fetch_by_key(self, name: str, template: str, select: str, ids_table: str) -> None:
        """Creates `name` like the query `template`, from PostgreSQL's rows of `select`, which ends with a column."""
        ids = self.generator.execute(f"SELECT id FROM {ids_table} ORDER BY 1").fetchnumpy()["id"]
        self.generator.execute(f"CREATE TABLE {name} AS FROM ({template}) LIMIT 0")

        def copy_batches(path: Path, first_batch: int) -> None:
            with self.cluster.connect_postgres() as connection, path.open("wb") as file:
                connection.execute("SET enable_seqscan = off; SET waterline.enable_offload = off")
                for start in range(first_batch * BATCH_KEY_COUNT, len(ids), CONNECTION_COUNT * BATCH_KEY_COUNT):
                    array = ",".join(map(str, ids[start : start + BATCH_KEY_COUNT]))
                    statement = f"COPY ({select} = ANY ('{{{array}}}')) TO STDOUT (FORMAT csv)"
                    with connection.cursor().copy(statement) as copy:
                        file.writelines(copy)

        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            paths = [Path(directory) / f"{index}.csv" for index in range(CONNECTION_COUNT)]
            list(executor.map(copy_batches, paths, range(CONNECTION_COUNT)))
            for path in (path for path in paths if path.stat().st_size):
                self.generator.execute(
                    f"COPY {name} FROM {engines.quote_literal(str(path))} (HEADER false, AUTO_DETECT false)"
                )

    def check_orders(self) -> None:
        """Creates old_order_ids, and current_orders with those and the new orders."""
        order_count = self.parameters.order_count
        first_updated_id = max(1, order_count - MAX_CLIENT_COUNT + 1)
        self.generator.execute(f"""
            CREATE TABLE sample_order_ids AS
            SELECT DISTINCT 1 + floor(random() * {order_count})::bigint AS id FROM range({SAMPLE_KEY_COUNT});
            CREATE TABLE old_order_ids AS
            FROM sample_order_ids UNION SELECT order_id FROM new_refunds WHERE order_id <= {order_count}
            UNION FROM range({first_updated_id}, {order_count + 1})""")
        self.fetch_by_key(
            "old_orders", "FROM generate_orders(old_order_ids)", "SELECT * FROM orders WHERE order_id", "old_order_ids"
        )
        self.generator.execute("""
            CREATE VIEW current_orders AS FROM old_orders UNION ALL FROM new_orders;
            CREATE TABLE refund_totals AS
            SELECT order_id, sum(amount) AS amount, list(refunded_at) AS times FROM new_refunds GROUP BY 1""")
        # update_status leaves no trace of its time, and makes an old order 'delivered'.
        require_equal_rows(
            self.generator,
            "old orders",
            "FROM old_orders",
            f"""SELECT original.* REPLACE (
                    original.refunded_amount + coalesce(amount, 0) AS refunded_amount,
                    if(order_id >= {first_updated_id} AND actual.status = 'delivered',
                       actual.status, original.status) AS status,
                    if(order_id >= {first_updated_id} OR list_contains(times, actual.updated_at), actual.updated_at,
                       coalesce(times[1], original.updated_at)) AS updated_at)
                FROM generate_orders(old_order_ids) AS original LEFT JOIN old_orders AS actual USING (order_id)
                LEFT JOIN refund_totals USING (order_id)""",
        )
        expected_lines = "FROM generate_lines(sample_order_ids)"
        self.fetch_by_key("old_lines", expected_lines, "SELECT * FROM order_lines WHERE order_id", "sample_order_ids")
        require_equal_rows(self.generator, "old lines", "FROM old_lines", expected_lines)

    def check_customers(self) -> None:
        """Creates customer_ids and current_customers."""
        self.generator.execute(f"""
            CREATE TABLE customer_changes AS
            SELECT customer_id, count(*) FILTER (is_new) AS new_count, sum(total_amount) FILTER (is_new) AS spent,
                   sum(amount) AS refunded
            FROM (SELECT *, order_id > {self.parameters.order_count} AS is_new FROM current_orders)
            LEFT JOIN refund_totals USING (order_id) WHERE is_new OR amount IS NOT NULL GROUP BY 1;
            CREATE TABLE customer_ids AS
            SELECT customer_id AS id FROM customer_changes
            UNION SELECT 1 + floor(random() * {self.parameters.customer_count})::bigint
            FROM range({SAMPLE_KEY_COUNT})""")
        expected_customers = """
            SELECT original.* REPLACE (
                order_count + coalesce(new_count, 0) AS order_count,
                lifetime_spent + coalesce(spent, 0) AS lifetime_spent,
                lifetime_refunded + coalesce(refunded, 0) AS lifetime_refunded)
            FROM generate_customers(customer_ids) AS original LEFT JOIN customer_changes USING (customer_id)"""
        self.fetch_by_key(
            "current_customers", expected_customers, "SELECT * FROM customers WHERE customer_id", "customer_ids"
        )
        require_equal_rows(self.generator, "customers", "FROM current_customers", expected_customers)
        require_no_rows(
            self.generator,
            "new orders differ from their customer",
            """SELECT customer_id, currency, region, shipping_address FROM new_orders
               EXCEPT SELECT customer_id, currency, region, address FROM current_customers""",
        )

    def check_index(self) -> None:
        self.generator.execute(f"""
            CREATE TABLE indexed_ids AS
            SELECT customer_id AS id FROM current_customers WHERE order_count <= {MAX_SAMPLE_CUSTOMER_ORDER_COUNT}
            ORDER BY random() LIMIT {SAMPLE_CUSTOMER_COUNT}""")
        expected_entries = """
            FROM generate_index_entries(indexed_ids)
            UNION ALL SELECT customer_id, order_id FROM new_orders WHERE customer_id IN (FROM indexed_ids)"""
        select = "SELECT customer_id, order_id FROM orders WHERE customer_id"
        self.fetch_by_key("index_entries", expected_entries, select, "indexed_ids")
        require_equal_rows(self.generator, "index entries", "FROM index_entries", expected_entries)

    def check_new_rows(self) -> None:
        """Runs the invariants that need no old row."""
        order_count = self.parameters.order_count
        tables = f"""
            WITH orders AS (FROM new_orders), order_lines AS (FROM new_lines), customers AS (FROM current_customers),
                 refunds AS (FROM new_refunds WHERE order_id > {order_count}),
                 products AS (FROM current_products)"""
        self.generator.execute("CREATE TABLE product_ids AS SELECT product_id AS id FROM generated_products")
        self.fetch_by_key(
            "current_products", "FROM generated_products", "SELECT * FROM products WHERE product_id", "product_ids"
        )
        for statement in workload.INVARIANTS:
            if "customer_total_violations" not in statement:
                require_no_rows(
                    self.generator, f"violations of {statement}", f"FROM ({tables} {statement}) WHERE #1 <> 0"
                )

    def check_rows(self) -> str:
        self.fetch_new_rows()
        self.check_orders()
        self.check_customers()
        self.check_index()
        self.check_new_rows()
        tables = ("old_orders", "current_customers", "new_orders", "new_refunds")
        counts = (self.query_value(f"SELECT count(*) FROM {table}") for table in tables)
        return "{:,} old orders, {:,} customers, {:,} new orders and {:,} new refunds are exact".format(*counts)

    def choose_ranges(self) -> list[range]:
        """Returns ids in report 2's quarter, around a refunded order if there is one, and the newest ids."""
        order_count = self.parameters.order_count
        first_id, last_id = (int(fraction * order_count) for fraction in QUARTER_FRACTIONS)
        center_id = self.query_value(f"""
            SELECT coalesce(min(order_id), {random.randint(first_id, last_id)}) FROM new_refunds
            WHERE order_id BETWEEN {first_id} AND {last_id}""")
        length = min(RANGE_ORDER_COUNT, order_count // 10)
        return [range(center_id - length // 2, center_id + length // 2), range(order_count - length, 2**62)]

    def check_ranged_reports(self, engine_names: Sequence[Engine]) -> None:
        """Requires `check_rows`."""
        order_count = self.parameters.order_count
        early_refund_count = self.query_value("SELECT getvariable('early_refund_count')")
        self.generator.execute("CREATE SCHEMA public; CREATE VIEW products AS FROM generated_products")
        for ids in self.choose_ranges():
            self.generator.execute(f"""
                CREATE OR REPLACE TABLE range_ids AS
                FROM range({ids.start}, {min(ids.stop, order_count + 1)}) AS ids (id);
                CREATE OR REPLACE TABLE public.range_orders AS
                FROM generate_orders(range_ids) ANTI JOIN old_orders USING (order_id);
                CREATE OR REPLACE VIEW public.orders AS FROM public.range_orders UNION ALL FROM main.current_orders;
                CREATE OR REPLACE VIEW public.order_lines AS FROM generate_lines(range_ids) UNION ALL FROM new_lines;
                CREATE OR REPLACE VIEW public.refunds AS FROM generate_refunds(range_ids) UNION ALL FROM new_refunds""")
            for report in workload.REPORTS:
                statement = restrict_statement(report, ids, early_refund_count, order_count)
                compare_results(self.cluster, statement, self.generator.execute(statement).fetchall(), engine_names)

    def check_whole_reports(self, engine_names: Sequence[Engine], report_numbers: Sequence[int]) -> None:
        """Requires `check_rows`."""
        statements = self.generator.extract_statements(WHOLE_REPORTS_SQL)
        for statement in statements[: -len(workload.REPORTS)]:
            self.generator.execute(statement)
        for number in report_numbers:
            expected_rows = self.generator.execute(statements[number - 1 - len(workload.REPORTS)]).fetchall()
            compare_results(self.cluster, workload.REPORTS[number - 1], expected_rows, engine_names)
