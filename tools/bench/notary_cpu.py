#!/usr/bin/env python3
"""Measures a live notary's processor time for a proof in TLS 1.3, in each of some builds, which take turns.

The notary has one core to itself, and `bench` has the others that this program may use. Arguments that it doesn't
know go to `bench`. The log's replicas and the borrowers need about five cores for every ten proofs a second.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

SIZES = [2048, 4096, 6144, 8192]
TURN = 0.05


def descendants(pid: int) -> Iterator[int]:
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, listing.read_text().split()):
            yield child
            yield from descendants(child)


def pin_notary(bench: int, core: int) -> int | None:
    """Moves the notary that `bench` has started to `core` and returns its id, if it has its threads yet."""
    with contextlib.suppress(OSError):
        for pid in descendants(bench):
            threads = list(Path(f"/proc/{pid}/task").iterdir())
            if any((thread / "comm").read_text() == "compute\n" for thread in threads):
                for thread in threads:
                    os.sched_setaffinity(int(thread.name), {core})
                return pid
    return None


@dataclass
class Run:
    """One `bench`, and a handle on its notary that can't come to mean another process."""

    bench: subprocess.Popen[str]
    notary: int

    @staticmethod
    def start(build: Path, options: list[str]) -> "Run":
        *others, core = sorted(os.sched_getaffinity(0))
        command: list[str | Path] = [
            *("taskset", "--cpu-list", ",".join(map(str, others)), build / "bench"),
            *("--json", "--only=tls13", "--borrower=library"),
            *("--notaries=1", "--notary-setting=threads=1", *options),
        ]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        while (notary := pin_notary(bench.pid, core)) is None:
            if bench.poll() is not None:
                raise SystemExit(f"{build}/bench failed:\n{bench.communicate()[0]}")
            time.sleep(0.01)
        return Run(bench, os.pidfd_open(notary))

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.notary, number)

    def report(self) -> dict[str, Any]:
        output, _ = self.bench.communicate()
        os.close(self.notary)
        if self.bench.returncode != 0:
            raise SystemExit(f"bench failed:\n{output}")
        report: dict[str, Any] = json.loads(output.splitlines()[0])
        return report


def run(build: Path, options: list[str]) -> dict[str, Any]:
    return Run.start(build, options).report()


def run_together(builds: list[Path], options: list[str]) -> list[dict[str, Any]]:
    """Runs all the builds at once. Their notaries take turns on the core, so a busy machine slows them alike."""
    runs = [Run.start(build, options) for build in builds]
    try:
        while len(live := [it for it in runs if it.bench.poll() is None]) > 1:
            for turn in live:
                for it in sorted(live, key=lambda it: it is turn):
                    it.signal(signal.SIGCONT if it is turn else signal.SIGSTOP)
                time.sleep(TURN)
    finally:
        for it in runs:
            it.signal(signal.SIGCONT)
    return [it.report() for it in runs]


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


def saturated(
    builds: list[Path], rounds: int, together: bool, options: list[str]
) -> None:
    options = [*(f"--request={size}" for size in SIZES), *options]
    for _ in range(rounds):
        each = (run(build, options) for build in builds)
        first = None
        for build, report in zip(
            builds, run_together(builds, options) if together else each
        ):
            first = first or cpu_ms(report)
            print(
                f"{report['steady_goodput']:.2f} proofs/s at {cpu_ms(report):.1f} ms,",
                f"{cpu_ms(report) / first:.3f} of the first build's,",
                f"in {report['costs']['notary']['peak_mib']:.0f} MiB: {build}",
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
    parser.add_argument(
        "--together",
        action="store_true",
        help="with --saturate, on a busy machine: run the builds at once, in turns of 50 ms",
    )
    args, options = parser.parse_known_args()
    options += [f"--concurrency={args.concurrency or (40 if args.saturate else 4)}"]
    if args.saturate:
        load = [f"--duration={args.saturate}s", "--ramp=3s"]
        saturated(args.builds, args.rounds, args.together, load + options)
    else:
        load = [f"--proofs={args.proofs}", "--ramp=1s"]
        each_size(args.builds, args.rounds, load + options)


if __name__ == "__main__":
    main()
