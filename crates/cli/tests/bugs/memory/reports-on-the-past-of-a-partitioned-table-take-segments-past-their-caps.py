"""A table of small daily partitions has been emptied, and its files have gone to the history. Forty analysts sum it at the same time,
half as of one named snapshot and half as of one each."""

import time

import rig
from _caps import Watch
from _crowds import at_once

DAYS, ROWS_A_DAY, ANALYSTS = 600, 800, 40
ROWS = DAYS * ROWS_A_DAY


def report(session, number):
    session.execute(f"SET ledgerline.as_of = 'close_{number % 2 * number}'")
    return rig.attempt(session, f"SELECT count(*), sum(amount), max(length(ref)) FROM payment WHERE id <> {-1 - number}")


with rig.Cluster(hosts=2, segments_per_host=1) as cluster, Watch(cluster) as watch:
    session = cluster.connect()
    session.execute("CREATE TABLE note (id int)")
    session.execute(f"""CREATE TABLE payment (id bigint, day date, ref text, amount int) DISTRIBUTED BY (id)
        PARTITION BY RANGE (day) (START (date '2016-01-01') END (date '2016-01-01' + {DAYS}) EVERY (interval '1 day'))""")
    for first in range(0, ROWS, ROWS // 6):
        rows = f"generate_series({first}, {first + ROWS // 6 - 1}) i"
        session.execute(f"INSERT INTO payment SELECT i, date '2016-01-01' + i / {ROWS_A_DAY}, md5(i::text), 7 FROM {rows}")
    for number in [0, *range(1, ANALYSTS, 2)]:
        session.execute("INSERT INTO note VALUES (1)")
        session.execute(f"SELECT ledgerline.keep_snapshot('close_{number}')")
    session.execute("TRUNCATE payment")
    # Its files leave the manifest within a few seconds. If they have not, the reports are only easier.
    time.sleep(8)
    answers = at_once(cluster, ANALYSTS, report)
    faults = watch.faults()
    rig.verdict(faults or set(answers) != {str([(ROWS, 7 * ROWS, 32)])}, f"the reports gave {dict(answers)}, and {faults or 'no cap was passed'}")
