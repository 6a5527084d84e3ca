#!/usr/bin/env python3
"""The processor time of large groupings and set operations, while several copies of each compete for memory.

Every query reduces its groups to a few sums, which are printed, so that two builds can be compared. Builds nothing.
"""

import argparse
import os
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

LOAD = """
CREATE TABLE posting (id bigint NOT NULL, account bigint NOT NULL, document bigint NOT NULL, party integer, branch integer NOT NULL,
    day date NOT NULL, currency text NOT NULL, amount numeric(12,2) NOT NULL, reference text NOT NULL) DISTRIBUTED BY (id);
INSERT INTO posting
SELECT i, a % ({rows} / 30) * 7919, b % ({rows} / 3) * 104729, CASE WHEN c % 20 > 0 THEN c / 20 % 200000 END, c % 500,
       DATE '2025-01-01' + CAST(a / 7 % 365 AS integer), (ARRAY['USD', 'EUR', 'GBP', 'CAD'])[1 + b % ({rows} / 3) % 4],
       c % 100000 * 0.01, 'INV-' || b % ({rows} / 3) * 13
FROM (SELECT i, r AS a, r * 742938285 % 2147483647 AS b, r * 1343714438 % 2147483647 AS c
      FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
            FROM (SELECT CAST(i AS bigint) AS i, CAST(i AS bigint) * 397204094 % 2147483647 AS x
                  FROM generate_series(1, {rows}) AS g(i)) a) b) c;
CREATE TABLE visit (id bigint NOT NULL, visitor uuid NOT NULL, url text NOT NULL, agent text NOT NULL, millis integer NOT NULL)
    DISTRIBUTED BY (id);
INSERT INTO visit
SELECT id, CAST(md5(CAST(account AS text)) AS uuid),
       'https://shop.example.com/catalogue/' || branch % 3 || '/item?session=' || md5(CAST(account AS text)),
       'Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/' || branch % 40, branch
FROM posting WHERE id % 4 = 0
"""

QUERIES = {
    "integer": "SELECT count(*), max(s), max(n) FROM (SELECT account, sum(amount) s, count(*) n FROM posting GROUP BY 1) g",
    "nearly_unique": "SELECT count(*), max(s), max(d) FROM (SELECT document, sum(amount) s, min(day) d FROM posting GROUP BY 1) g",
    "composite": """SELECT count(*), max(s), max(currency) FROM
        (SELECT account, currency, branch % 2, sum(amount) s FROM posting GROUP BY 1, 2, 3) g""",
    "two_words": "SELECT count(*), max(s) FROM (SELECT account, document, day, sum(amount) s FROM posting GROUP BY 1, 2, 3) g",
    "text": "SELECT count(*), max(s), max(reference) FROM (SELECT reference, sum(amount) s FROM posting GROUP BY 1) g",
    "uuid": "SELECT count(*), max(s) FROM (SELECT visitor, sum(millis) s FROM visit GROUP BY 1) g",
    "url": "SELECT count(*), max(n), sum(length(url)) FROM (SELECT url, count(*) n FROM visit GROUP BY 1) g",
    "distinct_rows": "SELECT count(*), sum(length(url) + length(agent)) FROM (SELECT DISTINCT visitor, url, agent, millis FROM visit) g",
    "distinct_texts": f"""SELECT count(*) FROM (SELECT DISTINCT {', '.join(f"substr(url, {48 + n}, 12)" for n in range(20))}
        FROM visit WHERE millis < 150) g""",
    "count_distinct": """SELECT count(*), sum(d), max(s), max(n) FROM
        (SELECT account, count(DISTINCT party) d, sum(amount) s, count(*) n FROM posting GROUP BY 1) g""",
    "three_distinct": """SELECT count(*), sum(p), sum(d), sum(c), max(s) FROM (SELECT account, count(DISTINCT party) p,
        count(DISTINCT day) d, count(DISTINCT currency) c, sum(amount) s FROM posting GROUP BY 1) g""",
    "few_distinct": "SELECT currency, count(DISTINCT account), count(DISTINCT party), sum(amount) FROM posting GROUP BY 1 ORDER BY 1",
    "then_window": """SELECT count(*), max(s) FROM (SELECT s, rank() OVER (PARTITION BY party ORDER BY s) r FROM
        (SELECT party, account, sum(amount) s FROM posting WHERE branch < 200 AND party > 0 GROUP BY 1, 2) g) w WHERE r % 2 = 0""",
    "except": """SELECT count(*) FROM (SELECT document, currency FROM posting WHERE branch < 100
        EXCEPT SELECT document, currency FROM posting WHERE branch >= 200) g""",
    "intersect": """SELECT count(*) FROM (SELECT reference FROM posting WHERE branch < 100
        INTERSECT SELECT reference FROM posting WHERE branch >= 200) g""",
    "small_except": """SELECT count(*) FROM (SELECT document FROM posting WHERE branch < 5
        EXCEPT SELECT document FROM posting WHERE branch >= 200) g""",
    "few_except": "SELECT count(*) FROM (SELECT day, currency FROM posting EXCEPT SELECT day, currency FROM posting WHERE branch > 9) g",
    "null_intersect": """SELECT count(*) FROM (SELECT party FROM posting WHERE branch < 250
        INTERSECT SELECT party FROM posting WHERE branch >= 200) g""",
    "repeated_except": """SELECT count(*) FROM (SELECT account FROM posting WHERE branch < 250
        EXCEPT SELECT account FROM posting WHERE branch >= 400) g""",
    "many_aggregates": """SELECT count(*), max(a), max(b), max(c), max(d), max(e), max(f), max(g), max(h) FROM (SELECT party, count(*) a,
        sum(amount) b, min(amount) c, max(amount) d, min(day) e, max(day) f, sum(branch) g, max(document) h FROM posting GROUP BY 1) g""",
    "fewer_groups": """SELECT count(*), max(a), max(b), max(c), max(d), max(e), max(f) FROM (SELECT party % 30000, count(*) a,
        sum(amount) b, min(amount) c, max(amount) d, min(day) e, sum(branch) f FROM posting GROUP BY 1) g""",
    "ninety_sums": f"SELECT {', '.join(f'sum(branch + {k})' for k in range(90))} FROM posting",
}


def processor_seconds(cluster):
    fields = (Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")", 1)[1].split() for process in cluster.processes)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--disable", default="", help="rules to turn off")
    parser.add_argument("--explain", action="store_true")
    parser.add_argument("names", nargs="*", help="the queries to run; all by default")
    args = parser.parse_args()

    with servers.ledgerline(args) as cluster:
        def run(sql):
            with psycopg.connect(cluster.dsn, autocommit=True) as connection:
                connection.execute(f"SET ledgerline.disabled_rules = '{args.disable}'")
                cursor = connection.execute(sql)
                return cursor.description and cursor.fetchall()

        if not run("SELECT 1 FROM pg_class WHERE relname = 'visit'"):
            for statement in LOAD.format(rows=args.rows).split(";\n"):
                run(statement)
        for name in args.names or QUERIES:
            if args.explain:
                print("\n".join(line for line, in run(f"EXPLAIN ANALYZE {QUERIES[name]}")))
            before = processor_seconds(cluster)
            with ThreadPoolExecutor(args.clients) as pool:
                answers = {repr(rows) for rows in pool.map(run, [QUERIES[name]] * args.clients)}
            seconds = (processor_seconds(cluster) - before) / args.clients
            assert len(answers) == 1, answers
            print(f"{name:16} {seconds:6.2f} s   answer {zlib.crc32(answers.pop().encode()):08x}", flush=True)
        sys.exit(not cluster.check_processes())


if __name__ == "__main__":
    main()
