#!/usr/bin/env python3
"""Times cold proofs in the cases that the project tracks, for one build or for several in turn.

Each cell lists one figure for each run. Cases on the kernel's TCP need root. Proofs are in TLS 1.3 unless a case says otherwise.
"""

import argparse
import json
import math
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

# Runs `bench` with these arguments, and returns its report.
Bench = Callable[[str], dict[str, Any]]

# Shares of the borrowers, from fibre to a weak signal. Phones have deep buffers.
PHONES = [
    "20/100/40,tcp@4",
    "10/50/50/400,loss=0.1,jitter=10@6",
    "8/30/70/300,loss=0.3,jitter=20@5",
    "3/12/90/200,loss=0.5,jitter=30,pause=400/7000@3",
    "1.5/6/120/150,loss=1,jitter=40,pause=900/5000@2",
]


def seconds(report: dict[str, Any], rank: str = "p50") -> float:
    """A failure is an endless wait."""
    return report["wait"][rank] or math.inf


def median(arguments: str, bench: Bench, proofs: int = 3) -> str:
    report = bench(f"--notaries 1 --proofs {proofs} {arguments}")
    return f"{seconds(report):.2f}"


def pausing(link: str, bench: Bench) -> str:
    """The slowest of four, since each meets the pauses at other times."""
    report = bench(
        f"--notaries 3 --proofs 4 --concurrency 4 --ramp 2s --request 400 --page 1024 --link {link}"
    )
    return f"{seconds(report, 'max'):.1f} ({(report['bytes_down'] or 0) / 1e6:.1f} MB)"


def trips(request: int, bench: Bench) -> str:
    """How much longer the wait gets with the round trip, on a link so wide that bytes take no time. Both links count as far."""
    near, far = (
        seconds(
            bench(f"--notaries 1 --proofs 1 --request {request} --link 5000/5000/{ms}")
        )
        for ms in (300, 500)
    )
    return f"{(far - near) / 0.2:.1f}"


def tail(arguments: str, bench: Bench) -> str:
    report = bench(arguments)
    return f"{seconds(report, 'p99'):.2f} (p50 {seconds(report):.2f})"


def notary_cpu(bench: Bench) -> str:
    reports = (
        bench(f"--notaries 1 --proofs 3 --request {kb * 1024}") for kb in (2, 4, 6, 8)
    )
    return f"{sum(it['costs']['notary']['cpu_ms_per_proof'] for it in reports):.0f} ms"


SIZES = "--request 2048 --request 4096 --request 6144 --request 8192"
TARGETS: dict[str, Callable[[Bench], str]] = {
    "2k": partial(median, "", proofs=5),
    "2k-tcp": partial(median, "--link 20/100/40,tcp", proofs=5),
    "8k": partial(median, "--request 8192"),
    "6k-mobile": partial(median, "--request 6144 --link 8/30/70"),
    "pauses": partial(pausing, "1.5/6/120,pause=900/5000"),
    "2k-far": partial(median, "--link 20/100/240,tcp", proofs=1),
    "6k-far": partial(median, "--request 6144 --link 20/100/240,tcp", proofs=1),
    "far-bank": partial(median, "--bank-distance 50ms", proofs=5),
    "post": partial(median, "--method post"),
    "post-open": partial(median, "--method post --end ignore"),
    "trips": partial(trips, 2048),
    "regions": partial(
        tail,
        f"--distances a:b=80,b:c=150,a:c=200 --proofs 36 --concurrency 3 --ramp 2s {SIZES}",
    ),
    "cpu": notary_cpu,
}
# These must not get slower.
GUARDS: dict[str, Callable[[Bench], str]] = {
    "tls12": partial(median, "--tls12", proofs=5),
    "far-bank-tls12": partial(median, "--tls12 --bank-distance 50ms", proofs=5),
    "narrow": partial(median, "--request 6144 --link 2/10/150", proofs=1),
    "narrow-tcp": partial(median, "--request 6144 --link 2/10/150,tcp", proofs=1),
    "loss": partial(median, "--link 20/100/40,loss=0.5", proofs=9),
    "pauses-tcp": partial(pausing, "1.5/6/120/150,tcp,pause=900/5000"),
    "impatient": partial(
        median, "--request 8192 --link 1/4/100 --bank-patience 10s", proofs=1
    ),
    "template": partial(median, "--template 2"),
    "phones": partial(
        tail,
        f"--notaries 3 --proofs 60 --rate 2 {SIZES} --link {' --link '.join(PHONES)}",
    ),
}
CASES = TARGETS | GUARDS


def run(bench: Path, programs: Path, more: list[str], arguments: str) -> dict[str, Any]:
    """Measures `programs` with `bench`. Borrowers in regions run inside `bench`, so they need that build's own."""
    words = arguments.split()
    command: list[str | Path] = [
        programs / "bench" if "--distances" in words else bench,
        "--json",
    ]
    command += ["--binary", programs / "blindnotary", *more]
    command += [word for word in words if word != "--tls12"]
    command += [] if "--tls12" in words else ["--only", "tls13"]
    if "--template" in words and b"outline" not in subprocess.check_output(
        [programs / "blindnotary", "template", "schema"]
    ):
        command += ["--template-version", "3"]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    if not output:
        raise SystemExit(f"bench failed: {arguments}")
    report: dict[str, Any] = json.loads(output.splitlines()[0])
    return report


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags go to `bench`, as --flag=value."
    )
    parser.add_argument(
        "cases", nargs="*", help=f"any of {', '.join(CASES)} [default: all]"
    )
    parser.add_argument(
        "--programs",
        type=Path,
        default=Path("target/release"),
        help="the folder of bench and blindnotary",
    )
    parser.add_argument(
        "--against",
        type=Path,
        action="append",
        default=[],
        help="another build's folder",
    )
    parser.add_argument("--runs", type=int, default=3)
    options, more = parser.parse_known_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    builds = [*options.against, options.programs]
    benches = [partial(run, options.programs / "bench", it, more) for it in builds]
    print("| Case |", " | ".join(map(str, builds)), "|")
    for name in options.cases or CASES:
        runs = [[CASES[name](it) for it in benches] for _ in range(options.runs)]
        cells = (", ".join(figures) for figures in zip(*runs, strict=True))
        print(f"| {name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
