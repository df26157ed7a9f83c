"""One host's part of a scenario. Hosts never talk to each other about it: they share only the plan and the time."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from plan import Member

# The seconds for which nodes start before the load, and after which a scenario's fault strikes.
LEAD = 15
STRIKE = 15
# A closed loop keeps a notary busy with this many borrowers.
BORROWERS_FOR_A_NOTARY = 24


@dataclass
class Scenario:
    # The part of the fleet's capacity that is offered. Without one, the loop is closed.
    load: float | None
    seconds: int
    # How long nodes stay for the last borrowers.
    drain: int = 25
    # What befalls the victims, and for how many seconds of arrivals the p99 is then taken.
    fault: signal.Signals | None = None
    aftermath: int = 30


SCENARIOS = {
    "capacity": Scenario(None, 30),
    "busy": Scenario(0.8, 60),
    "flood": Scenario(3.0, 70, drain=75),
    "freeze": Scenario(0.8, 30, fault=signal.SIGSTOP, aftermath=10),
    "cut": Scenario(0.5, 45, fault=signal.SIGSTOP),
    "power": Scenario(0.8, 45, drain=75, fault=signal.SIGKILL),
}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    """Of a child that hasn't been waited for."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def victims(
    name: str, options: argparse.Namespace, members: list[Member]
) -> list[Member]:
    nodes = [it for it in members if it.role != "generator"]
    if name == "freeze":
        return nodes[-1:]
    region = nodes[-1].region
    if name == "power":
        status = [
            options.programs / "blindnotary",
            "status",
            "--json",
            f"--dir={options.dir}/fleet",
        ]
        seat = json.loads(
            subprocess.run(status, check=False, capture_output=True).stdout
        )["log"]["seat"]
        region = nodes[seat].region
    return [it for it in nodes if it.region == region]


def node_command(node: Member, options: argparse.Namespace, data: Path) -> list[str]:
    """Each scenario has a new log."""
    folder = shutil.copytree(options.dir / "fleet/nodes" / node.name, data / node.name)
    command = [
        str(options.programs / "blindnotary"),
        node.role,
        f"--config={folder}/node.toml",
    ]
    if node.role == "replica":
        subprocess.run([*command, "--create"], check=True, capture_output=True)
    return command


def load_command(
    generator: Member,
    scenario: Scenario,
    options: argparse.Namespace,
    members: list[Member],
) -> list[str]:
    generators = [it for it in members if it.role == "generator"]
    notaries = [it for it in members if it.role == "notary"]
    if scenario.load is None:
        borrowers = -(-BORROWERS_FOR_A_NOTARY * len(notaries) // len(generators))
        load = [f"--concurrency={borrowers}", "--ramp=2s"]
    else:
        load = [f"--rate={scenario.load * options.capacity / len(generators)}"]
    return [
        str(options.programs / "bench"),
        *load,
        *(f"--duration={scenario.seconds}s", "--only=tls13", "--warmup=0"),
        *(
            f"--from={generator.region}",
            f"--seed={options.seed + generators.index(generator)}",
        ),
        *("--request=2048@2", "--request=4096", "--request=8192"),
        f"--tenants={','.join(map(str, options.tenants))}",
        *(
            f"--config={options.dir}/t{tenant}.toml"
            for tenant in range(len(options.tenants))
        ),
        *options.bench_flags,
    ]


def play(
    name: str, start: int, options: argparse.Namespace, members: list[Member]
) -> None:
    """Runs this host's members, with borrowers from the Unix time `start` on."""
    scenario, out = SCENARIOS[name], options.out / name
    out.mkdir(parents=True, exist_ok=True)
    own = [it for it in members if it.host == options.host]
    running: dict[str, subprocess.Popen[bytes]] = {}
    with tempfile.TemporaryDirectory(dir=options.data) as data:
        try:
            for it in own:
                if it.role == "generator":
                    command = load_command(it, scenario, options, members)
                    command += [
                        f"--start-at={start}",
                        f"--samples={out}/{it.name}.samples",
                    ]
                else:
                    command = node_command(it, options, Path(data))
                pinned = ["taskset", "-c", it.cpus] if it.cpus else []
                with (out / f"{it.name}.log").open("w") as log:
                    running[it.name] = subprocess.Popen(
                        [*pinned, *command], stdout=log, stderr=log
                    )
            sleep_until(start)
            before = {name: cpu_seconds(process) for name, process in running.items()}
            if scenario.fault and not options.no_faults:
                sleep_until(start + STRIKE - 2)
                struck = [
                    running[it.name]
                    for it in victims(name, options, members)
                    if it in own
                ]
                sleep_until(start + STRIKE)
                for process in struck:
                    os.kill(process.pid, scenario.fault)
            sleep_until(start + scenario.seconds)
            for it in own:
                process = running[it.name]
                cores = len(os.sched_getaffinity(process.pid))
                share = (
                    (cpu_seconds(process) - before[it.name]) / scenario.seconds / cores
                )
                facts = {
                    "role": it.role,
                    "share": share,
                    "start": start,
                    "tenants": options.tenants,
                }
                (out / f"{it.name}.json").write_text(json.dumps(facts))
            for it in own:
                if it.role == "generator":
                    running[it.name].wait()
            if any(it.role == "generator" and it not in own for it in members):
                sleep_until(start + scenario.seconds + scenario.drain)
        finally:
            for process in running.values():
                process.kill()
                process.wait()
