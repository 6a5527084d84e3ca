//! Writes the statements that apply changes to one table, and encodes the changes for them.
//!
//! New rows are copied straight into their table. Deletes and updates are copied into a temporary *stage* that is distributed
//! like the table, and then one DELETE and one UPDATE join to that.
//! A statement costs milliseconds however few its rows, so a few changes by key are instead the parameters of one MERGE.

use bytes::Bytes;
use itertools::Itertools;
use model::catalog::{Catalog, Distribution, Identity, QualifiedName, TableColumn, Timing, with_type_names};
use model::{ObjectId, Result, RoleId, SqlError, SqlState, Type, Value};
use replication::pgoutput::{Cell, Relation, Tuple};
use replication::{quoted, quoted_name};

use crate::net_changes::{NetChanges, NetRow, write_cell};

/// Each COPY has one, so that a first value which begins with a byte order mark is only data.
pub(crate) const HEADER: &[u8] = b"\n";
/// Every segment gets all of a MERGE's parameters, so larger sets are staged.
const MAX_MERGED_BYTES: usize = 64 << 10;
/// A search for assumed identities takes about so many bytes of them.
const MAX_SEARCHED_BYTES: usize = 512 << 10;

pub(crate) type Parameters = Vec<(Value, Type)>;

/// What the statements for one table rely on.
#[derive(Clone, PartialEq)]
pub(crate) struct Mapping {
    pub name: QualifiedName,
    pub owner: RoleId,
    /// For each of the source's columns.
    columns: Vec<MappedColumn>,
    /// The positions of the columns that place a row, if they are all the source's.
    hashed_by: Option<Vec<usize>>,
    /// The same of an enforced key that allows no NULL, and holds after each change.
    key: Option<Vec<usize>>,
}

#[derive(Clone, PartialEq)]
struct MappedColumn {
    name: String,
    ty: String,
    /// A stage holds it as text, or else it would keep the type from being dropped.
    is_user_type: bool,
    /// `ty` without a string's length, to which a cast would cut a value that COPY refuses.
    cast: String,
    /// GENERATED ALWAYS AS IDENTITY, which no UPDATE may set.
    is_generated: bool,
}

impl Mapping {
    pub fn of(catalog: &Catalog, id: ObjectId, names: &[String]) -> Result<Mapping> {
        let (relation, access) = catalog.get(id).zip(catalog.access(id)).ok_or_else(dropped)?;
        let table = catalog.table_of(relation).ok_or_else(dropped)?;
        let name = relation.name().clone();
        let find = |wanted: &String| {
            table.columns.iter().find(|column| column.name == *wanted).ok_or_else(|| {
                SqlError::new(
                    SqlState::UNDEFINED_COLUMN,
                    format!("table \"{}\" lacks the published column \"{wanted}\"", name.name),
                )
                .hint("Add the column here, with the default that it was added with at the publisher.")
            })
        };
        let found: Vec<&TableColumn> = names.iter().map(find).collect::<Result<_>>()?;
        let positions = |numbers: &[_]| -> Option<Vec<usize>> {
            numbers.iter().map(|number| found.iter().position(|column| column.number == *number)).collect()
        };
        let hashed_by = if let Distribution::Hashed(numbers) = &table.distribution { positions(numbers) } else { None };
        let keys = table.enforced_keys().filter(|key| key.predicate.is_none() && key.timing() == Timing::Immediate);
        let mut keys = keys.filter_map(|key| positions(&key.columns));
        let key = keys.find(|key| key.iter().all(|&column| found[column].not_null));
        let spell = |ty: Type| {
            with_type_names(&system::spell_type(ty, Some(ty.modifier())), |id| catalog.name_of(id).map(quoted_name))
        };
        let has_strings = |ty: Type| ty.element().unwrap_or(ty).is_string();
        let map = |column: &&TableColumn| MappedColumn {
            name: quoted(&column.name),
            ty: spell(column.ty),
            is_user_type: spell(column.ty) != system::spell_type(column.ty, Some(column.ty.modifier())),
            cast: spell(if has_strings(column.ty) { column.ty.unconstrained() } else { column.ty }),
            is_generated: matches!(table.identity(column.number), Some((_, Identity::Always))),
        };
        Ok(Mapping { columns: found.iter().map(map).collect(), name, owner: access.owner, hashed_by, key })
    }

    pub fn copy_statement(&self) -> String {
        let columns = self.columns.iter().map(|column| &column.name).join(", ");
        format!("COPY {} ({columns}) FROM STDIN (HEADER)", quoted_name(&self.name))
    }

    /// The columns by which rows are found, and whether they are a key.
    fn matched<'a>(&'a self, relation: &'a Relation) -> (&'a [usize], bool) {
        match &self.key {
            Some(key) if relation.has_full_identity => (key, true),
            _ => (&relation.identity, !relation.has_full_identity),
        }
    }

    /// A stage has each matched column's old value as `oN`, each column's new value as `nN`, and in `unchanged` a letter for each.
    pub fn stage_definition(&self, relation: &Relation, stage: &str) -> String {
        let (matched, _) = self.matched(relation);
        let distribution = match self.hashed_by.as_ref().filter(|by| by.iter().all(|at| matched.contains(at))) {
            Some(by) => format!("BY ({})", by.iter().map(|at| format!("o{at}")).join(", ")),
            None => "RANDOMLY".to_owned(),
        };
        let define = |(name, column): (_, &MappedColumn)| {
            format!("{name} {}", if column.is_user_type { "text" } else { &column.ty })
        };
        let columns = self.staged_columns(matched).map(define).join(", ");
        format!("CREATE TABLE {stage} (deletes bool, unchanged text, {columns}) DISTRIBUTED {distribution}")
    }

    fn staged_columns<'a>(&'a self, matched: &'a [usize]) -> impl Iterator<Item = (String, &'a MappedColumn)> {
        let old = matched.iter().map(|&at| (format!("o{at}"), &self.columns[at]));
        old.chain(self.columns.iter().enumerate().map(|(at, column)| (format!("n{at}"), column)))
    }

    fn has_old_key(&self, matched: &[usize]) -> String {
        matched.iter().map(|&at| format!("t.{} = s.o{at}", self.columns[at].name)).join(" AND ")
    }

    /// The staged deletes or updates as `s`, and the condition that joins each to its row `t`.
    fn join(&self, relation: &Relation, stage: &str, deletes: bool) -> String {
        let (matched, is_key) = self.matched(relation);
        let read = |(name, column): (String, &MappedColumn)| match column.is_user_type {
            true => format!("{name}::{} AS {name}", column.ty),
            false => name,
        };
        let columns = self.staged_columns(matched).map(read).join(", ");
        let staged = format!("(SELECT ctid AS change, unchanged, {columns} FROM {stage} WHERE deletes = {deletes})");
        if is_key {
            return format!("{staged} s WHERE {}", self.has_old_key(matched));
        }
        // Rows may be alike, have NULLs, or have types without equality. So the nth change to a text gets the nth row with it.
        // Only the texts' digests are sorted and joined, since a row may be long.
        let digest =
            |values: Vec<String>| format!("sha256(convert_to(ARRAY[{}::text]::text, 'UTF8'))", values.join("::text, "));
        let of_row = digest(matched.iter().map(|&at| format!("r.{}", self.columns[at].name)).collect());
        let of_change = digest(matched.iter().map(|at| format!("o{at}")).collect());
        let changes = format!("(SELECT change, {of_change} AS old FROM {staged} c) c");
        let rows = format!("(SELECT r.ctid AS found, {of_row} AS old FROM {} r) r", quoted_name(&self.name));
        let numbered = "SELECT *, row_number() OVER (PARTITION BY old) AS nth FROM";
        format!(
            "({numbered} {rows} WHERE old IN (SELECT old FROM {changes})) r
             JOIN ({numbered} {changes}) c USING (old, nth) JOIN {staged} s USING (change)
             WHERE t.ctid = r.found"
        )
    }

    /// The updates' SET list, and the conditions that a row must pass besides, each after an AND.
    /// `None` if they change nothing, and no column may be set.
    fn assignments(&self, changes: &NetChanges) -> Option<(String, String)> {
        let (matched, _) = self.matched(&changes.relation);
        let mut assignments = Vec::new();
        let mut conditions = String::new();
        for (at, MappedColumn { name, is_generated, .. }) in self.columns.iter().enumerate() {
            // To assign to a key would have rows moved and checked.
            let is_kept = |(old, new): (&Tuple, &Tuple)| {
                new[at] == Cell::Unchanged || matched.contains(&at) && old[at] == new[at]
            };
            if changes.updates().all(is_kept) {
                continue;
            } else if *is_generated && !matched.contains(&at) {
                conditions += &format!(" AND t.{name} = s.n{at}");
            } else if changes.updates().any(|(_, new)| new[at] == Cell::Unchanged) {
                let is_unchanged = format!("substr(s.unchanged, {}, 1) = 'u'", at + 1);
                assignments.push(format!("{name} = CASE WHEN {is_unchanged} THEN t.{name} ELSE s.n{at} END"));
            } else {
                assignments.push(format!("{name} = s.n{at}"));
            }
        }
        // An update that changes nothing must still find its row.
        let any = self.columns.iter().min_by_key(|column| column.is_generated).filter(|_| assignments.is_empty());
        if any.is_some_and(|column| column.is_generated) && conditions.is_empty() {
            return None;
        }
        assignments.extend(any.map(|MappedColumn { name, .. }| format!("{name} = t.{name}")));
        Some((assignments.join(", "), conditions))
    }

    pub fn delete_statement(&self, changes: &NetChanges, stage: &str) -> String {
        format!("DELETE FROM {} t USING {}", quoted_name(&self.name), self.join(&changes.relation, stage, true))
    }

    /// `None` if there is nothing to write.
    pub fn update_statement(&self, changes: &NetChanges, stage: &str) -> Option<String> {
        let (assignments, conditions) = self.assignments(changes)?;
        let join = self.join(&changes.relation, stage, false);
        Some(format!("UPDATE {} t SET {assignments} FROM {join}{conditions}", quoted_name(&self.name)))
    }

    /// Its source has a stage's columns, each from an array of texts. An insert has NULL in `deletes` and in its old key.
    /// `None` if the changes must be staged.
    pub fn merge(&self, changes: &NetChanges) -> Option<(String, Parameters)> {
        let parameters = self.merged_rows(changes)?;
        let (matched, _) = self.matched(&changes.relation);
        let values = self.staged_columns(matched).map(|(name, column)| (name, &column.cast[..]));
        let marks = [("deletes".to_owned(), "bool"), ("unchanged".to_owned(), "text")];
        let source = given(&marks.into_iter().chain(values).collect_vec());
        let mut sql =
            format!("MERGE INTO {} t USING {source} ON {}", quoted_name(&self.name), self.has_old_key(matched));
        if changes.deletes().next().is_some() {
            sql += " WHEN MATCHED AND s.deletes THEN DELETE";
        }
        if changes.updates().next().is_some() {
            let (assignments, conditions) = self.assignments(changes)?;
            sql += &format!(" WHEN MATCHED AND NOT s.deletes{conditions} THEN UPDATE SET {assignments}");
        }
        if changes.inserts().next().is_some() {
            sql += &format!(
                " WHEN NOT MATCHED AND s.deletes IS NULL THEN INSERT ({}) OVERRIDING SYSTEM VALUE VALUES ({})",
                self.columns.iter().map(|column| &column.name).join(", "),
                (0..self.columns.len()).map(|at| format!("s.n{at}")).join(", "),
            );
        }
        Some((sql, parameters))
    }

    fn is_key(&self, columns: &[usize]) -> bool {
        self.key.as_ref().is_some_and(|key| key.iter().all(|at| columns.contains(at)))
    }

    /// A query for a row that has an [assumed](NetChanges::assumed) identity, and the parameters of each of its runs.
    pub fn search_for_assumed<'a>(&self, changes: &'a NetChanges) -> (String, impl Iterator<Item = Parameters> + 'a) {
        let identity = &changes.relation.identity;
        let source = given(&identity.iter().map(|&at| (format!("o{at}"), &self.columns[at].cast[..])).collect_vec());
        let sql =
            format!("SELECT 1 FROM {} t JOIN {source} ON {}", quoted_name(&self.name), self.has_old_key(identity));
        // The key here refuses a row whose identity the table has.
        let is_key = self.is_key(identity);
        let assumed = changes.assumed().filter(move |(_, is_written)| !(is_key && *is_written));
        let runs = assumed.batching(|assumed| {
            let mut arrays = TextArrays::new(identity.len());
            while arrays.bytes < MAX_SEARCHED_BYTES
                && let Some((cells, _)) = assumed.next()
            {
                // What is not UTF-8 is in no table.
                let _unless_invalid = arrays.push(cells.iter());
            }
            (arrays.bytes > 0).then(|| arrays.finish())
        });
        (sql, runs)
    }

    fn merged_rows(&self, changes: &NetChanges) -> Option<Parameters> {
        let (matched, _) = self.matched(&changes.relation);
        // With a key here, no change counts twice. So the MERGE's one count shows that each has found its row.
        if !self.is_key(matched) {
            return None;
        }
        let nulls = vec![Cell::Null; self.columns.len()];
        let mut arrays = TextArrays::new(2 + matched.len() + self.columns.len());
        for NetRow { old, new } in changes.rows() {
            let deletes = old.as_ref().map_or(Cell::Null, |_| Cell::Text(if new.is_none() { "t" } else { "f" }.into()));
            let old = old.as_ref().unwrap_or(&nulls);
            let new = new.as_ref().unwrap_or(&nulls);
            let marks = [deletes, Cell::Text(unchanged_letters(new).into())];
            let row = marks.iter().chain(matched.iter().map(|&at| &old[at])).chain(new);
            if arrays.bytes + encoded_bytes(row.clone()) > MAX_MERGED_BYTES {
                return None;
            }
            arrays.push(row)?;
        }
        Some(arrays.finish())
    }

    pub fn staged_rows(&self, changes: &NetChanges) -> Bytes {
        let (matched, _) = self.matched(&changes.relation);
        let nulls = vec![Cell::Null; self.columns.len()];
        let mut out = HEADER.to_vec();
        for (old, new) in
            changes.deletes().map(|old| (old, None)).chain(changes.updates().map(|(old, new)| (old, Some(new))))
        {
            out.extend(if new.is_none() { b"t\t" } else { b"f\t" });
            let new = new.unwrap_or(&nulls);
            out.extend(unchanged_letters(new));
            out.push(b'\t');
            write_row(matched.iter().map(|&at| &old[at]).chain(new), &mut out);
        }
        out.into()
    }
}

pub(crate) fn inserted_rows(changes: &NetChanges) -> Bytes {
    let mut rows = HEADER.to_vec();
    changes.inserts().for_each(|row| write_row(row.iter(), &mut rows));
    rows.into()
}

/// The FROM item `s`, with columns of these names and types. Each comes from a parameter, which is an array of texts.
fn given(columns: &[(String, &str)]) -> String {
    format!(
        "(SELECT {} FROM unnest({}) given ({})) s",
        columns.iter().map(|(name, ty)| format!("{name}::{ty} AS {name}")).join(", "),
        (1..=columns.len()).map(|number| format!("${number}")).join(", "),
        columns.iter().map(|(name, _)| name).join(", "),
    )
}

/// Gathers rows into the parameters of [`given`].
struct TextArrays {
    arrays: Vec<Vec<Value>>,
    bytes: usize,
}

impl TextArrays {
    fn new(width: usize) -> TextArrays {
        TextArrays { arrays: vec![Vec::new(); width], bytes: 0 }
    }

    /// `None`, and nothing is added, unless the row is UTF-8.
    fn push<'a>(&mut self, row: impl Iterator<Item = &'a Cell>) -> Option<()> {
        let value = |cell: &Cell| match cell {
            Cell::Text(text) => str::from_utf8(text).ok().map(|text| Value::Text(text.to_owned())),
            _ => Some(Value::Null),
        };
        let row = row.collect_vec();
        let values: Vec<_> = row.iter().map(|cell| value(cell)).collect::<Option<_>>()?;
        self.bytes += encoded_bytes(row.into_iter());
        self.arrays.iter_mut().zip(values).for_each(|(array, value)| array.push(value));
        Some(())
    }

    fn finish(self) -> Parameters {
        self.arrays.iter().map(|texts| (expr::array_value(Type::TEXT_ARRAY, texts), Type::TEXT_ARRAY)).collect()
    }
}

fn encoded_bytes<'a>(row: impl Iterator<Item = &'a Cell>) -> usize {
    row.map(|cell| size_of::<u32>() + if let Cell::Text(text) = cell { text.len() } else { 0 }).sum()
}

/// It is empty if the row has all of its values.
fn unchanged_letters(new: &Tuple) -> Vec<u8> {
    let letter = |cell: &Cell| if *cell == Cell::Unchanged { b'u' } else { b'-' };
    if new.contains(&Cell::Unchanged) { new.iter().map(letter).collect() } else { Vec::new() }
}

fn write_row<'a>(cells: impl Iterator<Item = &'a Cell>, out: &mut Vec<u8>) {
    for (position, cell) in cells.enumerate() {
        out.extend((position > 0).then_some(b'\t'));
        write_cell(cell, out);
    }
    out.push(b'\n');
}

fn dropped() -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, "a subscribed table has been dropped here").hint(
        "Create it again, or take it out of the publication. Then run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.",
    )
}
