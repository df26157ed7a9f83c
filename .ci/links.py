"""Fails if the manual has a link to nothing, or names a test that doesn't exist."""

import re
import subprocess
import sys
from pathlib import Path


def tracked(*patterns: str) -> list[Path]:
    listing = subprocess.check_output(["git", "ls-files", *patterns], text=True)
    return [Path(name) for name in listing.splitlines()]


def read(path: Path) -> str:
    return path.read_text(encoding="utf-8")


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)$", read(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


def broken_links(page: Path) -> list[str]:
    prose = re.sub(r"```.*?```|`[^`\n]*`", "", read(page), flags=re.DOTALL)
    broken = []
    for name, anchor in re.findall(r"\]\(([^)#:]*)(?:#([^)]*))?\)", prose):
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(f"{page}: no {name}#{anchor}")
    return broken


def missing_tests(page: Path, functions: set[str]) -> list[str]:
    names = re.findall(
        r"`(?:\w+::)*(?!blindnotary_)([a-z0-9]+(?:_[a-z0-9]+){4,})`", read(page)
    )
    return [f"{page}: no test {name}" for name in names if name not in functions]


def main() -> None:
    source = "".join(read(path) for path in tracked("*.rs"))
    functions = set(re.findall(r"\w+", source))
    problems = [line for page in tracked("*.md") for line in broken_links(page)]
    for page in tracked("docs/*.md"):
        problems += missing_tests(page, functions)
    sys.exit("\n".join(problems) or None)


main()
