//! Batches of INSERTs that are sent without waiting for their answers. Each statement must get what it gets from PostgreSQL.

use testbed::{Cluster, Postgres, Reply, Wire};

use crate::LEDGERLINE;
use crate::protocol::{Message, SYNC, bind, describe, execute, parse, query};

const TABLES: &str = "DROP TABLE IF EXISTS stock, product CASCADE; DROP SEQUENCE IF EXISTS ticket; CREATE SEQUENCE ticket;
    CREATE TABLE product (id int PRIMARY KEY, parent int REFERENCES product);
    INSERT INTO product SELECT generate_series(0, 89);
    CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount <> 777), label text UNIQUE, product int REFERENCES product);
    INSERT INTO stock SELECT n, n, 'l' || n FROM generate_series(0, 60, 3) n";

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
