"""A read of the fence is still under way while the operator runs `archive unfence` and sets an archive again. Its answer must not fence the cluster anew.

First the archive is a new one. Then it is the same one, whose fence has been deleted.
"""

import queue
import threading

import _bucket
import rig

to_hold, held = queue.Queue(), queue.Queue()
looks = []


def serve(request, respond):
    if request["REQUEST_METHOD"] != "GET" or not request["PATH_INFO"].endswith("/fence"):
        return _bucket.moto(request, respond)
    answer = list(_bucket.moto(request, respond))
    looks.append(request["PATH_INFO"])
    if not to_hold.empty():
        release = to_hold.get()
        held.put(release)
        release.wait()
    return answer


def write_after_late_answer(old, new):
    if not rig.processes.wait_for(lambda: first.status().get("fenced"), 120, every=0.5):
        rig.undecided("the first site was not fenced")
    to_hold.put(threading.Event())
    release = held.get(timeout=120)
    first.command("archive unfence").check_returncode()
    if old == new:
        store.delete_object(Bucket="lake", Key=f"{old}/fence")
    first.command("archive set", "--to", f"s3://lake/{new}").check_returncode()
    looks.clear()
    release.set()
    if not rig.processes.wait_for(lambda: len(looks) >= 3, 120):
        rig.undecided("the first site no longer looks for a fence")
    with first.connect() as session:
        return rig.attempt(session, "INSERT INTO payment VALUES (1)")


store = _bucket.start(serve)
with rig.Cluster("--archive", "s3://lake/old", hosts=3, segments_per_host=1, env=_bucket.AWS) as first:
    first.connect().execute("CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    with rig.Cluster(hosts=3, segments_per_host=1, port=13000, env=_bucket.AWS) as second:
        first.command("backup").check_returncode()
        second.command("restore", "--from", "s3://lake/old", "--follow").check_returncode()
        second.command("promote", "--accept-loss").check_returncode()
        if not rig.processes.wait_for(lambda: first.status().get("fenced"), 120, every=0.5):
            rig.undecided("the promotion did not fence the first site")
    if (outcome := write_after_late_answer("old", "new")) != "INSERT 0 1":
        rig.verdict(True, f"with a new archive, a write gives {outcome}")
    store.put_object(Bucket="lake", Key="new/fence", Body=store.get_object(Bucket="lake", Key="old/fence")["Body"].read())
    outcome = write_after_late_answer("new", "new")
    rig.verdict(outcome != "INSERT 0 1", f"with the same archive, a write gives {outcome}")
