"""Finds the anomalies of a history, under the names that the literature gives them where it has one."""

from collections.abc import Iterator

from histories.dependencies import COMMIT, Dependencies, Dependency, Event
from histories.graph import Graph
from histories.model import History, Level
from histories.versions import Anomaly

MAX_CYCLES_PER_KIND = 200


def name_cycle(cycle: list[Dependency]) -> str:
    conflicts = [edge for edge in cycle if edge.kind != "program order"]
    kinds = [edge.kind for edge in conflicts]
    if "real time" in kinds:
        return "real-time order"
    if "rw" not in kinds:
        return "G1c" if "wr" in kinds else "G0"
    if kinds.count("rw") > 1:
        return "G2"
    if kinds == ["rw", "ww"] and conflicts[0].key == conflicts[1].key:
        return "lost update"
    # A later statement missed a write of a transaction that an earlier statement saw.
    return "OTV" if kinds == ["rw", "wr"] and len(cycle) > 2 else "G-single"


def describe_cycle(cycle: list[Dependency]) -> str:
    def describe_event(event: Event) -> str:
        return f"T{event.transaction} {'commit' if event.step == COMMIT else f'step {event.step}'}"

    edges = ((edge.source, edge.kind, edge.key or "") for edge in cycle)
    return " ".join(
        f"{describe_event(event)} -{kind} {key}->" for event, kind, key in edges if isinstance(event, Event)
    )


def find_cycles(edges: list[Dependency], kind: str) -> Iterator[Anomaly]:
    """Yields cycles that begin with an edge of `kind`."""
    graph = Graph(edges)
    first_edges = [edge for edge in edges if edge.kind == kind and graph.is_on_cycle(edge)]
    for edge in first_edges[:MAX_CYCLES_PER_KIND]:
        cycle = graph.find_shortest_cycle(edge)
        yield Anomaly(name_cycle(cycle), describe_cycle(cycle))


def merge_events(edges: list[Dependency], transactions: set[int]) -> Iterator[Dependency]:
    """Yields the edges between `transactions`, each of which becomes one event."""
    for source, target, kind, key in edges:
        assert isinstance(source, Event) and isinstance(target, Event)
        if source.transaction != target.transaction and {source.transaction, target.transaction} <= transactions:
            yield Dependency(source._replace(step=COMMIT), target._replace(step=COMMIT), kind, key)


def check_history(history: History, level: Level | None = None) -> list[Anomaly]:
    """Checks each transaction against its own isolation level, or all against `level`."""
    dependencies = Dependencies(history, level)
    anomalies, edges = dependencies.anomalies, dependencies.edges
    # Each search adds one kind of edge, so a cycle gets the name of the weakest anomaly that it shows.
    kinds = ["program order"]
    for kind in ("ww", "wr", "rw"):
        kinds.append(kind)
        anomalies += find_cycles([edge for edge in edges if edge.kind in kinds], kind)
    if not anomalies:
        anomalies += find_cycles([*edges, *dependencies.iter_real_time_edges()], "real time")
    serializable_transactions = {
        transaction.number
        for transaction in history.transactions
        if transaction.commit_interval and (level or transaction.level) == Level.SERIALIZABLE
    }
    return anomalies + list(find_cycles(list(merge_events(edges, serializable_transactions)), "rw"))
