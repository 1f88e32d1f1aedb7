"""The mix of operations, and the distributions of their keys."""

import random
import time
from collections import deque
from enum import IntEnum
from typing import NamedTuple

PRODUCT_COUNT = 20_000
ORDERS_PER_CUSTOMER = 10
RECENT_ORDER_COUNT = 64
# Offset of the Zipf-Mandelbrot distribution of customers: of 500,000, the busiest places 0.12% of the orders.
CUSTOMER_RANK_OFFSET = 100
# Price changes and some orders concentrate on these, so that cached products are often invalid.
VOLATILE_PRODUCT_COUNT = 50
COUNTER_PAIR_COUNT = 50
# The coupon follows the clock, so that all machines claim the same one.
COUPONS_PER_SECOND = 50
# A load has over 8,192 keys and 1 MiB, so it uses background checks and intents.
EVENTS_PER_LOAD = 8500
LOAD_INTERVAL_SECONDS = 4


class Kind(IntEnum):
    """`history.sql` lists the same values."""

    PLACE_ORDER = 0
    FLASH_SALE = 1
    UPDATE_ORDER = 2
    REFUND = 3
    CHANGE_PRICE = 4
    TOGGLE_CART = 5
    READ_ORDER = 6
    COUNT_ORDERS = 7
    CLAIM_COUPON = 8
    ADVANCE_COUNTER = 9
    LOAD_EVENTS = 10

    def is_write(self) -> bool:
        return self not in (Kind.READ_ORDER, Kind.COUNT_ORDERS)


WEIGHTS = {
    Kind.PLACE_ORDER: 572,
    Kind.FLASH_SALE: 10,
    Kind.UPDATE_ORDER: 200,
    Kind.REFUND: 70,
    Kind.CHANGE_PRICE: 10,
    Kind.TOGGLE_CART: 40,
    Kind.READ_ORDER: 80,
    Kind.COUNT_ORDERS: 2,
    Kind.CLAIM_COUPON: 2,
    Kind.ADVANCE_COUNTER: 2,
}
WEIGHTED_KINDS = [kind for kind, weight in WEIGHTS.items() for _ in range(weight)]
# The first three parameters of a write are its session, sequence and token.
STATEMENTS = {
    Kind.PLACE_ORDER: "SELECT stress.place_order($1, $2, $3, $4, $5, $6, 0)",
    Kind.FLASH_SALE: "SELECT stress.place_order($1, $2, $3, $4, $5, $6, 1)",
    Kind.UPDATE_ORDER: "SELECT stress.update_order($1, $2, $3, $4)",
    Kind.REFUND: "SELECT stress.refund_order($1, $2, $3, $4, $5)",
    Kind.CHANGE_PRICE: "SELECT stress.change_price($1, $2, $3, $4)",
    Kind.TOGGLE_CART: "SELECT stress.toggle_cart($1, $2, $3, $4, $5)",
    Kind.CLAIM_COUPON: "SELECT stress.claim_coupon($1, $2, $3, $4)",
    Kind.ADVANCE_COUNTER: "SELECT stress.advance_counter($1, $2, $3, $4, $5)",
    Kind.LOAD_EVENTS: "SELECT stress.load_events($1, $2, $3, $4)",
    Kind.READ_ORDER: """
        SELECT ARRAY[customer_id, c.version, c.checksum, order_id, o.version, o.checksum,
                     product_id, p.version, p.checksum, 0]
        FROM stress.orders AS o JOIN stress.customers AS c USING (customer_id), stress.products AS p
        WHERE order_id = $1 AND product_id = $2""",
    Kind.COUNT_ORDERS: """
        SELECT ARRAY[customer_id, version, checksum, 0, 0, 0, 0, 0, 0,
                     (SELECT count(*) FROM stress.orders AS o WHERE o.customer_id = c.customer_id)]
        FROM stress.customers AS c WHERE customer_id = $1""",
}


class Request(NamedTuple):
    kind: Kind
    arguments: tuple[int, ...]


class Workload:
    """Shared by the sessions of one process, so that they access each other's orders from other compute nodes."""

    def __init__(self, customer_count: int, seed: int, loads_events: bool) -> None:
        self.customer_count, self.generator = customer_count, random.Random(seed)
        self.recent_order_ids = deque([1], RECENT_ORDER_COUNT)
        self.last_refunded_order_id = self.last_cart_customer_id = self.last_changed_product_id = 1
        self.next_request: Request | None = None
        self.next_load_time = 0 if loads_events else float("inf")

    def choose_integer(self, maximum: int) -> int:
        return 1 + int(self.generator.random() * maximum)

    def choose_customer(self) -> int:
        ratio = 1 + self.customer_count / CUSTOMER_RANK_OFFSET
        return 1 + int(CUSTOMER_RANK_OFFSET * (ratio ** self.generator.random() - 1))

    def choose_product(self) -> int:
        return self.last_changed_product_id if self.generator.random() < 0.03 else self.choose_integer(PRODUCT_COUNT)

    def choose_recent_order(self) -> int:
        return self.recent_order_ids[-self.choose_integer(len(self.recent_order_ids))]

    def observe_commit(self, kind: Kind, order_id: int, product_id: int) -> None:
        """A row cache learns of a commit within a millisecond or so: only the next request can find it stale."""
        if kind == Kind.PLACE_ORDER:
            self.recent_order_ids.append(order_id)
        elif kind in (Kind.CHANGE_PRICE, Kind.FLASH_SALE):
            self.next_request = Request(Kind.PLACE_ORDER, (self.choose_customer(), product_id, 1))
        elif kind == Kind.REFUND and self.generator.random() < 0.3:
            self.next_request = Request(Kind.READ_ORDER, (order_id, self.last_changed_product_id))

    def create_request(self) -> Request:
        """Reads and cart changes prefer the keys of writes that are in flight or were just acknowledged."""
        if request := self.next_request:
            self.next_request = None
            return request
        if (now := time.time()) > self.next_load_time:
            self.next_load_time = now + LOAD_INTERVAL_SECONDS
            return Request(Kind.LOAD_EVENTS, (EVENTS_PER_LOAD,))
        kind, draw = self.generator.choice(WEIGHTED_KINDS), self.generator.random()
        match kind:
            case Kind.PLACE_ORDER:
                return Request(kind, (self.choose_customer(), self.choose_product(), self.choose_integer(5)))
            case Kind.FLASH_SALE:
                return Request(kind, (self.choose_customer(), self.choose_integer(VOLATILE_PRODUCT_COUNT), 1))
            case Kind.UPDATE_ORDER:
                return Request(kind, (self.choose_recent_order(),))
            case Kind.REFUND:
                loaded_order_id = self.choose_integer(self.customer_count * ORDERS_PER_CUSTOMER)
                self.last_refunded_order_id = loaded_order_id if draw < 0.15 else self.choose_recent_order()
                return Request(kind, (self.last_refunded_order_id, self.choose_integer(50) - 1))
            case Kind.CHANGE_PRICE:
                self.last_changed_product_id = self.choose_integer(VOLATILE_PRODUCT_COUNT)
                return Request(kind, (self.last_changed_product_id,))
            case Kind.TOGGLE_CART:
                self.last_cart_customer_id = self.last_cart_customer_id if draw < 0.5 else self.choose_customer()
                return Request(kind, (self.last_cart_customer_id, self.choose_integer(2) - 1))
            case Kind.READ_ORDER:
                order_id = self.last_refunded_order_id if draw < 0.5 else self.recent_order_ids[-1]
                return Request(kind, (order_id, self.last_changed_product_id))
            case Kind.COUNT_ORDERS:
                return Request(kind, (self.choose_customer(),))
            case Kind.CLAIM_COUPON:
                self.next_request = Request(kind, (int(now * COUPONS_PER_SECOND),))
                return self.next_request
            case _:
                pair = self.choose_integer(COUNTER_PAIR_COUNT)
                self.next_request = Request(Kind.ADVANCE_COUNTER, (pair, 2))
                return Request(Kind.ADVANCE_COUNTER, (pair, 1))
