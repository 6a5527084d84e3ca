"""The tables of a *family*: one schema, whose distributions, partitions and policies are drawn at random.

Up to four clients share a family. Each has a *lane*: its own rows of most tables, and its own column of `hot`, whose rows they all change.
So the clients contend for locks, files and keys, and yet each one's data follows from its own statements alone.
"""

from dataclasses import dataclass
from random import Random

MAX_LANES = 4
OWN_TABLES = ("parent", "child", "bag", "dim")
PROTECTED = (*OWN_TABLES, "crate")
TABLES = (*PROTECTED, "hot", "claim")
BALLASTED = ("child", "bag")
COLUMNS = "id, lane, ref, day, v, note"
CRATE_COLUMNS = "id, lane, label, weight, stage"
DAYS = 30
DAYS_PER_PARTITION = 10
DISTRIBUTIONS = ("BY (id)", "BY (id)", "BY (v)", "BY (ref)", "BY (day, id)", "RANDOMLY", "REPLICATED")
CRATE_DISTRIBUTIONS = ("BY (id)", "BY (label)", "BY (stage)", "BY (weight)", "RANDOMLY", "REPLICATED")
POLICIES = (
    "lane = right(current_user, 1)::int",
    "lane IN (SELECT lane FROM member WHERE login = current_user)",
)
ROW = "lane int NOT NULL, ref int, day int NOT NULL, v int NOT NULL CHECK (v >= 0), note text"
STAGES = ("packed", "shipped", "delivered")
TYPES = f"CREATE DOMAIN grams AS int NOT NULL CHECK (VALUE < 1000); CREATE TYPE stage AS ENUM {STAGES}"
# These have the same order, whichever is added first.
LATER_STAGES = {"ordered": "BEFORE 'packed'", "sorted": "BEFORE 'shipped'", "landed": "AFTER 'shipped'", "lost": "AFTER 'delivered'"}
CRATE = "id int PRIMARY KEY, lane int NOT NULL, label int, weight grams, stage stage, kilos numeric GENERATED ALWAYS AS (weight / 1000.0) STORED"
PLAIN_CRATE = "id int, lane int, label int, weight int, stage text, kilos numeric"
PARTIAL_KEY = "CREATE UNIQUE INDEX ON crate (label) WHERE stage < 'delivered'"


@dataclass
class Family:
    name: str
    database: str
    lanes: int
    keys: int
    """How many ids each lane has. It is a power of two."""
    on_delete: str | None
    """The action of the foreign key. Without one, only the keys that cluster version 3 enforces are declared."""
    partitioned: tuple[str, ...]
    ballast: int
    """How many rows of no lane `bag` and `child` have, so that files are large and moves take several steps."""
    idles: float
    """The chance that a transaction idles after a statement. Long ones that overlap make a table move beside its writers."""
    has_policies: bool = False

    @property
    def has_types(self) -> bool:
        """An older build has none, and `crate` then stays empty."""
        return bool(self.on_delete)

    def definitions(self) -> dict[str, str]:
        unique = "UNIQUE" if self.on_delete else ""
        to_parent = f"REFERENCES parent ON UPDATE CASCADE ON DELETE {self.on_delete}" if self.on_delete else ""
        counters = ", ".join(f"c{lane} int NOT NULL DEFAULT 0" for lane in range(MAX_LANES))
        return {
            "parent": "id int PRIMARY KEY, " + ROW.replace("ref int", f"ref int {unique}"),
            "child": "id int PRIMARY KEY, " + ROW.replace("ref int", f"ref int {to_parent}"),
            "bag": "id int, " + ROW,
            "dim": "id int PRIMARY KEY, " + ROW,
            "crate": CRATE if self.has_types else PLAIN_CRATE,
            "hot": f"id int PRIMARY KEY, ref int, day int NOT NULL DEFAULT 0, v int NOT NULL DEFAULT 0, note text, {counters}",
            "claim": "lane int, ref int" + " REFERENCES hot" * bool(self.on_delete),
        }

    def create(self, random: Random) -> list[str]:
        statements = [f"CREATE SCHEMA {self.name}", f"SET search_path = {self.name}", *[TYPES] * self.has_types]
        for table, columns in self.definitions().items():
            drawn = random.choice(DISTRIBUTIONS[:-1]) if self.on_delete else "BY (id)"
            distribution = {"dim": "REPLICATED", "claim": "BY (ref)"}.get(table, drawn)
            if table == "crate" and self.has_types:
                distribution = random.choice(CRATE_DISTRIBUTIONS)
            is_partitioned = table in self.partitioned
            statements.append(f"CREATE TABLE {table} ({columns}) {'PARTITION BY RANGE (day)' * is_partitioned} DISTRIBUTED {distribution}")
            if is_partitioned:
                statements += [f"CREATE TABLE {table}_{day} PARTITION OF {table} {bounds(day)}" for day in range(0, DAYS, DAYS_PER_PARTITION)]
        rows = f"SELECT -n, -1, NULL, n % {DAYS}, n % 100, md5((n % 999)::text) FROM generate_series(1, {self.ballast}) n"
        return statements + [f"INSERT INTO {table} {rows}" for table in BALLASTED] + [PARTIAL_KEY] * self.has_types

    def violations(self) -> dict[str, str]:
        """Queries that must never give a row."""
        ids = self.ballast * (self.ballast + 1) // 2
        queries = {f"{table} has other ballast": f"SELECT count(*) FROM {table} WHERE lane < 0 HAVING coalesce(sum(-id), 0) <> {ids}" for table in BALLASTED}
        for table in OWN_TABLES:
            # A join that moves only its other side misses such a row.
            twin = f"SELECT FROM {table} b WHERE (a.id, a.day, a.v, a.ref) = (b.id, b.day, b.v, b.ref)"
            queries[f"a row of {table} is not at its home"] = f"SELECT id FROM (SELECT * FROM {table} WHERE ref >= 0 LIMIT 1e9) a WHERE NOT EXISTS ({twin})"
        if self.on_delete:
            queries["a claim refers to nothing"] = "SELECT * FROM claim WHERE ref NOT IN (SELECT id FROM hot)"
        return queries

    def protect(self, random: Random) -> list[str]:
        statements = [
            f"SET search_path = {self.name}",
            f"CREATE TABLE member AS SELECT 'lane' || n AS login, n AS lane FROM generate_series(0, {MAX_LANES - 1}) n",
            f"GRANT USAGE ON SCHEMA {self.name} TO PUBLIC",
            "GRANT ALL ON member, hot, claim TO PUBLIC",
        ]
        for table in PROTECTED:
            columns = f"{CRATE_COLUMNS}, kilos" if table == "crate" else COLUMNS
            statements += [
                f"ALTER TABLE {table} ADD COLUMN secret text DEFAULT 'secret'",
                f"GRANT SELECT ({columns}), UPDATE ({columns}), INSERT, DELETE ON {table} TO PUBLIC",
                f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY",
                f"CREATE POLICY own ON {table} USING ({random.choice(POLICIES)})",
            ]
        return statements


def bounds(day: int) -> str:
    return f"FOR VALUES FROM ({day}) TO ({day + DAYS_PER_PARTITION})"


def draw_family(random: Random, number: int, is_version_3: bool, ballast: int) -> Family:
    return Family(
        name=f"family{number}",
        database="other" if number % 3 == 2 and not is_version_3 else "ledgerline",
        ballast=0 if number % 2 else ballast,
        idles=0.4 if number % 4 == 2 else 0.01,
        lanes=1 if number % 2 else 3,
        keys=random.choice((64, 512, 512, 16384)),
        on_delete=None if is_version_3 else random.choice(("CASCADE", "CASCADE", "SET NULL", "NO ACTION")),
        partitioned=tuple(table for table in ("parent", "child", "bag", "hot") if random.random() < 0.5 and (table == "bag" or not is_version_3)),
    )


def lines(table: str, source: str, lane: int, mine: str) -> str:
    """A query of what one lane has in a table, as one text for each row. `source` has the rows, and `mine` chooses the lane's."""
    if table == "hot":
        return f"SELECT concat_ws(',', id, sum(c{lane}), count(*)) AS line FROM {source} GROUP BY id HAVING sum(c{lane}) <> 0 OR count(*) > 1"
    columns = {"claim": "lane, ref", "crate": f"{CRATE_COLUMNS}, kilos"}.get(table, COLUMNS)
    return f"SELECT concat_ws(',', {columns}) AS line FROM {source} WHERE {mine}"


def digest(sources: dict[str, str], lane: int, mine: str) -> str:
    """A query of one row, with a checksum for each table."""
    checksum = "count(*) || ':' || coalesce(left(md5(string_agg(line, ';' ORDER BY line)), 8), '')"
    return "SELECT " + ", ".join(f"(SELECT {checksum} FROM ({lines(table, source, lane, mine)}) l)" for table, source in sources.items())
