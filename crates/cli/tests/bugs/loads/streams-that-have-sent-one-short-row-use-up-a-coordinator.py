"""Some hundreds of COPY streams are open, and each has sent one short row. The later ones fail with 53200.

Promise: docs/loading.md: "one client may feed any number of streams".
Cause: `Pieces::cut` in crates/session/src/copy_in.rs reserved 1.5 MiB for data that had not yet come.
Control: the first streams load.
"""

import rig

STREAMS = 500


def open_stream():
    stream = cluster.connect(on="h0")
    stream.pgconn.exec_(b"COPY note FROM STDIN")
    stream.pgconn.nonblocking = 0
    stream.pgconn.put_copy_data(b"x\n")
    stream.pgconn.flush()
    return stream


def finish(stream):
    stream.pgconn.put_copy_end()
    return stream.pgconn.get_result().command_status == b"COPY 1"


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE TABLE note (body text)")
    streams = [open_stream() for _ in range(STREAMS)]
    # To end them all would take as many commits.
    last, first = finish(streams[-1]), finish(streams[0])
    if not first:
        rig.undecided("the first stream failed")
    rig.verdict(not last, f"the last of {STREAMS} streams {'loaded' if last else 'failed'}")
