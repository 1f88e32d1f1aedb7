"""Generates the list in the README's "Known issues" section from the `xfail` marks of the tests."""

import argparse
import ast
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
README_PATH = REPOSITORY_DIRECTORY / "README.md"
# The categories, worst first.
HEADINGS = {
    "lost data": "Lost or corrupt data",
    "security": "Security",
    "wrong answer": "Wrong answers",
    "crash": "Crashes",
    "hang": "Hangs",
    "other": "Other",
}
START_MARKER = "<!-- `cargo xtask known-issues` generates this list from the tests' `xfail` marks. -->\n"
END_MARKER = "\n<!-- End of the generated list. -->\n"


def iter_reasons(test_path: Path) -> Iterator[tuple[str, str]]:
    """Yields each mark's category and description. Its `reason` is a string literal or a constant of the module."""
    module = ast.parse(test_path.read_text())
    constants = {ast.unparse(node.targets[0]): node.value for node in module.body if isinstance(node, ast.Assign)}
    for call in ast.walk(module):
        if isinstance(call, ast.Call) and isinstance(call.func, ast.Attribute) and call.func.attr == "xfail":
            reason = next((keyword.value for keyword in call.keywords if keyword.arg == "reason"), None)
            if isinstance(reason, ast.Name):
                reason = constants.get(reason.id)
            text = str(reason.value) if isinstance(reason, ast.Constant) else ""
            category, _, description = text.partition(": ")
            if category not in HEADINGS or not description:
                expected = f"'CATEGORY: description' with a category of {list(HEADINGS)}"
                raise ValueError(f"{test_path}:{call.lineno}: the xfail reason is {text!r}; expected {expected}")
            yield category, description


def render_list(repository_directory: Path) -> str:
    lines: dict[str, set[str]] = {category: set() for category in HEADINGS}
    for path in (repository_directory / "tests").rglob("test_*.py"):
        for category, description in iter_reasons(path):
            link = f"[`{path.stem.removeprefix('test_')}`]({path.relative_to(repository_directory)})"
            lines[category].add(f"- {link}: {description}\n")
    return "".join(
        f"\n### {heading}\n\n" + ("".join(sorted(lines[category])) or "No test shows one.\n")
        for category, heading in HEADINGS.items()
    )


def replace_list(readme: str, issue_list: str) -> str:
    start_index = readme.index(START_MARKER) + len(START_MARKER)
    return readme[:start_index] + issue_list + readme[readme.index(END_MARKER, start_index) :]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if the list is outdated, and write nothing")
    readme = README_PATH.read_text()
    expected_readme = replace_list(readme, render_list(REPOSITORY_DIRECTORY))
    if not parser.parse_args().check:
        README_PATH.write_text(expected_readme)
    elif readme != expected_readme:
        sys.exit("the known issues in README.md differ from the xfail marks; run `cargo xtask known-issues`")


if __name__ == "__main__":
    main()
