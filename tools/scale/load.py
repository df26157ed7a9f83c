"""The scenarios, and one host's generators. Hosts share only the plan and the time."""

import argparse
import gzip
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass

from host import PERIOD
from plan import Member

# The second of a scenario at which its fault is due.
STRIKE = 15


@dataclass
class Scenario:
    # The part of the fleet's capacity that is offered. Without one, the loop is closed.
    load: float | None
    seconds: int
    # The time that is left for the last borrowers.
    drain: int = 10
    # For how many seconds of arrivals after a fault the p99 is taken.
    aftermath: int | None = None


SCENARIOS = {
    "capacity": Scenario(None, 30, drain=15),
    "idle": Scenario(0.1, 15, drain=5),
    "half": Scenario(0.5, 20),
    "busy": Scenario(0.8, 40),
    "flood": Scenario(3.0, 70, drain=75),
    "freeze": Scenario(0.8, 30, aftermath=10),
    "cut": Scenario(0.5, 45, drain=15, aftermath=30),
    "power": Scenario(0.8, 45, drain=45, aftermath=30),
}


def command(
    generator: Member,
    scenario: Scenario,
    options: argparse.Namespace,
    members: list[Member],
) -> list[str]:
    """Each region gets borrowers in proportion to its generators."""
    generators = [it for it in members if it.role == "generator"]
    notaries = [it for it in members if it.role == "notary"]
    if scenario.load is None:
        borrowers = -(-options.crowd * len(notaries) // len(generators))
        load = [f"--concurrency={borrowers}", "--ramp=3s"]
    else:
        load = [f"--rate={scenario.load * options.capacity / len(generators)}"]
    return [
        *generator.pinned(),
        str(options.programs / "bench"),
        *load,
        *(f"--duration={scenario.seconds}s", "--only=tls13", "--warmup=0"),
        f"--from={generator.region}",
        *("--request=2048@2", "--request=4096", "--request=8192"),
        f"--tenants={','.join(map(str, options.tenants))}",
        *(
            f"--config={options.dir}/t{tenant}.toml"
            for tenant in range(len(options.tenants))
        ),
        *options.bench_flags,
    ]


def run(options: argparse.Namespace, own: list[Member], members: list[Member]) -> None:
    """Plays the scenarios in turn. A generator that is still busy holds up no later one."""
    start = -(-options.start_at // PERIOD) * PERIOD
    if time.time() > start - 1:
        raise SystemExit("too late: give a later --start-at")
    with ExitStack() as cleanup:
        running = []
        for name in options.scenarios:
            scenario, out = SCENARIOS[name], options.out / f"{name}-{start}"
            out.mkdir(exist_ok=True)
            (out / "tenants.json").write_text(str(options.tenants))
            fault = f", and its fault is due at {start + STRIKE}"
            print(f"{name} starts at {start}{fault * bool(scenario.aftermath)}")
            for it in own:
                if it.role == "generator":
                    samples = out / f"{it.name}.samples"
                    flags = [f"--start-at={start}", f"--samples={samples}"]
                    flags.append(f"--seed={start * len(members) + members.index(it)}")
                    process = subprocess.Popen(
                        [*command(it, scenario, options, members), *flags],
                        stdout=subprocess.DEVNULL,
                    )
                    cleanup.enter_context(process)
                    cleanup.callback(process.kill)
                    running.append((process, samples))
            start += scenario.seconds + scenario.drain
        for process, samples in running:
            process.wait()
            samples.with_suffix(".samples.gz").write_bytes(
                gzip.compress(samples.read_bytes())
            )
            samples.unlink()
