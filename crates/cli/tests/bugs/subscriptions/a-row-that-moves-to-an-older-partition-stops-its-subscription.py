"""Partitions are published one by one, and a key here spans them. Rows move in both directions."""

from _subscriptions import run


def check(pair):
    for side, whole, own in (pair.there, "NOT NULL", "(PRIMARY KEY (id))"), (pair.here, "PRIMARY KEY", ""):
        side.execute(f"""
            CREATE TABLE invoice (id int {whole}, status text) PARTITION BY LIST (status);
            CREATE TABLE invoice_open PARTITION OF invoice {own} FOR VALUES IN ('open');
            CREATE TABLE invoice_paid PARTITION OF invoice {own} FOR VALUES IN ('paid')""")
    pair.there.execute("INSERT INTO invoice VALUES (1, 'open'), (2, 'paid'); CREATE PUBLICATION p FOR TABLE invoice")
    pair.subscribe("invoice")
    for status in "'paid'", "'open'", "CASE id WHEN 1 THEN 'paid' ELSE 'open' END", "CASE id WHEN 2 THEN 'paid' ELSE 'open' END":
        pair.there.execute(f"UPDATE invoice SET status = {status}")
        pair.check_equal("invoice")


run(check, 15)
