"""Mutation testing: fails if a change to a check passes the tests, unless accepted.toml says why it may."""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rebuilds
import switches
from changes import changes_of
from guards import guards_of
from switches import Mutant
from trials import PARTS, Trials, survey, tests_of

# Each group's crates are built together, so a mutant of one meets the tests of all.
GROUPS = {
    "verifier": [
        "proof",
        "claims",
        "old",
        "evidence",
        "http",
        "template",
        "trust",
        "statement",
        "page",
    ],
    "log": ["log", "log-client", "log-tools"],
    "session": ["session"],
}
# Their own tests leave out what only a whole proof shows.
USED_BY_PROOFS = {"claims", "old", "evidence", "http", "template", "statement", "page"}
NOT_PRODUCT = {"tests", "tests.rs", "testing.rs", "fuzzing.rs"}
DECIDED = {"caught", "hung", "unviable"}
WORK = Path(os.environ.pop("CARGO_TARGET_DIR", "target"), "mutation").resolve()

# For each mutant's name: its verdict, and what led to it.
Report = dict[str, tuple[str, str]]


def sources(crate: str) -> list[Path]:
    folder = Path("crates", crate, "src")
    if crate in PARTS:
        return [folder / f"{module}.rs" for module in PARTS[crate]]
    paths = folder.rglob("*.rs")
    return sorted(path for path in paths if NOT_PRODUCT.isdisjoint(path.parts))


def crate_of(name: str) -> str:
    return name.split("/")[1]


def copy_tree(name: str, but: set[Path]) -> Path:
    """Brings a copy of the sources up to date. It keeps its builds between runs."""
    listing = subprocess.check_output(
        ["git", "ls-files", "--cached", "--others", "--exclude-standard"], text=True
    )
    for path in set(map(Path, listing.splitlines())) - but:
        twin = WORK / name / path
        if path.is_file() and not (
            twin.exists() and twin.read_bytes() == path.read_bytes()
        ):
            twin.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, twin)
    return WORK / name


def try_switched(
    group: str, mutants: list[Mutant], report: Report, options: argparse.Namespace
) -> None:
    """Decides those of `mutants` that compile behind a switch."""
    copy = copy_tree("switched", but=set(Path("crates").glob("*/src/**/*.rs")))
    built, programs = switches.build(dict(enumerate(mutants, 1)), GROUPS[group], copy)
    with ThreadPoolExecutor(options.jobs) as pool:
        trials = Trials(list(pool.map(survey, tests_of(programs))), options.effort)
        for mutant, outcome in zip(
            built.values(), pool.map(trials.verdict, built, built.values()), strict=True
        ):
            report[mutant.name] = outcome
            print(outcome[0], mutant.name, flush=True)


def try_rebuilt(
    crate: str, names: list[str], listed: list[str], report: Report, jobs: int
) -> None:
    tested = [crate, "proof"] if crate in USED_BY_PROOFS else [crate]
    verdicts = rebuilds.verdicts(
        names, listed, tested, copy_tree("plain", but=set()), jobs
    )
    report |= {name: (verdict, "rebuilt") for name, verdict in verdicts.items()}


def run(group: str, options: argparse.Namespace) -> Report:
    paths = [path for crate in GROUPS[group] for path in sources(crate)]
    changes = changes_of(paths)
    guards = {guard.name: guard for path in paths for guard in guards_of(path)}
    mutants = changes | guards
    saved = WORK / f"{group}.json"
    last: Report = (
        json.loads(saved.read_text(encoding="utf-8")) if options.again else {}
    )
    report = {
        name: last[name]
        for name in mutants
        if name in last and last[name][0] in DECIDED
    }
    try:
        try_switched(
            group,
            [it for name, it in mutants.items() if it and name not in report],
            report,
            options,
        )
        for crate in GROUPS[group]:
            if names := [
                name
                for name in changes
                if name not in report and crate_of(name) == crate
            ]:
                try_rebuilt(crate, names, list(changes), report, options.jobs)
    finally:
        report = {name: report.get(name, ("UNTRIED", "")) for name in mutants}
        saved.write_text(json.dumps(report, indent=0), encoding="utf-8")
    return report


def lasting_name(name: str) -> str:
    """A mutant's name in accepted.toml, which has no line number: an operator is marked in its line."""
    path, line, column, change = name.split(":", 3)
    words = change.split()
    if (
        len(words) > 1
        and words[0] in {"replace", "delete"}
        and not any(map(str.isalpha, words[1]))
    ):
        text = Path(path).read_text(encoding="utf-8").split("\n")[int(line) - 1]
        start = int(column) - 1
        instead = words[3] if words[0] == "replace" else "nothing"
        change = (
            f"{text[:start]}«{words[1]} to {instead}»{text[start + len(words[1]) :]}"
        )
    return f"{path.removeprefix('crates/')}: {change.strip()}"


def judge(report: Report) -> bool:
    """Prints the counts, each survivor without a reason, and each reason without a survivor."""
    reasons = tomllib.loads(
        Path(__file__).with_name("accepted.toml").read_text(encoding="utf-8")
    )
    crates = dict.fromkeys(map(crate_of, report))
    accepted = {
        name
        for group in reasons["accepted"]
        for name in group["mutants"]
        if name.split("/")[0] in crates
    }
    counts: dict[str, Counter[str]] = {crate: Counter() for crate in crates}
    unused = set(accepted)
    for name, (verdict, detail) in report.items():
        if verdict == "MISSED" and lasting_name(name) in accepted:
            verdict = "accepted"
            unused.discard(lasting_name(name))
        elif verdict not in DECIDED:
            print(f"{verdict} {name}: {detail}\n    {lasting_name(name)}")
        counts[crate_of(name)][verdict] += 1
    for name in sorted(unused):
        print(f"accepted, but no survivor: {name}")
    for crate, count in counts.items():
        print(
            f"{crate}: {count.total()} mutants,",
            ", ".join(f"{n} {verdict}" for verdict, n in count.most_common()),
        )
    return not unused and all(
        count.keys() <= DECIDED | {"accepted"} for count in counts.values()
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/mutants", description=__doc__)
    parser.add_argument(
        "--group",
        action="append",
        choices=GROUPS,
        help="only this group; may be repeated",
    )
    parser.add_argument(
        "--again", action="store_true", help="only what the last run didn't decide"
    )
    parser.add_argument(
        "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="mutants at once"
    )
    parser.add_argument(
        "--effort",
        type=float,
        default=math.inf,
        help="CPU seconds of tests for each mutant",
    )
    options = parser.parse_args()
    reports = [run(group, options) for group in options.group or GROUPS]
    return int(
        not judge(
            {name: outcome for report in reports for name, outcome in report.items()}
        )
    )


if __name__ == "__main__":
    sys.exit(main())
