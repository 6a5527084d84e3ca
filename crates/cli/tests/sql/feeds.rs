//! Batches of writes that are sent without waiting for their answers. Each statement must get what it gets from PostgreSQL.

use rand::prelude::*;
use testbed::{Cluster, Postgres, Reply, Wire};

use crate::LEDGERLINE;
use crate::protocol::{Message, SYNC, bind, describe, execute, parse, query};

const TABLES: &str = "DROP TABLE IF EXISTS stock, product, few CASCADE; DROP SEQUENCE IF EXISTS ticket; CREATE SEQUENCE ticket;
    CREATE TABLE product (id int PRIMARY KEY, parent int REFERENCES product);
    INSERT INTO product SELECT generate_series(0, 89);
    CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount <> 777), label text UNIQUE, product int REFERENCES product);
    INSERT INTO stock SELECT n, n, 'l' || n FROM generate_series(0, 60, 3) n;
    CREATE TABLE few (id int, n int);
    CREATE OR REPLACE FUNCTION has_room(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM few) < 3; END';
    ALTER TABLE few ADD CHECK (has_room(n))";

/// One write, so that the server has the whole batch at hand. Errors are compared by their codes.
async fn exchange(wire: &mut Wire, messages: &[Message]) -> Vec<Reply> {
    let framed = |(kind, body): &Message| [&[*kind as u8][..], &(4 + body.len() as u32).to_be_bytes(), body].concat();
    wire.send_bytes(&messages.iter().flat_map(framed).collect::<Vec<_>>()).await;
    let mut replies = wire.until_ready().await;
    for reply in &mut replies {
        if let Reply::Error { message, .. } = reply {
            message.clear();
        }
    }
    replies
}

/// As psycopg sends it when it prepares nothing, or else as JDBC does.
fn batch(sql: &str, rows: &[[String; 2]], parses_each: bool) -> Vec<Message> {
    let mut messages = Vec::new();
    for (position, [a, b]) in rows.iter().enumerate() {
        messages.extend((parses_each || position == 0).then(|| parse("", sql, &[23, 23])));
        messages.extend([bind("", "", 0, &[a.as_bytes(), b.as_bytes()]), describe('P', ""), execute("", 0)]);
    }
    messages
}

fn rows(count: i32, row: impl Fn(i32) -> [i32; 2]) -> Vec<[String; 2]> {
    (0..count).map(|n| row(n).map(|value| value.to_string())).collect()
}

#[tokio::test]
async fn each_statement_of_a_batch_has_postgresqls_result_or_error() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (mut ours, mut reference) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(postgres.port(), ""));
    let insert = "INSERT INTO stock VALUES ($1, $2)";
    let upsert = |update: &str| format!("{insert} ON CONFLICT (id) DO UPDATE SET {update}");
    let mut misspelt = rows(20, |n| [100 + n, n]);
    misspelt[11][1] = "eleven".to_owned();
    let mut twice_wrong = misspelt.clone();
    twice_wrong[7][1] = "777".to_owned();
    let cases = [
        (insert.to_owned(), rows(40, |n| [100 + n, n])),
        (insert.to_owned(), rows(40, |n| [100 + n % 29, n])),
        (insert.to_owned(), rows(40, |n| [100 + n % 29, 760 + n])),
        (insert.to_owned(), misspelt),
        (insert.to_owned(), twice_wrong),
        (format!("{insert} ON CONFLICT DO NOTHING"), rows(40, |n| [n * 7 % 25, n])),
        (
            "INSERT INTO stock VALUES ($1, 0, 'l' || $2) ON CONFLICT DO NOTHING".to_owned(),
            rows(12, |n| [n / 2, 100 + (n + 1) / 2]),
        ),
        (upsert("amount = excluded.amount, id = excluded.id"), rows(40, |n| [n, -n])),
        (upsert("amount = stock.amount * 2 + excluded.amount"), rows(30, |n| [n * n % 13, n])),
        (upsert("amount = $2 + 1 WHERE stock.amount < $2"), rows(40, |n| [n, 40 - n])),
        // A key that a later statement frees, or that an earlier one has freed.
        (upsert("label = 'l' || $2"), rows(4, |n| [3 * n, 3 * n + 3 + n / 3])),
        (upsert("label = 'l' || $2"), rows(4, |n| [3 * n, 3 * n - 3])),
        ("INSERT INTO stock VALUES ($1, 0, NULL, $2)".to_owned(), rows(20, |n| [100 + n, 80 + n])),
        // A row that refers to a later one, or to an earlier one.
        ("INSERT INTO product VALUES ($1, $2)".to_owned(), rows(4, |n| [100 + n, 100 + (n + 1) % 4])),
        ("INSERT INTO product VALUES ($1, $2)".to_owned(), rows(4, |n| [90 + n, 89 + n])),
        ("INSERT INTO stock VALUES ($1, (SELECT count(*) + $2 FROM stock))".to_owned(), rows(5, |n| [100 + n, 0])),
        // Its check claims to be immutable, but counts the rows.
        ("INSERT INTO few VALUES ($1, $2)".to_owned(), rows(5, |n| [n, n])),
        ("INSERT INTO stock VALUES ($1, nextval('ticket') + $2)".to_owned(), rows(30, |n| [200 - n, 0])),
    ];
    for (position, (sql, rows)) in cases.iter().enumerate() {
        // The query in the same batch must see all of it.
        let read = [parse("", "SELECT sum(amount * id) FROM stock", &[]), bind("", "", 0, &[]), execute("", 0), SYNC];
        let mut exchanges = vec![vec![query(TABLES)], [&batch(sql, rows, position % 2 == 0), &read[..]].concat()];
        if position % 3 == 0 {
            exchanges.insert(1, vec![query("BEGIN")]);
            exchanges.push(vec![query("COMMIT")]);
        }
        exchanges.extend(["TABLE stock ORDER BY id", "TABLE product ORDER BY id"].map(|sql| vec![query(sql)]));
        let mut transcripts = [Vec::new(), Vec::new()];
        for (transcript, wire) in transcripts.iter_mut().zip([&mut ours, &mut reference]) {
            exchange(wire, &exchanges[0]).await;
            for messages in &exchanges[1..] {
                transcript.extend(exchange(wire, messages).await);
            }
        }
        assert_eq!(transcripts[0], transcripts[1], "case {position}: {sql}");
    }

    let policies = "CREATE ROLE clerk; GRANT ALL ON stock TO clerk; ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON stock USING (id <> 30) WITH CHECK (amount < 50); SET ROLE clerk";
    let mut exchanges = vec![vec![query(policies)]];
    for (sql, rows) in [
        (insert.to_owned(), rows(20, |n| [100 + n, n])),
        (insert.to_owned(), rows(20, |n| [200 + n, 40 + n])),
        (upsert("amount = $2"), rows(20, |n| [n, 1])),
        (upsert("amount = $2"), rows(20, |n| [20 + n, 1])),
    ] {
        exchanges.extend([[batch(&sql, &rows, false), vec![SYNC]].concat(), vec![query("TABLE stock ORDER BY id")]]);
    }
    tokio::join!(ours.query(TABLES), reference.query(TABLES));
    for messages in &exchanges {
        assert_eq!(exchange(&mut ours, messages).await, exchange(&mut reference, messages).await);
    }
    cluster.assert_nothing_panicked();
}

/// Each has the parameters key, value and version.
const KEYED_WRITES: &[&str] = &[
    "UPDATE t SET v = $2, version = $3 WHERE id = $1",
    "UPDATE t SET v = v + $2, note = note || $3 WHERE $1 = id",
    "UPDATE t SET v = $2, version = $3, id = $1, label = label WHERE id = $1 AND version < $3",
    "UPDATE t SET v = 100 / (v - $2) + (v % 30)::int2 * $3 * $3 * $2 WHERE id = $1",
    "UPDATE t SET part = $2 % 11, version = $3 WHERE id = $1",
    "UPDATE t SET id = $2, version = $3 WHERE id = $1",
    "UPDATE t SET label = 'l' || $2, version = $3 WHERE id = $1",
    "UPDATE t SET v = v + $2 WHERE part = $1 AND version <> $3",
    "UPDATE t SET version = $3, note = $2::text WHERE lower(label) = 'l' || $1",
    "UPDATE t SET version = version + $3 + $2 WHERE amount = $1 / 2.0",
    "UPDATE t SET v = $2 + $3 WHERE id > $1",
    "DELETE FROM t WHERE id = $1 AND $2 + $3 IS NOT NULL",
    "DELETE FROM t WHERE id = $1 AND (version < $3 OR v = $2)",
    "DELETE FROM t WHERE part = $1 AND v + 20 > $2 + $3",
    "INSERT INTO t (id, v, version) VALUES ($1, $2, $3) ON CONFLICT (id) DO UPDATE SET v = excluded.v, version = $3",
    "INSERT INTO t (id, v, version) VALUES ($1, $2, $3) ON CONFLICT (id) DO UPDATE SET v = t.v + $2, version = $3
     WHERE t.version < excluded.version",
    "INSERT INTO t (id, part, label, version) VALUES ($1, $2 % 11, 'n' || $1, $3) ON CONFLICT (id) DO UPDATE SET part = excluded.part",
    "MERGE INTO t USING (VALUES ($1, $2, $3)) s (id, v, version) ON t.id = s.id
     WHEN MATCHED THEN UPDATE SET v = t.v + s.v, version = s.version WHEN NOT MATCHED THEN INSERT (id, v) VALUES (s.id, s.v)",
    "MERGE INTO t USING (SELECT $1::int AS id, $2 AS v, $3 AS version) s ON t.id = s.id
     WHEN MATCHED AND s.version % 3 = 0 THEN DELETE WHEN MATCHED AND s.version > t.version THEN UPDATE SET version = s.version
     WHEN MATCHED THEN UPDATE SET note = note || s.v WHEN NOT MATCHED AND s.version % 4 = 0 THEN DO NOTHING
     WHEN NOT MATCHED THEN INSERT (id, v, part) VALUES (s.id, s.v, s.v % 11)",
    "MERGE INTO t USING (SELECT $1 AS id) s ON t.id = s.id AND t.version < $3
     WHEN MATCHED THEN UPDATE SET version = $3 WHEN NOT MATCHED THEN INSERT (id, v) VALUES (s.id, $2)",
    "MERGE INTO t USING (SELECT $1 AS id) s ON t.id = s.id
     WHEN MATCHED AND v > $3 THEN DELETE WHEN NOT MATCHED THEN INSERT (id, v) VALUES ($2, $2)",
];

/// What follows the columns of `t`, and then what only Ledgerline is told, and then further definitions.
const KEYED_TABLES: &[[&str; 3]] = &[
    [", PRIMARY KEY (id))", "", ""],
    [", PRIMARY KEY (id))", "DISTRIBUTED REPLICATED", ""],
    [", UNIQUE (id), UNIQUE (label))", "DISTRIBUTED RANDOMLY", ""],
    [")", "DISTRIBUTED BY (v)", "INSERT INTO t (id, v) VALUES (3, 1), (3, 2), (NULL, 3)"],
    [")", "DISTRIBUTED REPLICATED", "INSERT INTO t (id, v) VALUES (3, 1), (3, 1)"],
    [", UNIQUE NULLS NOT DISTINCT (id), CHECK (v <> 39), FOREIGN KEY (part) REFERENCES parts)", "", ""],
    [
        ") PARTITION BY RANGE (part)",
        "",
        "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (5); CREATE TABLE high PARTITION OF t FOR VALUES FROM (5) TO (10)",
    ],
    [
        ", PRIMARY KEY (id))",
        "",
        "CREATE TABLE child (a int REFERENCES t ON DELETE CASCADE, b int REFERENCES t ON DELETE CASCADE)",
    ],
    [", PRIMARY KEY (id))", "", "CREATE TABLE child (a int REFERENCES t ON DELETE CASCADE, b int REFERENCES t)"],
    [
        ", PRIMARY KEY (id))",
        "",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (v % 7 <> 6) WITH CHECK (v <> 38)",
    ],
    [", g bigint GENERATED ALWAYS AS (v * 2 + version) STORED NOT NULL CHECK (g <> 61), PRIMARY KEY (id))", "", ""],
    [", g int GENERATED ALWAYS AS (v / 30 + 9000 * id) STORED UNIQUE, PRIMARY KEY (id))", "", ""],
    [", PRIMARY KEY (id))", "", "CREATE UNIQUE INDEX ON t (part) WHERE v < 10"],
    [", PRIMARY KEY (id))", "", "CREATE UNIQUE INDEX ON t (note) WHERE version = 3 AND id < 9 OR version > 17"],
];

/// As psycopg sends it: a number has the smallest type that holds it, or now and then another.
fn random_batch(sql: &str, dice: &mut StdRng) -> Vec<Message> {
    let keys = *[3, 30, 60].choose(dice).expect("a choice");
    let mut distinct = Vec::from_iter(0..60);
    distinct.shuffle(dice);
    let may_repeat = dice.random_bool(0.7);
    let mixes_types = dice.random_bool(0.4);
    let mut messages = Vec::new();
    for key in distinct.into_iter().take(dice.random_range(2..24)) {
        let values = [if may_repeat { key % keys } else { key }, dice.random_range(0..40), dice.random_range(0..20)];
        let oids = [0; 3].map(|_| if mixes_types { *[21, 23, 20].choose(dice).expect("a choice") } else { 23 });
        let mut body = b"\0\0\0\0\0\x03".to_vec();
        for value in values.map(|value: i32| value.to_string()) {
            match dice.random_bool(0.01) {
                true => body.extend((-1_i32).to_be_bytes()),
                false => body.extend([&(value.len() as u32).to_be_bytes(), value.as_bytes()].concat()),
            }
        }
        body.extend([0, 0]);
        messages.extend([parse("", sql, &oids), ('B', body), execute("", 0)]);
    }
    messages.push(SYNC);
    messages
}

/// `FEED_SEED` and `FEED_ROUNDS` give other batches, and more.
#[tokio::test]
async fn random_batches_of_keyed_writes_have_postgresqls_counts_errors_and_rows() {
    let number = |name, default| std::env::var(name).map_or(default, |value| value.parse().expect("a number"));
    let mut dice = StdRng::seed_from_u64(number("FEED_SEED", 1));
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (mut ours, mut reference) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(postgres.port(), ""));
    let once =
        "CREATE ROLE clerk; CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts SELECT generate_series(0, 9)";
    tokio::join!(ours.query(once), reference.query(once));
    let mut statements = 0;
    for [constraints, distribution, more] in KEYED_TABLES.iter().cycle().take(number("FEED_ROUNDS", 14) as usize) {
        let child = "INSERT INTO child SELECT n, (n + 1) % 30 FROM generate_series(0, 29, 4) n";
        for (wire, distribution) in [(&mut ours, *distribution), (&mut reference, "")] {
            let definitions = format!(
                "RESET ROLE; DROP TABLE IF EXISTS t, child;
                 CREATE TABLE t (id int, v int DEFAULT 0, version bigint NOT NULL DEFAULT 0, part int DEFAULT 1, label text,
                     note varchar(12) DEFAULT '', amount numeric {constraints} {distribution}; {more};
                 INSERT INTO t SELECT n, n, n % 9, n % 10, 'l' || n, '', n * 0.5 FROM generate_series(0, 29) n;
                 {}; GRANT ALL ON t TO clerk; SET ROLE clerk",
                if more.contains("child") { format!("{child}; GRANT ALL ON child TO clerk") } else { String::new() }
            );
            let replies = wire.query(&definitions).await;
            assert!(!replies.iter().any(|reply| matches!(reply, Reply::Error { .. })), "{replies:?}");
        }
        for sql in KEYED_WRITES.choose_multiple(&mut dice, 9) {
            // PostgreSQL finds that no key suits ON CONFLICT when it binds, and Ledgerline when it parses.
            if sql.starts_with("INSERT") && !constraints.contains("(id)") {
                continue;
            }
            let batch = random_batch(sql, &mut dice);
            let contents = if more.contains("child") { "TABLE child ORDER BY 1" } else { "SELECT" };
            let contents = format!("TABLE t ORDER BY 1, 2, 3, 4, 5, 6; {contents}");
            for messages in [vec![query("BEGIN")], batch.clone(), vec![query(&contents)], vec![query("ROLLBACK")]] {
                let (found, expected) =
                    tokio::join!(exchange(&mut ours, &messages), exchange(&mut reference, &messages));
                statements += found.iter().filter(|reply| matches!(reply, Reply::Complete(_))).count();
                let sent =
                    Vec::from_iter(batch.iter().map(|(_, body)| body.escape_ascii().to_string().replace(sql, "")));
                assert_eq!(found, expected, "{sql}\nt{constraints} {distribution}; {more}\n{sent:?}");
            }
        }
    }
    assert!(statements > 500, "{statements}");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_batch_of_keyed_writes_is_run_as_few_statements_though_its_keys_repeat() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    wire.query("CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts SELECT generate_series(0, 399)").await;
    let merge = "MERGE INTO t USING (VALUES ($1, $2)) s (id, n) ON t.id = s.id WHEN MATCHED AND s.n % 5 = 0 THEN DELETE \
        WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n)";
    let keyed = "(id int PRIMARY KEY, n int REFERENCES parts)";
    let generated = "(id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) STORED)";
    let checked = "(id int PRIMARY KEY, n int CHECK (is_small(n)), half int GENERATED ALWAYS AS (half_of(n)) STORED)";
    wire.query(
        "CREATE FUNCTION is_small(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n < 999; END';
         CREATE FUNCTION half_of(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n / 2'",
    )
    .await;
    let partial = "(id int PRIMARY KEY, n int, code int); CREATE UNIQUE INDEX ON t (code) WHERE n < 10";
    for (table, sql) in [
        (keyed, "UPDATE t SET n = (n + $2) % 400 WHERE id = $1"),
        ("(id int, n int)", "UPDATE t SET n = $2 WHERE id = $1 AND n < $2"),
        ("(id int PRIMARY KEY, n int) DISTRIBUTED REPLICATED", "UPDATE t SET n = n + $2 WHERE id = $1"),
        (keyed, "DELETE FROM t WHERE id = $1 AND n < $2"),
        (keyed, "INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = $2 WHERE t.n < excluded.n"),
        (keyed, merge),
        (generated, "UPDATE t SET n = twice % 7 + $2 WHERE id = $1"),
        (generated, "INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = excluded.twice"),
        (checked, "UPDATE t SET n = $2 WHERE id = $1"),
        (checked, merge),
        (partial, "UPDATE t SET n = 10 + $2 WHERE id = $1"),
        (partial, "INSERT INTO t VALUES ($1, -1 - $2) ON CONFLICT (id) DO UPDATE SET n = excluded.n"),
    ] {
        for keys in [400, 7] {
            let sql = &sql.replace("$2", &format!("($2 + 0 * {keys})"));
            wire.query(&format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t {table}; INSERT INTO t SELECT 2 * id, 9 FROM parts"
            ))
            .await;
            let replies =
                exchange(&mut wire, &[batch(sql, &rows(400, |n| [n % keys, n]), false), vec![SYNC]].concat()).await;
            assert_eq!(replies.iter().filter(|reply| matches!(reply, Reply::Complete(_))).count(), 400, "{replies:?}");
            let runs =
                format!("SELECT count(*) BETWEEN 1 AND 99, count(*) FROM gp_query_history WHERE query = '{sql}'");
            let replies = wire.query(&runs).await;
            assert!(matches!(&replies[1], Reply::Row(row) if row[0].as_deref() == Some(b"t")), "{sql}: {replies:?}");
        }
    }
}

#[tokio::test]
async fn each_statement_of_a_batch_meets_the_generated_values_and_partial_keys_of_its_moment() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (mut ours, mut reference) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(postgres.port(), ""));
    let function =
        "CREATE FUNCTION is_lucky(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n <> 26; END'";
    tokio::join!(ours.query(function), reference.query(function));
    // Only row 1 is in the partial key, which has room for one.
    let table = "DROP TABLE IF EXISTS t;
        CREATE TABLE t (id int PRIMARY KEY, n int, code int DEFAULT 0, rate int GENERATED ALWAYS AS (99 / (n - 14)) STORED,
            twice int GENERATED ALWAYS AS (2 * n) STORED CHECK (is_lucky(twice)));
        CREATE UNIQUE INDEX ON t (code) WHERE twice < 0;
        INSERT INTO t (id, n) VALUES (1, -1), (2, 2), (3, NULL)";
    let statements = [
        "UPDATE t SET n = $2 WHERE id = $1",
        "UPDATE t SET n = twice + $2 WHERE id = $1 AND twice < 12",
        "INSERT INTO t (id, n) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "MERGE INTO t USING (VALUES ($1, $2)) s (id, n) ON t.id = s.id
         WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT (id, n) VALUES (s.id, s.n)",
        "MERGE INTO t USING (VALUES ($1, $2)) s (id, n) ON t.id = s.id
         WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, n) VALUES (s.id, s.n)",
    ];
    let batches: [&[[i32; 2]]; 11] = [
        &[[1, 5], [2, -9]],
        &[[2, -9], [1, 5]],
        &[[3, -9], [1, 5]],
        &[[1, 5], [4, -9]],
        &[[4, -9], [1, 5]],
        &[[2, -9], [2, 20]],
        &[[4, -9], [4, 20]],
        &[[2, 13], [2, 1]],
        &[[2, 14], [2, 1]],
        &[[4, 14], [4, 1]],
        &[[2, 1], [1, -3], [2, 1], [2, 1], [4, 3], [4, 1]],
    ];
    for (sql, values) in itertools::iproduct!(statements, batches) {
        let writes = [batch(sql, &rows(values.len() as i32, |n| values[n as usize]), false), vec![SYNC]].concat();
        tokio::join!(ours.query(table), reference.query(table));
        for messages in [writes, vec![query("TABLE t ORDER BY id")]] {
            let (found, expected) = tokio::join!(exchange(&mut ours, &messages), exchange(&mut reference, &messages));
            assert_eq!(found, expected, "{sql} with {values:?}");
        }
    }
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_kept_plan_follows_its_values_settings_definitions_rights_and_the_clock() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (mut ours, mut reference) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(postgres.port(), ""));
    let table = "SET timezone = 'UTC'; CREATE TABLE t (id int PRIMARY KEY, n int, day text, at timestamptz);
        INSERT INTO t SELECT generate_series(0, 400, 2), 0; CREATE ROLE clerk; GRANT ALL ON t TO clerk";
    tokio::join!(ours.query(table), reference.query(table));
    let statements = [
        "UPDATE t SET n = n + $2, day = timestamptz '2027-01-01 20:00+00'::date::text WHERE id = $1",
        "UPDATE t SET n = $2, at = now() WHERE id = $1",
        "MERGE INTO t USING (VALUES ($1, $2)) s (id, n) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = t.n + s.n \
         WHEN NOT MATCHED THEN INSERT (id, n) VALUES (s.id, s.n)",
    ];
    let changes = [
        ["SET timezone = 'Asia/Tokyo'"; 2],
        ["ALTER TABLE t SET DISTRIBUTED BY (n)", "SELECT"],
        ["ALTER TABLE t ADD extra int DEFAULT 7, ALTER n TYPE bigint"; 2],
        ["ALTER TABLE t ADD CHECK (n < 5000 OR id <> 4) NOT VALID; UPDATE t SET n = 4999 WHERE id = 4"; 2],
        ["ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id <> 4); SET ROLE clerk"; 2],
        ["RESET ROLE; REVOKE UPDATE ON t FROM clerk; SET ROLE clerk"; 2],
    ];
    let contents = "SELECT id, n, day, dense_rank() OVER (ORDER BY at) FROM t ORDER BY id";
    for (round, [own, theirs]) in (0..).zip([["SELECT"; 2]; 2].into_iter().chain(changes)) {
        for (wire, change) in [(&mut ours, own), (&mut reference, theirs)] {
            let replies = wire.query(change).await;
            assert!(!replies.iter().any(|reply| matches!(reply, Reply::Error { .. })), "{replies:?}");
        }
        for sql in statements {
            let rows = rows(20 + round, |n| [4 + n % 18 * (round + 1), n + 1]);
            for messages in [[batch(sql, &rows, false), vec![SYNC]].concat(), vec![query(contents)]] {
                let (found, expected) =
                    tokio::join!(exchange(&mut ours, &messages), exchange(&mut reference, &messages));
                let without_descriptions = |mut replies: Vec<Reply>| {
                    replies.retain(|it| matches!(it, Reply::Row(_) | Reply::Complete(_) | Reply::Error { .. }));
                    replies
                };
                assert_eq!(without_descriptions(found), without_descriptions(expected), "{sql}, after {own}");
            }
        }
    }

    // A slow machine may cut a batch anywhere, but not each of these in a new way.
    ours.query("RESET ROLE").await;
    for _ in 0..12 {
        exchange(
            &mut ours,
            &[batch("DELETE FROM t WHERE id = $1 AND n < $2", &rows(6, |n| [n, 0]), false), vec![SYNC]].concat(),
        )
        .await;
    }
    let replies = ours.query("SELECT count(*) > 0 FROM gp_query_history WHERE plan LIKE 'Reused: the plan%'").await;
    assert!(replies.contains(&Reply::Row(vec![Some(b"t".to_vec())])), "{replies:?}");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_batch_locks_only_the_partitions_and_rows_that_its_statements_would() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (mut wire, other) = tokio::join!(Wire::connect(cluster.port(), ""), cluster.connect());
    let tables = "CREATE TABLE t (id int, part int, n int) DISTRIBUTED BY (part) PARTITION BY LIST (part);
        CREATE TABLE busy PARTITION OF t FOR VALUES IN (0); CREATE TABLE fed PARTITION OF t FOR VALUES IN (1);
        INSERT INTO t SELECT id, part, 0 FROM generate_series(0, 1500) id, generate_series(0, 1) part";
    other.run(tables).await;
    other.run("BEGIN; UPDATE busy SET n = 1; UPDATE fed SET n = 1 WHERE id = 1500").await;
    wire.query("SET lock_timeout = '20s'").await;
    for (sql, count, keys, tag) in [
        ("UPDATE t SET n = n + 1 WHERE id = $1 AND part = $2", 1500, 1500, "UPDATE 1"),
        ("UPDATE t SET n = n + 1 WHERE id = $1 AND part = $2", 30, 3, "UPDATE 1"),
        ("DELETE FROM t WHERE id / 7 = $1 AND part = $2", 10, 10, "DELETE 7"),
    ] {
        let replies =
            exchange(&mut wire, &[batch(sql, &rows(count, |n| [n % keys, 1]), false), vec![SYNC]].concat()).await;
        let done = replies.iter().filter(|reply| matches!(reply, Reply::Complete(it) if it == tag));
        assert_eq!(done.count(), count as usize, "{sql}: {:?}", replies.last_chunk::<2>());
    }
    other.run("COMMIT").await;
    assert_eq!(other.value("SELECT count(*), sum(n) FROM fed").await, "1431|1431");
}

#[tokio::test]
async fn a_batch_is_run_as_few_statements_unless_that_is_switched_off() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    wire.query("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    for (switch, count, test) in [("on", 400, "BETWEEN 1 AND 99"), ("off", 10, "= 10")] {
        let upsert =
            &format!("INSERT INTO t AS batching_{switch} VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = $2");
        wire.query(&format!("TRUNCATE t; SET ledgerline.batch_inserts = {switch}")).await;
        exchange(&mut wire, &[batch(upsert, &rows(count, |n| [n, n]), true), vec![SYNC]].concat()).await;
        let statements = format!("(SELECT count(*) FROM gp_query_history WHERE query = '{upsert}')");
        let replies = wire.query(&format!("SELECT count(*) = {count} AND {statements} {test} FROM t")).await;
        assert!(replies.contains(&Reply::Row(vec![Some(b"t".to_vec())])), "{switch}: {replies:?}");
    }
}

#[tokio::test]
async fn a_timeout_limits_each_statement_of_a_batch_and_not_their_sum() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (mut wire, mut holder) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(cluster.port(), ""));
    wire.query("CREATE TABLE t (id int PRIMARY KEY, n int); SET statement_timeout = '5s'").await;
    let slow = "INSERT INTO t VALUES ($1, $2 + length(pg_sleep(0.5)::text))";
    let messages = [batch(slow, &rows(11, |n| [n, n]), false), vec![SYNC]].concat();
    let stored =
        |replies: &[Reply]| replies.iter().filter(|it| **it == Reply::Complete("INSERT 0 1".to_owned())).count();

    holder.query("BEGIN; LOCK TABLE t").await;
    let replies = exchange(&mut wire, &messages).await;
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Error { code, .. } if code == "57014")), "{replies:?}");
    assert_eq!(stored(&replies), 0);

    holder.query("COMMIT").await;
    let replies = exchange(&mut wire, &messages).await;
    assert_eq!(stored(&replies), 11, "{replies:?}");
}
