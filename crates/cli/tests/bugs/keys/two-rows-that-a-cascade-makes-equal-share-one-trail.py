"""Two foreign keys share a column. A cascade gives two rows the same key with a NULL, and changes the shared column of only one.
The other row then misses the second foreign key's cascade, and silently refers to another parent.

Promise: foreign keys hold, with all five actions.
Cause: `Trail::follow` in crates/sql/src/foreign_keys/shared_columns.rs finds a row's entry by its values, and of those that are equal took one that was renumbered.
Control: the same row alone.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()

    def parent_after(trips):
        db.execute(f"""DROP TABLE IF EXISTS trip, port, ship;
            CREATE TABLE port (region int, id int, UNIQUE (region, id)); INSERT INTO port VALUES (2, 1), (1, 2);
            CREATE TABLE ship (region int, id int, name text, UNIQUE (region, id)); INSERT INTO ship VALUES (1, 5, 'own'), (2, 5, 'other');
            CREATE TABLE trip (n int, region int, port int, ship int,
                FOREIGN KEY (region, port) REFERENCES port (region, id) ON UPDATE CASCADE,
                FOREIGN KEY (region, ship) REFERENCES ship (region, id) ON UPDATE CASCADE);
            INSERT INTO trip VALUES {trips}""")
        db.execute("WITH moved AS (UPDATE ship SET region = region - 1) UPDATE port SET region = 1, id = NULL")
        return rig.attempt(db, "SELECT name FROM trip JOIN ship ON (ship.region, id) = (trip.region, trip.ship) WHERE n = 1")

    if (control := parent_after("(1, 1, 2, 5)")) != [("own",)]:
        rig.undecided(f"the control gave {control}")
    found = parent_after("(1, 1, 2, 5), (2, 2, 1, 5)")
    rig.verdict(found != control, f"the first trip's ship is now {found}")
