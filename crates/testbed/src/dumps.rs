//! The round trip of a dump: PostgreSQL's own `pg_dump` and `pg_restore` must make the same database in another cluster.

use crate::{Cluster, Session};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Plain,
    Custom,
    Parallel,
    Inserts,
}

impl Form {
    pub const ALL: [Form; 4] = [Form::Plain, Form::Custom, Form::Parallel, Form::Inserts];

    /// Those of `pg_dump`, and that of `pg_restore` unless `psql` reads the dump.
    fn flags(self) -> (&'static [&'static str], Option<&'static str>) {
        match self {
            Form::Plain => (&["--quote-all-identifiers"], None),
            Form::Custom => (&["--format=custom"], Some("--jobs=1")),
            Form::Parallel => (&["--format=directory", "--jobs=3"], Some("--jobs=3")),
            Form::Inserts => (&["--inserts", "--rows-per-insert=1000"], None),
        }
    }
}

/// What a cluster holds, or one of its schemas.
pub struct Contents<'a> {
    original: &'a Cluster,
    schema: Option<&'a str>,
    /// The flags that say what to dump.
    selection: Vec<String>,
    roles: String,
    dump: Vec<String>,
    catalogs: Vec<String>,
}

impl<'a> Contents<'a> {
    /// `left_out` are flags of `pg_dump`.
    pub async fn of(original: &'a Cluster, schema: Option<&'a str>, left_out: &[&str]) -> Contents<'a> {
        let mut selection: Vec<_> = left_out.iter().map(|flag| flag.to_string()).collect();
        selection.extend(schema.map(|schema| format!("--schema={schema}")));
        let session = original.connect().await;
        let roles = "SELECT format('CREATE ROLE %I', rolname) FROM pg_roles WHERE rolname NOT LIKE 'pg\\_%' AND rolname <> current_user";
        let roles = session.rows(roles).await.join(";");
        let dump = sorted_dump(&original.dsn(), &Vec::from_iter(selection.iter().map(String::as_str))).await;
        let catalogs = catalogs(&session, schema).await;
        Contents { original, schema, selection, roles, dump, catalogs }
    }

    /// Restores a dump into `copy`, a new cluster, which must then have the same catalogs and give the same dump.
    pub async fn assert_restored(&self, form: Form, copy: &Cluster) {
        let (dumping, restoring) = form.flags();
        let selection: Vec<_> = self.selection.iter().map(String::as_str).collect();
        let file = copy.scratch("dump").display().to_string();
        run("pg_dump", &[dumping, &selection, &["--file", &file, &self.original.dsn()]].concat()).await;
        let to = copy.dsn();
        let session = copy.connect().await;
        session.run(&self.roles).await;
        match restoring {
            Some(jobs) => run("pg_restore", &[jobs, "--exit-on-error", "--dbname", &to, &file]).await,
            None => run("psql", &["-Xq", "-v", "ON_ERROR_STOP=on", "-f", &file, &to]).await,
        };
        let restored = sorted_dump(&to, &selection).await;
        match form {
            Form::Inserts => assert_same(&with_plain_zeros(&self.dump), &with_plain_zeros(&restored)),
            _ => assert_same(&self.dump, &restored),
        }
        assert_same(&self.catalogs, &catalogs(&session, self.schema).await);
        copy.assert_nothing_panicked();
    }
}

/// Runs one of PostgreSQL's programs, which must not even warn, and returns what it printed.
pub async fn run(program: &str, arguments: &[&str]) -> String {
    let output =
        tokio::process::Command::new(program).args(arguments).output().await.expect("scripts/test installs it");
    let complaints = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !complaints.contains("warning"), "{program} {arguments:?}:\n{complaints}");
    String::from_utf8(output.stdout).unwrap()
}

/// The lines of a dump, in order of their text, since a table's rows have no order.
pub async fn sorted_dump(dsn: &str, flags: &[&str]) -> Vec<String> {
    let dump = run("pg_dump", &[flags, &[dsn]].concat()).await;
    let is_statement = |line: &&str| !["--", "\\restrict", "\\unrestrict"].iter().any(|start| line.starts_with(start));
    let mut table = "";
    let with_table = |line| match line {
        "\\." => std::mem::take(&mut table).to_owned(),
        _ if line.starts_with("COPY ") => std::mem::replace(&mut table, line).to_owned(),
        _ => format!("{table}{line}"),
    };
    let mut lines: Vec<_> = dump.lines().filter(is_statement).map(with_table).collect();
    lines.sort();
    lines
}

pub fn assert_same(one: &[String], other: &[String]) {
    let only_in = |a: &[String], b: &[String]| {
        a.iter().filter(|line| b.binary_search(line).is_err()).cloned().collect::<Vec<_>>()
    };
    assert!(one == other, "{:#?}\nagainst {:#?}", only_in(one, other), only_in(other, one));
}

/// What the catalogs say that a dump might forget, and so a second dump would not show.
async fn catalogs(session: &Session, schema: Option<&str>) -> Vec<String> {
    let mut rows = Vec::new();
    for (query, its_schema) in [
        (
            "SELECT table_schema, table_name, column_name, rank() OVER (PARTITION BY table_schema, table_name ORDER BY ordinal_position),
                udt_name, is_nullable, is_identity, column_default, character_maximum_length, numeric_precision, numeric_scale, datetime_precision
                FROM information_schema.columns WHERE table_schema NOT LIKE 'pg_temp%'",
            "table_schema",
        ),
        (
            "SELECT schemaname, tablename, partitiontablename, partitionname, parentpartitionname, partitionboundary FROM pg_partitions
                WHERE schemaname NOT LIKE 'pg_temp%'",
            "schemaname",
        ),
        (
            "SELECT c.oid::regclass, relkind, relpersistence, pg_get_userbyid(relowner), pg_get_table_distributedby(c.oid), obj_description(c.oid)
                FROM pg_class c WHERE relpersistence <> 't'",
            "relnamespace::regnamespace::text",
        ),
        (
            "SELECT conrelid::regclass, conname, convalidated, pg_get_constraintdef(k.oid)
                FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid WHERE relpersistence <> 't'",
            "relnamespace::regnamespace::text",
        ),
    ] {
        let only = schema.map(|schema| format!("AND {its_schema} = '{schema}'"));
        rows.extend(session.rows(&format!("{query} {}", only.unwrap_or_default())).await);
    }
    rows.sort();
    rows
}

/// In an INSERT, `pg_dump` writes a float's `-0` without quotes, so PostgreSQL too reads it as an integer.
fn with_plain_zeros(dump: &[String]) -> Vec<String> {
    let plain = |line: &String| Vec::from_iter(line.split('\t').map(|it| if it == "-0" { "0" } else { it })).join("\t");
    let mut lines: Vec<_> = dump.iter().map(|line| plain(&line.replace("stdin;", "stdin;\t"))).collect();
    lines.sort();
    lines
}
