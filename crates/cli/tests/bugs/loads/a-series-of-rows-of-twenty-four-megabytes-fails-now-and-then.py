"""On segments of 256 MiB, one client loads rows of 24 MB into a replicated table, one COPY after another. About one in five fails with 53200.

Promise: a row that can be stored and dumped can be loaded.
Cause: not known. `reserve_scratch` in crates/memory/src/step.rs waits only for its own query's steps, and a compaction may be holding the memory.
Control: the first load.
"""

import rig


def load(number):
    text = f"{number:04}ab" * 2_000_000
    try:
        with db.cursor().copy("COPY note FROM STDIN") as copy:
            copy.write(f"{number}\tshort\tx\n{number}\t{text}\t{text}\n{number}\tlast\tx\n")
    except rig.psycopg.errors.OutOfMemory:
        return False
    return True


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE note (id int, body text, copy text) DISTRIBUTED REPLICATED")
    if not load(0):
        rig.undecided("the first load failed")
    failed = next((number for number in range(1, 16) if not load(number)), None)
    rig.verdict(failed is not None, f"load {failed} gave 53200" if failed else "all were loaded")
