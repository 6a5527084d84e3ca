//! A reader that stops early has the effects and the errors of just the rows that it took.
//!
//! Queries and readers are put together at random, and compared with a list that is filtered and cut in the same way.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use testbed::Cluster;

use crate::LEDGERLINE;

const ROWS: i32 = 40;
const CASES: u64 = 120;

/// A query whose select list is `id` and `value`, with the ids that it gives.
fn random_query(rng: &mut StdRng, value: &str) -> (String, Vec<i32>) {
    let mut ids = Vec::from_iter(1..=ROWS);
    let source = match rng.random_range(0..5) {
        0 => format!("generate_series(1, {ROWS}) id"),
        1 => "(SELECT id FROM item ORDER BY id) q".to_owned(),
        2 => "(SELECT id FROM item JOIN item other USING (id) ORDER BY id) q".to_owned(),
        3 => "(SELECT id FROM item GROUP BY id ORDER BY id) q".to_owned(),
        _ => {
            ids.reverse();
            "newest".to_owned()
        }
    };
    let mut sql = format!("SELECT id, {value} AS value FROM {source}");
    if rng.random() {
        let divisor = rng.random_range(2..5);
        sql += &format!(" WHERE id % {divisor} <> 0");
        ids.retain(|id| id % divisor != 0);
    }
    if rng.random() {
        let least = rng.random_range(0..ROWS);
        sql += &format!(" {} id > {least}", if sql.contains("WHERE") { "AND" } else { "WHERE" });
        ids.retain(|id| *id > least);
    }
    if rng.random() {
        let limit = rng.random_range(1..20);
        sql += &format!(" LIMIT {limit}");
        ids.truncate(limit);
    }
    if rng.random() {
        sql = format!("SELECT * FROM ({sql}) inside");
    }
    (sql, ids)
}

/// Statements that read at most `count` rows of a query, and return them.
fn random_reader(rng: &mut StdRng, query: &str, count: usize) -> String {
    let function = |body: String| {
        format!(
            "CREATE OR REPLACE FUNCTION reader() RETURNS SETOF int LANGUAGE plpgsql
             AS $$ DECLARE r record; c refcursor; n int := 0; BEGIN {body} END $$; SELECT * FROM reader()"
        )
    };
    match rng.random_range(0..4) {
        0 => function(format!("FOR r IN {query} LOOP RETURN NEXT r.id; n := n + 1; EXIT WHEN n = {count}; END LOOP;")),
        1 => function(format!(
            "OPEN c FOR {query}; FOR n IN 1..{count} LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; RETURN NEXT r.id; END LOOP;"
        )),
        _ if count == 1 => function(format!("{query} INTO r; IF FOUND THEN RETURN NEXT r.id; END IF;")),
        _ => {
            let first = rng.random_range(1..count);
            format!("DECLARE c CURSOR FOR {query}; FETCH {first} c; FETCH {} c", count - first)
        }
    }
}

#[tokio::test]
async fn a_reader_has_the_effects_and_errors_of_just_its_rows() {
    let cluster = Cluster::start(LEDGERLINE, 2, 2).await;
    let session = cluster.connect().await;
    session.run(&format!("CREATE TABLE item AS SELECT generate_series(1, {ROWS}) AS id")).await;
    session.run("CREATE VIEW newest AS SELECT id FROM item ORDER BY id DESC; CREATE SEQUENCE mark MINVALUE 0").await;
    for seed in 0..CASES {
        let mut rng = StdRng::seed_from_u64(seed);
        let bad_id = rng.random::<bool>().then(|| rng.random_range(1..=ROWS));
        let value = bad_id.map_or("setval('mark', id)".to_owned(), |bad_id| format!("1 / (id - {bad_id})"));
        let (query, mut ids) = random_query(&mut rng, &value);
        let count = if rng.random_ratio(1, 4) { 1 } else { rng.random_range(2..25) };
        ids.truncate(count);
        let sql = random_reader(&mut rng, &query, count);

        session.run("SELECT setval('mark', 0)").await;
        if bad_id.is_some_and(|bad_id| ids.contains(&bad_id)) {
            assert_eq!(session.error(&sql).await, "22012: division by zero", "{sql}");
            continue;
        }
        let rows = session.rows(&sql).await;
        let found: Vec<i32> = rows.iter().map(|row| row.split('|').next().unwrap().parse().unwrap()).collect();
        assert_eq!(found, ids, "{sql}");
        let mark = ids.last().filter(|_| bad_id.is_none()).unwrap_or(&0);
        assert_eq!(session.value("SELECT last_value FROM mark").await, mark.to_string(), "{sql}");
    }
}
