//! The tables of a round: empty, tiny, middling and large; uniform, skewed, sorted and full of NULLs.
//!
//! Rows are computed by SQL from their number, so the few statements that make a table can be pasted into psql.

use crate::dice::Dice;
use crate::kind::Kind;

/// Anything that has a value for each row: a column, a grouping key, an aggregate.
#[derive(Clone)]
pub struct Column {
    pub sql: String,
    pub kind: Kind,
    /// About what share of the rows have the commonest value, which bounds the size of a join.
    pub commonest: f64,
}

impl Column {
    pub fn computed(sql: String, kind: Kind) -> Column {
        Column { sql, kind, commonest: 1.0 }
    }

    pub fn is_named(&self) -> bool {
        self.sql.starts_with(char::is_alphabetic) && self.sql.chars().all(|c| c.is_alphanumeric() || c == '.')
    }
}

/// A table, a query or a FROM clause.
#[derive(Clone)]
pub struct Relation {
    pub sql: String,
    pub columns: Vec<Column>,
    /// A generous estimate, which keeps statements within what PostgreSQL answers quickly.
    pub rows: f64,
}

pub struct Table {
    /// Its first column is `id`, an integer that is unique until something is written.
    pub relation: Relation,
    pub types: Vec<&'static str>,
    pub distribution: String,
    /// Its domains and then CREATE TABLE, without the distribution.
    pub definition: String,
    /// The positions of the columns of its unique key, if it has one. They are `id`, the distribution key and any `jsonb`.
    pub key: Vec<usize>,
    /// If it has a CHECK, a condition that holds for the only rows that can break it.
    pub checked_rows: Option<String>,
    /// Several inserts, for several files, and perhaps a delete and an update. Half of the tables are written
    /// from re-encoded batches.
    pub filling: Vec<String>,
}

/// A table's generated column has this name, and comes last.
const GENERATED: &str = "z";

impl Table {
    /// The columns that a write may give values.
    pub fn writable(&self) -> &[Column] {
        let columns = &self.relation.columns;
        &columns[..columns.len() - usize::from(columns.iter().any(|column| column.sql == GENERATED))]
    }

    pub fn is_required(&self, position: usize) -> bool {
        let name = &self.relation.columns[position].sql;
        let declared = [self.types[position].to_owned(), domain_name(&self.relation.sql, name)];
        declared.iter().any(|ty| self.definition.contains(&format!("{name} {ty} NOT NULL")))
    }
}

fn domain_name(table: &str, column: &str) -> String {
    format!("{table}_{column}_domain")
}

pub fn tables(dice: &Dice) -> Vec<Table> {
    let mut sizes = vec![0, 1 + dice.below(3), 5 + dice.below(6), 10 + dice.below(15), 20 + dice.below(30)];
    sizes.extend([60 + dice.below(60), 200 + dice.below(400), 3000 + dice.below(6000), 20_000 + dice.below(50_000)]);
    sizes.extend(dice.maybe(25, || 140_000 + dice.below(60_000)));
    // A shrunken statement reads the first table.
    sizes.swap(0, 2);
    sizes.iter().enumerate().map(|(number, &rows)| table(dice, format!("t{number}"), rows)).collect()
}

fn table(dice: &Dice, name: String, rows: usize) -> Table {
    let mut columns = vec![Column { sql: "id".to_owned(), kind: Kind::Integer, commonest: 1.0 / rows.max(1) as f64 }];
    let (mut types, mut values) = (vec![dice.pick(&["int", "bigint"])], vec!["n".to_owned()]);
    let mut declarations = vec![format!("id {}{}", types[0], dice.pick(&["", " NOT NULL"]))];
    let mut numbers = vec!["n".to_owned()];
    let (table_name, mut domains) = (&name, String::new());
    let others = (0..4).map(|_| dice.pick(&Kind::ALL));
    for (kind, name) in [Kind::Integer, Kind::Integer, Kind::Text].into_iter().chain(others).zip('a'..) {
        let (ty, (number, commonest)) = (dice.pick(kind.types()), number(dice, rows));
        let null_percent = dice.pick(&[0, 0, 0, 5, 20, 20, 60, 90, 100]);
        numbers.push(format!("CASE WHEN {} >= {null_percent} THEN {number} END AS {name}", scattered(dice, 100)));
        values.push(match ty {
            "smallint" => format!("{name} % 9000"),
            "bigint" if dice.chance(30) => format!("CASE WHEN {name} % 5 = 4 THEN {name} * 4294967296 ELSE {name} END"),
            "float8" if dice.chance(30) => format!("CASE {name} WHEN 2 THEN 'NaN' ELSE {name} * 0.5::float8 END"),
            "text" if dice.chance(30) => format!("'a prefix that many share ' || {name}"),
            // Few values, so that they stay a dictionary, and among them the one that is easily mistaken for NULL.
            "text" | "varchar(60)" if dice.chance(40) => format!("(ARRAY['', 'a0', 'b1', 'é2'])[1 + abs({name} % 4)]"),
            _ => kind.of_number(&name.to_string()),
        });
        let mut declared = ty.to_owned();
        if (rows + columns.len()).is_multiple_of(4) {
            declared = domain_name(table_name, &name.to_string());
            // No value breaks this check. `user_types` has a domain that writes do break.
            domains += &format!("CREATE DOMAIN {declared} AS {ty} CHECK (VALUE::text <> 'never'); ");
        }
        declarations
            .push(format!("{name} {declared}{}", if null_percent == 0 && dice.chance(60) { " NOT NULL" } else { "" }));
        let commonest = if kind == Kind::Bool { 1.0 } else { commonest.max(0.1 * f64::from(kind == Kind::Text)) };
        columns.push(Column { sql: name.to_string(), kind, commonest });
        types.push(ty);
    }
    let (values, numbers, files) = (values.join(", "), numbers.join(", "), 2 + dice.below(4));
    let insert = |file: usize| {
        let series = format!("generate_series({}, {}) n", rows * file / files + 1, rows * (file + 1) / files);
        format!("INSERT INTO {name} SELECT {values} FROM (SELECT {numbers} FROM {series}) numbers")
    };
    let mut filling = vec![format!("SET ledgerline.reencode = {}", dice.pick(&[0, 1 + dice.below(1_000_000)]))];
    // Every other file has key indexes, paged dictionaries, cascades, zstd and rows in the order of their time, however small it is.
    let force = |file: usize| format!("SET ledgerline.force_encodings = {}", (rows + file).is_multiple_of(2));
    // Every third has the forms of cluster version 3.
    let allow = |form: &str, file: usize| format!("SET ledgerline.{form} = {}", !(rows + file).is_multiple_of(3));
    let write = |file| [force(file), allow("cascades", file), allow("fingerprints", file), insert(file)];
    filling.extend((0..files).flat_map(write));
    filling.extend(dice.maybe(50, || format!("DELETE FROM {name} WHERE id % 13 = 6 OR id BETWEEN 900 AND 1400")));
    if (rows + files).is_multiple_of(3) {
        let key = &columns[rows % columns.len()].sql;
        filling.push(format!("CREATE INDEX {name}_order ON {name} ({key}, b)"));
        filling.push(format!("CLUSTER {name} USING {name}_order"));
    }
    // This leaves a small file beside the large ones, with a dictionary of its own or none.
    filling.extend(dice.maybe(40, || format!("UPDATE {name} SET c = c WHERE id % 41 = 3")));
    let key = || dice.pick(&columns).sql;
    let distribution = match dice.below(10) {
        0..3 => "BY (id)".to_owned(),
        3 => "BY (a)".to_owned(),
        4..6 => format!("BY ({})", key()),
        6 => format!("BY (a, {})", dice.pick(&["id", "b", "c", "d"])),
        7 => "RANDOMLY".to_owned(),
        _ => "REPLICATED".to_owned(),
    };
    // A column that the files do not hold.
    if dice.chance(25) {
        let kind = dice.pick(&[Kind::Integer, Kind::Text, Kind::Money]);
        columns.push(Column::computed("h".to_owned(), kind));
        types.push(kind.types()[0]);
        let default = kind.of_number(dice.pick(&["0", "1", "3", "NULL::int"]));
        filling.push(format!("ALTER TABLE {name} ADD h {} DEFAULT {default}", kind.types()[0]));
    }
    let mut key = Vec::new();
    let hashed: Vec<_> = distribution.split(['(', ')', ',', ' ']).collect();
    // Equal documents may hash apart, so a key of such a table would not be local. `constraints` has keys that are not.
    let hashes_json = columns.iter().any(|column| column.kind == Kind::Jsonb && hashed.contains(&column.sql.as_str()));
    if distribution != "RANDOMLY" && !hashes_json && (rows + files) % 5 < 2 {
        let is_in_key = |column: &Column| column.kind == Kind::Jsonb || hashed.contains(&column.sql.as_str());
        key.extend((0..columns.len()).filter(|at| *at == 0 || is_in_key(&columns[*at])));
        let names: Vec<_> = key.iter().map(|at| columns[*at].sql.as_str()).collect();
        let nulls = if files == 3 { "NULLS NOT DISTINCT " } else { "" };
        let constraint = format!("UNIQUE {nulls}({})", names.join(", "));
        if files % 2 == 0 {
            declarations.push(constraint);
        } else {
            filling.push(format!("ALTER TABLE {name} ADD {constraint}"));
        }
    }
    if rows % 3 == 1 {
        let formulas = [(Kind::Integer, "a % 7 + b % 5"), (Kind::Text, "left(c, 2) || (id % 3)::text")];
        let (kind, formula) = formulas[files % 2];
        columns.push(Column::computed(GENERATED.to_owned(), kind));
        types.push(kind.types()[0]);
        filling.push(format!(
            "ALTER TABLE {name} ADD {GENERATED} {} GENERATED ALWAYS AS ({formula}) STORED",
            kind.types()[0]
        ));
    }
    let definition = format!("{domains}CREATE TABLE {name} ({})", declarations.join(", "));
    Table {
        relation: Relation { sql: name, columns, rows: rows as f64 },
        types,
        distribution,
        definition,
        key,
        checked_rows: None,
        filling,
    }
}

/// An expression of the row's number `n`, and the share of its commonest value.
fn number(dice: &Dice, rows: usize) -> (String, f64) {
    let distinct = dice.pick(&[2, 5, 12, 12, 2 + rows / 20, 2 + rows / 2, 2 + rows]);
    let (uniform, share) = (scattered(dice, distinct), 1.0 / distinct as f64);
    match dice.below(6) {
        0 => (format!("n / {}", 1 + rows / distinct), share),
        1 => (format!("CASE WHEN {} < 6 THEN 1 ELSE {uniform} END", scattered(dice, 10)), 0.6),
        2 => (format!("{uniform} - 2"), share),
        _ => (uniform, share),
    }
}

fn scattered(dice: &Dice, bound: usize) -> String {
    format!("(n::bigint * (n + {}) * {} % 1000003 % {bound})::int", dice.below(1000), 1000 + dice.below(900_000))
}
