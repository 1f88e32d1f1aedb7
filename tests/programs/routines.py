"""The grammar of PL/pgSQL.

A routine appends each statement's result to the variable `trace`, which starts with a label that is unique to the call.
It returns the trace, or raises it as its error message. The variable `x` has the last result.
"""

from dataclasses import dataclass, replace

from programs.statements import CHECKSUM_SQL, StatementGrammar

VARIABLES = "x int; r record;"
BREAKPOINT = "/*+ PERFORM replay.break_at_statement(trace);*/"
SNAPSHOT_EVENT = "/*+ RAISE NOTICE 'replay snapshot'; */"
END_EVENT = "/*+ RAISE NOTICE 'replay end';*/"
APPEND_RESULT = f" trace := concat(trace, x, ',');{BREAKPOINT}"
# The checker must know of these errors even if a later one discards the trace.
REPORT_ROLLBACK_ERROR = "IF SQLSTATE LIKE '40%' THEN RAISE NOTICE 'E%', SQLSTATE; END IF;"
CONDITIONS = (
    *("unique_violation", "integrity_constraint_violation", "raise_exception OR lock_not_available"),
    *("assert_failure", "OTHERS", "OTHERS"),
)
MAX_DEPTH = 2
# After this many statements, a body gets no further compound one.
MAX_COMPOUND_INDEX = 4


@dataclass(frozen=True)
class Scope:
    depth: int = 0
    allows_commit: bool = False


@dataclass(frozen=True)
class Routine:
    definition: str
    # A statement with the placeholders $1 and {label}.
    call: str


class RoutineGrammar:
    def __init__(self, statements: StatementGrammar, name_prefix: str) -> None:
        self.statements = statements
        self.chooser = statements.chooser
        self.name_prefix = name_prefix
        self.statement_count = 0
        self.routines: list[Routine] = []
        self.scalar_function_names: list[str] = []
        # The statements that every session has created with PREPARE.
        self.prepared_names: list[str] = []

    def generate_block(self, scope: Scope, max_length: int) -> str:
        length = self.chooser.randint(1, max_length)
        return "".join(f"\n{'  ' * (scope.depth + 1)}{self.generate_statement(scope)}" for _ in range(length))

    def generate_statement(self, scope: Scope) -> str:
        choose_flag = self.chooser.choose_flag
        inner_scope = replace(scope, depth=scope.depth + 1)
        self.statement_count += 1
        allows_compound = scope.depth < MAX_DEPTH and self.statement_count <= MAX_COMPOUND_INDEX
        if allows_compound:
            if choose_flag("exception block", 0.35, 0.4):
                return self.generate_exception_block(replace(inner_scope, allows_commit=False))
            if choose_flag("if", 0.3, 0.25):
                return f"IF {self.generate_condition()} THEN{self.generate_block(inner_scope, 2)}\n  END IF;"
            if choose_flag("loop", 0.25, 0.4):
                return self.generate_loop(replace(inner_scope, allows_commit=False))
        if scope.allows_commit and choose_flag("transaction control", 0.6, 0.3):
            return f"{self.chooser.choice(('COMMIT', 'COMMIT', 'ROLLBACK'))};{END_EVENT}{BREAKPOINT}"
        if choose_flag("table lock", 0.2, 0.3):
            return f"{self.statements.generate_table_lock()};{BREAKPOINT}"
        if choose_flag("raise", 0.3, 0.2):
            options = ("RAISE '%', trace;", "RAISE NOTICE '%', trace;", f"ASSERT {self.generate_condition()}, trace;")
            return self.chooser.choose_option("raise statement", options)
        if self.scalar_function_names and choose_flag("nested call", 0.15, 0.3):
            name = self.chooser.choice(self.scalar_function_names)
            return f"trace := trace || {name}({self.statements.generate_key()}, '#');"
        if allows_compound and choose_flag("routine cursor", 0.1, 0.4):
            body = self.generate_block(Scope(MAX_DEPTH), 1)
            return (
                f"DECLARE c refcursor; BEGIN OPEN c FOR {self.generate_row_source()};{SNAPSHOT_EVENT}{BREAKPOINT}{body}"
                f"\n  FETCH c INTO x; CLOSE c; END;{APPEND_RESULT}"
            )
        return self.generate_query_statement() + APPEND_RESULT

    def generate_condition(self) -> str:
        return self.chooser.choice(("x IS NULL", "x IS NOT NULL", "x % 2 = 0", "coalesce(x, 0) < 50", "x > 0"))

    def generate_exception_block(self, scope: Scope) -> str:
        body = self.generate_block(scope, 2)
        handler = self.generate_block(scope, 2) if self.chooser.random() < 0.6 else ""
        return (
            f"BEGIN{BREAKPOINT}{body}\n  EXCEPTION WHEN {self.chooser.choose_option('condition', CONDITIONS)} THEN "
            f"{REPORT_ROLLBACK_ERROR} trace := concat(trace, 'E', SQLSTATE, ',');{BREAKPOINT}{handler}\n  END;"
        )

    def generate_row_source(self) -> str:
        query = self.statements.generate_query()
        return query.format_with_result() if query.is_single_row else self.statements.generate_read().sql

    def generate_loop(self, scope: Scope) -> str:
        query = self.statements.generate_query()
        if query.returning and not query.is_single_row:
            # The order of the changed rows is unspecified.
            return f"x := 0; FOR r IN {query.sql}{query.returning} LOOP x := x + r.value; END LOOP;{APPEND_RESULT}"
        body = self.generate_block(scope, 1) if self.chooser.random() < 0.5 else ""
        header = f"{'' if query.is_single_row else SNAPSHOT_EVENT}FOR r IN {query.sql}{query.returning} LOOP"
        return f"{header} x := r.value;{APPEND_RESULT}{body}\n  END LOOP;{BREAKPOINT}"

    def generate_query_statement(self) -> str:
        if self.prepared_names and self.chooser.random() < 0.25:
            return (
                f"EXECUTE 'EXECUTE {self.chooser.choice(self.prepared_names)}({self.statements.choose_key()})' INTO x;"
            )
        is_dynamic = self.chooser.choose_flag("dynamic SQL", 0.15)
        grammar = StatementGrammar(self.chooser) if is_dynamic else self.statements
        query = grammar.generate_query()
        is_locking = bool(query.returning) or " FOR " in query.sql
        has_result = not is_locking or (query.is_single_row and self.chooser.choose_flag("into", 0.6))
        sql = query.sql + (query.returning if has_result else "")
        into_clause = " INTO x" if has_result else ""
        if is_dynamic:
            sql = f"EXECUTE $sql${sql}$sql${into_clause} USING {self.statements.key_variable}"
        else:
            sql = sql + into_clause if has_result or query.returning else sql.replace("SELECT", "PERFORM", 1)
        return f"{sql};" if has_result else f"{sql}; GET DIAGNOSTICS x = ROW_COUNT;"

    def generate_body(self, key_variable: str, scope: Scope, max_length: int = 4) -> str:
        outer_statements = self.statements
        self.statements = StatementGrammar(self.chooser, key_variable, "x")
        self.statement_count = 0
        body = self.generate_block(scope, max_length)
        checksum = f"\n  {CHECKSUM_SQL} INTO x;{APPEND_RESULT}"
        if self.chooser.choose_flag("checksum first", 0.2, 0.9):
            body = checksum + body
        if self.chooser.choose_flag("checksum last", 0.45, 0.9):
            body += checksum
        self.statements = outer_statements
        return BREAKPOINT + body

    def generate_do_block(self, label: str, allows_commit: bool) -> str:
        body = self.generate_body("k", Scope(allows_commit=allows_commit))
        variables = f"{VARIABLES} k int := {self.statements.choose_key()}; trace text := '{label}';"
        return f"DO $$ DECLARE {variables} BEGIN{body}\n  RAISE NOTICE '%', trace; END $$"

    def add_routine(self) -> None:
        name = f"{self.name_prefix}_{len(self.routines)}"
        call = f"SELECT {name}($1, '{{label}}')"
        kinds = (
            "function",
            "function",
            "function",
            "function",
            "procedure",
            "procedure",
            "large value",
            "large value",
            "set",
            "sql",
        )
        kind = self.chooser.choose_option("routine", kinds)
        if kind == "sql":
            queries = [self.statements.generate_query().sql for _ in range(self.chooser.randint(1, 2))]
            queries.append(f"SELECT concat($2, sum(value)) FROM ({self.statements.generate_read().sql}) v")
            body = ";/*+ SELECT replay.break_at_statement('');*/\n  ".join(queries)
            definition = f"CREATE FUNCTION {name}(int, text) RETURNS text LANGUAGE sql AS $$\n  {body} $$"
            self.routines.append(Routine(definition, call))
            return
        body = self.generate_body("k", Scope(allows_commit=kind == "procedure"))
        header = f"FUNCTION {name}(k int, trace text) RETURNS text"
        if kind == "procedure":
            header = f"PROCEDURE {name}(k int, INOUT trace text)"
            call = call.replace("SELECT", "CALL")
            ending = ""
        elif kind == "set":
            header = header.replace("RETURNS", "RETURNS SETOF")
            call = call.replace("SELECT", "SELECT * FROM")
            ending = "RETURN QUERY SELECT trace || repeat('~', 4000) FROM generate_series(1, 40);"
        elif kind == "large value":
            ending = f"RETURN trace || repeat('~', {self.chooser.choice((9000, 70_000, 70_000, 1_200_000))});"
        else:
            ending = "RETURN trace;"
            self.scalar_function_names.append(name)
        definition = f"CREATE {header} LANGUAGE plpgsql AS $$ DECLARE {VARIABLES} BEGIN{body}\n  {ending} END $$"
        self.routines.append(Routine(definition, call))
