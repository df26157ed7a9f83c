#!/usr/bin/env python3
"""Measures a throwaway fleet on any number of Linux hosts. README.md has the steps."""

import argparse
import signal
import sys
from pathlib import Path

import host
import load
import plan
import report


def tenants(text: str) -> list[float]:
    """Weights with commas, or `even:N`, or `zipf:N` for weights of 1, 1/2, 1/3 and so on."""
    kind, _, count = text.partition(":")
    if kind in ("even", "zipf"):
        return [1 / rank if kind == "zipf" else 1 for rank in range(1, int(count) + 1)]
    return [float(weight) for weight in text.split(",")]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    step = parser.add_subparsers(dest="step", required=True).add_parser
    planning = step("plan", help="make the fleet's folder, to be copied to every host")
    serving = step("serve", help="run one host's nodes, and record its cores' time")
    loading = step("load", help="run one host's generators; other flags go to `bench`")
    reporting = step("report", help="sum up the results")
    for it in (planning, serving, loading, reporting):
        it.add_argument("--dir", type=Path, required=True, help="the fleet's folder")
    for it in (planning, serving, loading):
        it.add_argument("--programs", type=Path, default=Path("target/release"))
    for it in (serving, loading):
        it.add_argument("--host", required=True, help="this host's name in the lists")
        it.add_argument("--out", type=Path, required=True, help="a folder for results")
    for role in ("replicas", "notaries", "generators"):
        planning.add_argument(
            f"--{role}", type=Path, required=True, help="lines of HOST REGION [CPUS]"
        )
    planning.add_argument("--first-port", type=int, default=7000)
    planning.add_argument("--mbit", type=int, default=1000, help="each notary's link")
    planning.add_argument("--tickets", type=int, default=24, help="the most tenants")
    serving.add_argument(
        "--data", type=Path, required=True, help="a folder for nodes' data and logs"
    )
    loading.add_argument("scenarios", nargs="+", choices=load.SCENARIOS)
    loading.add_argument(
        "--start-at", type=int, required=True, help="a Unix time, the same on all hosts"
    )
    loading.add_argument("--capacity", type=float, help="the fleet's proofs a second")
    loading.add_argument(
        "--crowd", type=int, default=24, help="a closed loop's borrowers for a notary"
    )
    loading.add_argument(
        "--tenants", type=tenants, default="zipf:24", help=tenants.__doc__
    )
    reporting.add_argument("out", type=Path, help="a folder with every host's --out")
    reporting.add_argument(
        "--struck-at",
        type=float,
        action="append",
        default=[],
        help="the Unix time of a fault that wasn't made when it was due",
    )
    options, options_for_bench = parser.parse_known_args()
    if options_for_bench and options.step != "load":
        parser.error(f"unknown: {options_for_bench}")
    options.bench_flags = options_for_bench
    return options


def main() -> None:
    options = parse()
    if options.step == "plan":
        lists = {
            "replica": options.replicas,
            "notary": options.notaries,
            "generator": options.generators,
        }
        members = plan.read_lists(lists, options.first_port)
        program = options.programs / "blindnotary"
        plan.found(options.dir, program, members, options.tickets, options.mbit)
        return
    members = plan.load(options.dir)
    if options.step == "report":
        sys.exit(not report.describe(options.out, members, options.struck_at))
    own = [it for it in members if it.host == options.host]
    if not own:
        sys.exit(f"no list names {options.host}")
    # So that its children end with it.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options.out.mkdir(parents=True, exist_ok=True)
    if options.step == "serve":
        options.data.mkdir(parents=True, exist_ok=True)
        host.serve(options, own)
    elif options.capacity or set(options.scenarios) == {"capacity"}:
        load.run(options, own, members)
    else:
        sys.exit("run `capacity` alone first, and give its figure as --capacity")


if __name__ == "__main__":
    main()
