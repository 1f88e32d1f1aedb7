"""The layer check and the generators of documents in xtask/."""

import pytest

from xtask.known_issues import END_MARKER, START_MARKER, render_full_list, render_readme_list, replace_list
from xtask.layers import list_errors
from xtask.release_notes import merge_changelog, write_journal_index


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


@pytest.mark.parametrize(
    "source",
    [
        "use crate::ddl::locks;",
        "use crate::{pg::ffi, ddl::{\n    locks::{self as table_locks, acquire},\n}};",
        "fn run() { crate::ddl::locks::acquire(); }",
        "use super::super::ddl::locks::acquire;",
    ],
)
def test_upward_import_needs_an_exception(tmp_path, source):
    write_files(tmp_path, {"access/table.rs": source, "ddl/locks/mod.rs": "use crate::access::table;"})
    [error] = list_errors(tmp_path, set())
    assert "access::table -> ddl::locks in access/table.rs" in error
    assert list_errors(tmp_path, {"access::table -> ddl::locks"}) == []


def test_unused_exception_is_an_error(tmp_path):
    write_files(tmp_path, {"access/table.rs": "// See crate::ddl::initialize.", "ddl/mod.rs": ""})
    [error] = list_errors(tmp_path, {"access::table -> ddl"})
    assert "remove the unused line 'access::table -> ddl'" in error


def test_known_issue_is_listed_once_in_its_category(tmp_path):
    source = 'REASON = "hang: It waits."\nA = pytest.mark.xfail(reason=REASON)\nB = pytest.mark.xfail(reason=REASON)'
    write_files(tmp_path, {"tests/log/test_stall.py": source})
    expected = "## Hangs\n\n- [`stall`](../tests/log/test_stall.py): It waits.\n\n## Other\n\nNo test shows one.\n"
    assert render_full_list(tmp_path).endswith(expected)


def test_readme_lists_only_lost_data_leaks_and_wrong_answers(tmp_path):
    write_files(tmp_path, {"tests/test_stall.py": 'pytest.mark.xfail(reason="hang: It waits.")'})
    assert "No test shows one" in render_readme_list(tmp_path)
    write_files(tmp_path, {"tests/test_leak.py": 'pytest.mark.xfail(reason="security: It leaks.")'})
    assert render_readme_list(tmp_path) == "\n- Security, [`leak`](tests/test_leak.py): It leaks.\n"


def test_generated_list_replaces_only_the_previous_one():
    readme = f"before\n{START_MARKER}old\n{END_MARKER}after\n"
    assert replace_list(readme, "new\n") == readme.replace("old", "new")


@pytest.mark.parametrize("arguments", ['reason="known issue"', "strict=True", "reason=IMPORTED"])
def test_mark_without_category_is_an_error(tmp_path, arguments):
    write_files(tmp_path, {"tests/test_stall.py": f"pytest.mark.xfail({arguments})"})
    with pytest.raises(ValueError, match=r"test_stall\.py:1: the xfail reason"):
        render_full_list(tmp_path)


def test_release_merges_changelog_fragments(tmp_path):
    write_files(tmp_path, {"changelog/a.md": "- A\n", "changelog/b.md": "- B", "CHANGELOG.md": "# Changelog\n\n## 1\n"})
    merge_changelog(tmp_path, "2")
    assert (tmp_path / "CHANGELOG.md").read_text() == "# Changelog\n\n## 2\n\n- A\n- B\n\n## 1\n"
    assert list((tmp_path / "changelog").iterdir()) == []


def test_journal_index_links_each_entry(tmp_path):
    write_files(tmp_path, {"decisions/a.md": "# Batching\n\nText", "bugs/b.md": "# A stall\n"})
    write_journal_index(tmp_path)
    expected = "# Journal\n\n## Decisions\n\n- [Batching](decisions/a.md)\n\n## Bugs\n\n- [A stall](bugs/b.md)\n"
    assert (tmp_path / "README.md").read_text() == expected
