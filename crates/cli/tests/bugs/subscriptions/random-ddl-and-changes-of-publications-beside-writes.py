"""Seeded runs of writes, DDL and changes of publications, in none of which a table is ever unpublished. SEEDS names others, as in `SEEDS="7 8 9"`.

In the end the tables must be equal. A run with an odd seed also does what a subscription cannot follow, and after that it may have stopped instead.
"""

import os
import random

import rig
from _subscriptions import run, wait_for

SEEDS = [int(seed) for seed in os.environ.get("SEEDS", "0 1 3").split()]
STEPS = 30
COLUMNS = "(id int NOT NULL, amount numeric(12, {}))"


class Run:
    def __init__(self, pair, seed):
        self.pair, self.random, self.may_stop = pair, random.Random(seed * 100 + pair.version), False
        self.slow = pair.connect_there(autocommit=False)
        # Each table's name at the publisher, by its name here.
        self.names = {name: name for name in ("keyed", "keyless", "parted")}
        self.publications, self.via_root, self.numbers = [], self.random.random() < 0.5, iter(range(1, 1000))
        self.followable = [self.write] * 5 + [self.write_slowly] * 2 + [self.switch, self.switch, self.refresh, self.toggle]
        self.followable += [self.truncate, self.rename, self.widen, self.add_column, self.change_identity]
        self.unfollowable = [self.remake, self.flip_root, self.rename_publication] * (seed % 2)
        for side, scale in (pair.here, 4), (pair.there, 2):
            side.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE marks (n int)")
            side.execute(f"CREATE TABLE keyed {COLUMNS}; CREATE TABLE keyless {COLUMNS}".format(scale, scale))
            side.execute(f"CREATE TABLE parted {COLUMNS.format(scale)} PARTITION BY RANGE (id)")
            side.execute("CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (1000); CREATE TABLE high PARTITION OF parted DEFAULT")
            side.execute("ALTER TABLE keyed ADD PRIMARY KEY (id); ALTER TABLE parted ADD PRIMARY KEY (id)")
        pair.there.execute("ALTER TABLE keyless REPLICA IDENTITY FULL")
        self.prefix = f"p{seed}_"
        self.publications = [self.publish()]
        pair.subscribe(publications=self.publications[0])

    def any_table(self):
        return self.random.choice(list(self.names.items()))

    def publish(self):
        name = f"{self.prefix}{next(self.numbers)}"
        self.pair.there.execute(f"CREATE PUBLICATION {name} FOR TABLE marks, {', '.join(self.names.values())} WITH (publish_via_partition_root = {self.via_root})")
        return name

    def define(self, sql):
        self.slow.commit()
        self.pair.there.execute(sql)

    def changes(self, parity):
        """The two writers keep to odd and even ids, so that neither waits for the other."""
        for _ in range(3):
            table, n = self.any_table()[1], 2 * next(self.numbers) + parity
            some = f"id % 2 = {parity} AND id / 2 % 3 = {self.random.randrange(3)}"
            yield f"INSERT INTO {table} VALUES ({n}, {n}.25)"
            yield self.random.choice([f"UPDATE {table} SET amount = amount + 1", f"UPDATE {table} SET id = id + 10000", f"DELETE FROM {table}"]) + f" WHERE {some}"

    def write(self):
        self.pair.there.execute("; ".join(self.changes(0)))

    def write_slowly(self):
        self.slow.execute("; ".join(self.changes(1)))

    def switch(self):
        former, new = self.publications, self.publish()
        if self.random.random() < 0.5:
            action, self.publications = f"SET PUBLICATION {new}", [new]
        elif len(former) > 1:
            action, self.publications = f"DROP PUBLICATION {former[0]}", former[1:]
        else:
            action, self.publications = f"ADD PUBLICATION {new}", [*former, new]
        self.pair.alter_beside(action, self.slow)
        for name in former:
            if name not in self.publications:
                self.pair.there.execute(f"DROP PUBLICATION {name}")

    def refresh(self):
        self.pair.alter("REFRESH PUBLICATION")

    def toggle(self):
        self.set_state(self.random.choice(["DISABLE", "ENABLE"]))

    def set_state(self, verb):
        """The worker may be altering the subscription too, as it takes up a renamed publication."""
        while (outcome := rig.attempt(self.pair.here, f"ALTER SUBSCRIPTION s {verb}")) == "40001":
            pass
        self.pair.check(outcome == "ALTER SUBSCRIPTION", f"{verb} succeeds")

    def truncate(self):
        self.define(f"TRUNCATE {self.any_table()[1]}")

    def rename(self):
        new = f"renamed_{next(self.numbers)}"
        self.define(f"ALTER TABLE {self.names['keyed']} RENAME TO {new}")
        self.names["keyed"] = new

    def widen(self):
        self.define(f"ALTER TABLE {self.any_table()[1]} ALTER amount TYPE numeric(12, 4)")

    def add_column(self):
        (here, there), column = self.any_table(), f"c{next(self.numbers)} int DEFAULT 7"
        self.pair.here.execute(f"ALTER TABLE {here} ADD {column}")
        self.define(f"ALTER TABLE {there} ADD {column}")

    def change_identity(self):
        table = self.random.choice([self.names["keyed"], "parted", "low", "high"])
        self.define(f"ALTER TABLE {table} REPLICA IDENTITY {self.random.choice(['FULL', 'DEFAULT'])}")

    def remake(self):
        publishing = "".join(f"ALTER PUBLICATION {name} ADD TABLE keyless;" for name in self.publications)
        self.define(f"""
            CREATE TABLE new (LIKE keyless INCLUDING DEFAULTS); DROP TABLE keyless; ALTER TABLE new RENAME TO keyless;
            ALTER TABLE keyless REPLICA IDENTITY FULL; {publishing} INSERT INTO keyless VALUES (0, 0)""")

    def flip_root(self):
        self.via_root = not self.via_root
        self.define("; ".join(f"ALTER PUBLICATION {name} SET (publish_via_partition_root = {self.via_root})" for name in self.publications))

    def rename_publication(self):
        new = f"{self.prefix}{next(self.numbers)}"
        self.pair.there.execute(f"ALTER PUBLICATION {self.publications[0]} RENAME TO {new}")
        self.write()
        self.publications[0] = new
        self.pair.alter_beside(f"SET PUBLICATION {', '.join(self.publications)}", self.slow)

    def run(self):
        pair, steps = self.pair, []
        for number in range(STEPS):
            step = self.random.choice(self.followable + self.unfollowable * (number > STEPS // 2))
            self.may_stop |= step in self.unfollowable
            steps.append(step.__name__)
            step()
        self.define("INSERT INTO marks VALUES (1)")
        self.set_state("ENABLE")
        state = wait_for(lambda: pair.status("CASE WHEN state = 'stopped' OR state = 'following' AND EXISTS (TABLE marks) THEN state END"))
        print(pair.version, *steps, pair.status())
        pair.check(state == "following" or state == "stopped" and self.may_stop, "it ends as it may")
        for here, there in self.names.items() if state == "following" else ():
            ours, theirs = (sorted(rig.attempt(side, f"TABLE {table}")) for side, table in ((pair.here, here), (pair.there, there)))
            pair.check(ours == theirs, f"{here} is {theirs}, and not {ours}")
        pair.here.execute("DROP SUBSCRIPTION s")


def check(pair):
    for seed in SEEDS:
        Run(pair, seed).run()


run(check, 15, 18)
