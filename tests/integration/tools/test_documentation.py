"""The manual agrees with the product: links, subcommands, options and configuration keys."""

import re

import pytest

from ..support.cluster import REPOSITORY_ROOT, run_sitelog

MANUAL_PATHS = sorted(REPOSITORY_ROOT.glob("docs/*.md"))
PAGE_PATHS = [*MANUAL_PATHS, *REPOSITORY_ROOT.glob("*.md"), *REPOSITORY_ROOT.glob("*/README.md"),
              *REPOSITORY_ROOT.glob("tests/*/README.md")]


def list_links(path):
    """Returns (path, anchor) for each relative link."""
    targets = [target.partition("#") for target in re.findall(r"\]\((?!https?:)([^)]+)\)", path.read_text())]
    return [((path.parent / name).resolve() if name else path, anchor) for name, _, anchor in targets]


def list_anchors(path):
    return [re.sub(r"[^\w\- ]", "", heading).lower().replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)]


def list_command_words(*command):
    """Returns the names of the subcommands and options of `command`, recursively."""
    options_text, _, subcommands_text = run_sitelog(*command, "--help").stdout.partition("Subcommands:")
    words = set(re.findall(r"^  (--[\w-]+)", options_text, re.MULTILINE))
    for subcommand in re.findall(r"^  (\w\S*)", subcommands_text, re.MULTILINE):
        words |= {subcommand} | list_command_words(*command, subcommand)
    return words


@pytest.mark.parametrize("path", sorted(PAGE_PATHS), ids=lambda path: str(path.relative_to(REPOSITORY_ROOT)))
def test_links_resolve(path):
    for target, anchor in list_links(path):
        assert target.exists(), target
        assert not anchor or anchor in list_anchors(target), f"{target}#{anchor}"


def test_readme_links_every_page():
    assert set(MANUAL_PATHS) <= {target for target, _ in list_links(REPOSITORY_ROOT / "README.md")}


def test_every_subcommand_and_option_is_documented():
    words = list_command_words()
    assert {"can-stop", "--accept-data-loss"} <= words
    assert not words - set(re.findall(r"[\w-]+", "".join(path.read_text() for path in MANUAL_PATHS)))


def test_every_configuration_key_is_documented():
    keys = set(re.findall(r'visit_key\("(\w+)"', (REPOSITORY_ROOT / "src/config/keys.h").read_text()))
    first_cells = re.findall(r"^\| (`.*?) \|", (REPOSITORY_ROOT / "docs/configuration.md").read_text(),
                             re.MULTILINE)
    assert "rule" in keys
    assert keys == set(re.findall(r"`(\w+)`", "".join(first_cells)))
