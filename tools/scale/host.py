"""One host's nodes, and a record of what its cores were doing."""

import argparse
import gzip
import json
import os
import shutil
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from plan import Member

# The seconds between readings, which all hosts take at the same Unix times.
PERIOD = 5
# The columns of a core's line in /proc/stat.
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS = os.sysconf("SC_CLK_TCK")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def start(node: Member, options: argparse.Namespace) -> subprocess.Popen[bytes]:
    """A node that has run here before keeps its data."""
    folder = options.data / node.name
    command = [
        options.programs / "blindnotary",
        node.role,
        f"--config={folder}/node.toml",
    ]
    if not folder.exists():
        shutil.copytree(options.dir / "fleet/nodes" / node.name, folder)
        if node.role == "replica":
            subprocess.run([*command, "--create"], check=True, capture_output=True)
        os.sync()
    with (options.data / f"{node.name}.log").open("a") as log:
        return subprocess.Popen([*node.pinned(), *command], stdout=log, stderr=log)


def core_seconds(member: Member) -> dict[str, float]:
    """The time that a member's cores have spent in each state."""
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names = [f"cpu{core}" for core in member.cores()] or ["cpu"]
    own = [words[1:] for words in lines if words[0] in names]
    return {
        state: sum(int(words[column]) for words in own) / TICKS
        for column, state in enumerate(STATES)
    }


def process_seconds(process: subprocess.Popen[bytes]) -> dict[str, float]:
    """Of a child that hasn't been waited for."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return {"own_user": int(fields[11]) / TICKS, "own_system": int(fields[12]) / TICKS}


def metrics(node: Member) -> dict[str, float]:
    """The node's counters that aren't 0. There are none if it doesn't answer."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{node.http()}/metrics", timeout=1) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}
    pairs = [line.rsplit(" ", 1) for line in lines if not line.startswith("#")]
    return {
        name.removeprefix("blindnotary_"): round(float(value), 3)
        for name, value in pairs
        if name.split("{")[0].endswith(("_total", "_sum", "_count")) and float(value)
    }


def serve(options: argparse.Namespace, own: list[Member]) -> None:
    """Runs this host's nodes until it is stopped."""
    nodes: dict[str, subprocess.Popen[bytes]] = {}
    with ExitStack() as cleanup:
        for it in own:
            if it.role != "generator":
                nodes[it.name] = cleanup.enter_context(start(it, options))
                cleanup.callback(nodes[it.name].kill)
        path = options.out / f"{options.host}-{int(time.time())}.readings.gz"
        while True:
            moment = (int(time.time()) // PERIOD + 1) * PERIOD
            sleep_until(moment)
            readings = {it.name: core_seconds(it) for it in own}
            for it in own:
                if it.name in nodes:
                    readings[it.name] |= process_seconds(nodes[it.name]) | metrics(it)
            # Each reading is a whole archive, so the file can be copied at any time.
            with gzip.open(path, "at") as file:
                print(json.dumps([moment, readings]), file=file)
