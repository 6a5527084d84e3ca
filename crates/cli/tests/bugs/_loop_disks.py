"""Disks of ext4 on loop devices that can hang, in a mount namespace that ends with the script. It takes root."""

import ctypes
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import rig
from harness.power import PoweredDisk

CLONE_NEWNS = 0x20000
MNT_DETACH = 2

if ctypes.CDLL(None).unshare(CLONE_NEWNS):
    rig.undecided("cannot make a mount namespace")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@contextmanager
def disk():
    """Gives an empty folder on a disk of its own."""
    with tempfile.TemporaryDirectory() as folder:
        made = PoweredDisk(Path(folder, "image"), Path(folder, "disk"))
        made.mount()
        try:
            (made.folder / "ledgerline").mkdir()
            yield made.folder / "ledgerline"
        finally:
            subprocess.run(["umount", "--lazy", made.folder])


@contextmanager
def hanging(folder):
    """Every write to that folder's disk waits meanwhile, and cannot be interrupted."""
    assert folder.parent.is_mount(), "this would freeze some other file system"
    subprocess.run(["fsfreeze", "--freeze", folder.parent], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", folder.parent], check=True)


@contextmanager
def dead_server(folder):
    """Every call beneath the folder waits meanwhile, as on a network file system whose server has died."""
    libc = ctypes.CDLL(None)
    with open("/dev/fuse", "r+b", buffering=0) as device:
        if libc.mount(b"dead", bytes(folder), b"fuse", 0, f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()):
            rig.undecided("cannot mount through FUSE")
        try:
            yield
        finally:
            libc.umount2(bytes(folder), MNT_DETACH)
