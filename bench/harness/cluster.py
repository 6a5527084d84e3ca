"""A cluster on loopback, made by `ledgerline up`."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import psycopg

from .processes import has_stopped, send, wait_for

RELEASE_BUILD = Path(__file__).resolve().parents[2] / "target/release/ledgerline"
BINARY = str(Path(os.environ.get("LEDGERLINE", RELEASE_BUILD)).resolve())

Process = dict[str, Any]
"""An entry of `processes` in `status --json`."""


class Cluster:
    """`with Cluster() as cluster:` runs one in a temporary folder, or in `folder`, which is then kept.

    `options` go to `up` as they are. With KEEP set, a temporary folder is kept too.
    """

    def __init__(
        self,
        *options: object,
        hosts: int | str = 4,
        segments_per_host: int | str = 2,
        port: int | str = 11000,
        env: dict[str, str] | None = None,
        program: str | Path = BINARY,
        folder: str | Path | None = None,
    ) -> None:
        self.options = [*map(str, ("--hosts", hosts, "--segments-per-host", segments_per_host, "--port", port, *options))]
        self.env = {**os.environ, **(env or {})}
        self.program = program
        self.is_kept = folder is not None or "KEEP" in os.environ
        self.dir = Path(folder or tempfile.mkdtemp(prefix="ledgerline-"))

    def __enter__(self) -> Self:
        try:
            self.up()
            self.dsn = self.status()["dsn"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(Exception):
            self.signal(self.processes(), signal.SIGCONT)
        self.command("down")
        if not self.is_kept:
            shutil.rmtree(self.dir, ignore_errors=True)

    def command(self, verb: str, *more: str, timeout: float = 180) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *verb.split(), "--dir", self.dir, *more], capture_output=True, text=True, env=self.env, timeout=timeout)

    def up(self) -> None:
        """Starts whichever hosts are not running."""
        done = self.command("up", "--detach", *self.options)
        if done.returncode:
            raise RuntimeError(done.stderr)

    def status(self) -> dict[str, Any]:
        return json.loads(self.command("status", "--json").stdout)

    def processes(self, **having: object) -> list[Process]:
        """The running processes, such as `processes(host="h3")` or `processes(role="primary", segment=0)`."""
        return [process for process in self.status()["processes"] if process["pid"] and having.items() <= process.items()]

    def signal(self, processes: list[Process], number: int = signal.SIGKILL) -> None:
        """Host processes get it first, so that they do not restart the others."""
        pids = [process["pid"] for process in sorted(processes, key=lambda process: process["role"] != "host")]
        send(number, pids)
        if number == signal.SIGSTOP:
            wait_for(lambda: all(map(has_stopped, pids)), 2, every=0.001)

    def heal(self, seconds: float = 120) -> bool:
        """Restarts what is down, and says whether the cluster became healthy."""
        self.up()
        return bool(wait_for(lambda: self.status()["healthy"], seconds, every=0.5))

    def connect(self, on: str | None = None, **options: Any) -> psycopg.Connection:
        """`on="h1"` picks that host's coordinator."""
        if on:
            named = psycopg.conninfo.conninfo_to_dict(self.dsn)
            options |= {key: str(named[key]).split(",")[int(on[1:])] for key in ("host", "port")}
        return psycopg.connect(self.dsn, **{"autocommit": True, "connect_timeout": 10, "prepare_threshold": None, **options})

    def logs(self) -> str:
        return "".join(path.read_text(errors="replace") for path in self.dir.glob("*/logs/*") if path.is_file())
