#!/usr/bin/env python3
"""Measures a throwaway fleet on any number of Linux hosts. README.md has the steps."""

import argparse
import signal
import sys
import time
from pathlib import Path

import host
import plan
import report


def tenants(text: str) -> list[float]:
    """Weights with commas, or `even:N`, or `zipf:N` for weights of 1, 1/2, 1/3 and so on."""
    kind, _, count = text.partition(":")
    if kind in ("even", "zipf"):
        return [1 / rank if kind == "zipf" else 1 for rank in range(1, int(count) + 1)]
    return [float(weight) for weight in text.split(",")]


def run(options: argparse.Namespace) -> None:
    members = plan.load(options.dir)
    hosts = {it.host for it in members}
    if options.host not in hosts:
        raise SystemExit(f"no list names {options.host}")
    if options.capacity is None and options.scenarios != ["capacity"]:
        raise SystemExit(
            "run `capacity` alone first, and give its figure as --capacity"
        )
    if options.start_at is None and len(hosts) > 1:
        raise SystemExit("several hosts need one --start-at")
    begin = options.start_at
    for name in options.scenarios:
        scenario = host.SCENARIOS[name]
        start = (begin or int(time.time())) + host.LEAD
        if time.time() > start - host.LEAD / 2:
            raise SystemExit(f"too late for {name}: give a later --start-at")
        print(
            f"{name}: borrowers come from {start}, and any fault is due at {start + host.STRIKE}",
            flush=True,
        )
        host.sleep_until(start - host.LEAD)
        host.play(name, start, options, members)
        begin = begin and start + scenario.seconds + scenario.drain + 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)
    planning = steps.add_parser(
        "plan", help="make the fleet's folder, to be copied to every host"
    )
    running = steps.add_parser(
        "run", help="play one host's part; flags that it doesn't know go to `bench`"
    )
    for step in (planning, running):
        step.add_argument("--dir", type=Path, required=True, help="the fleet's folder")
        step.add_argument("--programs", type=Path, default=Path("target/release"))
    for role in ("replicas", "notaries", "generators"):
        planning.add_argument(
            f"--{role}", type=Path, required=True, help="lines of HOST REGION [CPUS]"
        )
    planning.add_argument("--first-port", type=int, default=7000)
    planning.add_argument("--mbit", type=int, default=1000, help="each notary's link")
    planning.add_argument("--tickets", type=int, default=4, help="the most tenants")
    running.add_argument("scenarios", nargs="+", choices=host.SCENARIOS)
    running.add_argument("--host", required=True, help="this host's name in the lists")
    running.add_argument(
        "--out", type=Path, required=True, help="a folder for results and logs"
    )
    running.add_argument("--data", type=Path, help="where replicas keep the log")
    running.add_argument(
        "--start-at", type=int, help="a Unix time, the same for all hosts"
    )
    running.add_argument("--capacity", type=float, help="the fleet's proofs a second")
    running.add_argument(
        "--tenants", type=tenants, default="70,20,9,1", help=tenants.__doc__
    )
    running.add_argument("--seed", type=int, default=0)
    running.add_argument(
        "--no-faults",
        action="store_true",
        help="you cut the network or the power yourself",
    )
    steps.add_parser("report", help="sum up the results").add_argument(
        "out", type=Path, help="a folder that holds every host's --out"
    )
    options, options_for_bench = parser.parse_known_args()
    if options.step == "run":
        # So that its nodes end with it.
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        options.bench_flags = options_for_bench
        run(options)
    elif options_for_bench:
        parser.error(f"unknown: {options_for_bench}")
    elif options.step == "plan":
        lists = {
            "replica": options.replicas,
            "notary": options.notaries,
            "generator": options.generators,
        }
        members = plan.read_lists(lists, options.first_port)
        plan.found(
            options.dir,
            options.programs / "blindnotary",
            members,
            options.tickets,
            options.mbit,
        )
    else:
        verdicts = [report.describe(name, options.out) for name in host.SCENARIOS]
        sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
