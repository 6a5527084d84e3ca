#!/usr/bin/env python3
"""The least that the close must read from the disk, given the pages that its queries touch. It needs what cold.py needs.

    roofline.py BINARY WORKLOAD ROWS [--decks 2]

Each query runs alone on an empty page cache, and the pages of tables that are cached afterwards are those that it needs.
The best cache then holds the pages that most passes need, and a pass serves so many consecutive queries of the deal.
A request reads adjacent pages, up to 512 KiB. Spill is reported apart, for a query that has the pool to itself.
"""

import ctypes
import mmap
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

sys.path.append(str(Path(__file__).resolve().parents[1]))

from benchmarks.cold import CagedCluster, Close, parse_options
import harness.benchmark  # noqa: F401
from harness.disk import MB, Cage, Disk
from workloads.closebench import deal

REQUEST_PAGES = (512 << 10) // mmap.PAGESIZE
QUERIES_IN_A_PASS = (1, 10, 40, 100)
RATIOS = (5, 10)

Pages = np.ndarray[Any, np.dtype[np.bool_]]
"""A flag for each page of all the files, which lie one after another with an unset flag between them."""


def cached_pages(path: Path) -> Pages:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapped:
        flags = np.zeros(-(-len(mapped) // mmap.PAGESIZE) + 1, np.uint8)
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapped))
        if ctypes.CDLL(None).mincore(ctypes.c_void_p(address), ctypes.c_size_t(len(mapped)), ctypes.c_void_p(flags.ctypes.data)):
            sys.exit(f"cannot tell which pages of {path} are cached")
    return (flags & 1).astype(bool)


def requests(pages: Pages) -> int:
    edges = np.flatnonzero(np.diff(pages, prepend=False, append=False))
    return int(np.ceil((edges[1::2] - edges[::2]) / REQUEST_PAGES).sum())


def megabytes(pages: Pages) -> float:
    return int(pages.sum()) * mmap.PAGESIZE / MB


def least(needs: list[Pages], together: int, cache_bytes: float) -> tuple[float, float]:
    """The megabytes and the requests for each query, once the cache is warm."""
    passes = [np.logical_or.reduce(needs[first : first + together]) for first in range(0, len(needs), together)]
    uses = np.sum(passes, axis=0)
    uncached = np.ones(len(uses), bool)
    uncached[np.argsort(-uses, kind="stable")[: int(cache_bytes / mmap.PAGESIZE)]] = False
    reads = [pages & uncached for pages in passes]
    return sum(map(megabytes, reads)) / len(needs), sum(map(requests, reads)) / len(needs)


class Roofline(Close):
    def each_alone(self, cluster: CagedCluster) -> int:
        self.cage.limit()
        files = [path for primary in cluster.processes(role="primary") for path in sorted(Path(primary["dir"]).glob("**/files/*"))]
        data = sum(path.stat().st_size for path in files)
        needs = []
        by_name = defaultdict(list)
        for card in deal(self.args):
            self.disk.evict()
            cluster.sql(card["sql"])
            needs.append(np.concatenate([cached_pages(path) for path in files]))
            spill = cluster.sql("SELECT spill_bytes FROM gp_stat_queries WHERE segments > 0 ORDER BY query_start DESC LIMIT 1")[0][0]
            by_name[card["name"]].append((megabytes(needs[-1]), requests(needs[-1]), spill / MB))
        print(f"{'mean, alone':22}{'MB':>8}{'requests':>10}{'MB spilt':>10}{'MB a query of the deal':>24}")
        for name, costs in sorted(by_name.items()):
            size, count, spill = np.mean(costs, axis=0)
            print(f"{name:22}{size:8.1f}{count:10.0f}{spill:10.0f}{size * len(costs) / len(needs):24.1f}")
        caches = {"no cache": 0.0} | {f"1/{ratio} cached": data / ratio for ratio in RATIOS}
        print(f"{'MB; requests a query':22}" + "".join(f"{name:>16}" for name in caches))
        for together in QUERIES_IN_A_PASS:
            floors = (least(needs, together, cache) for cache in caches.values())
            print(f"{f'{together} in a pass':22}" + "".join(f"{size:10.1f};{count:5.0f}" for size, count in floors))
        return 0


if __name__ == "__main__":
    args, driver_options = parse_options(__doc__)
    vars(args).update(alone=True, only="", each_once=False)
    with Disk(args.dir, args.gigabytes, args.keep) as disk, Cage(disk) as cage:
        sys.exit(Roofline(args, driver_options, disk, cage).on_ledgerline())
