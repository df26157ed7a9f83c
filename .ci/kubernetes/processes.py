"""Servers that run in the background until the check ends."""

import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

PATIENCE_S = 180


class Processes:
    def __init__(self, work: Path) -> None:
        self.work = work
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def start(
        self, name: str, argv: list[str], env: dict[str, str] | None = None
    ) -> None:
        with (self.work / f"{name}.log").open("wb") as log:
            self.running[name] = subprocess.Popen(
                argv, cwd=self.work, env=env, stdout=log, stderr=log
            )

    def until(self, what: str, done: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not done():
            failed = [name for name, process in self.running.items() if process.poll()]
            if failed or time.monotonic() > deadline:
                for name in failed or self.running:
                    print(
                        f"--- {name}\n{(self.work / f'{name}.log').read_text()[-2000:]}"
                    )
                raise SystemExit(f"gave up waiting for {what}")
            time.sleep(0.3)

    def close(self) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()


def free_ports(host: str, count: int) -> list[int]:
    sockets = [socket.create_server((host, 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports
