"""`promote` is refused while writes to the archive hang. No fence may be among them, or the first site would stop when they land.

If it is the fence itself that hangs, the refusal must say that the first site may stop, and running the command again must finish the promotion.
"""

import io
import threading

import _bucket
import rig

ARCHIVE = "s3://lake/wh"
# Writes to names with this ending wait until the event is set.
hang = None
fences = []


def serve(request, respond):
    if request["REQUEST_METHOD"] == "PUT":
        request["wsgi.input"] = io.BytesIO(request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0)))
        if request["PATH_INFO"].endswith("/fence"):
            fences.append(request["PATH_INFO"])
        if (current := hang) and request["PATH_INFO"].endswith(current[0]):
            current[1].wait()
    return _bucket.moto(request, respond)


def promote_while_hanging(ending):
    global hang
    first.command("backup").check_returncode()
    second.command("restore", "--from", ARCHIVE, "--follow").check_returncode()
    hang = (ending, threading.Event())
    done = second.command("promote")
    hang[1].set()
    if done.returncode == 0:
        rig.undecided(f"the promotion was not held up: {done.stdout}")
    return done.stderr


def write(cluster):
    with cluster.connect() as session:
        return rig.attempt(session, "INSERT INTO payment VALUES (1)")


_bucket.start(serve)
with (
    rig.Cluster("--archive", ARCHIVE, hosts=3, segments_per_host=1, env=_bucket.AWS) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000, env=_bucket.AWS) as second,
):
    first.connect().execute("CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    refusal = promote_while_hanging("")
    if fences or "fence" in refusal or write(first) != "INSERT 0 1":
        rig.verdict(True, f"{len(fences)} fences were sent to an archive that took no writes, and promote said: {refusal}")
    # A slow machine may have it refused before it gets to the fence.
    for _ in range(10):
        refusal = promote_while_hanging("/fence")
        if fences:
            break
    else:
        rig.undecided(f"no fence was sent: {refusal}")
    if "may stop at any time" not in refusal:
        rig.verdict(True, f"the refusal does not tell of the fence: {refusal}")
    if not rig.processes.wait_for(lambda: first.status().get("fenced"), 120, every=0.5):
        rig.undecided("the late fence did not land")
    rig.processes.wait_for(lambda: second.command("promote").returncode == 0, 120, every=0.5)
    outcomes = [write(first), write(second)]
    rig.verdict(outcomes != ["25006", "INSERT 0 1"], f"after `promote` was run again, writes at the two sites give {outcomes}")
