#!/usr/bin/env python3
"""Forwards Ethernet frames between two TAP devices with a delay in each direction, which needs no netem in the kernel.

Usage: delay-link.py FIRST_DEVICE SECOND_DEVICE DELAY_MILLIS
"""

import collections
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TAP_WITHOUT_PACKET_INFO = 0x1002
MAX_FRAME_BYTES = 65536
MAX_QUEUED_FRAMES = 10000


def open_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_WITHOUT_PACKET_INFO))
    return descriptor


def forward_frames(first, second, delay_seconds):
    peers = {first: second, second: first}
    queue = collections.deque()
    while True:
        timeout_seconds = max(0, queue[0][0] - time.monotonic()) if queue else None
        sources = list(peers) if len(queue) < MAX_QUEUED_FRAMES else []
        for source in select.select(sources, [], [], timeout_seconds)[0]:
            queue.append((time.monotonic() + delay_seconds, peers[source], os.read(source, MAX_FRAME_BYTES)))
        while queue and queue[0][0] <= time.monotonic():
            _, target, frame = queue.popleft()
            os.write(target, frame)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    forward_frames(open_device(sys.argv[1]), open_device(sys.argv[2]), float(sys.argv[3]) / 1000)
