//! Writers that race for keys and call `nextval`, while their hosts die.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use futures::future::join_all;
use testbed::{Cluster, Role, Session, eventually, sqlstate};
use tokio::time::sleep;

use crate::LEDGERLINE;

const WRITERS: usize = 4;
const KEYS_A_STATEMENT: u64 = 50;

/// What the clients have been told.
#[derive(Default)]
struct Record {
    /// Every value of the sequence that any client has seen, even in a transaction that then failed.
    drawn: RefCell<HashSet<String>>,
    /// The key and the serial number of each row whose commit was confirmed.
    committed: RefCell<BTreeSet<String>>,
    /// All writers go for the same keys, until one of them knows that those are taken.
    round: Cell<u64>,
    is_over: Cell<bool>,
}

async fn write(session: &Session, writer: usize, record: &Record) -> Result<(), tokio_postgres::Error> {
    let round = record.round.get();
    let keys = format!("generate_series({}, {})", round * KEYS_A_STATEMENT + 1, (round + 1) * KEYS_A_STATEMENT);
    let clause = if writer == 0 { "ON CONFLICT DO NOTHING" } else { "" };
    let is_explicit = writer % 2 == 1;
    if is_explicit {
        session.try_rows("BEGIN").await?;
    }
    let rows = session.try_rows(&format!("INSERT INTO t (key) SELECT {keys} {clause} RETURNING key, serial")).await?;
    for row in &rows {
        let serial = row.split('|').nth(1).unwrap();
        assert!(record.drawn.borrow_mut().insert(serial.to_owned()), "{serial} was given out twice");
    }
    if is_explicit {
        session.try_rows("COMMIT").await?;
    }
    record.committed.borrow_mut().extend(rows);
    record.round.set(record.round.get().max(round + 1));
    Ok(())
}

#[tokio::test]
async fn no_key_and_no_value_of_a_sequence_comes_twice_when_hosts_die() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    cluster.connect().await.run("CREATE TABLE t (serial bigserial, key int PRIMARY KEY)").await;
    let record = Record::default();
    let writer = async |writer| {
        while !record.is_over.get() {
            let Ok(session) = Session::open(&cluster.dsn()).await else {
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            while !record.is_over.get() {
                let Err(error) = write(&session, writer, &record).await else { continue };
                let expected = ["23505", "40001", "08007", "57P01", "57P03"];
                assert!(sqlstate(&error).is_none_or(|state| expected.contains(&state)), "{error:?}");
                if session.try_rows("ROLLBACK").await.is_err() {
                    break;
                }
            }
        }
    };
    let await_progress = async || {
        let before = record.round.get();
        eventually("the writers go on", async || (record.round.get() > before + 10).then_some(())).await;
    };
    let faults = async {
        for role in [Role::Coordinator, Role::Standby, Role::Coordinator] {
            await_progress().await;
            let status = cluster.await_health().await;
            status.on_host(&status.one(role).host).kill();
            await_progress().await;
            cluster.up().await;
        }
        record.is_over.set(true);
    };
    tokio::join!(join_all((0..WRITERS).map(writer)), faults);

    cluster.await_health().await;
    cluster.down().await;
    cluster.up().await;
    let session = cluster.connect().await;
    let stored: BTreeSet<_> = session.rows("SELECT key, serial FROM t").await.into_iter().collect();
    assert!(record.committed.borrow().is_subset(&stored), "a confirmed row was lost");
    let counts = session.value("SELECT count(*), count(DISTINCT key), count(DISTINCT serial), max(key) FROM t").await;
    assert_eq!(counts, vec![stored.len().to_string(); 4].join("|"));
    let next: u64 = session.value("SELECT nextval('t_serial_seq')").await.parse().unwrap();
    assert!(record.drawn.borrow().iter().all(|value| value.parse::<u64>().unwrap() < next));
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_hint_determines_a_column_only_where_the_rows_bear_it_out() {
    let (_cluster, session, _folder) = crate::loading::cluster_with_folder(3, 1).await;
    session.run("CREATE TABLE hinted (id int PRIMARY KEY NOT ENFORCED, v int) DISTRIBUTED RANDOMLY").await;
    session.run("INSERT INTO hinted VALUES (1, 1), (1, 2), (2, 1), (2, NULL), (3, 5), (3, 5)").await;
    for id in [1, 2] {
        assert!(session.error(&format!("SELECT v FROM hinted WHERE id = {id} GROUP BY id")).await.starts_with("42803"));
    }
    assert_eq!(session.rows("SELECT v FROM hinted WHERE id = 3 GROUP BY id").await, ["5"]);
    assert_eq!(session.rows("SELECT sum(v) FROM hinted GROUP BY id ORDER BY id").await, ["3", "1", "10"]);
}
