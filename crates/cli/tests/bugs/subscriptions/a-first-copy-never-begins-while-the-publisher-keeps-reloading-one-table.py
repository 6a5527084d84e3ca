"""A job at the publisher reloads one table over and over, by TRUNCATE and INSERT. The first copy must end all the same."""

import threading

import rig
from _subscriptions import rows, run, wait_for

RELOADING = "DO $$ BEGIN LOOP TRUNCATE rates; INSERT INTO rates SELECT txid_current() FROM pg_sleep(0.3); COMMIT; END LOOP; END $$"


def check(pair):
    pair.both("CREATE TABLE invoice (n int PRIMARY KEY); CREATE TABLE rates (n bigint PRIMARY KEY)")
    pair.there.execute("INSERT INTO invoice VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
    job = pair.connect_there()
    running = threading.Thread(target=rig.attempt, args=(job, RELOADING), daemon=True)
    running.start()
    pair.check(wait_for(lambda: rows(pair.there, "rates")), "the job runs")
    pair.subscribe("invoice")
    pair.check(len(rows(pair.here, "rates")) == 1, "the reloaded table has one load")
    job.cancel()
    running.join()
    pair.check_equal("rates")


run(check, 15, 18)
