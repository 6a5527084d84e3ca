//! The wire protocol, message by message: the same bytes go to Ledgerline and to PostgreSQL.

use std::time::Duration;

use testbed::{Cluster, Postgres, Reply, Wire, difference};

use crate::LEDGERLINE;

pub type Message = (char, Vec<u8>);

pub fn query(sql: &str) -> Message {
    ('Q', format!("{sql}\0").into())
}

pub fn parse(name: &str, sql: &str, oids: &[u32]) -> Message {
    let oids = (oids.len() as u16).to_be_bytes().into_iter().chain(oids.iter().flat_map(|oid| oid.to_be_bytes()));
    ('P', format!("{name}\0{sql}\0").bytes().chain(oids).collect())
}

/// `format` is that of every parameter and every result column.
pub fn bind(portal: &str, statement: &str, format: u8, parameters: &[&[u8]]) -> Message {
    let mut body = format!("{portal}\0{statement}\0").into_bytes();
    body.extend([0, 1, 0, format, 0, parameters.len() as u8]);
    parameters.iter().for_each(|value| body.extend([&(value.len() as u32).to_be_bytes(), *value].concat()));
    body.extend([0, 1, 0, format]);
    ('B', body)
}

pub fn describe(kind: char, name: &str) -> Message {
    ('D', format!("{kind}{name}\0").into())
}

pub fn execute(portal: &str, rows: u32) -> Message {
    ('E', format!("{portal}\0").bytes().chain(rows.to_be_bytes()).collect())
}

fn data(bytes: &str) -> Message {
    ('d', bytes.into())
}

pub const SYNC: Message = ('S', Vec::new());
const COPY_DONE: Message = ('c', Vec::new());

#[tokio::test]
async fn every_exchange_goes_as_it_does_with_postgresql() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (mut ours, mut reference) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(postgres.port(), ""));
    let every_type = "SELECT true, 1::int2, 2, 3::int8, 1.5::real, 2.5::float8, -12345.6700, 0.00001::numeric, 'é', \
        'a'::char(3), 'b'::varchar(3), DATE '1999-12-31', TIME '01:02:03.5', TIMESTAMP '2025-01-01 10:00', \
        TIMESTAMPTZ '2025-01-01 10:00+02', INTERVAL '1 month 2 days 3 seconds', '\\x00ff'::bytea, \
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid, NULL::integer";
    let exchanges = [
        vec![query("")],
        vec![query(
            "CREATE TABLE t (n integer, s text); INSERT INTO t SELECT i, 'x' || i FROM generate_series(1, 5) i",
        )],
        vec![parse("", "", &[]), bind("", "", 0, &[]), describe('P', ""), execute("", 0), SYNC],
        // Parameters' types are inferred, and values go either way in text and in binary.
        vec![parse("find", "SELECT s, n + $2 FROM t WHERE n = $1", &[0, 20]), describe('S', "find"), SYNC],
        vec![bind("", "find", 0, &[b"2", b"40"]), describe('P', ""), execute("", 0), SYNC],
        vec![bind("", "find", 1, &[&3i32.to_be_bytes(), &7i64.to_be_bytes()]), execute("", 0), SYNC],
        vec![parse("", every_type, &[]), bind("", "", 1, &[]), describe('P', ""), execute("", 0), SYNC],
        vec![parse("", every_type, &[]), bind("", "", 0, &[]), describe('P', ""), execute("", 0), SYNC],
        // Mistakes.
        vec![parse("find", "SELECT 1", &[]), SYNC],
        vec![bind("", "find", 0, &[b"2"]), execute("", 0), SYNC],
        vec![bind("", "find", 0, &[b"two", b"1"]), execute("", 0), SYNC],
        vec![parse("", "SELECT 1; SELECT 2", &[]), SYNC],
        vec![('Q', b"SELECT '\xff'\0".to_vec())],
        vec![('C', b"Sfind\0".to_vec()), SYNC],
        vec![bind("", "find", 0, &[]), SYNC],
        // An error skips to the Sync, and rolls back everything since the last one.
        vec![parse("add", "INSERT INTO t VALUES (10 / $1)", &[]), SYNC],
        [&b"1"[..], b"0", b"2"].iter().flat_map(|n| [bind("", "add", 0, &[n]), execute("", 0)]).chain([SYNC]).collect(),
        vec![query("SELECT count(*) FROM t")],
        // A portal is suspended and resumed, until its transaction ends.
        vec![query("BEGIN")],
        vec![parse("", "SELECT n FROM t ORDER BY n", &[]), bind("p", "", 0, &[]), execute("p", 2), SYNC],
        vec![execute("p", 3), execute("p", 3), SYNC],
        vec![query("COMMIT")],
        vec![execute("p", 1), SYNC],
        // Under a row limit, only the rows that are sent have their effects and their errors.
        vec![query("BEGIN; CREATE SEQUENCE mark")],
        vec![parse("", "SELECT setval('mark', i) FROM generate_series(1, 9) i", &[]), bind("p", "", 0, &[]), SYNC],
        vec![execute("p", 2), SYNC],
        vec![query("SELECT last_value FROM mark")],
        vec![parse("", "SELECT 6 / (3 - i) FROM generate_series(1, 9) i", &[]), bind("q", "", 0, &[]), SYNC],
        vec![execute("q", 2), execute("p", 3), SYNC],
        vec![query("SELECT last_value FROM mark")],
        vec![execute("q", 1), SYNC],
        vec![query("ROLLBACK")],
        // A portal that is older than a savepoint outlives it, and sees nothing that was written after its Bind.
        vec![query("BEGIN")],
        vec![parse("", "SELECT n FROM t ORDER BY n", &[]), bind("old", "", 0, &[]), SYNC],
        vec![query("SAVEPOINT a; DELETE FROM t WHERE n > 1")],
        vec![execute("old", 2), parse("", "TABLE t", &[]), bind("new", "", 0, &[]), SYNC],
        vec![query("ROLLBACK TO a")],
        vec![execute("old", 0), SYNC],
        vec![execute("new", 0), SYNC],
        vec![query("ROLLBACK")],
        // A portal has the search path and the rights of its Bind, and follows its transaction's change to a sequence.
        vec![query("BEGIN; CREATE SCHEMA other; CREATE TABLE other.t AS SELECT -1 AS n; CREATE ROLE nobody")],
        vec![parse("", "SELECT min(n), current_user = session_user FROM t", &[]), bind("p", "", 0, &[]), SYNC],
        vec![query("SET LOCAL search_path = other; SET LOCAL ROLE nobody")],
        vec![execute("p", 0), SYNC],
        vec![query("ROLLBACK; CREATE SEQUENCE drawn")],
        vec![query("BEGIN; SET LOCAL statement_timeout = '2min'")],
        vec![parse("", "SELECT nextval('drawn')", &[]), bind("p", "", 0, &[]), SYNC],
        vec![query("ALTER SEQUENCE drawn RESTART 100")],
        vec![execute("p", 0), SYNC],
        vec![query("SELECT nextval('drawn'); COMMIT")],
        // A prepared FETCH has the columns of whichever cursor has that name now.
        vec![query("BEGIN; DECLARE c CURSOR FOR SELECT 1 AS a")],
        vec![parse("next", "FETCH c", &[]), bind("", "next", 0, &[]), describe('P', ""), execute("", 0), SYNC],
        vec![query("CLOSE c; DECLARE c CURSOR FOR SELECT 'x' AS b, 2 AS c")],
        vec![bind("", "next", 0, &[]), describe('P', ""), execute("", 0), SYNC],
        vec![query("COMMIT")],
        // Portals and cursors are one thing.
        vec![query("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t ORDER BY n")],
        vec![describe('P', "c"), execute("c", 2), SYNC],
        vec![query("FETCH c")],
        vec![execute("c", 0), execute("c", 1), ('C', b"Pc\0".to_vec()), SYNC],
        vec![parse("all", "SELECT n FROM t ORDER BY n", &[]), bind("c", "all", 1, &[]), execute("c", 1), SYNC],
        vec![query("MOVE c; FETCH c")],
        vec![execute("c", 1), SYNC],
        vec![bind("", "next", 0, &[]), describe('P', ""), execute("", 0), execute("c", 0), SYNC],
        vec![query("CLOSE c")],
        vec![bind("c", "all", 0, &[]), bind("", "next", 0, &[]), describe('P', ""), execute("", 0), SYNC],
        vec![bind("d", "all", 0, &[]), bind("e", "all", 0, &[]), SYNC],
        vec![query("CLOSE e; DECLARE e CURSOR FOR SELECT 1; SAVEPOINT a; FETCH d")],
        vec![query("DECLARE d CURSOR FOR SELECT 1")],
        vec![execute("e", 1), SYNC],
        vec![query("ROLLBACK TO a; FETCH d")],
        vec![bind("e", "all", 0, &[]), SYNC],
        vec![query("ROLLBACK TO a; CLOSE ALL")],
        vec![execute("d", 1), SYNC],
        vec![query("ROLLBACK")],
        vec![query("BEGIN")],
        vec![bind("p", "all", 0, &[]), SYNC],
        vec![query("ROLLBACK; BEGIN; FETCH p")],
        vec![query("ROLLBACK")],
        // A function sees them too, begun or not.
        vec![query("BEGIN")],
        vec![bind("new", "all", 0, &[]), bind("begun", "all", 0, &[]), execute("begun", 1), SYNC],
        vec![query(
            "CREATE FUNCTION next_of(name text) RETURNS int LANGUAGE plpgsql SECURITY DEFINER
                AS $$ DECLARE n int; BEGIN EXECUTE 'FETCH ' || name INTO n; RETURN n; END $$;
            INSERT INTO t VALUES (-1, 'unseen'); SELECT next_of('new'); SELECT next_of('begun')",
        )],
        vec![execute("new", 1), execute("begun", 1), SYNC],
        vec![query("DO $$ BEGIN EXECUTE 'MOVE new'; RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN END $$")],
        vec![bind("idle", "all", 0, &[]), execute("new", 1), SYNC],
        vec![query("SAVEPOINT a; DO $$ BEGIN EXECUTE 'DECLARE idle CURSOR FOR SELECT 1'; END $$")],
        vec![query("ROLLBACK TO a; DO $$ BEGIN EXECUTE 'CLOSE idle'; END $$")],
        vec![execute("idle", 1), SYNC],
        vec![query("ROLLBACK")],
        // A write has the search path of its Bind, and the rights of its Execute.
        vec![query("BEGIN; CREATE SCHEMA other; CREATE TABLE other.t (LIKE t); CREATE ROLE nobody")],
        vec![parse("", "INSERT INTO t VALUES (0)", &[]), bind("p", "", 0, &[]), bind("q", "", 0, &[]), SYNC],
        vec![query("SET LOCAL search_path = other")],
        vec![execute("p", 0), SYNC],
        vec![query("SELECT count(*) FROM other.t; SET LOCAL ROLE nobody")],
        vec![execute("q", 0), SYNC],
        vec![query("ROLLBACK")],
        // A failed transaction refuses to run a portal, and keeps it. One that has itself failed cannot go on.
        vec![query("BEGIN")],
        vec![bind("new", "all", 0, &[]), bind("begun", "all", 0, &[]), execute("begun", 1), SYNC],
        vec![parse("", "SELECT 1 / (n - n) FROM t", &[]), bind("failing", "", 0, &[]), SYNC],
        vec![query("SAVEPOINT a")],
        vec![execute("failing", 0), SYNC],
        vec![execute("new", 0), SYNC],
        vec![execute("begun", 0), SYNC],
        vec![query("ROLLBACK TO a")],
        vec![execute("new", 0), execute("begun", 0), SYNC],
        vec![execute("failing", 0), SYNC],
        vec![query("ROLLBACK")],
        // COPY's rows may be cut anywhere, and it is all or nothing.
        vec![query("COPY t FROM STDIN WITH (FORMAT csv)")],
        vec![data("6,\"a,\n"), data("b\"\n7"), data(",\n"), COPY_DONE],
        vec![query("COPY t FROM STDIN")],
        vec![data("8\tfine\n"), ('f', b"changed my mind\0".to_vec())],
        vec![query("COPY t FROM STDIN")],
        vec![data("8\tfine\nnine\tbad\n"), COPY_DONE],
        vec![parse("", "COPY t FROM STDIN", &[]), bind("", "", 0, &[]), execute("", 0), SYNC],
        vec![data("10\t\\N\n"), COPY_DONE, SYNC],
        vec![query("COPY (SELECT * FROM t ORDER BY n) TO STDOUT")],
    ];
    for exchange in exchanges {
        let mut replies = Vec::new();
        for wire in [&mut reference, &mut ours] {
            for (kind, body) in &exchange {
                wire.send(*kind, body).await;
            }
            replies.push(wire.until_ready().await);
        }
        let sent: Vec<_> = exchange.iter().map(|(kind, body)| format!("{kind} {}", body.escape_ascii())).collect();
        // Without a description to go by, values are compared byte for byte.
        let failed = replies[0].iter().any(|reply| matches!(reply, Reply::Error { .. }));
        let problem = if failed {
            difference("", &replies[0], &replies[1])
        } else {
            (replies[0] != replies[1]).then(|| format!("{replies:?}"))
        };
        assert!(problem.is_none(), "after {sent:#?}\n{}", problem.unwrap_or_default());
    }
    cluster.assert_nothing_panicked();
}

async fn bind_portal(wire: &mut Wire, name: &str, sql: &str) {
    for (kind, body) in [parse("", sql, &[]), bind(name, "", 0, &[]), SYNC] {
        wire.send(kind, &body).await;
    }
    let replies = wire.until_ready().await;
    assert!(!replies.iter().any(|reply| matches!(reply, Reply::Error { .. })), "{replies:?}");
}

#[tokio::test]
async fn a_portal_that_a_definer_begins_has_the_role_and_the_search_path_of_its_bind() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    wire.query(
        "CREATE ROLE ann; CREATE ROLE eve; CREATE SCHEMA eves; GRANT USAGE ON SCHEMA eves TO public;
        CREATE TABLE log (line text); GRANT ALL ON log TO ann;
        CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_user; END';
        CREATE FUNCTION eves.who() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN ''trap''; END';
        CREATE FUNCTION asks() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN who(); END';
        CREATE PROCEDURE tells(OUT name text) LANGUAGE plpgsql AS 'BEGIN name := who(); END';
        CREATE FUNCTION fetches() RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = eves, public
            AS $$ DECLARE s text; BEGIN EXECUTE 'FETCH p' INTO s; RETURN concat_ws(' ', s, current_user, who()); END $$;
        ALTER FUNCTION fetches OWNER TO eve",
    )
    .await;
    for sql in ["SELECT asks()", "INSERT INTO log VALUES (who()) RETURNING line", "CALL tells(NULL)"] {
        wire.query("BEGIN; SET LOCAL ROLE ann").await;
        bind_portal(&mut wire, "p", sql).await;
        let replies = wire.query("SELECT fetches(); ROLLBACK").await;
        assert!(replies.contains(&Reply::Row(vec![Some(b"ann eve trap".to_vec())])), "{sql}: {replies:?}");
    }
}

#[tokio::test]
async fn a_long_chain_of_portals_that_fetch_from_each_other_is_refused() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    wire.query("BEGIN").await;
    bind_portal(&mut wire, "p0", "SELECT 1").await;
    for link in 1..=3000 {
        bind_portal(&mut wire, &format!("p{link}"), &format!("FETCH p{}", link - 1)).await;
    }
    let replies = wire.query("SAVEPOINT a; FETCH p3000").await;
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Error { code, .. } if code == "54001")), "{replies:?}");
    let replies = wire.query("ROLLBACK TO a; FETCH p3").await;
    assert!(replies.contains(&Reply::Row(vec![Some(b"1".to_vec())])), "{replies:?}");
}

#[tokio::test]
async fn a_client_of_the_printed_jdbc_url_hears_heartbeats_while_its_statement_waits() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let url = cluster.config().jdbc_url();
    let mut client = Wire::connect(cluster.port(), &url.split_once("&options=").unwrap().1.replace("%3D", "=")).await;
    let holder = cluster.connect().await;
    holder.run("SELECT pg_advisory_lock(1)").await;
    client.send('Q', b"SELECT pg_advisory_lock(1)\0").await;
    let heard = tokio::time::timeout(Duration::from_secs(40), client.receive()).await;
    assert_eq!(heard, Ok(Some(('S', b"server_encoding\0UTF8\0".to_vec()))));
    drop(holder);
    assert!(client.until_ready().await.contains(&Reply::Complete("SELECT 1".to_owned())));
}

/// Before 0.7.19 it read that limit in seconds.
#[tokio::test]
async fn tokio_postgres_reads_the_printed_dsns_limits_on_silence_as_libpq_does() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let read: tokio_postgres::Config = cluster.config().dsn().parse().unwrap();
    assert_eq!(read.get_tcp_user_timeout(), Some(&Duration::from_secs(25)));
    assert_eq!((read.get_keepalives(), read.get_keepalives_idle()), (true, Duration::from_secs(10)));
}

#[tokio::test]
async fn a_client_that_vanishes_in_the_middle_of_a_copy_leaves_no_row_and_no_lock() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n integer)").await;
    let mut loader = Wire::connect(cluster.port(), "").await;
    loader.query("COPY t FROM STDIN").await;
    for _ in 0..20 {
        loader.send('d', "12345\n".repeat(100_000).as_bytes()).await;
    }
    drop(loader);
    // This lock waits for the COPY's.
    session.run("SET lock_timeout = '60s'; ALTER TABLE t RENAME TO u").await;
    assert_eq!(session.value("SELECT count(*) FROM u").await, "0");
}

#[tokio::test]
async fn a_session_that_idles_in_a_transaction_is_ended_as_postgresql_ends_it() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let transcript = async |port| {
        let mut replies = Wire::connect(port, "").await.query("CREATE TABLE t AS SELECT 0 AS n").await;
        for (opening, is_open) in [("BEGIN; UPDATE t SET n = 1", true), ("BEGIN; TABLE missing", true), ("", false)] {
            let mut wire = Wire::connect(port, "").await;
            replies.extend(wire.query("SET idle_in_transaction_session_timeout = '200ms'").await);
            // Neither a wait outside a transaction counts, nor a long statement inside one.
            tokio::time::sleep(Duration::from_millis(500)).await;
            replies.extend(wire.query("BEGIN; SELECT pg_sleep(0.5) IS NULL AS n; COMMIT").await);
            replies.extend(wire.query(opening).await);
            if is_open {
                replies.extend(wire.until_closed().await);
            } else {
                replies.extend(wire.query("UPDATE t SET n = n + 10 RETURNING n").await);
            }
        }
        replies
    };
    let ours = tokio::time::timeout(Duration::from_secs(120), transcript(cluster.port())).await.expect("an end");
    assert_eq!(ours, transcript(postgres.port()).await);
    assert_eq!(ours.iter().filter(|reply| matches!(reply, Reply::Error { code, .. } if code == "25P03")).count(), 2);
}

/// The answers are PostgreSQL's. It is no script, since there another session's DDL has PostgreSQL read the literals anew.
#[tokio::test]
async fn a_prepared_statement_keeps_the_dates_that_it_was_prepared_with() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let prepare = "CREATE TABLE t (id int, day date, at timestamptz) PARTITION BY RANGE (day);
        CREATE TABLE january PARTITION OF t FOR VALUES FROM ('2025-01-01') TO ('2025-02-01');
        CREATE TABLE february PARTITION OF t FOR VALUES FROM ('2025-02-01') TO ('2025-03-01');
        CREATE FUNCTION same(date) RETURNS date LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        PREPARE several AS INSERT INTO t VALUES (1, '01/02/2025', '2025-01-01 00:00'), (2, '02/01/2025', NULL);
        PREPARE selected AS INSERT INTO t SELECT 3, '01/02/2025', '2025-01-01 00:00';
        PREPARE changed AS UPDATE t SET at = '2025-06-01 12:00' WHERE day = '01/02/2025' AND id = 3;
        PREPARE listed AS SELECT count(*) FROM t WHERE day IN ('01/02/2025', '01/03/2025') AND day = ANY ('{01/02/2025}');
        PREPARE passed(date) AS SELECT same('01/02/2025'), '01/02/2025'::text::date, (SELECT date '01/02/2025'), $1;
        PREPARE clock AS SELECT timestamptz 'now' < now()";
    session.run(prepare).await;
    session.run("SET DateStyle = 'ISO, DMY'; SET TimeZone = 'Asia/Tokyo'").await;
    session.run("EXECUTE several; EXECUTE selected; EXECUTE changed").await;
    assert_eq!(
        session.rows("SELECT day, at FROM t WHERE id <> 2 ORDER BY id").await,
        ["2025-01-02|2025-01-01 09:00:00+09", "2025-01-02|2025-06-01 21:00:00+09"]
    );
    assert_eq!(session.value("EXECUTE listed").await, "2");
    assert_eq!(session.rows("EXECUTE passed('01/02/2025')").await, ["2025-01-02|2025-02-01|2025-01-02|2025-02-01"]);
    assert_eq!(session.value("EXECUTE clock").await, "t");
}
