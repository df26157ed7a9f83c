"""The figures of the scenarios that have run. A failure counts as an endless wait."""

import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

from host import SCENARIOS, STRIKE

# Proofs are counted from this second on, when the first borrowers have had time for theirs.
SETTLED = 5


def waits(samples: list[dict[str, Any]]) -> str:
    ordered = sorted(it["wait_s"] or math.inf for it in samples) or [math.nan]
    p50, p99 = (ordered[math.ceil(len(ordered) * part) - 1] for part in (0.5, 0.99))
    return f"p50 {p50:.2f} s, p99 {p99:.2f} s of {len(samples)}"


def within_share(weights: list[float], load: float) -> list[bool]:
    """Whether each tenant asks for at most four fifths of what a fair division would allow it."""
    rates = [load * weight / sum(weights) for weight in weights]
    return [sum(min(other, rate / 0.8) for other in rates) <= 1 for rate in rates]


def describe(name: str, folder: Path) -> bool:
    """Prints one scenario's figures from every host's files, and returns whether each proof passed the lender's checks."""
    scenario = SCENARIOS[name]
    facts = [json.loads(path.read_text()) for path in folder.glob(f"**/{name}/*.json")]
    files = list(folder.glob(f"**/{name}/*.samples"))
    samples = [
        json.loads(line) for path in files for line in path.read_text().splitlines()
    ]
    if not facts:
        return True

    def second(sample: dict[str, Any], event: str) -> float:
        return float(sample[event] / 1000 - facts[0]["start"])

    proved = [it for it in samples if not it["failure"]]
    goodput = sum(
        SETTLED <= second(it, "ended_ms") < scenario.seconds for it in proved
    ) / (scenario.seconds - SETTLED)
    failures = Counter(it["failure"]["kind"] for it in samples if it["failure"])
    print(
        f"{name}: {goodput:.1f} proofs/s; {waits(samples)}; {len(files)} generators; failures {dict(failures)}"
    )
    if scenario.fault:
        after = [
            it
            for it in samples
            if 0 <= second(it, "arrived_ms") - STRIKE < scenario.aftermath
        ]
        print(f"  for {scenario.aftermath} s after the fault: {waits(after)}")
    if (scenario.load or 0) > 1:
        is_within = within_share(facts[0]["tenants"], scenario.load or 0)
        print(
            f"  tenants within their share: {waits([it for it in samples if is_within[it['tenant']]])}"
        )
    for role in ("notary", "generator"):
        shares = [it["share"] for it in facts if it["role"] == role] or [math.nan]
        print(
            f"  a {role} used {min(shares):.0%} to {max(shares):.0%} of its cores",
            end=";",
        )
    print()
    return bool(samples) and "wrong_proof" not in failures
