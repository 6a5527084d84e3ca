"""One host's disk dies. DDL in a session of its coordinator is rolled back with 58030, which the contract does not list as one to retry.

Promise: what one host's fault rolls back gives a code that clients retry. CONTROL=1 kills the disk of another host than the session's.
"""

import ctypes
import fcntl
import os
import struct
import subprocess
import time

import rig

if ctypes.CDLL(None).unshare(0x20000):
    rig.undecided("cannot make a mount namespace")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with rig.Cluster(hosts=4, segments_per_host=1) as k:
    k.command("down")
    subprocess.run("mv h1 old && mkdir h1 && truncate -s 500M img && mkfs.ext4 -q img && mount -o loop img h1 && rmdir h1/lost+found && cp -a old/. h1/", shell=True, cwd=k.dir, check=True)
    stranded = []
    try:
        k.heal()
        stranded = k.processes(host="h1")  # `down` cannot find them once their disk has died
        c, seen = k.connect("h2" if "CONTROL" in os.environ else "h1"), []
        c.execute("CREATE TABLE first (i int)")
        disk = os.open(k.dir / "h1", os.O_RDONLY)
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))  # shuts this image's file system down, so that every call gives EIO
        os.close(disk)
        began = time.monotonic()
        while time.monotonic() - began < 20 and not c.closed:
            seen.append(rig.attempt(c, f"CREATE TABLE t{len(seen)} (i int)"))
            time.sleep(0.2)
        print(f"{time.monotonic() - began:.1f} s:", {outcome: seen.count(outcome) for outcome in seen})
    finally:
        k.command("down")
        k.signal(stranded + k.processes())
        subprocess.run(["umount", "--lazy", k.dir / "h1"])
    rig.verdict("58030" in seen, f"{seen.count('58030')} statements got 58030")
