"""Broadcast segments made of network namespaces. Needs root and iproute2."""

import ctypes
import json
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass


@dataclass(frozen=True)
class Segments:
    """Box i is in PREFIX-i. Each segment is a bridge in PREFIX-fabric, which routes unicast between them."""

    prefix: str
    count: int
    boxes_each: int

    def boxes(self) -> range:
        return range(self.count * self.boxes_each)

    def address(self, box: int) -> str:
        return f"10.200.{box // self.boxes_each}.{10 + box % self.boxes_each}"

    def inside(self, place: int | str, words: str) -> list[str]:
        return f"ip netns exec {self.prefix}-{place} {words}".split()

    def run(self, place: int | str, words: str) -> bytes:
        return subprocess.check_output(self.inside(place, words))

    def enter(self, place: int | str) -> None:
        """Moves the calling thread there."""
        with open(f"/run/netns/{self.prefix}-{place}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
                raise OSError(ctypes.get_errno(), f"cannot enter {place}")

    def make(self, cleanup: ExitStack) -> None:
        for place in ["fabric", *self.boxes()]:
            subprocess.run(["ip", "netns", "add", f"{self.prefix}-{place}"], check=True)
            cleanup.callback(subprocess.run, ["ip", "netns", "del", f"{self.prefix}-{place}"], check=True)
        self.run("fabric", "sysctl -qw net.ipv4.ip_forward=1")
        for segment in range(self.count):
            self.run("fabric", f"ip link add seg{segment} up type bridge mcast_snooping 0")
            self.run("fabric", f"ip addr add 10.200.{segment}.1/24 dev seg{segment}")
        for box in self.boxes():
            self.plug(box)

    def plug(self, box: int) -> None:
        """Makes the box's interface."""
        segment, peer = box // self.boxes_each, f"peer name eth0 netns {self.prefix}-{box}"
        self.run("fabric", f"ip link add port{box} up master seg{segment} type veth {peer}")
        for words in [f"addr add {self.address(box)}/24 dev eth0", "link set eth0 up", "link set lo up"]:
            self.run(box, f"ip {words}")
        self.run(box, f"ip route add default via 10.200.{segment}.1")

    def cap(self, mbps: int) -> None:
        """Sends all that enters a bridge, from a box or from the router, through one token bucket."""
        for segment in range(self.count):
            bucket = f"cap{segment}"
            self.run("fabric", f"ip link add {bucket} up type ifb")
            self.run("fabric", f"tc qdisc add dev {bucket} root tbf rate {mbps}mbit burst 128kb latency 50ms")
            ports = [(f"port{box}", "ingress") for box in self.boxes() if box // self.boxes_each == segment]
            for device, way in [*ports, (f"seg{segment}", "egress")]:
                self.run("fabric", f"tc qdisc add dev {device} clsact")
                redirect = f"action mirred egress redirect dev {bucket}"
                self.run("fabric", f"tc filter add dev {device} {way} u32 match u8 0 0 {redirect}")

    def carried_bytes(self) -> list[int]:
        """By the kernel's count, for each capped segment."""
        queues = json.loads(self.run("fabric", "tc -statistics -json qdisc show"))
        return [queue["bytes"] for queue in queues if queue["kind"] == "tbf"]
