"""Makes up statements that want a great deal of memory: long expressions, wide rows and large plans.

Each is a function of a seed. It may answer or fail cleanly; `bench/robustness/caps.py --generated` checks the rest.
"""

import random

import psycopg

from .hogs import CLEAN_FAILURES

COLUMNS = 1600
# Besides those of the hogs: out of time, a regular expression that is too complex, or an error that quotes a long value.
ALLOWED_FAILURES = CLEAN_FAILURES | {"57014", "2201B", "22P02"}
SETUP = [
    "DROP TABLE IF EXISTS glutton, glutton_long, glutton_wide",
    "CREATE TABLE glutton AS SELECT n, md5(n::text) AS s, 'kind ' || n % 2000 AS kind, date '2000-01-01' + n % 5000 AS day"
    " FROM generate_series(1, 30000) n DISTRIBUTED BY (n)",
    "CREATE TABLE glutton_long AS SELECT n, repeat(noise, n % 8 * 4 + 1) AS s, 'kind' AS kind, current_date AS day"
    " FROM generate_series(1, 24) n, (SELECT string_agg(md5(i::text), '') AS noise FROM generate_series(1, 8000) i) x DISTRIBUTED BY (n)",
    "CREATE TABLE glutton_wide AS SELECT n, " + ", ".join(f"md5((n + {c})::text) AS c{c}" for c in range(1, COLUMNS))
    + " FROM generate_series(1, 3000) n DISTRIBUTED BY (n)",
]


class Glutton:
    """Every source of rows has the columns n, s, kind and day."""

    def __init__(self, seed):
        self.dice = random.Random(seed)

    def size(self, least, most):
        """As likely to be of any order of magnitude, but the largest half of the time."""
        share = self.dice.random() if self.dice.random() < 0.5 else self.dice.uniform(0.85, 1)
        return round(least * (most / least) ** share)

    def one_of(self, *makers):
        return self.dice.choice(makers)()

    def pattern(self):
        """A function from a number to a regular expression, so that no two are alike."""
        body = self.one_of(
            lambda: r"(\w{%d}){%d}" % (self.size(2, 200), self.size(1, 20)),
            lambda: "(a|b)*a(a|b){%d}" % self.size(2, 200),
            lambda: "[0-7].{%d}[8-f]x" % self.size(2, 30),
            lambda: "(.)" * self.size(1, 5000),
            lambda: "(a?)" * self.size(1, 3000) + "z",
            lambda: "|".join(f"word{n}" for n in range(self.size(2, 3000))),
        )
        return lambda number: f"'{body}{number}'"

    def text(self):
        """A function from a number to an expression."""
        length, column = self.size(10, 15_000_000), self.dice.choice(["s", "kind", "day::text"])
        pattern = self.pattern()
        template = self.dice.choice([
            f"repeat(left({column}, 10), {length // 10 + 1} + @)",
            f"lpad({column}, {length} + @, 'xy')",
            f"replace(lpad({column}, {length // 100} + @, 'a'), 'a', repeat('b', 100))",
            f"upper({column}) || @",
            f"translate(lpad({column}, {length}), ' ', '€') || @",
            f"array_to_string(string_to_array(lpad({column}, {length // 8} + @), NULL), ',')",
            f"regexp_split_to_array(lpad({column}, {length // 16} + @), '')::text",
            f"format('%{length}s @', {column})",
            f"encode(lpad({column}, {length // 2} + @)::bytea, 'hex')",
            f"quote_literal(lpad({column}, {length // 2} + @, ''''))",
            f"to_char(day, repeat('YYYY-MM ', {min(length, 400_000) // 8} + @))",
            f"regexp_replace({column}, #, '\\1\\1', 'g')",
            f"(regexp_match({column}, #))[1]",
            f"substring({column} FROM #)",
            f"substring(lpad({column}, {length} + @) FROM '^ *( *)')",
            f"lpad({column}, {length} + @, 'x')::int::text",
        ])
        return lambda number: template.replace("@", str(number)).replace("#", pattern(number))

    def test(self):
        pattern, text, size = self.pattern(), self.text(), self.size(2, 9000)
        return self.dice.choice([
            lambda number: f"s ~ {pattern(number)}",
            lambda number: f"kind !~* {pattern(number)}",
            lambda number: f"s ~ ({pattern(number)} || n % 40)",
            lambda number: f"regexp_count(s, {pattern(number)}) > 0",
            lambda number: f"s SIMILAR TO '(_{{{size % 200}}}){{9}}{number}'",
            lambda number: f"s LIKE '{'%a' * size}{number}'",
            lambda number: f"s ILIKE repeat('_', {size * 100}) || {number}",
            lambda number: "s IN (%s)" % ", ".join(f"'{number} {item}'" for item in range(size)),
            lambda number: f"ARRAY[s] && string_to_array(repeat('x,', {size * 20} + {number}), ',')",
            lambda number: f"{text(number)} = kind",
        ])

    def many(self, make, separator, most):
        """No more than make a statement of two megabytes."""
        return separator.join(make(number) for number in range(1, 1 + max(1, min(self.size(1, most), 2_000_000 // len(make(1))))))

    def source(self):
        return self.one_of(
            lambda: f"(SELECT * FROM glutton WHERE n <= {self.size(20, 30000)})",
            lambda: f"(SELECT * FROM glutton WHERE n <= {self.size(20, 300)})",
            lambda: "glutton_long",
            # This one runs on the coordinator.
            lambda: "(SELECT n, md5(n::text) AS s, 'kind' AS kind, current_date AS day FROM generate_series(1, 50) n)",
        )

    def wide_rows(self):
        """A query with the columns of glutton_wide."""
        length, every = self.size(30, 4_000_000), self.size(1, 800)
        values = (f"rpad(c{c}, {length}, c{c}) AS c{c}" if c % every == 0 else f"c{c}" for c in range(1, COLUMNS))
        rows = max(3, min(3000, 600_000_000 * every // (length * COLUMNS)))
        return f"SELECT n, {', '.join(values)} FROM glutton_wide WHERE n <= {rows}"

    def filters(self):
        return f"SELECT count(*) FROM {self.source()} t WHERE {self.many(self.test(), ' OR ', 3000)}"

    def case(self):
        test, text = self.test(), self.text()
        branches = self.many(lambda number: f"WHEN n % 997 = {number} OR {test(number)} THEN {text(number)}", " ", 3000)
        return f"SELECT max(CASE {branches} END) FROM {self.source()} t"

    def columns(self):
        ending = self.dice.choice(["", "ORDER BY 1", "ORDER BY n DESC LIMIT 5"])
        return f"SELECT {self.many(self.text(), ', ', COLUMNS)} FROM {self.source()} t {ending} OFFSET 20"

    def aggregates(self):
        text = self.text()
        call = self.dice.choice(["max(%s)", "string_agg(%s, ',')", "array_agg(%s ORDER BY n)", "count(DISTINCT %s)",
                                 "mode() WITHIN GROUP (ORDER BY %s)", "string_agg(DISTINCT %s, '')"])
        grouping = self.dice.choice(["", "GROUP BY kind", "GROUP BY n", "GROUP BY CUBE (n % 3, kind, day)", f"GROUP BY {text(0)}"])
        return f"SELECT {self.many(lambda number: call % text(number), ', ', 1000)} FROM {self.source()} t {grouping} ORDER BY 1 OFFSET 9999"

    def windows(self):
        text = self.text()
        call = self.dice.choice(["max(%s)", "lag(%s, 9)", "string_agg(%s, ',')", "array_agg(%s)", "first_value(%s)"])
        over = self.dice.choice(["", "ORDER BY n", "PARTITION BY kind ORDER BY n + @", "ORDER BY n ROWS BETWEEN @ PRECEDING AND 99 FOLLOWING"])
        calls = self.many(lambda number: f"{call % text(number)} OVER ({over.replace('@', str(number))})", ", ", 300)
        return f"SELECT {calls} FROM {self.source()} t ORDER BY 1 OFFSET 99999"

    def wide_query(self):
        rows = self.wide_rows()
        return self.dice.choice([
            f"{rows} ORDER BY 9 OFFSET 2999",
            f"SELECT DISTINCT * FROM ({rows}) t OFFSET 2999",
            f"SELECT a.* FROM ({rows} OFFSET 0) a JOIN glutton_wide b ON a.c7 = b.c8 OFFSET 2999",
            f"SELECT a.* FROM glutton b LEFT JOIN ({rows} OFFSET 0) a ON a.n = b.n % 3000 + 1 AND b.n < 5000 OFFSET 29999",
            f"WITH w AS MATERIALIZED ({rows}) SELECT * FROM w EXCEPT ALL SELECT * FROM w",
            f"{rows} AND n < 20",
        ])

    def wide_write(self):
        """These commit, so that mirrors and compaction get the rows too."""
        return [
            "CREATE TABLE @ AS SELECT * FROM glutton_wide WHERE false DISTRIBUTED BY (c1)",
            *(f"INSERT INTO @ {self.wide_rows()} AND n % 4 = {part}" for part in range(self.size(1, 3))),
            self.dice.choice(["UPDATE @ SET c1 = c2 WHERE n % 2 = 0", "DELETE FROM @ WHERE n % 3 = 0"]),
            self.dice.choice(["VACUUM FULL @", "ANALYZE @", "SELECT * FROM @ ORDER BY c3 OFFSET 2999"]),
        ]

    def wide_copy(self):
        length, every = self.size(10, 6_000_000), self.size(1, COLUMNS - 1)
        length = min(length, 40_000_000 * every // COLUMNS)
        noise = self.dice.randbytes(length // 2).hex()
        line = "\t".join(["1", *(noise if c % every == 0 else "x" for c in range(1, COLUMNS))]).encode() + b"\n"
        return ["CREATE TABLE @ AS SELECT * FROM glutton_wide WHERE false DISTRIBUTED RANDOMLY",
                ("COPY @ FROM STDIN", [line] * min(5000, 1 + 60_000_000 // len(line))), "VACUUM FULL @"]

    def plan(self):
        test, text, source = self.test(), self.text(), self.source()
        return self.one_of(
            lambda: "SELECT count(*) FROM (%s) u" % self.many(lambda n: f"SELECT s FROM {source} t WHERE {test(n)}", " UNION ALL ", 2000),
            lambda: "SELECT count(*) FROM glutton t0 " + self.many(lambda n: f"LEFT JOIN (SELECT n, {text(n)} AS s FROM glutton WHERE n < 40) t{n} ON t{n}.s = t0.s", " ", 300),
            lambda: "SELECT " + self.many(lambda n: f"(SELECT max({text(n)}) FROM glutton WHERE n = {n})", ", ", 1000),
            lambda: "SELECT * FROM (%s) u ORDER BY 2 OFFSET 99999" % self.many(lambda n: f"SELECT * FROM glutton_wide WHERE n % 99 = {n}", " UNION ALL ", 200),
            lambda: "SELECT max(s) FROM " + "(SELECT left(s || s, 99) || left(s, 9) AS s FROM " * (depth := self.size(2, 40)) + "glutton" + ") t" * depth,
            lambda: f"SELECT count(*) FROM glutton a JOIN {source} t USING (n, s, kind, day) WHERE {self.many(test, ' OR ', 1000)} OR a.n > t.n",
        )


FAMILIES = ["filters", "filters", "case", "columns", "aggregates", "windows", "wide_query", "wide_write", "wide_copy", "plan"]


def family(seed):
    return FAMILIES[seed % len(FAMILIES)]


def set_up(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        for statement in SETUP:
            connection.execute(statement)


def attempt(dsn, seed, seconds):
    """Runs one seed on a connection of its own. Returns how it ended, and whether that is allowed."""
    try:
        with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as connection:
            run(connection, seed, seconds)
        return "answered", True
    except psycopg.Error as error:
        if error.sqlstate in ALLOWED_FAILURES:
            return error.sqlstate, True
        return f"seed {seed} ({family(seed)}): {error.sqlstate} {str(error)[:200]}", False


def run(connection, seed, seconds):
    """Runs a seed's statements, each for at most so long."""
    statements, table = getattr(Glutton(seed), family(seed))(), f"glutton_{seed}"
    connection.execute(f"SET statement_timeout = '{seconds}s'")
    if isinstance(statements, str):
        return connection.execute(statements).close()
    try:
        for statement in statements:
            if isinstance(statement, str):
                connection.execute(statement.replace("@", table))
                continue
            with connection.cursor().copy(statement[0].replace("@", table)) as copy:
                for line in statement[1]:
                    copy.write(line)
    finally:
        connection.execute("RESET statement_timeout")
        connection.execute(f"DROP TABLE IF EXISTS {table}")
