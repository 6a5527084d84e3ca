"""Builds the package from the program under test, installs it, and takes the five steps of docs/deploy.md on six machines. Then it runs a checked close over TLS.

dpkg installs into a root of its own, which each host has as `/` in a private mount namespace. So this machine's users and services stay as they are.
No systemd runs there: the test gives each host the user, the credential, the folder and the command line that the installed unit names.
"""

import configparser
import os
import re
import shlex
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import _machines
import psycopg
import rig
from _machines import address, sh

REPOSITORY = Path(__file__).resolve().parents[5]
UNIT = "usr/lib/systemd/system/ledgerline.service"
CREDENTIALS = "/run/credentials/ledgerline.service"
# What any machine has besides the package: the C library, and the kernel's own folders.
SHARED = [os.path.realpath(folder) for folder in [*Path("/usr/lib").glob("*-linux-gnu"), "/lib64", "/proc", "/sys", "/dev"] if os.path.exists(folder)]


def output(*words, **how):
    return sh(*words, stdout=subprocess.PIPE, text=True, **how).stdout


class Installed(_machines.Machines):
    def configure(self, _text):
        package, tarball = output(REPOSITORY / "scripts/package", rig.BINARY, self.dir / "packages").split()
        self.root = self.dir / "root"
        (self.root / "var/lib/dpkg").mkdir(parents=True)
        self.dpkg("--install", package)
        with tarfile.open(tarball) as archive:
            files = [member for member in archive if member.isfile()]
            assert all(archive.extractfile(member).read() == (self.root / member.name).read_bytes() for member in files)
            assert {member.name for member in files} == {str(path.relative_to(self.root)) for path in self.root.glob("usr/**/*") if path.is_file()}
        verified = sh("systemd-analyze", "verify", f"--root={self.root}", "--recursive-errors=no", "--man=no", self.root / UNIT, capture_output=True)
        assert not verified.stderr, verified.stderr

        unit = configparser.ConfigParser(interpolation=None)
        unit.read(self.root / UNIT)
        self.service = unit["Service"]
        users = [line.split(":") for line in (self.root / "etc/passwd").read_text().splitlines()]
        [self.user] = [(int(uid), int(gid)) for name, _, uid, gid, *_ in users if name == self.service["User"]]
        assert 0 not in self.user
        self.program = self.root / "usr/bin/ledgerline"
        example = shutil.copy(self.root / "usr/share/doc/ledgerline/cluster.example.toml", self.dir / "packages")
        output(self.program, "secrets", "--config", example)
        output(self.program, "configure", "--segments-per-host=1", *map(address, self.names), cwd=self.dir, umask=0o077)
        for link in "lib", "lib64":
            (self.root / link).symlink_to(f"usr/{link}")

    def dpkg(self, *words):
        output("dpkg", f"--root={self.root}", f"--log={self.dir}/dpkg.log", "--force-script-chrootless", "--force-depends", *words, stderr=subprocess.DEVNULL)

    def start(self, name):
        settings, credentials = self.dir / f"{name}-etc", self.dir / f"{name}-credentials"
        for folder in settings, credentials, self.disk(name):
            folder.mkdir()
        for file in self.file, self.dir / "secrets/member.toml":
            shutil.copy(file, settings)

        credential, source = self.service["LoadCredential"].split(":")
        shutil.copy(settings / Path(source).relative_to("/etc/ledgerline"), credentials / credential)
        for path in credentials / credential, self.disk(name):
            os.chown(path, *self.user)
        read_only = {"/etc/ledgerline": settings, CREDENTIALS: credentials} | {folder: folder for folder in SHARED}
        mounts = [["mount", "--mkdir", "--rbind", "-o", "ro", source, f"{self.root}{target}"] for target, source in read_only.items()]
        mounts.append(["mount", "--mkdir", "--bind", self.disk(name), f"{self.root}/var/lib/{self.service['StateDirectory']}"])
        command = shlex.split(self.service["ExecStart"].replace("%d", CREDENTIALS).replace("$LEDGERLINE_OPTIONS", ""))
        steps = [*mounts, ["exec", "chroot", "--userspec={}:{}".format(*self.user), self.root, *command]]
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        self.hosts[name] = subprocess.Popen([*self.on(name), "unshare", "--mount", "--propagation=private", "sh", "-c", script], stdout=subprocess.DEVNULL)

    def found(self):
        # The last host has only the two files that were copied to it.
        last = self.names[-1]
        self.announcement = output(*self.on(last), self.program, "init", "--config", self.dir / f"{last}-etc/cluster.toml")
        again = subprocess.run([self.program, "init", "--config", "cluster.toml"], cwd=self.dir, capture_output=True, text=True)
        assert again.returncode and "founded already" in again.stderr, again


with Installed("abcdef") as cluster:
    psql = next(line for line in cluster.announcement.splitlines() if "psql" in line)
    assert output("sh", "-c", f"{psql} -Atc 'SELECT count(*) FROM gp_segment_configuration WHERE content >= 0'", cwd=cluster.dir) == "12\n"
    processes = cluster.status()["processes"]
    assert len(processes) == 21 and {os.stat(f"/proc/{process['pid']}").st_uid for process in processes} == {cluster.user[0]}
    for weaker, refusal in [({"sslmode": "disable"}, "TLS|SSL"), ({"password": "wrong"}, "password")]:
        try:
            cluster.connect(**weaker)
            rig.verdict(True, f"a client with {weaker} was let in")
        except psycopg.OperationalError as error:
            assert re.search(refusal, str(error)), error

    dsn = psycopg.conninfo.make_conninfo(cluster.status()["dsn"], **cluster.login())
    close = [sys.executable, REPOSITORY / "bench/workloads/closebench.py", "reference", "load", "run", "check", "--dsn", dsn, "--via=sql"]
    close += ["--rows=100000", "--clients=4", "--decks=1", "--cache", cluster.dir / "reference", "--record", cluster.dir / "answers.jsonl"]
    checked = subprocess.run(close, stdout=subprocess.PIPE, text=True)

    cluster.dpkg("--remove", "ledgerline")
    assert not cluster.program.exists()
    rig.verdict(checked.returncode or "0 wrong, 0 failed" not in checked.stdout, checked.stdout[-400:])
