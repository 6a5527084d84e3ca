"""A parent and its child by inheritance are a table and its partition here, from the start or later. A TRUNCATE ONLY must not empty the child."""

import rig
from _subscriptions import run


def check(pair):
    pair.there.execute("""
        CREATE TABLE shipment (year int); CREATE TABLE shipment_2026 () INHERITS (shipment);
        INSERT INTO shipment_2026 VALUES (2026); CREATE PUBLICATION p FOR TABLE shipment""")
    pair.here.execute("""
        CREATE TABLE shipment (year int) PARTITION BY LIST (year);
        CREATE TABLE shipment_2026 PARTITION OF shipment FOR VALUES IN (2026);
        CREATE TABLE shipment_other PARTITION OF shipment DEFAULT""")
    pair.check(rig.attempt(pair.here, pair.creation()) == "42P07", "it is refused")
    pair.here.execute("ALTER TABLE shipment DETACH PARTITION shipment_2026")
    pair.subscribe("shipment_2026")
    pair.here.execute("ALTER TABLE shipment ATTACH PARTITION shipment_2026 FOR VALUES IN (2026)")
    pair.there.execute("TRUNCATE ONLY shipment")
    pair.check_stops("42P07")
    pair.check(pair.is_equal("shipment_2026"), "the child keeps its rows")


run(check, 15)
