"""Plans the transactions of a history from a seed.

Keys come in small groups. Most operations use the current group, so that they conflict, and the others use earlier
groups, whose rows may have been evicted.
"""

import itertools
import random

from histories.model import (
    FIRST_ABSENT_OFFSET,
    GROUP_KEY_COUNT,
    INITIAL_VERSION,
    Effect,
    History,
    Key,
    Operation,
    Style,
    Transaction,
    Value,
)
from histories.statements import STATEMENTS

GROUP_TRANSACTION_COUNT = 100
CATEGORY_COUNT = 3
WEIGHTS = dict.fromkeys(STATEMENTS, 3.0) | {
    "read_list": 14,
    "read_register": 8,
    "read_second_list": 6,
    "scan_second_lists": 0.5,
    "append": 6,
    "append_returning": 6,
    "write": 6,
    "append_to_range": 0.3,
    "write_by_category": 1,
    "insert_list": 0.5,
    "offer_list": 1,
    "insert_register": 0.7,
    "delete": 0.5,
}
# These run on the row cache to the end, where a scan would end the speculation.
POINT_READS = ["read_list", "read_second_list", "read_register"]
POINT_STATEMENTS = [
    *POINT_READS,
    "append_second",
    "append_filtered",
    "lock_list",
    "share_list",
    "append",
    "append_returning",
    "write",
]


class Generator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.versions = itertools.count(INITIAL_VERSION + 1)
        # A register is inserted at most once, which keeps the order of its versions unambiguous.
        self.inserted_registers: set[Key] = set()

    def choose_category(self, key: Key) -> int:
        return key.id // GROUP_KEY_COUNT * CATEGORY_COUNT + self.random.randrange(CATEGORY_COUNT)

    def create_operation(self, name: str, group: int, offset: int | None = None) -> Operation:
        table, effect, scope, _ = STATEMENTS[name]
        keys = [Key(table, group * GROUP_KEY_COUNT + index) for index in range(GROUP_KEY_COUNT)]
        if scope == "key":
            candidates = keys[FIRST_ABSENT_OFFSET:] if effect == Effect.INSERT else keys
            candidates = keys[:FIRST_ABSENT_OFFSET] if table == "second_lists" else candidates
            keys = [self.random.choice(candidates) if offset is None else keys[offset]]
        if name == "insert_register":
            if keys[0] in self.inserted_registers:
                return self.create_operation("write", group)
            self.inserted_registers.add(keys[0])
        category = self.choose_category(keys[0]) if scope == "category" else None
        new_category = self.choose_category(keys[0]) if table == "registers" else None
        return Operation(name, effect, keys, category, next(self.versions), new_category)

    def create_operations(self, names: list[str], count: int, group: int) -> list[Operation]:
        chosen_names = self.random.choices(names, [WEIGHTS[name] for name in names], k=count)
        groups = [group if self.random.random() < 0.93 else self.random.randint(0, group) for _ in chosen_names]
        return [self.create_operation(*arguments) for arguments in zip(chosen_names, groups, strict=True)]

    def create_hot_key_transaction(self, number: int, group: int) -> Transaction:
        """Ends with an append to the group's first list, which one transaction can hand over to the next."""
        operations = self.create_operations(POINT_READS, self.random.randint(0, 2), group)
        operations.append(self.create_operation(self.random.choice(["append", "append_returning"]), group, 0))
        if self.random.random() < 0.1:
            operations += self.create_operations(["read_list", "write"], 1, group)
        return Transaction(number, Style.FUNCTION, order_locks(operations), self.random.random() < 0.05)

    def create_transaction(self, number: int) -> Transaction:
        group = number // GROUP_TRANSACTION_COUNT
        if self.random.random() < (0.85 if group % 3 == 2 else 0.05):
            return self.create_hot_key_transaction(number, group)
        [style] = self.random.choices([Style.INTERACTIVE, Style.FUNCTION, Style.STATEMENT], [4, 5, 1])
        names = POINT_STATEMENTS if self.random.random() < 0.5 else list(STATEMENTS)
        operations = self.create_operations(names, 1 if style == Style.STATEMENT else self.random.randint(1, 5), group)
        # A deadlock stops its group until it is detected, so few transactions may cause one and wait without limit.
        has_lock_timeout = style == Style.INTERACTIVE and self.random.random() < 0.2
        if not has_lock_timeout and self.random.random() < 0.99:
            operations = order_locks(operations)
        for operation in operations:
            operation.is_undone = style == Style.INTERACTIVE and self.random.random() < 0.05
            operation.is_call = style == Style.INTERACTIVE and self.random.random() < 0.3
        ends_with_rollback = style != Style.STATEMENT and self.random.random() < 0.08
        return Transaction(number, style, operations, ends_with_rollback, has_lock_timeout)


def get_first_row(operation: Operation) -> Key:
    return operation.keys[0].get_row()


def order_locks(operations: list[Operation]) -> list[Operation]:
    """Returns `operations` with those that lock in key order, and without those that lock a key a second time."""
    locking = sorted((operation for operation in operations if operation.effect != Effect.READ), key=get_first_row)
    ordered: list[Operation] = []
    last_key = Key("", 0)
    for operation in operations:
        if operation.effect == Effect.READ:
            ordered.append(operation)
        elif get_first_row(next_operation := locking.pop(0)) > last_key:
            ordered.append(next_operation)
            last_key = next_operation.keys[-1].get_row()
    return ordered


def plan_history(seed: int, transaction_count: int) -> History:
    generator = Generator(seed)
    ids = range((transaction_count // GROUP_TRANSACTION_COUNT + 1) * GROUP_KEY_COUNT)
    keys = {table: [Key(table, key_id) for key_id in ids] for table in ("lists", "second_lists", "registers")}
    initial_rows = {
        key: Value((INITIAL_VERSION,), generator.choose_category(key) if key.table == "registers" else None)
        for key in itertools.chain(*keys.values())
        if key.id % GROUP_KEY_COUNT < FIRST_ABSENT_OFFSET
    }
    transactions = [generator.create_transaction(number) for number in range(transaction_count)]
    final_reads = [Operation(f"scan_{table}", Effect.READ, table_keys) for table, table_keys in keys.items()]
    transactions.append(Transaction(transaction_count, Style.INTERACTIVE, final_reads))
    return History(initial_rows, transactions, has_primary_keys=seed % 4 != 0)
