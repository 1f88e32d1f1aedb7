"""The grammar of sessions and of their interleaving."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import replace

from programs.model import Barrier, Fault, Program, Request, Session, Statement, Step
from programs.routines import RoutineGrammar
from programs.schema import ROLE, generate_ddl, generate_initial_rows
from programs.statements import CHECKSUM_SQL, Chooser, StatementGrammar

COMMANDS_WITHOUT_SNAPSHOT = ("LOCK", "RELEASE", "RESET", "ROLLBACK", "SAVEPOINT", "SET", "SHOW")
# The constructs that keep most transactions off the fast paths.
SLOW_PATH_FLAGS = (
    *("advisory lock", "batch", "checksum first", "DO", "exception block", "named statement", "no wait", "raise"),
    *("range lock", "routine cursor", "session lock", "session state", "table lock", "transaction block"),
)
DEFAULT_LEVEL_REQUEST = Request((Statement("SET default_transaction_isolation = 'REPEATABLE READ'"),))
STEP_TIMEOUTS_SECONDS = (0, 0, 0.001, 0.004, 0.01, 0.02, 0.04)


def create_command(sql: str) -> Statement:
    return Statement(sql, allows_breakpoint=False)


def mark_transaction_snapshot(body: list[Statement]) -> list[Statement]:
    """Marks the statement that takes the snapshot. A breakpoint before it would take the snapshot instead."""
    result = list(body)
    for index, statement in enumerate(body):
        if not statement.sql.startswith(COMMANDS_WITHOUT_SNAPSHOT):
            result[index] = replace(statement, is_time_dependent=True)
            break
        result[index] = replace(statement, allows_breakpoint=False)
    return result


class ProgramGrammar:
    def __init__(self, chooser: Chooser, name_prefix: str, timeout_factor: int) -> None:
        self.timeouts_seconds = [timeout * timeout_factor for timeout in STEP_TIMEOUTS_SECONDS]
        self.chooser = chooser
        self.statements = StatementGrammar(chooser)
        self.routines = RoutineGrammar(self.statements, name_prefix)
        self.labels = (f"#{number}:" for number in itertools.count())
        self.new_keys = itertools.count(1000)
        self.setup: list[Request] = []
        self.protocol_statement_names: list[str] = []
        # Whether the session that is being generated has `DEFAULT_LEVEL_REQUEST`.
        self.is_repeatable_by_default = False

    def add_definitions(self) -> None:
        for name in ("first", "second"):
            if self.chooser.choose_flag("PREPARE", 0.2, 0.8):
                sql = f"PREPARE {name}_prepared (int) AS {self.statements.generate_query().format_with_result()}"
                self.setup.append(Request((Statement(sql),)))
                self.routines.prepared_names.append(f"{name}_prepared")
            if self.chooser.choose_flag("named statement", 0.25, 0.8):
                statement = Statement(self.statements.generate_query().format_with_result(), statement_name=name)
                self.setup.append(Request((statement,), is_extended=True, is_parse_only=True))
                self.protocol_statement_names.append(name)
        for _ in range(self.chooser.choice((1, 1, 2, 3))):
            self.routines.add_routine()

    def generate_call(self) -> Statement:
        sql = self.chooser.choice(self.routines.routines).call.format(label=next(self.labels))
        return Statement(sql, self.statements.choose_key(), allows_breakpoint=not sql.startswith("CALL"))

    def generate_state_statement(self) -> Statement:
        value = self.chooser.randrange(1, 13)
        groups = (
            (f"SET timezone = 'Etc/GMT+{value}'", "RESET timezone", "SHOW timezone"),
            (f"SET program.value = {value}", "RESET ALL", "SELECT nullif(current_setting('program.value', true), '')"),
            (f"SET ROLE {ROLE}", "RESET ROLE", "SELECT current_user"),
            (f"PREPARE constant AS SELECT {value}", "EXECUTE constant", "EXECUTE constant", "DEALLOCATE constant"),
            (
                f"CREATE TEMPORARY TABLE scratch AS SELECT {value} AS value",
                f"UPDATE scratch SET value = value + {value} RETURNING value",
                "DISCARD TEMP",
            ),
        )
        return Statement(self.chooser.choice(self.chooser.choose_option("state statement", groups)))

    def generate_statement(self, is_in_block: bool) -> Statement:
        chooser = self.chooser
        key = self.statements.choose_key()
        if chooser.choose_flag("session state", 0.2, 0.3):
            return self.generate_state_statement()
        if self.protocol_statement_names and chooser.random() < 0.4:
            return Statement("", key, chooser.choice(self.protocol_statement_names))
        if self.routines.prepared_names and chooser.random() < 0.2:
            return Statement(f"EXECUTE {chooser.choice(self.routines.prepared_names)}({key})")
        if chooser.choose_flag("DO", 0.2, 0.4):
            return create_command(self.routines.generate_do_block(next(self.labels), allows_commit=not is_in_block))
        if chooser.choose_flag("call", 0.8, 0.8):
            return self.generate_call()
        query = self.statements.generate_query()
        return Statement(query.format_with_result() if chooser.choose_flag("RETURNING", 0.6) else query.sql, key)

    def generate_cursor(self) -> list[Statement]:
        """Returns a statement that opens a cursor or a portal, and two that fetch from it."""
        is_locking = self.chooser.choose_flag("row lock", 0.5, 0.3)
        query = self.statements.generate_row_lock() if is_locking else self.statements.generate_range_read()
        opening = Statement(query.sql, self.statements.choose_key(), is_time_dependent=True)
        if self.chooser.random() < 0.5:
            fetches = [Statement("", portal_name="portal", row_limit=row_limit) for row_limit in (1, 0)]
            return [replace(opening, portal_name="portal", row_limit=1), *fetches]
        declaration = replace(opening, sql=f"DECLARE results CURSOR FOR {query.sql}")
        return [declaration, Statement("FETCH 1 FROM results"), Statement("FETCH ALL FROM results")]

    def insert_in_order(self, statements: list[Statement], additions: list[Statement]) -> None:
        indexes = sorted(self.chooser.randint(0, len(statements)) for _ in additions)
        for offset, (index, statement) in enumerate(zip(indexes, additions, strict=True)):
            statements.insert(index + offset, statement)

    def generate_transaction_block(self, has_ddl: bool) -> list[Statement]:
        chooser = self.chooser
        body = [self.generate_statement(is_in_block=True) for _ in range(chooser.randint(1, 3) - has_ddl)]
        if has_ddl:
            self.insert_in_order(
                body, [Statement(sql, is_time_dependent=True) for sql in generate_ddl(self.statements)]
            )
        if chooser.choose_flag("table lock", 0.2, 0.7):
            body.insert(chooser.choice((0, 0, len(body))), Statement(self.statements.generate_table_lock()))
        if chooser.choose_flag("new row", 0.7, 0.9):
            key = next(self.new_keys)
            table = chooser.choice(("parents", "entries"))
            body.append(Statement(f"INSERT INTO {table} (id, link, amount) VALUES ({key}, {key}, 1)"))
        if chooser.choose_flag("checksum last", 0.45) or (has_ddl and chooser.random() < 0.5):
            body.append(Statement(CHECKSUM_SQL))
        if chooser.choose_flag("cursor", 0.15):
            self.insert_in_order(body, self.generate_cursor())
        if chooser.choose_flag("savepoint", 0.2):
            ending = chooser.choice(("ROLLBACK TO first", "ROLLBACK TO first", "RELEASE first"))
            self.insert_in_order(body, [Statement("SAVEPOINT first"), Statement(ending)])
        beginning = "BEGIN READ ONLY" if chooser.choose_flag("read only", 0.05) else "BEGIN"
        if self.is_repeatable_by_default:
            body = mark_transaction_snapshot(body)
        elif chooser.choose_flag("repeatable read", 0.2):
            beginning += " ISOLATION LEVEL REPEATABLE READ"
            body = mark_transaction_snapshot(body)
        ending = "ROLLBACK" if chooser.choose_flag("rollback", 0.3, 0.4) else "COMMIT"
        return [create_command(beginning), *body, create_command(ending)]

    def generate_transaction(self, is_block: bool, has_ddl: bool) -> list[Request]:
        chooser = self.chooser
        # The breakpoint after a routine's COMMIT would take the next REPEATABLE READ snapshot.
        if is_block or self.is_repeatable_by_default or chooser.choose_flag("transaction block", 0.7):
            statements = self.generate_transaction_block(has_ddl)
        else:
            statement_count = chooser.randint(2, 3) if chooser.choose_flag("batch", 0.3) else 1
            statements = [self.generate_statement(is_in_block=False) for _ in range(statement_count)]
        batches: list[list[Statement]] = []
        for statement in statements:
            # An error skips the rest of its request, which must not leave a transaction open.
            is_ending = statement.sql in ("COMMIT", "ROLLBACK")
            if batches and chooser.choose_flag("batch", 0.3, 0.7):
                batches[-1].append(statement)
                batches += [[create_command("ROLLBACK")]] if is_ending else []
            else:
                batches.append([statement])
        return [self.create_request(batch) for batch in batches]

    def create_request(self, statements: list[Statement]) -> Request:
        is_extended = any(statement.statement_name or statement.portal_name for statement in statements)
        return Request(tuple(statements), is_extended or self.chooser.choose_flag("extended protocol", 0.6, 0.8))

    def generate_steps(self, session_index: int, transaction_count: int, is_block: bool, has_ddl: bool) -> list[Step]:
        chooser = self.chooser
        requests = [
            request for _ in range(transaction_count) for request in self.generate_transaction(is_block, has_ddl)
        ]
        if chooser.choose_flag("session lock", 0.07, 0.8):
            lock = Statement(
                self.statements.generate_advisory_call("pg_advisory_lock").sql, self.statements.choose_key()
            )
            unlock = Statement("SELECT pg_advisory_unlock_all()")
            requests = [self.create_request([lock]), *requests, self.create_request([unlock])]
        steps: list[Step] = []
        for request in requests:
            if steps and chooser.choose_flag("pipeline", 0.2):
                steps[-1] = replace(steps[-1], requests=(*steps[-1].requests, request))
            else:
                steps.append(Step(session_index, (request,), chooser.choose_option("timeout", self.timeouts_seconds)))
        return steps

    def generate_session(self, node_indexes: list[int], index: int) -> Session:
        setup = list(self.setup)
        if index == 1 and self.chooser.random() < 0.2:
            # These make the node reserve the keys 1 to 128, so that it inserts them without locks.
            table = self.statements.choose_table("access")
            inserts = (f"INSERT INTO {table} (id, amount) VALUES ({key}, 1)" for key in range(100, 105))
            statements = ("SELECT setval('keys', 1, false)", "SELECT nextval('keys')", *inserts)
            setup += (Request((Statement(sql),)) for sql in statements)
        if index > 0 and self.chooser.choose_flag("role", 0.3):
            setup.append(Request((Statement(f"SET ROLE {ROLE}"),)))
        node_index = 0 if self.chooser.choose_flag("one node", 0.25, 1) else self.chooser.choice(node_indexes)
        return Session(node_index, tuple(setup), warms_cache=self.chooser.random() < 0.8)


def is_commit(step: Step) -> bool:
    return any(request.statements[-1].sql in ("COMMIT", "ROLLBACK") for request in step.requests)


def interleave_steps(chooser: Chooser, queues: list[list[Step]], commit_weight: float) -> Iterator[Step]:
    while queues := [queue for queue in queues if queue]:
        weights = [commit_weight if is_commit(queue[0]) else len(queue) for queue in queues]
        yield chooser.choices(queues, weights)[0].pop(0)


def generate_program(
    seed: str, name_prefix: str, node_indexes: list[int], has_ddl: bool, fault: Fault | None
) -> Program:
    """Only session 0 runs DDL, because PostgreSQL fails concurrent changes of one catalog row with XX000."""
    chooser = Chooser(seed)
    has_node_fault = fault is not None and fault.is_node_fault()
    # In "open transaction", session 0 runs up to its COMMIT before the others start, so that they meet its locks.
    shapes = ("open transaction", "short transactions", "random")
    (shape,) = chooser.choices(shapes, (3, 0, 1) if fault else (2, 1, 2))
    if has_node_fault:
        # The checker skips the rest of a transaction that lost its locks, so a rollback must undo all its effects.
        chooser.disable_flags("session state", "session lock", "one node")
    if has_ddl:
        # PostgreSQL shows an older snapshot an empty table after TRUNCATE or a rewrite, and Waterline does not.
        chooser.disable_flags("repeatable read")
    if shape == "short transactions":
        chooser.disable_flags("transaction block", "batch")
    if chooser.random() < (0.6 if shape == "short transactions" or fault == Fault("stall") else 0.3):
        chooser.disable_flags(*SLOW_PATH_FLAGS)
    if shape == "open transaction" and chooser.random() < 0.5:
        # The other sessions then show whether they see the commit that they waited for.
        chooser.enable_flags("call", "checksum last", "new row")
        chooser.disable_flags("read only", "rollback", "savepoint")
    # DDL and a restarted node take longer to reply.
    timeout_factors = (1, 20, 20) if has_ddl or has_node_fault else (0, 0, 1) if shape == "short transactions" else (1,)
    grammar = ProgramGrammar(chooser, name_prefix, chooser.choice(timeout_factors))
    grammar.add_definitions()
    session_count = chooser.choice((3, 4) if shape == "short transactions" else (2, 2, 3, 3, 4))
    sessions = [grammar.generate_session(node_indexes, index) for index in range(session_count)]
    level_generator = random.Random(f"{seed} default level")
    # RESET ALL and a new connection would restore READ COMMITTED.
    varies_default_level = not (has_ddl or has_node_fault) and level_generator.random() < 0.12
    if varies_default_level:
        chooser.disable_flags("session state")
    queues = []
    for index in range(session_count):
        transaction_count = chooser.randint(1, 4 if shape == "short transactions" else 6 // session_count)
        grammar.is_repeatable_by_default = varies_default_level and level_generator.random() < 0.7
        if grammar.is_repeatable_by_default:
            sessions[index] = replace(sessions[index], setup=(*sessions[index].setup, DEFAULT_LEVEL_REQUEST))
            # A position that one transaction leaves behind shows only in the next.
            transaction_count = max(transaction_count, 2)
        is_block = index == 0 and (has_ddl or shape == "open transaction")
        queues.append(grammar.generate_steps(index, transaction_count, is_block, is_block and has_ddl))
    # A separate generator leaves the rest of each seed's program as it was.
    flush_chooser = Chooser(f"{seed} flush")
    if flush_chooser.random() < 0.25:
        queues = [[replace(step, prefers_flush=flush_chooser.random() < 0.7) for step in queue] for queue in queues]
    steps: list[Step | Barrier] = []
    while shape == "open transaction" and not is_commit(queues[0][0]):
        steps.append(replace(queues[0].pop(0), timeout_seconds=1))
    first_step_count = len(steps)
    steps += interleave_steps(chooser, queues, 0.02 if shape == "open transaction" else 1)
    if has_node_fault:
        start_index = chooser.choice((first_step_count, first_step_count, chooser.randrange(len(steps))))
        steps.insert(min(start_index + chooser.choice((0, 0, 0, 2, 5)), len(steps) - 1), Barrier.END_FAULT)
        steps.insert(chooser.choice((start_index, start_index, 0)), Barrier.START_FAULT)
    elif fault:
        steps.insert(first_step_count, Barrier.START_FAULT)
        steps.append(Barrier.END_FAULT)
    routines = tuple(routine.definition for routine in grammar.routines.routines)
    return Program(routines, generate_initial_rows(chooser), tuple(sessions), tuple(steps), has_ddl)
