"""The figures of the scenarios that have run. A failure counts as an endless wait."""

import gzip
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from host import STATES
from load import SCENARIOS, STRIKE
from plan import Member

Sample = dict[str, Any]
Counters = dict[str, float]

# Proofs are counted from this second on, when the first borrowers have had time for theirs.
SETTLED = 5
# The step with which each phase of a borrower's last session ends.
PHASES = {
    "finding a notary": "preparing",
    "download, keys and request": "waiting",
    "page": "attesting",
    "release and log": "proving",
    "lender's proof": "end",
}


def lines(path: Path) -> list[Any]:
    return [
        json.loads(line) for line in gzip.decompress(path.read_bytes()).splitlines()
    ]


def ranks(values: Iterable[float], *parts: float) -> list[float]:
    ordered = sorted(values) or [math.nan]
    return [ordered[max(0, math.ceil(len(ordered) * part) - 1)] for part in parts]


def wait(sample: Sample) -> float:
    return float(sample["wait_s"] or math.inf)


def waits(samples: list[Sample]) -> str:
    p50, p90, p99, last = ranks(map(wait, samples), 0.5, 0.9, 0.99, 1)
    return f"p50 {p50:.2f} s, p90 {p90:.2f}, p99 {p99:.2f}, last {last:.2f}, of {len(samples)}"


def within_share(weights: list[float], load: float) -> list[bool]:
    """Whether each tenant asks for at most four fifths of what a fair division would allow it."""
    rates = [load * weight / sum(weights) for weight in weights]
    return [sum(min(other, rate / 0.8) for other in rates) <= 1 for rate in rates]


def phases(sample: Sample) -> Counters:
    """Lost sessions count as finding a notary. So the phases add up to the wait."""
    began = {step: ms / 1000 for step, ms in sample["timeline"]["steps"]}
    began["end"], last, lengths = wait(sample), 0.0, {}
    for phase, step in PHASES.items():
        lengths[phase] = max(0, began.get(step, last) - last)
        last += lengths[phase]
    return lengths


def describe_borrowers(proved: list[Sample]) -> None:
    """Compares the typical borrowers, who are the middle fifth, with the slowest 1%."""
    ordered = sorted(proved, key=wait)
    middle = ordered[len(ordered) * 2 // 5 : len(ordered) * 3 // 5 + 1]
    rows: dict[str, list[float]] = defaultdict(list)
    for group in (middle, ordered[-math.ceil(len(ordered) / 100) :]):
        totals: Counters = defaultdict(float)
        for it in group:
            facts = phases(it) | {
                "own arithmetic, within those": it["timeline"]["computing_ms"] / 1000,
                "request, KB": it["request"] / 1024,
                "dials": it["timeline"]["dials"],
                "refusals": it["effort"]["refusals"],
                "lost sessions": it["effort"]["attempts"] - 1,
                "served from afar": it["notary_region"] != it["region"],
            }
            for name, value in facts.items():
                totals[name] += value
        for name, total in totals.items():
            rows[name].append(total / len(group))
    print(f"  {'mean':<30}typical  slowest 1%")
    for name, (typical, slowest) in rows.items():
        print(f"  {name:<30}{typical:7.2f}{slowest:12.2f}")


def describe_cores(role: str, changes: list[Counters]) -> None:
    """Where the cores' time went. A counter that fell shows a restart, so that member is left out."""
    changes = [it for it in changes if min(it.values()) >= 0]
    if not changes:
        return
    sums: Counters = defaultdict(float)
    for it in changes:
        for name, value in it.items():
            sums[name] += value
    whole = sum(sums[state] for state in STATES)
    own = sums["own_user"] + sums["own_system"]
    parts = {
        "computing": sums["own_user"],
        "in its system calls": sums["own_system"],
        "other work": whole - own - sums["idle"] - sums["iowait"] - sums["steal"],
        "withheld by the host": sums["steal"],
        "on disk": sums["iowait"],
        "idle": sums["idle"],
    }
    busy = (1 - it["idle"] / sum(it[state] for state in STATES) for it in changes)
    spread = ", ".join(f"{it:.0%}" for it in ranks(busy, 0, 0.5, 0.9, 1))
    shares = (f"{part / whole:.0%} {name}" for name, part in parts.items() if part)
    print(f"  {len(changes)} of role {role}: {', '.join(shares)}")
    print(f"    least, median, 90th and most busy: {spread}")
    if proofs := sums["notary_attested_total"]:
        ms = 1000 / proofs
        print(
            f"    for each proof: {own * ms:.0f} ms of the process,"
            f" {(whole - sums['idle']) * ms:.0f} of its cores,"
            f" {sums['notary_thread_wait_seconds_sum'] * ms:.0f} waiting for them,"
            f" {sums['notary_sent_bytes_total'] / proofs / 1e6:.1f} MB"
        )


def describe_run(
    run: str,
    folder: Path,
    members: list[Member],
    readings: dict[int, dict[str, Counters]],
    strikes: list[float],
) -> bool:
    """Prints one scenario's figures, and returns whether each proof passed the lender's checks."""
    name, start = run.split("-")[0], int(run.split("-")[1])
    scenario, files = SCENARIOS[name], list(folder.glob(f"**/{run}/*.samples.gz"))
    samples: list[Sample] = [sample for path in files for sample in lines(path)]
    since, end = start + SETTLED, start + scenario.seconds
    proved = [it for it in samples if not it["failure"]]
    goodput = sum(since <= it["ended_ms"] / 1000 < end for it in proved) / (end - since)
    failures = Counter(it["failure"]["kind"] for it in samples if it["failure"])
    print(f"{run}: {goodput:.1f} proofs/s; {waits(samples)}")
    print(f"  {len(files)} generators reported; failures {dict(failures)}")
    for key in ("region", "request"):
        for value in sorted({it[key] for it in samples}):
            print(
                f"  {key} {value}: {waits([it for it in samples if it[key] == value])}"
            )
    if scenario.aftermath:
        struck = next((it for it in strikes if start < it < end), start + STRIKE)
        after = [
            it
            for it in samples
            if 0 <= it["arrived_ms"] / 1000 - struck < scenario.aftermath
        ]
        print(f"  for {scenario.aftermath} s after the fault: {waits(after)}")
    if (scenario.load or 0) > 1:
        weights = json.loads(files[0].with_name("tenants.json").read_text())
        is_within = within_share(weights, scenario.load or 0)
        small = [it for it in samples if is_within[it["tenant"]]]
        print(f"  tenants within their share: {waits(small)}")
    if proved:
        describe_borrowers(proved)
    before, later = readings[since], readings[end]
    for role in ("notary", "replica", "generator"):
        names = {it.name for it in members if it.role == role}
        changes = [
            {key: value - before[it].get(key, 0) for key, value in later[it].items()}
            for it in names & before.keys() & later.keys()
        ]
        describe_cores(role, changes)
    return bool(proved) and "wrong_proof" not in failures


def describe(folder: Path, members: list[Member], strikes: list[float]) -> bool:
    readings: dict[int, dict[str, Counters]] = defaultdict(dict)
    for path in folder.glob("**/*.readings.gz"):
        for moment, counters in lines(path):
            readings[moment] |= counters
    runs = {path.parent.name for path in folder.glob("**/*.samples.gz")}
    verdicts = [
        describe_run(run, folder, members, readings, strikes)
        for run in sorted(runs, key=lambda run: run.split("-")[1])
    ]
    return bool(verdicts) and all(verdicts)
