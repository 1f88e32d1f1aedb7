"""Checks that a layer of the PostgreSQL extension imports only from the layers below it.

`upward-imports.txt` lists the exceptions as `IMPORTER -> IMPORTED`, each the root module of a layer or a child of it.
An exception that is no longer needed is an error too, so the list only shrinks.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

LAYERS = ["pg", "transaction", "access", "ddl", "session", "hooks"]
SOURCE_DIRECTORY = Path(__file__).parents[1] / "crates/postgres/src"
ALLOWLIST_PATH = Path(__file__).with_name("upward-imports.txt")
COMMENT = re.compile(r"//.*")
ROOTED_PATH = re.compile(r"\b(?:crate|super)(?:::\w+)*(?:::\{[^;]*\})?")

ModulePath = tuple[str, ...]


def expand_braces(text: str) -> Iterator[ModulePath]:
    """Yields each path of a use tree, such as `a::{b, c::d}`."""
    prefixes: list[ModulePath] = [()]
    path: ModulePath = ()
    for token in re.findall(r"\w+|[{},]", re.sub(r"\s+as\s+\w+", "", text) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token in ",}":
            if path:
                yield prefixes[-1] + path
            if token == "}":
                prefixes.pop()
        else:
            path += (token,)
            continue
        path = ()


def iter_imports(module: ModulePath, source: str) -> Iterator[ModulePath]:
    """Yields the `crate::` and `super::` paths in `source`, relative to the crate root."""
    for text in ROOTED_PATH.findall(COMMENT.sub("", source)):
        for path in expand_braces(text):
            depth = path.count("super")
            yield module[:-depth] + path[depth:] if depth else path[1:]


def get_module_name(source_directory: Path, path: ModulePath) -> str:
    """Returns the layer of `path`, with its second segment if that is a module."""
    child = source_directory.joinpath(*path[:2])
    return "::".join(path[:2]) if child.is_dir() or child.with_suffix(".rs").exists() else path[0]


def find_upward_imports(source_directory: Path) -> dict[str, set[Path]]:
    """Maps each upward import, as `IMPORTER -> IMPORTED`, to the files that have it."""
    files = defaultdict(set)
    for index, layer in enumerate(LAYERS):
        for file in (source_directory / layer).rglob("*.rs"):
            relative_file = file.relative_to(source_directory)
            module = (relative_file.parent if file.name == "mod.rs" else relative_file.with_suffix("")).parts
            importer = get_module_name(source_directory, module)
            for path in iter_imports(module, file.read_text()):
                if path and path[0] in LAYERS[index + 1 :]:
                    files[f"{importer} -> {get_module_name(source_directory, path)}"].add(relative_file)
    return files


def list_errors(source_directory: Path, allowlist: set[str]) -> list[str]:
    files = find_upward_imports(source_directory)
    return [
        f"upward import {name} in {', '.join(sorted(map(str, files[name])))}: move the state down or the call up"
        for name in sorted(files.keys() - allowlist)
    ] + [f"remove the unused line {name!r} from {ALLOWLIST_PATH.name}" for name in sorted(allowlist - files.keys())]


if __name__ == "__main__":
    sys.exit("\n".join(list_errors(SOURCE_DIRECTORY, set(ALLOWLIST_PATH.read_text().splitlines()))) or None)
