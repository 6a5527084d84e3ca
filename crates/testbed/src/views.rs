//! The round trip of a view: what it answers must survive renames, other settings, and being remade from its text.

use crate::{Reply, Wire, difference};

pub enum RoundTrip {
    /// PostgreSQL cannot make or read such a view.
    Skipped,
    Agreed,
    Differed(String),
}

/// Makes a view of a query that both systems answer, on both, in a transaction that is then rolled back.
///
/// PostgreSQL's view is the reference for Ledgerline's, and for views remade from Ledgerline's text on both systems.
pub async fn view_round_trip(ours: &mut Wire, reference: &mut Wire, query: &str, their_query: &str) -> RoundTrip {
    ours.query("BEGIN").await;
    reference.query("BEGIN").await;
    let outcome = try_round_trip(ours, reference, query, their_query).await.unwrap_or(RoundTrip::Skipped);
    ours.query("ROLLBACK").await;
    reference.query("ROLLBACK").await;
    if query.contains("_advisory_") {
        ours.query(UNLOCK).await;
        reference.query(UNLOCK).await;
    }
    outcome
}

async fn try_round_trip(ours: &mut Wire, reference: &mut Wire, query: &str, their_query: &str) -> Option<RoundTrip> {
    let mut restarts = match query.contains("nextval(") {
        true => texts(reference.query(RESTARTS).await).concat().concat(),
        false => String::new(),
    };
    if query.contains("_advisory_") {
        restarts += UNLOCK;
    }
    let described = succeeded(without_effects(reference, &restarts, their_query).await)?;
    let Reply::Columns(columns) = described.first()? else { return None };
    let names: Vec<_> = (0..columns.len()).map(|position| format!("c{position}")).collect();
    // In a schema of its own, the view is not among what a query of the catalog lists.
    let schema = texts(reference.query("SELECT 'views_of_' || current_schema").await).concat().pop()?;
    let create_schema = format!("CREATE SCHEMA {schema}");
    succeeded(reference.query(&create_schema).await)?;
    let view = format!("{schema}.round_trip");
    let create = |query: &str| format!("CREATE VIEW {view} ({}) AS {query}", names.join(", "));
    let read = format!("TABLE {view}");
    succeeded(reference.query(&create(their_query)).await)?;
    let changes = changes(reference, &view).await?;
    succeeded(reference.query(&changes).await)?;
    let expected = succeeded(without_effects(reference, &restarts, &read).await)?;

    let got = read_after(ours, &[&create_schema, &create(query), &changes], &restarts, &read).await;
    if let Some(how) = difference("", &expected, &got) {
        return Some(RoundTrip::Differed(format!("as a view, after {changes}\n{how}")));
    }
    let print = format!("SELECT pg_get_viewdef('{view}'::regclass), pg_get_viewdef('{view}'::regclass, true)");
    let [plain, pretty] = <[String; 2]>::try_from(texts(ours.query(&print).await).concat()).expect("two definitions");
    let mut remakes = vec![(false, &plain), (false, &pretty)];
    // PostgreSQL's planner needs a hint in some queries, which Ledgerline's text does not have.
    remakes.extend((query == their_query).then_some((true, &pretty)));
    for (on_postgres, text) in remakes {
        let (wire, system) = if on_postgres { (&mut *reference, "PostgreSQL") } else { (&mut *ours, "Ledgerline") };
        // The text is read in a third time zone.
        let remake = format!("DROP VIEW {view}; SET LOCAL timezone = 'Asia/Tokyo'; {} {READERS_ZONE}", create(text));
        let got = read_after(wire, &[&remake], &restarts, &read).await;
        if on_postgres && got.iter().any(|reply| matches!(reply, Reply::Error { code, .. } if code == "57014")) {
            return None;
        }
        if let Some(how) = difference("", &expected, &got) {
            return Some(RoundTrip::Differed(format!("remade on {system}, after {changes}, from\n{text}\n{how}")));
        }
    }
    Some(RoundTrip::Agreed)
}

/// The answer to `read`, or the replies to the first step that fails.
async fn read_after(wire: &mut Wire, steps: &[&str], restarts: &str, read: &str) -> Vec<Reply> {
    for step in steps {
        let replies = wire.query(step).await;
        if succeeded(replies.clone()).is_none() {
            return replies;
        }
    }
    without_effects(wire, restarts, read).await
}

/// Statements that give the schema's sequences new counters, which a rollback discards.
const RESTARTS: &str = "SELECT format('ALTER SEQUENCE %I.%I RESTART;', current_schema, relname) FROM pg_class
    WHERE relkind = 'S' AND relnamespace = to_regnamespace(current_schema) AND pg_has_role(relowner, 'USAGE')";

/// No rollback frees a session's advisory locks, or gives them back.
const UNLOCK: &str = "SELECT pg_advisory_unlock_all();";

/// A query may call `set_config` or `nextval` or take locks, and each run of it must start from the same state.
async fn without_effects(wire: &mut Wire, restarts: &str, query: &str) -> Vec<Reply> {
    wire.query(&format!("SAVEPOINT reading; {restarts}")).await;
    let replies = wire.query(query).await;
    wire.query("ROLLBACK TO reading").await;
    replies
}

const READERS_ZONE: &str = "SET LOCAL timezone = 'America/St_Johns';";

/// Statements that swap the names of two columns in each table that the view reads, and give each table the name of the
/// one before it. Then they change the settings.
async fn changes(reference: &mut Wire, view: &str) -> Option<String> {
    let tables = format!(
        "SELECT oid::regclass, quote_ident(relname), attnames[1], attnames[2]
        FROM pg_class, LATERAL (SELECT array_agg(quote_ident(attname) ORDER BY attnum) FROM pg_attribute
            WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped) a(attnames)
        WHERE relkind = 'r' AND relnamespace <> 'pg_catalog'::regnamespace AND pg_table_is_visible(oid) AND oid IN (
            SELECT refobjid FROM pg_depend JOIN pg_rewrite r ON objid = r.oid WHERE ev_class = '{view}'::regclass)
        ORDER BY relname"
    );
    let mut sql = String::new();
    let mut free_name = "\"Order\"".to_owned();
    for row in texts(succeeded(reference.query(&tables).await)?) {
        if let [table, _, first, second] = row.as_slice() {
            for (old, new) in [(first.as_str(), "spare"), (second, first), ("spare", second)] {
                sql += &format!("ALTER TABLE {table} RENAME {old} TO {new}; ");
            }
        }
        sql += &format!("ALTER TABLE {} RENAME TO {free_name}; ", row[0]);
        free_name.clone_from(&row[1]);
    }
    Some(format!("{sql}SET LOCAL search_path = nowhere; {READERS_ZONE}"))
}

fn succeeded(replies: Vec<Reply>) -> Option<Vec<Reply>> {
    replies.iter().all(|reply| !matches!(reply, Reply::Error { .. })).then_some(replies)
}

/// The values of each row that are not NULL.
fn texts(replies: Vec<Reply>) -> Vec<Vec<String>> {
    let rows = replies.into_iter().filter_map(|reply| if let Reply::Row(row) = reply { Some(row) } else { None });
    rows.map(|row| row.into_iter().flatten().map(|text| String::from_utf8_lossy(&text).into_owned()).collect())
        .collect()
}
