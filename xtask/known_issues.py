"""Generates the lists of known issues from the `xfail` marks of the tests."""

import argparse
import ast
import os
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
# The categories, worst first.
HEADINGS = {
    "lost data": "Lost or corrupt data",
    "security": "Security",
    "wrong answer": "Wrong answers",
    "crash": "Crashes",
    "hang": "Hangs",
    "other": "Other",
}
README_CATEGORIES = ["lost data", "security", "wrong answer"]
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


def list_issues(repository_directory: Path, document_directory: Path) -> dict[str, list[str]]:
    """Returns each category's issues, with links relative to `document_directory`."""
    issues: dict[str, set[str]] = {category: set() for category in HEADINGS}
    for path in (repository_directory / "tests").rglob("test_*.py"):
        for category, description in iter_reasons(path):
            link = f"[`{path.stem.removeprefix('test_')}`]({os.path.relpath(path, document_directory)})"
            issues[category].add(f"{link}: {description}")
    return {category: sorted(entries) for category, entries in issues.items()}


def render_full_list(repository_directory: Path) -> str:
    issues = list_issues(repository_directory, repository_directory / "docs")
    return "".join(
        f"\n## {heading}\n\n" + ("".join(f"- {issue}\n" for issue in issues[category]) or "No test shows one.\n")
        for category, heading in HEADINGS.items()
    )


def render_readme_list(repository_directory: Path) -> str:
    issues = list_issues(repository_directory, repository_directory)
    lines = [f"- {HEADINGS[category]}, {issue}\n" for category in README_CATEGORIES for issue in issues[category]]
    return "\n" + ("".join(lines) or "No test shows one that loses data, leaks or answers wrongly.\n")


def replace_list(document: str, issue_list: str) -> str:
    start_index = document.index(START_MARKER) + len(START_MARKER)
    return document[:start_index] + issue_list + document[document.index(END_MARKER, start_index) :]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if a list is outdated, and write nothing")
    is_check = parser.parse_args().check
    for name, render_list in [("README.md", render_readme_list), ("docs/known-issues.md", render_full_list)]:
        path = REPOSITORY_DIRECTORY / name
        document = path.read_text()
        expected_document = replace_list(document, render_list(REPOSITORY_DIRECTORY))
        if not is_check:
            path.write_text(expected_document)
        elif document != expected_document:
            sys.exit(f"the known issues in {name} differ from the xfail marks; run `cargo xtask known-issues`")


if __name__ == "__main__":
    main()
