"""A throwaway PostgreSQL 15 with a new database's locale, C.utf8, which is the reference for meaning."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

NOBODY = 65534
SETTINGS = ("listen_addresses=", "fsync=off", "timezone=UTC", "jit=off")
PROGRAMS = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))


class Server:
    """It listens only on a socket in its own folder. PG_BIN names the folder of its programs."""

    def __init__(self, folder: str, settings: tuple[str, ...], superuser: str) -> None:
        self.folder = folder
        self.options = f"-k {folder} -p 5432" + "".join(f" -c {setting}" for setting in (*SETTINGS, *settings))
        self.dsn = f"host={folder} port=5432 user={superuser} dbname=postgres"
        # PostgreSQL refuses to run as root. The fault rig's namespace has no other user, so there root only takes another name.
        has_one_user = Path("/proc/self/uid_map").read_text().split()[2] == "1"
        self.prefix = ["unshare", f"--map-user={NOBODY}"] if os.geteuid() == 0 and has_one_user else []
        self.user = NOBODY if os.geteuid() == 0 and not has_one_user else None
        if self.user:
            os.chown(folder, self.user, self.user)
        locale = ["--locale=C", "--lc-collate=C.utf8", "--lc-ctype=C.utf8"]
        self.run("initdb", "-U", superuser, "-A", "trust", *locale, "-E", "UTF8", "--no-sync")

    def run(self, program: str, *arguments: str) -> None:
        command = [*self.prefix, str(PROGRAMS / program), "-D", f"{self.folder}/data", *arguments]
        subprocess.run(command, user=self.user, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        self.run("pg_ctl", "start", "-l", "log", "-o", self.options)

    def crash(self) -> None:
        self.run("pg_ctl", "stop", "-m", "immediate")

    def pgbench(self, *arguments: object, script: str | None = None) -> subprocess.CompletedProcess[str]:
        command = [str(PROGRAMS / "pgbench"), *map(str, arguments), *["-f", "-"] * bool(script), self.dsn]
        return subprocess.run(command, input=script, text=True, capture_output=True, check=False)


@contextmanager
def server(*settings: str, superuser: str = "ledgerline") -> Iterator[Server]:
    with tempfile.TemporaryDirectory(prefix="postgres-") as folder:
        running = Server(folder, settings, superuser)
        running.start()
        try:
            yield running
        finally:
            running.crash()


@contextmanager
def postgres(*settings: str, superuser: str = "ledgerline") -> Iterator[str]:
    """Yields the DSN of a `Server`."""
    with server(*settings, superuser=superuser) as running:
        yield running.dsn
