#!/usr/bin/env python3
"""Measures a live notary's processor time for a proof in TLS 1.3, in each of some builds, which take turns.

The notary has one core to itself, and `bench` has the others that this program may use. Arguments that it doesn't
know go to `bench`. The log's replicas and the borrowers need about five cores for every ten proofs a second.
"""

import argparse
import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Any

SIZES = [2048, 4096, 6144, 8192]


def descendants(pid: int) -> Iterator[int]:
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, listing.read_text().split()):
            yield child
            yield from descendants(child)


def pin_notary(bench: int, core: int) -> bool:
    """Moves the notary that `bench` has started to `core`, if it has its threads yet."""
    with contextlib.suppress(OSError):
        for pid in descendants(bench):
            threads = list(Path(f"/proc/{pid}/task").iterdir())
            if any((thread / "comm").read_text() == "compute\n" for thread in threads):
                for thread in threads:
                    os.sched_setaffinity(int(thread.name), {core})
                return True
    return False


def run(build: Path, options: list[str]) -> dict[str, Any]:
    *others, core = sorted(os.sched_getaffinity(0))
    command: list[str | Path] = [
        *("taskset", "--cpu-list", ",".join(map(str, others)), build / "bench"),
        *("--json", "--only=tls13", "--borrower=library"),
        *("--notaries=1", "--notary-setting=threads=1", *options),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
        while bench.poll() is None and not pin_notary(bench.pid, core):
            time.sleep(0.01)
        output, _ = bench.communicate()
    if bench.returncode != 0:
        raise SystemExit(f"{build}/bench failed:\n{output}")
    report: dict[str, Any] = json.loads(output.splitlines()[0])
    return report


def cpu_ms(report: dict[str, Any]) -> float:
    return float(report["costs"]["notary"]["cpu_ms_per_proof"])


def each_size(builds: list[Path], rounds: int, options: list[str]) -> None:
    sums: dict[Path, list[float]] = {build: [] for build in builds}
    print("ms for requests of", *SIZES, "bytes, and their sum")
    for _ in range(rounds):
        times: dict[Path, list[float]] = {build: [] for build in builds}
        for size in SIZES:
            for build in builds:
                report = run(build, [f"--request={size}", *options])
                times[build].append(cpu_ms(report))
        for build in builds:
            sums[build].append(sum(times[build]))
            cells = "".join(f"{ms:7.1f}" for ms in [*times[build], sums[build][-1]])
            print(cells, build, flush=True)
    for build in builds:
        ratios = [ms / first for ms, first in zip(sums[build], sums[builds[0]])]
        print(
            f"{median(sums[build]):.1f} ms, {median(ratios):.3f} of the first build's",
            f"({min(ratios):.3f} to {max(ratios):.3f}): {build}",
        )


def saturated(builds: list[Path], rounds: int, options: list[str]) -> None:
    for _ in range(rounds):
        for build in builds:
            report = run(build, [*(f"--request={size}" for size in SIZES), *options])
            print(
                f"{report['steady_goodput']:.2f} proofs/s at {cpu_ms(report):.1f} ms: {build}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "builds",
        nargs="+",
        type=Path,
        help="folders that each have bench, blindnotary and harbor",
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--proofs", type=int, default=16, help="of each size")
    parser.add_argument("--concurrency", type=int, help="default: 4, or 40")
    parser.add_argument(
        "--saturate",
        type=int,
        metavar="SECONDS",
        help="mix the sizes, keep the core full, and count its proofs a second",
    )
    args, options = parser.parse_known_args()
    options += [f"--concurrency={args.concurrency or (40 if args.saturate else 4)}"]
    if args.saturate:
        load = [f"--duration={args.saturate}s", "--ramp=3s"]
        saturated(args.builds, args.rounds, load + options)
    else:
        load = [f"--proofs={args.proofs}", "--ramp=1s"]
        each_size(args.builds, args.rounds, load + options)


if __name__ == "__main__":
    main()
