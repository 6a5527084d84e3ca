//! The end of a round: its schema is dumped and restored into a new cluster, with views of some of its queries.
//!
//! A second dump would not show rows that every dump loses, so each table and view is also read in both clusters.

use testbed::dumps::{Contents, Form};
use testbed::{Cluster, Reply, Wire, difference};

use crate::query::digest;
use crate::round::{HANG, TIMED_OUT, error, is_caused_by_data, must};
use crate::tables::Table;

/// A larger table is thinned before it is dumped as INSERTs, which are slow to restore.
const MAX_INSERTED_ROWS: f64 = 10_000.0;
/// What the [ordered](crate::ordered) statements have left.
const OTHER_READS: [&str; 3] = ["TABLE stored", "TABLE sorted", "SELECT nextval('calls'), nextval('serials')"];

/// Each shape of cluster gets each form in turn, and any four seeds from a multiple of four have them all.
pub fn form(seed: u64) -> Form {
    Form::ALL[((seed + seed / 4) % 4) as usize]
}

/// What to run before the dump. PostgreSQL must run it too, since the round goes on to compare these tables.
pub fn thinning(form: Form, tables: &[Table]) -> Vec<String> {
    let large = tables.iter().map(|table| &table.relation).filter(|relation| relation.rows > MAX_INSERTED_ROWS);
    let names = large.map(|relation| relation.sql.as_str()).chain(["most"]).filter(|_| form == Form::Inserts);
    names.map(|name| format!("DELETE FROM {name} WHERE id % 32 <> 0")).collect()
}

/// Panics if the copy differs. `history` gets the statements that were run first.
pub async fn assert_round_trips(
    original: &Cluster,
    schema: &str,
    form: Form,
    tables: &[Table],
    queries: &[String],
    history: &mut Vec<String>,
) {
    let options = format!("-c search_path={schema} -c statement_timeout={}s", HANG.as_secs());
    let mut wire = Wire::connect(original.port(), &options).await;
    let mut reads: Vec<_> = tables.iter().map(|table| digest(&table.relation)).collect();
    reads.extend(OTHER_READS.map(str::to_owned));
    let mut statements = Vec::new();
    for (number, query) in queries.iter().enumerate() {
        let described = wire.query(&format!("SELECT * FROM ({query}) q LIMIT 0")).await;
        let Some(Reply::Columns(columns)) = described.first() else { panic!("{query}\ngave {described:?}") };
        let names: Vec<_> = (0..columns.len()).map(|position| format!("c{position}")).collect();
        statements.push(format!("CREATE VIEW v{number} ({}) AS {query}", names.join(", ")));
    }
    for sql in statements {
        must(&mut wire, &sql).await;
        history.push(sql);
    }

    let program = crate::program();
    let (contents, copy) = tokio::join!(Contents::of(original, Some(schema), &[]), Cluster::start(&program, 3, 1));
    contents.assert_restored(form, &copy).await;
    let mut copys_wire = Wire::connect(copy.port(), &options).await;
    let views = (0..queries.len()).map(|number| (format!("TABLE v{number}"), true));
    for (sql, is_view) in reads.into_iter().map(|sql| (sql, false)).chain(views) {
        let (expected, got) = tokio::join!(wire.query(&sql), copys_wire.query(&sql));
        // Writes have been made since a view's query was answered, so it may now be huge, or overflow in some plans.
        let is_excused = |code: &str| is_view && (code == TIMED_OUT || is_caused_by_data(code));
        let mut errors = error(&expected).into_iter().chain(error(&got));
        if let Some((code, message)) = errors.find(|(code, _)| !is_excused(code)) {
            panic!("{sql}\nfailed with {code} {message}");
        }
        if error(&expected).or(error(&got)).is_none() {
            assert_eq!(difference("", &expected, &got), None, "{sql}, in the original and in the copy");
        }
    }
    copy.assert_nothing_panicked();
}
