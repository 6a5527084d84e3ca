"""Among 48 healthy hosts, three mirrors are moved, and each move gives every copy a new plan of probes.

No link may seem cut for that. A few seconds after each change, several hosts lost their primaries, for "its host cannot reach some others".
"""

import re
import time

import rig

# Two intervals between the probes of a link. It only gives a false suspicion the time to arise.
WATCH = 6

with rig.Cluster(hosts=48, segments_per_host=1) as cluster, cluster.connect() as connection:
    for segment in (10, 20, 30):
        [(home,)] = connection.execute("SELECT hostname FROM gp_segment_configuration WHERE content = %s AND preferred_role = 'm'", [segment]).fetchall()
        connection.execute("SELECT gp_move_home(%s, %s, %s)", [segment, home, f"h{segment + 7}"])
        time.sleep(WATCH)
    blamed = sorted(set(re.findall(r"on host (\S+) is to lose its role: .*its host cannot reach some others", cluster.logs())))
    rig.verdict(blamed, f"after three mirrors were moved, {len(blamed)} healthy hosts were taken for cut off: {blamed}")
