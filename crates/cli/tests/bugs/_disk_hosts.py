"""Moves the copies of a new cluster's host to data disks."""

import shutil
import subprocess

import rig
from _room import require


def host_command(folder, host, disks=()):
    return [rig.BINARY, "host", "--overcommit", "--name", host, "--dir", folder / host, "--config", folder / "cluster.toml", *(f"--disk={it}" for it in disks)]


def restart_on_disks(cluster, host, disks):
    cluster.command("down")
    for empty_copy in (cluster.dir / host).glob("segment-*"):
        shutil.rmtree(empty_copy)
    subprocess.Popen(host_command(cluster.dir, host, disks), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    require(lambda: cluster.processes(host=host, role="host"), "the host runs")
    require(cluster.heal, "the cluster is whole on its disks")
