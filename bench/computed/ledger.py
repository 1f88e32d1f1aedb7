"""What the clients asked for, compared with the rows that the cluster has.

pgbench logs only which script each transaction ran. Its random numbers depend only on the seed and the client, so this
module draws them again, in the order of the scripts in `workload/`.
"""

import math
from collections.abc import Iterator, Sequence

import duckdb
import pyarrow

from bench.computed.generator import require_equal_rows, require_no_rows
from harness.workload import MIXES, ClientLog, LoadOptions

MASK = 2**64 - 1
PRODUCT_COUNT = 20_000
ORDER_COLUMNS = ("seed", "customer_id", "first_product_id", "line_count", "is_flash_sale", "update_count")
# A refund names a new order by its seed, and an old one by its id.
REFUND_COLUMNS = ("seed", "old_order_id", "sequence_number", "percent", "reason_code")


class Random:
    """The generator of PostgreSQL's `pg_prng`: xoroshiro128**, seeded by SplitMix64."""

    def __init__(self, seed: int) -> None:
        def mix_seed(index: int) -> int:
            value = (seed + index * 0x9E3779B97F4A7C15) & MASK
            value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
            value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
            return value ^ value >> 31

        self.values = self.iter_values(mix_seed(1), mix_seed(2))

    @staticmethod
    def iter_values(first: int, second: int) -> Iterator[int]:
        while True:
            product = first * 5 & MASK
            yield (product << 7 | product >> 57) * 9 & MASK
            second ^= first
            first = ((first << 24 | first >> 40) ^ second ^ second << 16) & MASK
            second = (second << 37 | second >> 27) & MASK

    def draw_integer(self, minimum: int, maximum: int) -> int:
        shift = 64 - (maximum - minimum).bit_length()
        while (value := minimum + (next(self.values) >> shift)) > maximum:
            pass
        return value

    def draw_zipfian(self, maximum: int, exponent: float) -> int:
        """Devroye's rejection method."""
        base = math.pow(2, exponent - 1)
        while True:
            first, second = (math.ldexp(next(self.values) >> 12, -52) for _ in range(2))
            value = math.floor(math.pow(first, -1 / (exponent - 1)))
            ratio = math.pow(1 + 1 / value, exponent - 1)
            if second * value * (ratio - 1) / (base - 1) <= ratio / base and value <= maximum:
                return value


def replay_client(
    options: LoadOptions, client_id: int, random: Random, script_indexes: bytes
) -> tuple[list[list[int]], list[list[int]], set[int]]:
    """Returns the client's orders and refunds, and the old orders whose status it updated."""
    orders: list[list[int]] = []
    refunds: list[list[int]] = []
    old_updates: set[int] = set()
    script_names, customer_count = list(MIXES[options.mix]), options.get_customer_count()
    fallback_id = max(1, options.order_count - client_id)
    for name in map(script_names.__getitem__, script_indexes):
        if name in ("place_order", "flash_sale"):
            rank = round(100 * math.pow(1 + customer_count / 100, random.draw_integer(0, 999_999_999) / 1e9) - 100)
            is_flash_sale = name == "flash_sale"
            product = (
                random.draw_zipfian(PRODUCT_COUNT, 1.1) if is_flash_sale else random.draw_integer(1, PRODUCT_COUNT)
            )
            line_count, seed = random.draw_integer(1, 5), random.draw_integer(0, 2**63 - 2)
            orders.append([seed, 1 + rank * 1327217609 % customer_count, product, line_count, is_flash_sale, 0])
            continue
        recent_index = 0 if name == "old_refund" else random.draw_integer(1, 4)
        order = orders[max(0, len(orders) - recent_index)] if orders and recent_index else None
        if name == "update_status":
            if order:
                order[-1] += 1
            else:
                old_updates.add(fallback_id)
            continue
        if name == "old_refund" or random.draw_integer(1, 5) == 1:
            target = [-1, random.draw_integer(1, options.order_count)]
        else:
            target = [order[0], -1] if order else [-1, fallback_id]
        refunds.append([*target, len(refunds), random.draw_integer(10, 90), random.draw_integer(1, 8)])
    return orders, refunds, old_updates


def load_ledger(connection: duckdb.DuckDBPyConnection, logs: Sequence[ClientLog]) -> None:
    tables = {"ledger_orders": ORDER_COLUMNS, "ledger_refunds": REFUND_COLUMNS, "ledger_updates": ("order_id",)}
    for name, columns in tables.items():
        connection.execute(f"CREATE OR REPLACE TABLE {name} ({', '.join(f'{column} bigint' for column in columns)})")
    for log in logs:
        seeds = Random(log.seed)
        for client_id, script_indexes in enumerate(log.script_indexes):
            orders, refunds, updates = replay_client(log.options, client_id, Random(next(seeds.values)), script_indexes)
            for (name, columns), rows in zip(tables.items(), (orders, refunds, [[id] for id in updates]), strict=True):
                if rows:
                    arrays = [pyarrow.array(map(int, values), pyarrow.int64()) for values in zip(*rows, strict=True)]
                    connection.from_arrow(pyarrow.table(arrays, columns)).insert_into(name)


def check_ledger(connection: duckdb.DuckDBPyConnection, logs: Sequence[ClientLog]) -> int:
    """Checks that each acknowledged transaction had its exact effect, and returns their number.

    `connection` must have the tables of `checks.py`. The cluster may also have the rows of other clients.
    """
    load_ledger(connection, logs)
    connection.execute("""
        CREATE OR REPLACE TABLE placed_orders AS
        SELECT order_id, ledger_orders.*
        FROM ledger_orders LEFT JOIN new_orders ON payment_reference = printf('pay_%x', seed);

        CREATE OR REPLACE TABLE placed_lines AS
        SELECT order_id, line_number, 1 + (seed >> (8 * line_number)) % 3 AS quantity,
               1 + (first_product_id - 1 + (line_number - 1) * (seed % 19999 + 1)) % 20000 AS product_id,
               is_flash_sale = 1 AND line_number = 1 AS is_flash_sale, to_money(get_price(product_id)) AS unit_price
        FROM (SELECT *, unnest(range(1, line_count + 1)) AS line_number FROM placed_orders);

        CREATE OR REPLACE TABLE requested_refunds AS
        SELECT coalesce(order_id, old_order_id) AS order_id, percent, reason_code,
               row_number() OVER (PARTITION BY seed, old_order_id ORDER BY sequence_number) AS refund_number
        FROM ledger_refunds LEFT JOIN placed_orders USING (seed)""")
    require_no_rows(connection, "acknowledged orders are missing", "FROM placed_orders WHERE order_id IS NULL")
    require_equal_rows(
        connection,
        "new orders",
        """SELECT order_id, customer_id, line_count, status, subtotal_amount, tax_amount, total_amount
           FROM new_orders SEMI JOIN placed_orders USING (order_id)""",
        """SELECT order_id, customer_id, line_count,
                  ['placed', 'paid', 'shipped', 'delivered'][1 + least(update_count, 3)],
                  subtotal, round(subtotal * 0.08, 2), round(subtotal * 1.08, 2)
           FROM placed_orders
           JOIN (SELECT order_id, sum(quantity * unit_price)::decimal(12, 2) AS subtotal FROM placed_lines GROUP BY 1)
           USING (order_id)""",
    )
    require_equal_rows(
        connection, "new lines", "FROM new_lines SEMI JOIN placed_orders USING (order_id)", "FROM placed_lines"
    )
    require_no_rows(
        connection,
        "acknowledged refunds are missing",
        "SELECT order_id, reason_code FROM requested_refunds EXCEPT ALL SELECT order_id, reason_code FROM new_refunds",
    )
    # No client knows in which order several refunds of one old order ran.
    require_no_rows(
        connection,
        "refunds have a wrong amount",
        """FROM requested_refunds JOIN (
               SELECT order_id, amount, count(*) OVER (PARTITION BY order_id) AS refund_count,
                      row_number() OVER (PARTITION BY order_id ORDER BY refunded_at) AS refund_number,
                      total_amount - refunded_amount
                          + sum(amount) OVER (PARTITION BY order_id ORDER BY refunded_at DESC) AS balance
               FROM new_refunds JOIN current_orders USING (order_id)) USING (order_id, refund_number)
           WHERE (order_id > getvariable('order_count') OR refund_count = 1)
             AND amount <> round(balance::decimal(12, 2) * percent::integer * 0.01, 2)""",
    )
    require_no_rows(
        connection,
        "acknowledged updates of old orders are missing",
        """FROM ledger_updates JOIN current_orders AS current USING (order_id)
           JOIN generate_orders(old_order_ids) AS original USING (order_id)
           WHERE current.status <> 'delivered' OR current.updated_at = original.updated_at""",
    )
    return sum(len(script_indexes) for log in logs for script_indexes in log.script_indexes)
