"""Both copies of a segment are destroyed, and its first home has no mount of the archive. The other home must rebuild it from there."""

import shutil
import signal
import subprocess
import tempfile

import _machines
import rig


class Machines(_machines.Machines):
    def start(self, name, *more, prefix=None):
        hidden = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o ro none {folder} && exec "$@"', "sh"]
        super().start(name, *more, prefix=hidden if name == "d" else None)


def copies_at_home():
    status = machines.status()
    copies = [process for process in status["processes"] if process.get("segment") == 3]
    return status["healthy"] and len(copies) == 2 and any(it["host"] == "d" and it["role"] == "primary" for it in copies) and copies


with tempfile.TemporaryDirectory() as folder, Machines("abcd") as machines:
    subprocess.run([*machines.on("a"), rig.BINARY, "archive", "set", "--dir", machines.dir / "a", "--to", f"{folder}/archive"], check=True, capture_output=True)
    db = machines.connect()
    db.execute("CREATE TABLE payment AS SELECT id, md5(id::text) AS memo FROM generate_series(1, 40000) AS id DISTRIBUTED BY (id)")
    db.execute("VACUUM payment")
    machines.command("backup").check_returncode()
    copies = _machines.eventually(copies_at_home, 180) or rig.undecided("segment 3 is not at home on d")
    rig.processes.send(signal.SIGSTOP, [copy["pid"] for copy in copies])
    _machines.eventually(lambda: all(map(rig.has_stopped, copies)), 60)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    rig.processes.send(signal.SIGKILL, [copy["pid"] for copy in copies])
    is_back = _machines.eventually(lambda: machines.attempt("SELECT count(*) FROM payment WHERE memo = md5(id::text)") == [(40000,)], 180)
    rig.verdict(not is_back, "it was rebuilt" if is_back else f"it is not rebuilt, and rollback says: {machines.command('rollback').stderr.strip()}")
