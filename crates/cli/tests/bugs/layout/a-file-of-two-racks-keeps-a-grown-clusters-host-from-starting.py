"""The file's own hosts are in two racks, and the hosts that were added are in a third. A host should start with that file, even on an empty disk.

Instead the file was refused wherever it was read. It must still be where it would found a cluster.
"""

import re
import shutil
import subprocess

import _moves
import rig

with rig.Cluster(segments_per_host=1) as cluster:
    file = cluster.dir / "cluster.toml"
    plain = file.read_text()
    with_racks = re.sub(r'name = "h(\d)"\n', lambda name: f'{name[0]}rack = "r{int(name[1]) // 2}"\n', plain)
    file.write_text(with_racks)
    command = [rig.BINARY, "host", "--config", file, "--name", "h3", "--dir", cluster.dir / "elsewhere"]
    refusal = subprocess.run(command, capture_output=True, text=True).stderr

    file.write_text(plain)
    grown = cluster.command("up", "--detach", "--hosts=6")
    file.write_text(with_racks)
    told = cluster.command("rebalance", "--config", str(file), "--rack=h4=r2", "--rack=h5=r2", "--pause")
    victims = cluster.processes(host="h3")
    cluster.signal(victims)
    _moves.await_exit(victims)
    shutil.rmtree(cluster.dir / "h3")
    restarted = cluster.command("up", "--detach")
    errors = [done.stderr for done in (grown, restarted, told) if done.returncode]
    racks = cluster.status()["racks"]
    rig.verdict("at least three racks" not in refusal or errors or len(racks) != 3, f"before growing: {refusal}; after: {errors}, {racks}")
