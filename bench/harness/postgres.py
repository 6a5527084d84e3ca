"""A throwaway PostgreSQL 15 with the C collation, which is the reference for meaning."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

NOBODY = 65534
SETTINGS = ("listen_addresses=", "fsync=off", "timezone=UTC", "jit=off")


@contextmanager
def postgres(*settings: str, superuser: str = "ledgerline") -> Iterator[str]:
    """Yields its DSN. It listens only on a socket in its own folder. PG_BIN names the folder of its programs."""
    programs = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
    # PostgreSQL refuses to run as root.
    user = NOBODY if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="postgres-") as folder:
        if user:
            os.chown(folder, user, user)

        def run(program: str, *arguments: str) -> None:
            subprocess.run([programs / program, "-D", f"{folder}/data", *arguments], user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        options = "".join(f" -c {setting}" for setting in (*SETTINGS, *settings))
        run("initdb", "-U", superuser, "-A", "trust", "--locale=C", "-E", "UTF8", "--no-sync")
        run("pg_ctl", "start", "-l", "log", "-o", f"-k {folder} -p 5432{options}")
        try:
            yield f"host={folder} port=5432 user={superuser} dbname=postgres"
        finally:
            run("pg_ctl", "stop", "-m", "immediate")
