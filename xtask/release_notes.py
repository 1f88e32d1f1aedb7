"""Merges the files of changelog/ into CHANGELOG.md, and generates the journal's index."""

import argparse
from pathlib import Path

CHANGELOG_TITLE = "# Changelog\n"


def merge_changelog(repository_directory: Path, release_name: str) -> None:
    fragment_paths = sorted((repository_directory / "changelog").glob("*.md"))
    if not fragment_paths:
        raise SystemExit("changelog/ has no .md file to merge")
    changes = "\n".join(path.read_text().strip() for path in fragment_paths)
    changelog_path = repository_directory / "CHANGELOG.md"
    earlier_releases = changelog_path.read_text().removeprefix(CHANGELOG_TITLE)
    changelog_path.write_text(f"{CHANGELOG_TITLE}\n## {release_name}\n\n{changes}\n{earlier_releases}")
    for path in fragment_paths:
        path.unlink()


def write_journal_index(journal_directory: Path) -> None:
    lines = ["# Journal"]
    for section in ("decisions", "bugs"):
        lines += ["", f"## {section.capitalize()}", ""]
        for path in sorted((journal_directory / section).glob("*.md")):
            title = path.read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{title}]({section}/{path.name})")
    (journal_directory / "README.md").write_text("\n".join(lines) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="the release's heading in CHANGELOG.md")
    repository_directory = Path(__file__).parents[1]
    merge_changelog(repository_directory, parser.parse_args().name)
    write_journal_index(repository_directory / "journal")


if __name__ == "__main__":
    main()
