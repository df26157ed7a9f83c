"""Where each node and generator runs, and the fleet's keys."""

import json
import subprocess
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path


@dataclass
class Member:
    name: str
    role: str
    host: str
    region: str
    # As `taskset` takes them. Without any, it may use all of its host's.
    cpus: str
    port: int

    def pinned(self) -> list[str]:
        """What goes before its command."""
        return ["taskset", "-c", self.cpus] if self.cpus else []

    def cores(self) -> list[int]:
        spans = [span.split("-") for span in self.cpus.split(",") if span]
        return [core for it in spans for core in range(int(it[0]), int(it[-1]) + 1)]

    def http(self) -> str:
        """Where its own host reads its metrics."""
        host = self.host if self.host.startswith("127.") else "127.0.0.1"
        return f"{host}:{self.port + 1}"


def read_lists(lists: dict[str, Path], first_port: int) -> list[Member]:
    """Each line is `HOST REGION [CPUS]`. A host that is listed again gets the next two ports."""
    members: list[Member] = []
    taken: Counter[str] = Counter()
    for role, path in lists.items():
        lines = [
            line.split()
            for line in path.read_text("utf-8-sig").splitlines()
            if line.strip()
        ]
        if not lines or any(len(words) not in (2, 3) for words in lines):
            raise SystemExit(f"{path}: each line needs HOST REGION [CPUS]")
        for number, (host, region, *cpus) in enumerate(lines):
            port = first_port + taken[host]
            members.append(
                Member(f"{role}{number}", role, host, region, "".join(cpus), port)
            )
            taken[host] += 2
    return members


def found(
    folder: Path, program: Path, members: list[Member], tenants: int, mbit: int
) -> None:
    """Makes a fleet for these members, and a ticket for each tenant."""

    def command(verb: str, *flags: str) -> None:
        subprocess.run(
            [program, verb, f"--dir={folder}/fleet", *flags],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    replicas = [it for it in members if it.role == "replica"]
    command("init", *(f"--replica={it.host}:{it.port}" for it in replicas))
    for it in members:
        common = [f"--role={it.role}", f"--name={it.name}", f"--http={it.http()}"]
        if it.host.startswith("127."):
            common.append(f"--listen={it.host}:{it.port}")
        if it.role == "replica":
            command("enroll", *common, f"--seat={replicas.index(it)}")
        if it.role == "notary":
            place = [f"--addr={it.host}:{it.port}", f"--region={it.region}"]
            command("enroll", *common, *place, f"--bandwidth-mbit={mbit}")
    for tenant in range(tenants):
        ticket = [f"--tenant=t{tenant}", f"--output={folder}/t{tenant}.toml"]
        command("ticket", "--offline", "--valid-for=7days", *ticket)
    (folder / "members.json").write_text(json.dumps([asdict(it) for it in members]))


def load(folder: Path) -> list[Member]:
    return [Member(**it) for it in json.loads((folder / "members.json").read_text())]
