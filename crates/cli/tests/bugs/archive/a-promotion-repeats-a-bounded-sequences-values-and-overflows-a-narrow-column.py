"""The first site is lost just after it has numbered 70,000 rows from each of several sequences.

After the promotion none may repeat a value or overflow its column. One that has no room to skip stops, is named, and goes on after `setval`.
"""

import rig
from _sites import two_sites

TABLES = ("invoice", "waybill", "plain", "small")

with two_sites() as (first, second, catch_up):
    db = first.connect()
    db.execute("CREATE SEQUENCE invoice_number MAXVALUE 999999; CREATE TABLE invoice (n int DEFAULT nextval('invoice_number') PRIMARY KEY)")
    db.execute("CREATE SEQUENCE waybill_number; CREATE TABLE waybill (n numeric(8) DEFAULT nextval('waybill_number'))")
    db.execute("CREATE TABLE plain (n serial); CREATE TABLE small (n smallserial)")
    for table in TABLES:
        db.execute(f"INSERT INTO {table} DEFAULT VALUES")
    catch_up()
    victims = first.processes()
    db.execute(";".join(f"INSERT INTO {table} SELECT FROM generate_series(1, 70000)" for table in TABLES[:3]))
    first.signal(victims)
    done = second.command("promote", "--accept-loss")
    done.check_returncode()
    db = second.connect()
    invoice, waybill, plain, small = (rig.attempt(db, f"INSERT INTO {table} DEFAULT VALUES RETURNING n") for table in TABLES)
    have_skipped = all(isinstance(rows, list) and rows[0][0] > 70001 for rows in (waybill, plain))
    have_stopped = (invoice, small) == ("2200H", "2200H")
    named = [name for name in ("invoice_number", "waybill_number", "plain_n_seq", "small_n_seq") if name in done.stdout]
    db.execute("SELECT setval('invoice_number', 80000)")
    resumed = rig.attempt(db, "INSERT INTO invoice DEFAULT VALUES RETURNING n")
    is_right = have_skipped and have_stopped and named == ["invoice_number", "small_n_seq"] and resumed == [(80001,)]
    rig.verdict(not is_right, f"the next values are {invoice}, {waybill}, {plain} and {small}, then {resumed}; promote says {done.stdout}")
