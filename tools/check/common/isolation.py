"""Gives a cluster a network of its own, so that no other's box can take the port of one that a check has killed."""

import ctypes
import os
import subprocess

from check.common.product import NAMESPACES_VARIABLE

CLONE_NEWNET = 0x40000000


def isolate() -> None:
    """Holds for the calling thread, and for what it starts from now on. Without root it does nothing."""
    if NAMESPACES_VARIABLE not in os.environ and ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
