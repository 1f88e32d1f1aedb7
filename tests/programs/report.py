"""Formats a program and its history for a person who has to reproduce it."""

import itertools

from programs.model import ConnectionHistory, Program, Request, Statement, render_sql
from programs.wire import inline_argument


def format_extended_statement(statement: Statement) -> str:
    attributes = {
        "$1": statement.argument,
        "statement": statement.statement_name,
        "portal": statement.portal_name,
        "row_limit": statement.row_limit,
    }
    return " ".join([statement.sql, *(f"[{name}={value}]" for name, value in attributes.items() if value)])


def format_request(request: Request) -> str:
    if request.is_extended:
        return "(extended) " + "; ".join(map(format_extended_statement, request.statements))
    return "; ".join(map(inline_argument, request.statements)) or "(connection lost)"


def format_reply(reply: list[str]) -> str:
    runs = ((message, len(list(group))) for message, group in itertools.groupby(reply))
    return "; ".join(message + (f" (x{count})" if count > 1 else "") for message, count in runs)


def format_history(schema_sql: str, program: Program, connections: list[ConnectionHistory]) -> str:
    lines = [f"{sql};" for sql in (schema_sql, *program.routines, program.initial_rows_sql)]
    events = []
    for index, connection in enumerate(connections):
        session = connection.session
        setup = "; ".join(map(format_request, session.setup))
        lines.append(f"Connection {index}: node {session.node_index}, warms_cache={session.warms_cache}. {setup}")
        for request_index, operation in enumerate(connection.operations):
            events.append((operation.start_time, f"{index}.{request_index} > {format_request(operation.request)}"))
            if operation.reply:
                text = f"{index}.{request_index} <     {format_reply(operation.reply)}  {operation.error_text}"
                events.append((operation.end_time, text.rstrip()))
    events.sort()
    lines += (f"{(event_time - events[0][0]) * 1000:8.1f} ms  {text}" for event_time, text in events)
    return render_sql("\n".join(lines), is_replay=False)
