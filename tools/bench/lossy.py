#!/usr/bin/env python3
"""Runs `bench` over real TCP with loss: the kernel's own stack at both ends of a shaped link.

The fleet and the bank get one new network namespace and the borrower another, joined by two TUN devices
whose packets this program carries. It needs root, and touches no other network.
"""

import argparse
import collections
import ctypes
import fcntl
import os
import random
import select
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUN_WITHOUT_HEADER = 0x1001
# The borrower's name for the fleet's loopback address. Both have the same checksum, so none needs mending.
FLEET = "10.0.117.1"
BORROWER = "10.0.117.2"
QUEUE_SECONDS = 0.05


def enter_namespace(address: str, peer: str, congestion: str) -> int:
    """Moves this process to a new namespace, and returns the device through which it reaches its peer."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "can't make a network namespace")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"link", TUN_WITHOUT_HEADER))
    Path("/proc/sys/net/ipv4/conf/link/route_localnet").write_text("1")
    for command in (
        "link set lo up",
        "link set dev link up txqueuelen 10000",
        f"address add {address}/32 dev link",
        f"route add {peer} dev link congctl lock {congestion}",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    return device


class Lane:
    """One direction: random loss, then a queue that drains at the link's rate, then the delay."""

    def __init__(
        self, source: int, sink: int, mbit: float, delay: float, loss: float
    ) -> None:
        self.source = source
        self.sink = sink
        self.rate = mbit * 125_000
        self.delay = delay
        self.loss = loss
        self.free = 0.0
        self.flying: collections.deque[tuple[float, bytes]] = collections.deque()

    def take(self, names: dict[bytes, bytes]) -> None:
        """Reads a packet, and renames its addresses."""
        packet = os.read(self.source, 2048)
        now = time.monotonic()
        if (
            packet[0] >> 4 != 4
            or random.random() < self.loss
            or self.free - now > QUEUE_SECONDS
        ):
            return
        addresses = b"".join(
            names.get(address, address) for address in (packet[12:16], packet[16:20])
        )
        self.free = max(self.free, now) + len(packet) / self.rate
        self.flying.append(
            (self.free + self.delay, packet[:12] + addresses + packet[20:])
        )

    def deliver(self) -> float:
        """Writes the packets that are due, and returns the time until the next."""
        while self.flying and self.flying[0][0] <= time.monotonic():
            os.write(self.sink, self.flying.popleft()[1])
        return max(0, self.flying[0][0] - time.monotonic()) if self.flying else 0.1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument(
        "--link",
        default="20/100/40",
        help="Mbit/s up and down, headers included, and ms",
    )
    parser.add_argument(
        "--loss", type=float, default=1, help="percent of packets, each way"
    )
    parser.add_argument("--borrower-sends-with", default="cubic")
    parser.add_argument("--only", help="what the bank is restricted to, such as tls13")
    options, rest = parser.parse_known_args()
    up, down, round_trip = map(float, options.link.split("/"))

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        far = enter_namespace("10.0.117.3", BORROWER, "bbr")
        quiet = subprocess.DEVNULL
        fleet = [
            options.programs / "blindnotary",
            "cluster",
            "up",
            "--dir",
            folder,
            "--notaries",
            "1",
        ]
        bank = [
            options.programs / "harbor",
            "--dir",
            folder / "bank",
            "--listen",
            "127.0.0.1:8443",
            *(["--only", options.only] if options.only else []),
        ]
        servers = [
            subprocess.Popen(command, stdout=quiet, stderr=quiet)
            for command in (fleet, bank)
        ]
        try:
            while not (folder / "nodes.json").exists():
                if any(server.poll() is not None for server in servers):
                    raise SystemExit("the fleet or the bank didn't start")
                time.sleep(0.1)
            config = folder / "client.toml"
            config.write_text(config.read_text().replace("127.0.0.1", FLEET))
            near = enter_namespace(BORROWER, FLEET, options.borrower_sends_with)
            target = [
                "--config",
                str(config),
                "--bank",
                f"{FLEET}:8443",
                "--cacert",
                f"{folder}/bank/ca.pem",
            ]
            bench = subprocess.Popen(
                [options.programs / "bench", "--link", "none", *target, *rest]
            )

            aliases = [socket.inet_aton(address) for address in (FLEET, "127.0.0.1")]
            names = dict(zip(aliases, reversed(aliases), strict=True))
            lanes = [
                Lane(source, sink, mbit, round_trip / 2000, options.loss / 100)
                for source, sink, mbit in ((near, far, up), (far, near, down))
            ]
            while bench.poll() is None:
                ready, _, _ = select.select(
                    [near, far], [], [], min(lane.deliver() for lane in lanes)
                )
                for lane in lanes:
                    if lane.source in ready:
                        lane.take(names)
            return bench.returncode
        finally:
            for server in servers:
                server.terminate()
                server.wait()


if __name__ == "__main__":
    raise SystemExit(main())
