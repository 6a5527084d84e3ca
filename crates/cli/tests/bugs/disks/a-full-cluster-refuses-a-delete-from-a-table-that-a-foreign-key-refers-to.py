"""On disks that loads have filled, a DELETE must work on a table to which a foreign key refers, and the key must still hold.

Promise: docs/disk.md: DELETE, TRUNCATE and DROP can empty a full cluster.
"""

import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, leave_free

ROWS = 200_000

with rig.Cluster(hosts=2, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect()
    db.execute("CREATE TABLE shipment (id uuid PRIMARY KEY, number int); CREATE TABLE claim (shipment_id uuid REFERENCES shipment)")
    db.execute(f"INSERT INTO shipment SELECT md5(n::text)::uuid, n FROM generate_series(1, {ROWS}) n; INSERT INTO claim VALUES (md5('1')::uuid)")
    leave_free(disks, LOAD_FLOOR - 1)
    outcomes = [rig.attempt(db, f"DELETE FROM shipment WHERE number % 2 = {parity}") for parity in (1, 0)]
rig.verdict(outcomes != ["23503", f"DELETE {ROWS // 2}"], f"the deletes gave {outcomes}")
