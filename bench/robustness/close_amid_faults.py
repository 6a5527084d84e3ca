#!/usr/bin/env python3
"""closebench.py, for a test that may lose a host just as a run begins.

A run opens its books without the retries that all its other statements have. This gives it those, for the same errors and as long.
"""

import sys
import time
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

from workloads import closebench


def run(args, run_once=closebench.run):
    give_up = time.monotonic() + closebench.RETRY_FOR_SECONDS
    while True:
        try:
            return run_once(args)
        except psycopg.Error as error:
            # Once the books are open, a run records its errors and raises none.
            if not closebench.is_retryable(error) or time.monotonic() > give_up:
                raise
            time.sleep(0.2)


closebench.run = run
closebench.main()
