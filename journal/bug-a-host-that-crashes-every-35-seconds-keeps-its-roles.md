# A host that crashes every 35 s keeps its roles

**Open.**

**Shows.** Its copies are primaries again within seconds of each death, so a query that takes longer than one life is run again until it gives up with `40001`. Shorter ones are served.

**Cause.** `Restarts` forgets a death after a life of 30 s, and never holds a copy back for more than 45 s.

**Why it stays.** Longer limits only move the boundary, and beyond 60 s they break the promise that a mended host has its roles back within a minute. A fix would have a statement that has twice lost
the same copy keep that copy from its role until the statement ends. That has not been tried. Meanwhile, drain or stop such a host.

**Test.** The reproduction.
