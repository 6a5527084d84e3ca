"""A throwaway PostgreSQL 15 with a new database's locale, C.utf8, which is the reference for meaning. Subscriptions also follow an 18."""

import os
import stat
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

NOBODY = 65534
SETTINGS = ("listen_addresses=", "fsync=off", "timezone=UTC", "jit=off")
PROGRAMS = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
PROGRAMS_18 = Path(os.environ.get("PG18_BIN", Path(__file__).resolve().parents[2] / "target/postgresql-18/bin"))


def is_open_to_all(folder: Path) -> bool:
    return all(each.stat().st_mode & stat.S_IXOTH for each in (folder, *folder.parents))


class Server:
    """It listens only on a socket in its own folder. PG_BIN or PG18_BIN names the folder of its programs."""

    def __init__(self, folder: str, settings: tuple[str, ...], superuser: str, programs: Path | None = None) -> None:
        self.folder = folder
        self.programs = (programs or PROGRAMS).resolve()
        if not self.programs.exists():
            raise FileNotFoundError(f"there is no PostgreSQL in {self.programs}; run scripts/install-test-tools")
        self.options = f"-k {folder} -p 5432" + "".join(f" -c {setting}" for setting in (*SETTINGS, *settings))
        self.dsn = f"host={folder} port=5432 user={superuser} dbname=postgres"
        # PostgreSQL refuses to run as root. The fault rig's namespace has no other user, so there root only takes another name.
        # It does the same if no other user can reach the programs, as in a checkout under root's home.
        has_one_user = Path("/proc/self/uid_map").read_text().split()[2] == "1"
        stays_root = has_one_user or not is_open_to_all(self.programs)
        self.prefix = ["unshare", f"--map-user={NOBODY}"] if os.geteuid() == 0 and stays_root else []
        self.user = NOBODY if os.geteuid() == 0 and not stays_root else None
        if self.user:
            os.chown(folder, self.user, self.user)
        locale = ["--locale=C", "--lc-collate=C.utf8", "--lc-ctype=C.utf8"]
        self.run("initdb", "-U", superuser, "-A", "trust", *locale, "-E", "UTF8", "--no-sync")

    def run(self, program: str, *arguments: str) -> None:
        command = [*self.prefix, str(self.programs / program), "-D", f"{self.folder}/data", *arguments]
        subprocess.run(command, user=self.user, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        self.run("pg_ctl", "start", "-l", "log", "-o", self.options)

    def crash(self) -> None:
        self.run("pg_ctl", "stop", "-m", "immediate")

    def pgbench(self, *arguments: object, script: str | None = None) -> subprocess.CompletedProcess[str]:
        command = [str(self.programs / "pgbench"), *map(str, arguments), *["-f", "-"] * bool(script), self.dsn]
        return subprocess.run(command, input=script, text=True, capture_output=True, check=False)


@contextmanager
def server(*settings: str, superuser: str = "ledgerline", programs: Path | None = None) -> Iterator[Server]:
    with tempfile.TemporaryDirectory(prefix="postgres-") as folder:
        running = Server(folder, settings, superuser, programs)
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
