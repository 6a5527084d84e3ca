#!/usr/bin/env python3
"""What an archive in a folder costs the close, and how a first backup and a restore compare with the disk.

    bench/benchmarks/archiving.py --rows 100000000

The disk's time is that of copying the archive's files and flushing them: once for a backup, and twice for a restore,
which writes a mirror too. Both read from the page cache. Options that are not listed here go to closebench.py.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness.copying import copy_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", default="100000000")
    args, rest = parser.parse_known_args()

    def ledgerline(*command: str | Path) -> float:
        """Returns how many seconds the command took."""
        began = time.monotonic()
        subprocess.run([args.ledgerline, *command], check=True, stdout=subprocess.DEVNULL)
        return time.monotonic() - began

    is_loaded = args.dir and Path(args.dir).exists()
    with TemporaryDirectory(prefix="ledgerline-archiving-") as scratch:
        archive = Path(scratch, "archive")
        closebench = [sys.executable, str(servers.CLOSEBENCH), "--rows", args.rows, "--record", f"{scratch}/record.jsonl", *rest]

        def queries_per_hour(dsn: str, *options: str) -> int:
            """Fails if any answer is wrong."""
            subprocess.run([*closebench, *options, "--dsn", dsn, "run"], check=True)
            return int(subprocess.check_output([*closebench, "check"], text=True).splitlines()[-1].split()[0])

        with servers.ledgerline(args) as source:
            if not is_loaded:
                subprocess.run([*closebench, "--dsn", source.dsn, "load"], check=True)
            queries_per_hour(source.dsn, "--decks=1")
            before = queries_per_hour(source.dsn)
            os.sync()
            backup = ledgerline("archive", "set", "--dir", source.folder, "--to", archive)
            backup += ledgerline("backup", "--dir", source.folder)
            files = [path for path in archive.rglob("*") if path.is_file() and "#" not in path.name]
            megabytes = sum(path.stat().st_size for path in files) / 1e6
            archiving = queries_per_hour(source.dsn)
            ledgerline("backup", "--dir", source.folder)
            gaps = source.status()["archive"]["gaps"]
            ledgerline("archive", "stop", "--dir", source.folder)
            after = queries_per_hour(source.dsn)
            caps_held = source.check_processes()

        args.dir = None
        with servers.ledgerline(args) as target:
            os.sync()
            restore = ledgerline("restore", "--dir", target.folder, "--from", archive)
            queries_per_hour(target.dsn, "--decks=1")
            caps_held &= target.check_processes()

        for name, seconds, copies in [("backup", backup, 1), ("restore", restore, 2)]:
            disk = copy_seconds(files * copies, scratch)
            print(f"{name}: {megabytes:.0f} MB in {seconds:.2f} s; the disk takes {disk:.2f} s, so {disk / seconds:.0%} of its speed")
    print(f"queries/hour: {before} before, {archiving} while archiving with {gaps} gaps, {after} after")
    print(f"the close keeps {200 * archiving / (before + after):.1f}% of its rate")
    sys.exit(not caps_held)


if __name__ == "__main__":
    main()
