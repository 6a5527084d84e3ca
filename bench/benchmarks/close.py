#!/usr/bin/env python3
"""The close on a fresh cluster: starts one, loads it, runs, checks every answer and every memory cap.

Builds nothing. Needs `cargo build --release` and `pip install -r bench/requirements.txt`.
Options that are not listed here go to closebench.py. The last line is correct queries per hour.
"""

import argparse
import subprocess
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from robustness.attacks import hogs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", default="100000000")
    parser.add_argument("--hostile", action="store_true", help="meanwhile, another client keeps sending what cannot fit in memory")
    args, rest = parser.parse_known_args()

    is_loaded = args.dir and Path(args.dir).exists()
    with tempfile.TemporaryDirectory(prefix="ledgerline-close-") as scratch:
        closebench = [sys.executable, servers.CLOSEBENCH, "--rows", args.rows, "--record", f"{scratch}/record.jsonl", *rest]
        with servers.ledgerline(args) as cluster:
            if not is_loaded:
                subprocess.run([*closebench, "--dsn", cluster.dsn, "load"], check=True)
            with hogs.pestering(cluster.dsn) if args.hostile else nullcontext([]) as bad_endings:
                subprocess.run([*closebench, "--dsn", cluster.dsn, "run"], check=True)
            caps_held = cluster.check_processes()
        sys.exit(subprocess.run([*closebench, "check"]).returncode or not caps_held or bool(bad_endings))


if __name__ == "__main__":
    main()
