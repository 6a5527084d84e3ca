//! SQLite's sqllogictest corpus, with its keys and indexes stripped.
//!
//! Every record goes to Ledgerline and to PostgreSQL. PostgreSQL is the judge, as strictly as in `scripts.rs`: names,
//! types and text. The answer that the corpus holds, which is SQLite's, decides only where PostgreSQL gives an error.

mod corpus;

use std::collections::BTreeMap;

use corpus::{Query, Record};
use futures::StreamExt;
use testbed::{Cluster, Postgres, Reply, Wire, difference};

use crate::LEDGERLINE;

/// For the whole corpus.
const CLUSTERS: usize = 4;
const FILES_AT_ONCE: usize = 12;
const EXAMPLES_FROM_A_FILE: usize = 3;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sample_of_the_corpus_gives_no_wrong_answer() {
    let mut files = corpus::file_names();
    // Files in one folder come from one generator. Those with large tables are mostly INSERTs.
    files.retain(|name| !name.contains("/1000") && !name.contains("delete/100"));
    files.dedup_by(|a, b| {
        a.matches('/').count() > 2 && a.rsplit_once('/').map(|it| it.0) == b.rsplit_once('/').map(|it| it.0)
    });
    run(files, 10).await.assert_is_good();
}

/// `FILES=text` picks those with that in their name.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "five million queries: cargo test --workspace --release --test sql whole_corpus -- --ignored --nocapture"]
async fn the_whole_corpus_gives_no_wrong_answer() {
    let wanted = std::env::var("FILES").unwrap_or_default();
    let files: Vec<_> = corpus::file_names().into_iter().filter(|name| name.contains(&wanted)).collect();
    let share = |first| run(files.iter().skip(first).step_by(CLUSTERS).cloned().collect(), 1);
    Tally::sum(futures::future::join_all((0..CLUSTERS).map(share)).await).assert_is_good();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    /// All three systems agree.
    Passed,
    DiffersFromSqliteAsPostgresDoes,
    /// PostgreSQL answers, and Ledgerline gives an error.
    Refused,
    RefusedByBoth,
    /// PostgreSQL gives an error, and Ledgerline gives SQLite's answer.
    AnsweredAsSqliteDoes,
    Wrong,
}

#[derive(Debug, Default)]
struct Tally(BTreeMap<Outcome, usize>);

impl Tally {
    fn add(&mut self, outcome: Outcome, count: usize) {
        *self.0.entry(outcome).or_default() += count;
    }

    fn sum(tallies: Vec<Tally>) -> Tally {
        let mut total = Tally::default();
        tallies.into_iter().flat_map(|tally| tally.0).for_each(|(outcome, count)| total.add(outcome, count));
        total
    }

    fn assert_is_good(&self) {
        println!("in all: {:?}", self.0);
        let answered = self.of(Outcome::Passed) + self.of(Outcome::DiffersFromSqliteAsPostgresDoes);
        assert_eq!(self.of(Outcome::Wrong), 0, "some answers are wrong");
        assert!(self.of(Outcome::Refused) * 19 < answered, "under 95% of what PostgreSQL answers is answered");
    }

    fn of(&self, outcome: Outcome) -> usize {
        self.0.get(&outcome).copied().unwrap_or(0)
    }
}

async fn run(files: Vec<String>, one_query_in: usize) -> Tally {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (before, ports) = (cluster.status().await, [cluster.port(), postgres.port()]);
    let start = |(number, name)| tokio::spawn(run_file(name, format!("file_{number}"), ports, one_query_in));
    let tallies = futures::stream::iter(files.into_iter().enumerate()).map(start).buffer_unordered(FILES_AT_ONCE);
    let total = Tally::sum(tallies.map(Result::unwrap).collect().await);
    cluster.assert_nothing_panicked();
    before.assert_within_memory_caps();
    total
}

async fn run_file(name: String, schema: String, ports: [u16; 2], one_query_in: usize) -> Tally {
    let options = format!("-c search_path={schema} -c statement_timeout=120s");
    let (mut ours, mut reference) = (Wire::connect(ports[0], &options).await, Wire::connect(ports[1], &options).await);
    let mut ask_both = async |sql: &str| tokio::join!(reference.query(sql), ours.query(sql));
    ask_both(&format!("CREATE SCHEMA {schema}")).await;
    let (file, mut tally, mut queries) = (corpus::read(&name), Tally::default(), 0);
    for record in corpus::records(&file) {
        match record {
            Record::Statement(sql) => {
                let (expected, got) = ask_both(&sql).await;
                // Both must now hold the same rows. If not, the queries that follow will say so.
                if fails(&expected) != fails(&got) {
                    println!("{name}: {sql}\n{}", difference("", &expected, &got).unwrap_or_default());
                }
            }
            Record::Query(query) => {
                queries += 1;
                if queries % one_query_in != 0 {
                    continue;
                }
                let (mut expected, mut got) = ask_both(&query.sql).await;
                let outcome = judge(&query, &mut expected, &mut got);
                tally.add(outcome, 1);
                if !matches!(outcome, Outcome::Passed | Outcome::RefusedByBoth)
                    && tally.of(outcome) <= EXAMPLES_FROM_A_FILE
                {
                    let difference = difference(&query.sql, &expected, &got).unwrap_or_default();
                    println!("{name}: {outcome:?}: {}\n{difference}", query.sql);
                }
            }
        }
    }
    ask_both(&format!("DROP SCHEMA {schema} CASCADE")).await;
    println!("{name}: {:?}", tally.0);
    tally
}

fn judge(query: &Query, expected: &mut [Reply], got: &mut [Reply]) -> Outcome {
    match (fails(expected), fails(got)) {
        (true, true) => Outcome::RefusedByBoth,
        (false, true) => Outcome::Refused,
        (true, false) if query.sqlite_gave(got) => Outcome::AnsweredAsSqliteDoes,
        (true, false) => Outcome::Wrong,
        (false, false) if !are_the_same(query, expected, got) => Outcome::Wrong,
        (false, false) if query.sqlite_gave(got) => Outcome::Passed,
        (false, false) => Outcome::DiffersFromSqliteAsPostgresDoes,
    }
}

fn are_the_same(query: &Query, expected: &mut [Reply], got: &mut [Reply]) -> bool {
    if !query.order_matters() {
        sort_rows(expected);
        sort_rows(got);
    }
    // Most are now identical, which is far quicker to see.
    expected == got || difference(if query.order_matters() { &query.sql } else { "" }, expected, got).is_none()
}

fn sort_rows(replies: &mut [Reply]) {
    if let [_columns, rows @ .., _complete, _ready] = replies {
        rows.sort_unstable();
    }
}

fn fails(replies: &[Reply]) -> bool {
    replies.iter().any(|reply| matches!(reply, Reply::Error { .. }))
}
