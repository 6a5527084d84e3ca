"""Draws a lane's statements."""

from dataclasses import dataclass, field
from random import Random

from .schema import COLUMNS, CRATE_COLUMNS, CRATE_DISTRIBUTIONS, DAYS, DAYS_PER_PARTITION, DISTRIBUTIONS, LATER_STAGES, MAX_LANES, OWN_TABLES, STAGES, Family, bounds

IDS_PER_LANE = 1 << 16
HOT_ROWS = 24
TOO_MANY_TO_LOCK = 12_000
SWITCHES = ("checkpoints", "spill", "cold_scans", "encodings", "mirrors", "motions", "replanning", "resumption", "probes")


@dataclass
class Statement:
    sql: str
    for_model: str | None = None
    """The same in other words, for PostgreSQL's tables, which have no partitions."""
    is_neutral: bool = False
    """Whether it leaves every lane's data as it was. PostgreSQL then does not run it."""
    rows: list[tuple[object, ...]] = field(default_factory=list)
    """For a COPY, or the parameters of a batch."""
    may_race: bool = False
    """Whether another lane can make it break a key or a foreign key."""
    is_needed: bool = False
    """Whether a later statement of the transaction relies on it."""


class Statements:
    def __init__(self, random: Random, family: Family, lane: int) -> None:
        self.random = random
        self.family = family
        self.lane = lane
        self.first = lane * IDS_PER_LANE
        self.is_bound = False
        """Whether the session has the lane's role, so that policies choose its rows."""

    @property
    def mine(self) -> str:
        return "true" if self.is_bound else f"lane = {self.lane}"

    def settings(self, may_force: bool) -> list[str]:
        """Only queries under the same switches share their work."""
        chosen = {f"force_{name}": may_force and self.random.random() < 0.12 for name in SWITCHES}
        chosen["row_locks"] = not may_force or self.random.random() < 0.9
        reuse = f"SET ledgerline.reuse = '{self.random.choice(('on', 'check'))}'"
        return [reuse, *(f"SET ledgerline.{name} = {'on' if is_on else 'off'}" for name, is_on in chosen.items())]

    def key(self) -> int:
        return self.first + self.random.randrange(self.family.keys)

    def span(self) -> tuple[int, int]:
        low = self.key()
        return low, min(low + self.random.choice((0, 3, 12, self.family.keys // 2 - 1)), self.first + self.family.keys - 1)

    def where(self) -> str:
        low, high = self.span()
        day = self.random.randrange(DAYS)
        conditions = (f"id BETWEEN {low} AND {high}", f"id IN ({low}, {self.key()})", f"day = {day}", f"v % 7 = {day % 7} AND day < {day}")
        return f"{self.mine} AND {self.random.choice(conditions)}"

    def source(self, table: str) -> str:
        """New rows, which mostly keep to the table's foreign key."""
        low, high = self.span()
        salt = self.random.randrange(1000)
        ref = f"(SELECT id FROM parent WHERE id = n - n % {self.random.choice((1, 4))})" if table == "child" else f"nullif(n, {low + 1})"
        values = f"n AS id, {self.lane} AS lane, {ref} AS ref, (n + {salt}) % {DAYS} AS day, (n * 7 + {salt}) % 100 AS v, md5((n % 50 + {salt})::text) AS note"
        return f"SELECT {values} FROM generate_series({low}, {high}) n"

    def assignment(self) -> str:
        step = self.random.randrange(1, DAYS)
        return self.random.choice((f"v = v + {step}", f"day = (day + {step}) % {DAYS}", "note = md5(note)", "v = v / 2, note = left(note, 9)"))

    def write(self) -> Statement:
        table = self.random.choice(OWN_TABLES)
        other = self.random.choice(("parent", "child", "dim"))
        insert = f"INSERT INTO {table} ({COLUMNS})"
        low, high = self.span()
        rows: list[tuple[object, ...]] = [(key, self.lane, None, key % DAYS, low % 90, "given") for key in {self.key() for _ in range(4)}]
        upsert = "" if table == "bag" else f"ON CONFLICT (id) DO UPDATE SET v = {table}.v + excluded.v, day = excluded.day"
        # PostgreSQL checks a key row by row, so a MERGE must not both free a value and take it.
        frees_no_other = " AND coalesce(t.ref, t.id) = t.id" * (table == "parent")
        merge = (
            f"MERGE INTO {table} t USING ({self.source(table)}) s ON t.id = s.id WHEN MATCHED AND t.v % 3 = 0{frees_no_other} THEN DELETE "
            "WHEN MATCHED THEN UPDATE SET v = t.v + 1, day = s.day "
            f"WHEN NOT MATCHED THEN INSERT ({COLUMNS}) VALUES (s.id, s.lane, s.ref, s.day, s.v, s.note)"
        )
        choices = [
            Statement(f"{insert} {self.source(table)} {upsert}"),
            Statement(f"{insert} {self.source(table)} ON CONFLICT DO NOTHING RETURNING id"),
            Statement(f"{insert} {self.source(table)}" + f" WHERE NOT EXISTS (SELECT FROM {table} WHERE id = n)" * (low % 4 > 0)),
            Statement(f"{insert} VALUES (%s, %s, %s, %s, %s, %s) {upsert * (low % 2)}", rows=rows),
            Statement(merge),
            Statement(f"UPDATE {table} SET {self.assignment()} WHERE {self.where()}"),
            Statement(f"UPDATE {table} SET {self.assignment()} WHERE {self.where()} RETURNING {COLUMNS}"),
            Statement(f"UPDATE {table} SET id = id # {self.family.keys // 2} WHERE id BETWEEN {low} AND {high}"),
            Statement(f"UPDATE {table} SET ref = {self.key()} WHERE id = {low}"),
            Statement(f"UPDATE {table} t SET v = o.v FROM (SELECT id, v FROM {other} WHERE {self.where()}) o WHERE o.id = t.id"),
            Statement(f"DELETE FROM {table} WHERE {self.where()} RETURNING id, v"),
            Statement(f"DELETE FROM bag WHERE id IN (SELECT id FROM {other} WHERE {self.where()})"),
            Statement(f"WITH gone AS (DELETE FROM {table} WHERE {self.where()} RETURNING {COLUMNS}) INSERT INTO bag ({COLUMNS}) SELECT DISTINCT * FROM gone"),
        ]
        if not self.is_bound:
            choices += [
                Statement(f"COPY {table} ({COLUMNS}) FROM STDIN", rows=rows),
                Statement(f"UPDATE {table} SET {self.assignment()} WHERE ctid IN (SELECT ctid FROM {table} WHERE {self.where()})"),
                Statement(f"DELETE FROM bag WHERE ctid IN (SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY id ORDER BY {COLUMNS}) n FROM bag WHERE {self.mine}) r WHERE n > 1)"),
            ]
        if table in self.family.partitioned and not self.is_bound:
            day = self.random.randrange(0, DAYS, DAYS_PER_PARTITION)
            change = f"{self.random.choice(('UPDATE {} SET v = v + 2', 'DELETE FROM {}'))} WHERE {self.where()}"
            within = f" AND day BETWEEN {day} AND {day + DAYS_PER_PARTITION - 1}"
            choices.append(Statement(change.format(f"{table}_{day}"), for_model=change.format(table) + within))
        if self.is_bound or self.family.lanes == 1:
            choices.append(Statement(f"UPDATE {table} SET {self.assignment()}"))
        return self.random.choice(choices)

    def batch(self) -> Statement:
        """What a sink sends: one statement by key for each change, with keys that repeat."""
        table = self.random.choice(OWN_TABLES)
        low, high = self.span()
        count = self.random.choice((3, 20, 20, 150))
        rows: list[tuple[object, ...]] = [(self.random.randrange(DAYS), self.random.randint(low, high)) for _ in range(count)]
        given = "(SELECT %s::int AS day, %s::int AS id)"
        new_row = f"s.id, {self.lane}, NULL, s.day, 1, 'merged'"
        own = f"c{self.lane}"
        choices = [
            Statement(f"UPDATE {table} SET v = (v * 3 + %s) %% 1000 WHERE id = %s", rows=rows),
            Statement(f"UPDATE {table} SET day = %s, note = md5(note) WHERE id = %s AND v %% 5 > 0", rows=rows),
            Statement(f"DELETE FROM {table} WHERE day >= %s AND id = %s", rows=rows),
            Statement(
                f"MERGE INTO {table} t USING {given} s ON t.id = s.id WHEN MATCHED AND s.day < 5 THEN DELETE "
                f"WHEN MATCHED THEN UPDATE SET v = t.v / 2 + s.day, day = s.day WHEN NOT MATCHED THEN INSERT ({COLUMNS}) VALUES ({new_row})",
                rows=rows,
            ),
            Statement(f"UPDATE hot SET {own} = {own} + 1, day = %s WHERE id = %s AND {own} > 0", rows=[(day, self.random.randrange(HOT_ROWS)) for day, _ in rows]),
        ]
        if table != "bag":
            upsert = f"ON CONFLICT (id) DO UPDATE SET v = {table}.v / 2 + excluded.day, day = excluded.day"
            choices.append(Statement(f"INSERT INTO {table} (day, id, lane, v) VALUES (%s, %s, {self.lane}, 1) {upsert}", rows=rows))
        return self.random.choice(choices)

    def pack(self) -> Statement:
        """A write that meets a domain, an enum, a generated column and a partial key. No one statement both frees a label and takes it."""
        low = self.first + self.random.randrange(64)
        high = low + self.random.choice((0, 3, 12))
        some = f"id BETWEEN {low} AND {high}"
        stage = self.random.choice(STAGES)
        weight = self.random.randrange(1010)
        insert = f"INSERT INTO crate ({CRATE_COLUMNS})"
        source = f"SELECT n AS id, {self.lane}, n / 32 * 32 + n % 16 AS label, {weight} + n % 7 AS weight FROM generate_series({low}, {high}) n"
        # In a batch each statement meets the key by itself, so one may take the label that another has freed.
        changes = [(self.random.choice((*STAGES, *STAGES[-1:] * 3)), self.random.choice((low, high, low ^ 16))) for _ in range(5)]
        choices = [
            Statement("UPDATE crate SET stage = %s, weight = weight + 9 WHERE id = %s", rows=[*changes]),
            Statement(
                f"{insert} VALUES (%s, {self.lane}, %s, 1, %s) ON CONFLICT (id) DO UPDATE SET stage = excluded.stage, weight = crate.weight + crate.kilos * 100",
                rows=[(key, key // 32 * 32 + key % 16, stage) for stage, key in changes],
            ),
            Statement(f"{insert} SELECT *, '{stage}' FROM ({source}) s WHERE id NOT IN (SELECT id FROM crate)"),
            Statement(f"{insert} SELECT *, '{stage}' FROM ({source}) s ON CONFLICT (id) DO UPDATE SET weight = excluded.weight RETURNING id, kilos"),
            Statement(
                f"MERGE INTO crate t USING ({source}) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET weight = t.weight + 40 "
                f"WHEN NOT MATCHED THEN INSERT ({CRATE_COLUMNS}) VALUES (s.id, {self.lane}, s.label, s.weight, 'delivered')"
            ),
            Statement(f"UPDATE crate SET stage = '{stage}' WHERE {some}"),
            Statement(f"UPDATE crate SET weight = weight / 2 + {weight // 2} WHERE {some} RETURNING id, kilos"),
            Statement("UPDATE crate SET weight = %s WHERE id = %s", rows=[(weight + key % 7, key) for key in (*range(low, high + 1), low)]),
            Statement(f"DELETE FROM crate WHERE {some} AND stage >= '{stage}'"),
        ]
        if not self.is_bound:
            later, place = self.random.choice(list(LATER_STAGES.items()))
            choices += [
                Statement(f"COPY crate ({CRATE_COLUMNS}) FROM STDIN", rows=[(low, self.lane, high, weight, stage)]),
                Statement(f"ALTER TYPE stage ADD VALUE IF NOT EXISTS '{later}' {place}; UPDATE crate SET stage = '{later}' WHERE {some}"),
            ]
        if not self.is_bound and self.random.random() < 0.5 / self.family.lanes:
            choices += [
                Statement(f"ALTER TABLE crate SET DISTRIBUTED {self.random.choice(CRATE_DISTRIBUTIONS)}", is_neutral=True),
                Statement("ALTER DOMAIN grams ADD CONSTRAINT light CHECK (VALUE < 2000); ALTER DOMAIN grams DROP CONSTRAINT light", is_neutral=True),
            ]
        return self.random.choice(choices)

    def report(self) -> Statement:
        """One of a few aggregates, so that answers are reused. Under a policy, every lane sends the same text."""
        table = self.random.choice(OWN_TABLES)
        parent, child, bag = (f"(SELECT {COLUMNS} FROM {name} WHERE {self.mine})" for name in ("parent", "child", "bag"))
        last_day = self.random.choice((14, 17, DAYS))
        is_slow = "concat(note) !~ '(zz)+y' AND md5(concat(note, id)) !~ 'x.*y'"
        costly = f"SELECT count(*) - {{}}, coalesce(sum(v * sign(lane + 1)::int), 0) FROM bag WHERE lane IN (-1, {self.lane}) AND {is_slow}"
        choices = (
            Statement(costly.format(0 if self.is_bound else self.family.ballast), for_model=costly.format(0)),
            Statement(f"SELECT v % 4, count(*), count(ref), sum(v), min(v), max(note) FROM {table} WHERE {self.mine} AND day < {last_day} GROUP BY 1"),
            Statement(f"SELECT p.day, count(c.id), sum(c.v + p.v) FROM {parent} p LEFT JOIN {child} c ON c.ref = p.id GROUP BY 1"),
            Statement(f"SELECT count(*), sum(v) FROM {bag} b WHERE day < {last_day} AND NOT EXISTS (SELECT FROM {child} c WHERE c.id = b.id)"),
            Statement(f"SELECT stage::text, count(*), sum(kilos), max(weight) FROM crate WHERE {self.mine} GROUP BY stage"),
            # These have every lane's rows, so only the cluster's checking mode can judge them.
            Statement(f"SELECT lane, count(*), sum(v), max(day) FROM {table} GROUP BY 1", is_neutral=True),
            Statement("SELECT h.day, count(c.ref), sum(h.v) FROM hot h LEFT JOIN claim c ON c.ref = h.id GROUP BY 1", is_neutral=True),
        )
        return self.random.choice(choices)

    def contend(self) -> Statement:
        """A write to the rows that all lanes share."""
        own = f"c{self.lane}"
        key = self.random.randrange(HOT_ROWS)
        keys = self.random.choice((f"VALUES ({key}, 1)", f"SELECT n, 1 FROM generate_series({key // 2}, {key}) n"))
        move = self.random.choice(("v = hot.v + 1", f"day = (hot.day + 7) % {DAYS}", f"ref = {key}"))
        counters = [f"c{lane}" for lane in range(MAX_LANES)]
        rewrite = ", ".join(f"{counter} = old.{counter}" for counter in counters)
        merge = (
            f"MERGE INTO hot USING ({keys}) s (id, n) ON hot.id = s.id WHEN MATCHED THEN UPDATE SET {own} = {own} + n, {move} "
            f"WHEN NOT MATCHED THEN INSERT (id, {own}) VALUES (s.id, n)"
        )
        spare = HOT_ROWS + key % 4
        reread = f"SELECT * INTO old FROM hot WHERE id = {key} FOR UPDATE; PERFORM pg_sleep(0.05); UPDATE hot SET {rewrite} WHERE id = old.id"
        new_ids = self.random.choice((f"{spare}, {spare}", f"{spare}, {spare + 3}", f"{spare}, {TOO_MANY_TO_LOCK}"))
        choices = (
            Statement(f"INSERT INTO hot (id, {own}) {keys} ON CONFLICT (id) DO UPDATE SET {own} = hot.{own} + 1, {move}"),
            Statement(merge, may_race=True),
            Statement(f"UPDATE hot SET {own} = {own} + 1, {move} WHERE {own} > 0 AND id % 5 = {key % 5}"),
            Statement(f"UPDATE hot SET {own} = 0 WHERE {own} > 0 AND id % 2 = {key % 2}"),
            Statement(f"UPDATE hot SET {rewrite} FROM hot old WHERE hot.id = old.id AND old.id = {key}", is_neutral=True),
            Statement(f"DELETE FROM hot WHERE {' + '.join(counters)} = 0 AND id NOT IN (SELECT ref FROM claim)", is_neutral=True, may_race=True),
            Statement(f"INSERT INTO hot (id) VALUES ({spare}), ({key}) ON CONFLICT DO NOTHING", is_neutral=True),
            Statement(f"INSERT INTO hot (id, day, v) SELECT generate_series({new_ids}), {key}, {key}", is_neutral=True, may_race=True),
            Statement(f"DO $$ DECLARE old record; BEGIN {reread}; END $$", is_neutral=True),
            Statement(f"INSERT INTO claim VALUES ({self.lane}, {spare})", may_race=True),
            Statement(f"DELETE FROM claim WHERE lane = {self.lane}"),
        )
        return self.random.choice(choices)

    def read(self) -> Statement:
        a, b = (f"(SELECT {COLUMNS} FROM {self.random.choice(OWN_TABLES)} WHERE {self.mine})" for _ in range(2))
        table = self.random.choice(OWN_TABLES)
        column = self.random.choice(("id", "ref", "v", "day"))
        join = f"{self.random.choice(('', 'LEFT', 'FULL'))} JOIN {b} b ON a.{self.random.choice(('id', 'ref'))} = b.id"
        choices = (
            f"SELECT a.{column}, count(*), sum(b.v), max(b.note) FROM {a} a {join} GROUP BY 1",
            f"SELECT a.id, a.note, b.note FROM {a} a {join} ORDER BY 2, 1, 3 LIMIT 20",
            f"SELECT count(*), count(DISTINCT {column}) FROM {a} a WHERE NOT EXISTS (SELECT FROM {b} b WHERE b.{column} = a.{column})",
            f"SELECT id, sum(v) OVER (PARTITION BY {column}) FROM {table} WHERE {self.where()}",
            f"SELECT {COLUMNS} FROM {table} WHERE {self.mine} AND {column} = {self.key() if column in ('id', 'ref') else self.key() % DAYS}",
            f"SELECT {COLUMNS} FROM {table} WHERE {self.where()} FOR UPDATE",
        )
        return Statement(self.random.choice(choices))

    def rearrange(self) -> Statement:
        """Statements that, as one transaction, leave every row as it was."""
        table = self.random.choice((*OWN_TABLES, "hot"))
        leaf = self.random.choice(("child", "bag", "dim"))
        distribution = self.random.choice(DISTRIBUTIONS)
        lock = f"LOCK TABLE {leaf}"
        copy = f"copy{self.lane}"
        make_copy = self.random.choice((f"CREATE TABLE {copy} CLONE {leaf}", f"CREATE TEMP TABLE {copy} AS TABLE {leaf}"))
        empty = self.random.choice(("TRUNCATE", "DELETE FROM"))
        choices = [
            f"ALTER TABLE {table} SET WITH (REORGANIZE = true)",
            f"ALTER TABLE {table} ALTER {self.random.choice(('id', 'ref', 'v'))} TYPE {self.random.choice(('int', 'bigint'))}",
            f"ALTER TABLE {table} DROP COLUMN IF EXISTS extra; ALTER TABLE {table} ADD extra float8 DEFAULT {self.random.choice(('1', 'random()'))}",
            f"DROP INDEX IF EXISTS {table}_order; CREATE INDEX {table}_order ON {table} (v); ALTER TABLE {table} CLUSTER ON {table}_order",
            f"DROP INDEX IF EXISTS {table}_order",
            f"{lock}; {make_copy}; {empty} {leaf}; INSERT INTO {leaf} TABLE {copy}; DROP TABLE {copy}",
        ]
        if self.family.on_delete:
            refer = "ALTER TABLE claim DROP CONSTRAINT claim_ref_fkey; ALTER TABLE claim ADD FOREIGN KEY (ref) REFERENCES hot"
            choices += [
                f"ALTER TABLE {table} SET DISTRIBUTED {distribution}",
                refer + self.random.choice(("", " DEFERRABLE INITIALLY DEFERRED", " ON DELETE RESTRICT", " NOT VALID")),
            ]
        if leaf != "child" and leaf not in self.family.partitioned:
            grant = f"GRANT SELECT ({COLUMNS}), UPDATE ({COLUMNS}), INSERT, DELETE ON {leaf} TO PUBLIC"
            choices.append(f"{lock}; DROP INDEX IF EXISTS {leaf}_order; CREATE TABLE {copy} CLONE {leaf}; DROP TABLE {leaf}; ALTER TABLE {copy} RENAME TO {leaf}; {grant}")
        if leaf in self.family.partitioned:
            day = self.random.randrange(0, DAYS, DAYS_PER_PARTITION)
            part = f"{leaf}_{day}"
            detach = f"{lock}; ALTER TABLE {leaf} DETACH PARTITION {part}"
            attach = f"ALTER TABLE {leaf} ATTACH PARTITION {part} {bounds(day)}"
            refill = f"CREATE TABLE {copy} (LIKE {leaf}); INSERT INTO {copy} TABLE {part}"
            replace = f"DROP TABLE {part}; ALTER TABLE {copy} RENAME TO {part}"
            choices += [
                f"{detach}; {attach}",
                f"{lock}; {refill}; ALTER TABLE {leaf} EXCHANGE PARTITION FOR ({day}) WITH TABLE {copy}; DROP TABLE {copy}",
                f"{lock}; {refill}; TRUNCATE {part}; INSERT INTO {part} TABLE {copy}; DROP TABLE {copy}",
                f"{detach}; CREATE TABLE {copy} CLONE {part}; {replace}; {attach}",
                f"{detach}; {refill}; {replace}; {attach}",
            ]
        return Statement(self.random.choice(choices), is_neutral=True)

    def alone(self) -> Statement:
        """The same, for statements that cannot follow others in a transaction."""
        table = self.random.choice((*OWN_TABLES, "hot"))
        return Statement(f"VACUUM {table}", is_neutral=True)

    def transaction(self, is_repeatable_read: bool) -> list[Statement]:
        body = [self.draw() for _ in range(self.random.randint(1, 5))]
        table = self.random.choice(OWN_TABLES)
        if is_repeatable_read and self.family.lanes > 1:
            # A copy of an old snapshot would rightly lack the other lanes' later commits.
            body = [statement for statement in body if not statement.sql.startswith("LOCK")]
        if is_repeatable_read and not self.is_bound and self.random.random() < 0.3:
            body[:0] = [
                Statement(f"CREATE TEMP TABLE chosen ON COMMIT DROP AS SELECT ctid AS place FROM {table} WHERE {self.where()}", is_needed=True),
                Statement(f"UPDATE {table} SET {self.assignment()} WHERE ctid IN (TABLE chosen)"),
            ]
        elif self.random.random() < 0.15:
            declare = Statement(f"DECLARE earlier CURSOR FOR SELECT {COLUMNS} FROM {table} WHERE {self.mine}", is_needed=True)
            body = [declare, *body, Statement("FETCH ALL earlier")]
        return body

    def draw(self) -> Statement:
        rearranging = 0 if self.is_bound else 2 if self.family.lanes == 1 else 0.3
        contending = 1 if self.family.lanes == 1 else 10
        weights = {self.write: 10, self.contend: contending, self.read: 4, self.rearrange: rearranging}
        weights |= {self.batch: 3, self.pack: 4 * self.family.has_types, self.report: 2}
        return self.random.choices(list(weights), list(weights.values()))[0]()
