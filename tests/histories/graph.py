"""A directed graph with labelled edges, and the search for its cycles."""

from collections import defaultdict, deque
from collections.abc import Hashable, Iterable, Iterator
from typing import Generic, Protocol, TypeVar


class GraphEdge(Protocol):
    @property
    def source(self) -> Hashable: ...
    @property
    def target(self) -> Hashable: ...


Edge = TypeVar("Edge", bound=GraphEdge)


class Graph(Generic[Edge]):
    def __init__(self, edges: Iterable[Edge]) -> None:
        self.edges_by_source: dict[Hashable, list[Edge]] = defaultdict(list)
        self.edges_by_target: dict[Hashable, list[Edge]] = defaultdict(list)
        for edge in edges:
            self.edges_by_source[edge.source].append(edge)
            self.edges_by_target[edge.target].append(edge)
        self.components = self.find_components()

    def iter_in_postorder(self) -> Iterator[Hashable]:
        visited = set()
        stack: list[tuple[Hashable, bool]] = [(node, False) for node in self.edges_by_source]
        while stack:
            node, is_finished = stack.pop()
            if is_finished:
                yield node
            elif node not in visited:
                visited.add(node)
                stack.append((node, True))
                stack.extend((edge.target, False) for edge in self.edges_by_source.get(node, ()))

    def find_components(self) -> dict[Hashable, Hashable]:
        """Maps each node to one node of its strongly connected component, by Kosaraju's algorithm."""
        components: dict[Hashable, Hashable] = {}
        for root in reversed(list(self.iter_in_postorder())):
            stack = [root]
            while stack:
                if (node := stack.pop()) not in components:
                    components[node] = root
                    stack.extend(edge.source for edge in self.edges_by_target.get(node, ()))
        return components

    def is_on_cycle(self, edge: Edge) -> bool:
        return self.components[edge.source] == self.components[edge.target]

    def find_shortest_cycle(self, first_edge: Edge) -> list[Edge]:
        """Returns the edges of a cycle, beginning with `first_edge`, which must be on one."""
        arriving_edges = {first_edge.target: first_edge}
        queue = deque([first_edge.target])
        while first_edge.source not in arriving_edges:
            for edge in self.edges_by_source[queue.popleft()]:
                if edge.target not in arriving_edges and self.is_on_cycle(edge):
                    arriving_edges[edge.target] = edge
                    queue.append(edge.target)
        cycle = [arriving_edges[first_edge.source]]
        while cycle[-1] is not first_edge:
            cycle.append(arriving_edges[cycle[-1].source])
        return cycle[::-1]
