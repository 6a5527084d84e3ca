//! Writes a subscription's tables, by the statements that any client could send.
//!
//! New rows are copied straight into their table. Deletes and updates are copied into a temporary *stage* that is distributed
//! like the table, and then one DELETE and one UPDATE join to that. They run as the table's owner.
//! A statement costs milliseconds however few its rows, so a few changes by key are instead the parameters of one MERGE.
//!
//! Invariant: each statement changes as many rows as the source did, in a table that is as it was when the statement was written.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use model::catalog::{Catalog, Distribution, Identity, QualifiedName, TableColumn, changed_meanwhile, with_type_names};
use model::{ObjectId, Result, RoleId, SqlError, SqlState, Type, Value};
use plan::CopyOptions;
use replication::pgoutput::{Cell, Relation, Tuple};
use replication::{PublishedTable, Source, quoted, quoted_name};
use session::{CopySource, Outcome, Session, Status};

use crate::net_changes::{NetChanges, NetRow, write_cell};

/// Each COPY has one, so that a first value which begins with a byte order mark is only data.
const HEADER: &[u8] = b"\n";
/// Every segment gets all of a MERGE's parameters, so larger sets are staged.
const MAX_MERGED_BYTES: usize = 64 << 10;

pub(crate) struct Target<'a> {
    pub session: &'a mut Session,
    /// For each table, what its stage was made for, and the stage's name.
    stages: HashMap<ObjectId, (Arc<Relation>, Mapping, String)>,
    stages_made: u64,
}

/// What the statements for one table rely on.
#[derive(Clone, PartialEq)]
struct Mapping {
    name: QualifiedName,
    owner: RoleId,
    /// For each of the source's columns.
    columns: Vec<MappedColumn>,
    /// The positions of the columns that place a row, if they are all the source's.
    hashed_by: Option<Vec<usize>>,
    /// The same of an enforced key that allows no NULL.
    key: Option<Vec<usize>>,
}

#[derive(Clone, PartialEq)]
struct MappedColumn {
    name: String,
    ty: String,
    /// The same without a string's length, to which a cast would cut a value that COPY refuses.
    cast: String,
    /// GENERATED ALWAYS AS IDENTITY, which no UPDATE may set.
    is_generated: bool,
}

impl Mapping {
    fn of(catalog: &Catalog, id: ObjectId, names: &[String]) -> Result<Mapping> {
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
        let mut keys =
            table.enforced_keys().filter(|key| key.predicate.is_none()).filter_map(|key| positions(&key.columns));
        let key = keys.find(|key| key.iter().all(|&column| found[column].not_null));
        let spell = |ty: Type| {
            with_type_names(&system::spell_type(ty, Some(ty.modifier())), |id| catalog.name_of(id).map(quoted_name))
        };
        let has_strings = |ty: Type| ty.element().unwrap_or(ty).is_string();
        let map = |column: &&TableColumn| MappedColumn {
            name: quoted(&column.name),
            ty: spell(column.ty),
            cast: spell(if has_strings(column.ty) { column.ty.unconstrained() } else { column.ty }),
            is_generated: matches!(table.identity(column.number), Some((_, Identity::Always))),
        };
        Ok(Mapping { columns: found.iter().map(map).collect(), name, owner: access.owner, hashed_by, key })
    }

    fn copy_statement(&self) -> String {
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
    fn stage_definition(&self, relation: &Relation, stage: &str) -> String {
        let (matched, _) = self.matched(relation);
        let old = matched.iter().map(|&at| format!("o{at} {}", self.columns[at].ty));
        let new = self.columns.iter().enumerate().map(|(at, column)| format!("n{at} {}", column.ty));
        let distribution = match self.hashed_by.as_ref().filter(|by| by.iter().all(|at| matched.contains(at))) {
            Some(by) => format!("BY ({})", by.iter().map(|at| format!("o{at}")).join(", ")),
            None => "RANDOMLY".to_owned(),
        };
        let columns = old.chain(new).join(", ");
        format!("CREATE TABLE {stage} (deletes bool, unchanged text, {columns}) DISTRIBUTED {distribution}")
    }

    fn has_old_key(&self, matched: &[usize]) -> String {
        matched.iter().map(|&at| format!("t.{} = s.o{at}", self.columns[at].name)).join(" AND ")
    }

    /// The staged deletes or updates as `s`, and the condition that joins each to its row `t`.
    fn join(&self, relation: &Relation, stage: &str, deletes: bool) -> String {
        let (matched, is_key) = self.matched(relation);
        let staged = format!("{stage} WHERE deletes = {deletes}");
        if is_key {
            return format!("(SELECT * FROM {staged}) s WHERE {}", self.has_old_key(matched));
        }
        // Rows may be alike, have NULLs, or have types without equality. So the nth change to a text gets the nth row with it.
        let text = |values: Vec<String>| format!("ARRAY[{}::text]::text", values.join("::text, "));
        let of_row = text(matched.iter().map(|&at| format!("r.{}", self.columns[at].name)).collect());
        let of_change = text(matched.iter().map(|at| format!("o{at}")).collect());
        let table = quoted_name(&self.name);
        format!(
            "(SELECT * FROM
                 (SELECT r.ctid AS found, {of_row} AS old, row_number() OVER (PARTITION BY {of_row}) AS nth
                  FROM {table} r WHERE {of_row} IN (SELECT {of_change} FROM {staged})) r
                 JOIN (SELECT *, {of_change} AS old, row_number() OVER (PARTITION BY {of_change}) AS nth FROM {staged}) c
                 USING (old, nth)) s
             WHERE t.ctid = s.found"
        )
    }

    /// The updates' SET list, and the conditions that a row must pass besides, each after an AND.
    fn assignments(&self, changes: &NetChanges) -> (String, String) {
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
        assignments.extend(any.map(|MappedColumn { name, .. }| format!("{name} = t.{name}")));
        (assignments.join(", "), conditions)
    }

    fn update_statement(&self, changes: &NetChanges, stage: &str) -> String {
        let (assignments, conditions) = self.assignments(changes);
        let join = self.join(&changes.relation, stage, false);
        format!("UPDATE {} t SET {assignments} FROM {join}{conditions}", quoted_name(&self.name))
    }

    /// Its source has a stage's columns, each from an array of texts. An insert has NULL in `deletes` and in its old key.
    fn merge_statement(&self, changes: &NetChanges) -> String {
        let (matched, _) = self.matched(&changes.relation);
        let old = matched.iter().map(|&at| (format!("o{at}"), &self.columns[at].cast[..]));
        let new = self.columns.iter().enumerate().map(|(at, column)| (format!("n{at}"), &column.cast[..]));
        let marks = [("deletes".to_owned(), "bool"), ("unchanged".to_owned(), "text")];
        let source = marks.into_iter().chain(old).chain(new).collect_vec();
        let mut sql = format!(
            "MERGE INTO {} t USING (SELECT {} FROM unnest({}) given ({})) s ON {}",
            quoted_name(&self.name),
            source.iter().map(|(name, ty)| format!("{name}::{ty} AS {name}")).join(", "),
            (1..=source.len()).map(|number| format!("${number}")).join(", "),
            source.iter().map(|(name, _)| name).join(", "),
            self.has_old_key(matched),
        );
        if changes.deletes().next().is_some() {
            sql += " WHEN MATCHED AND s.deletes THEN DELETE";
        }
        if changes.updates().next().is_some() {
            let (assignments, conditions) = self.assignments(changes);
            sql += &format!(" WHEN MATCHED AND NOT s.deletes{conditions} THEN UPDATE SET {assignments}");
        }
        if changes.inserts().next().is_some() {
            sql += &format!(
                " WHEN NOT MATCHED AND s.deletes IS NULL THEN INSERT ({}) OVERRIDING SYSTEM VALUE VALUES ({})",
                self.columns.iter().map(|column| &column.name).join(", "),
                (0..self.columns.len()).map(|at| format!("s.n{at}")).join(", "),
            );
        }
        sql
    }

    /// The parameters of that MERGE. `None` if the changes must be staged.
    fn merged_rows(&self, changes: &NetChanges) -> Option<Vec<(Value, Type)>> {
        let (matched, _) = self.matched(&changes.relation);
        // With a key here, no change counts twice. So the MERGE's one count shows that each has found its row.
        if !self.key.as_ref()?.iter().all(|at| matched.contains(at)) {
            return None;
        }
        let nulls = vec![Cell::Null; self.columns.len()];
        let mut arrays = vec![Vec::new(); 2 + matched.len() + self.columns.len()];
        let mut bytes = 0;
        for NetRow { old, new } in changes.rows() {
            let deletes = old.as_ref().map_or(Cell::Null, |_| Cell::Text(if new.is_none() { "t" } else { "f" }.into()));
            let old = old.as_ref().unwrap_or(&nulls);
            let new = new.as_ref().unwrap_or(&nulls);
            let marks = [deletes, Cell::Text(unchanged_letters(new).into())];
            for (array, cell) in
                arrays.iter_mut().zip(marks.iter().chain(matched.iter().map(|&at| &old[at])).chain(new))
            {
                let text = if let Cell::Text(text) = cell { Some(&text[..]) } else { None };
                bytes += size_of::<u32>() + text.map_or(0, <[u8]>::len);
                if bytes > MAX_MERGED_BYTES {
                    return None;
                }
                let text = text.map(str::from_utf8).transpose().ok()?;
                array.push(text.map_or(Value::Null, |text| Value::Text(text.to_owned())));
            }
        }
        Some(arrays.iter().map(|texts| (expr::array_value(Type::TEXT_ARRAY, texts), Type::TEXT_ARRAY)).collect())
    }

    fn staged_rows(&self, changes: &NetChanges) -> Encoded {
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
        Encoded(out.into())
    }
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

fn check_count(verb: &str, expected: usize, found: u64) -> Result<()> {
    if found == expected as u64 {
        return Ok(());
    }
    let message = format!("the publisher {verb} {expected} of the table's rows, but {found} match here");
    Err(SqlError::new(SqlState::NO_DATA_FOUND, message).hint("Put the rows back as the publisher had them."))
}

impl<'a> Target<'a> {
    pub fn new(session: &'a mut Session) -> Target<'a> {
        Target { session, stages: HashMap::new(), stages_made: 0 }
    }

    /// Runs one statement, as the subscription's owner unless a role is given. Returns how many rows it changed.
    async fn run_with(
        &mut self,
        sql: &str,
        role: Option<RoleId>,
        parameters: &[(Value, Type)],
        rows: &mut impl CopySource,
    ) -> Result<u64> {
        let script = self.session.parse(sql).await?;
        let statement = script.statements.first().ok_or_else(|| SqlError::internal("a statement is empty"))?;
        let outcome = match role {
            Some(role) => Box::pin(self.session.execute_as(role, statement, parameters, rows)).await?,
            None => Box::pin(self.session.execute(statement, parameters, rows)).await?,
        };
        Box::pin(self.session.sync()).await?;
        drop(self.session.take_notices());
        self.session.show_idle();
        let Outcome::Done(tag) = outcome else { return Err(SqlError::internal("a write gave rows")) };
        Ok(tag.rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0))
    }

    async fn run(&mut self, sql: &str, role: Option<RoleId>) -> Result<u64> {
        self.run_with(sql, role, &[], &mut Encoded(Bytes::new())).await
    }

    /// Begins a transaction unless one is open, and returns the catalog as it now is there.
    pub async fn catalog(&mut self) -> Result<Catalog> {
        if self.session.status() == Status::Idle {
            self.run("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE", None).await?;
            self.session.act_as_replica();
        }
        self.session.catalog().await
    }

    pub async fn commit(&mut self, progress: Vec<model::catalog::CatalogChange>) -> Result<()> {
        self.catalog().await?;
        self.session.record_progress(progress).await?;
        self.run("COMMIT", None).await.map(drop)
    }

    /// The statements name the table, and lock it only as they run. It cannot change once they have.
    async fn check_is_unchanged(&mut self, id: ObjectId, names: &[String], mapping: &Mapping) -> Result<()> {
        let is_unchanged = Mapping::of(&self.catalog().await?, id, names).is_ok_and(|now| now == *mapping);
        if is_unchanged { Ok(()) } else { Err(changed_meanwhile()) }
    }

    pub async fn copy(&mut self, id: ObjectId, table: &PublishedTable, source: &mut Source) -> Result<()> {
        let mapping = Mapping::of(&self.catalog().await?, id, &table.columns)?;
        source.begin_copy(table).await?;
        let mut rows = Copied { source, rest: BytesMut::from(HEADER), has_ended: false };
        let copied = self.run_with(&mapping.copy_statement(), Some(mapping.owner), &[], &mut rows).await;
        copied.map_err(|error| match error.state {
            SqlState::UNIQUE_VIOLATION => error.hint("Truncate the table, since a copy adds to the rows that it has."),
            _ => error,
        })?;
        self.check_is_unchanged(id, &table.columns, &mapping).await
    }

    pub async fn truncate(&mut self, ids: &[ObjectId]) -> Result<()> {
        let names = |catalog: Catalog| -> Result<Vec<String>> {
            ids.iter().map(|id| Ok(quoted_name(catalog.get(*id).ok_or_else(dropped)?.name()))).collect()
        };
        let before = names(self.catalog().await?)?;
        self.run(&format!("TRUNCATE {}", before.join(", ")), None).await?;
        if names(self.catalog().await?)? == before { Ok(()) } else { Err(changed_meanwhile()) }
    }

    pub async fn apply(&mut self, id: ObjectId, changes: &NetChanges, may_merge: bool) -> Result<()> {
        let names = &changes.relation.columns;
        let mapping = Mapping::of(&self.catalog().await?, id, names)?;
        let needs_stage = changes.rows().any(|row| row.old.is_some());
        if may_merge
            && needs_stage
            && self.session.merges_changes()
            && let Some(parameters) = mapping.merged_rows(changes)
        {
            let merge = mapping.merge_statement(changes);
            let count = self.run_with(&merge, Some(mapping.owner), &parameters, &mut Encoded(Bytes::new())).await?;
            check_count("changed", changes.rows().count(), count)?;
        } else {
            self.apply_each_kind(id, changes, &mapping).await?;
        }
        self.check_is_unchanged(id, names, &mapping).await
    }

    async fn apply_each_kind(&mut self, id: ObjectId, changes: &NetChanges, mapping: &Mapping) -> Result<()> {
        let relation = &changes.relation;
        let owner = Some(mapping.owner);
        let deletes = changes.deletes().count();
        let updates = changes.updates().count();
        if deletes + updates > 0 {
            let stage = self.stage(id, relation, mapping).await?;
            self.run_with(&format!("COPY {stage} FROM STDIN (HEADER)"), None, &[], &mut mapping.staged_rows(changes))
                .await?;
            if deletes > 0 {
                let join = mapping.join(relation, &stage, true);
                let delete = format!("DELETE FROM {} t USING {join}", quoted_name(&mapping.name));
                check_count("deleted", deletes, self.run(&delete, owner).await?)?;
            }
            if updates > 0 {
                let update = mapping.update_statement(changes, &stage);
                check_count("updated", updates, self.run(&update, owner).await?)?;
            }
            self.run(&format!("DELETE FROM {stage}"), None).await?;
        }
        if changes.inserts().next().is_some() {
            let mut rows = HEADER.to_vec();
            changes.inserts().for_each(|row| write_row(row.iter(), &mut rows));
            self.run_with(&mapping.copy_statement(), owner, &[], &mut Encoded(rows.into())).await?;
        }
        Ok(())
    }

    /// The name of an empty stage that suits the table.
    async fn stage(&mut self, id: ObjectId, relation: &Arc<Relation>, mapping: &Mapping) -> Result<String> {
        match self.stages.get(&id) {
            Some((for_relation, for_mapping, stage)) if for_relation == relation && for_mapping == mapping => {
                return Ok(stage.clone());
            }
            Some((.., stage)) => drop(self.run(&format!("DROP TABLE {stage}"), None).await?),
            None => {}
        }
        self.stages_made += 1;
        let stage = format!("pg_temp.stage_{}", self.stages_made);
        self.run(&mapping.stage_definition(relation, &stage), None).await?;
        let owner = quoted(&self.catalog().await?.roles().name_of(mapping.owner));
        self.run(&format!("GRANT SELECT ON {stage} TO {owner}"), None).await?;
        self.stages.insert(id, (relation.clone(), mapping.clone(), stage.clone()));
        Ok(stage)
    }
}

/// Rows that are in memory.
struct Encoded(Bytes);

impl CopySource for Encoded {
    async fn begin(&mut self, _: &CopyOptions, _: usize) -> Result<()> {
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        Ok((!self.0.is_empty()).then(|| self.0.split_to(self.0.len().min(copy::PIECE_BYTES))))
    }
}

/// Rows that the source is sending.
struct Copied<'a> {
    source: &'a mut Source,
    rest: BytesMut,
    has_ended: bool,
}

impl CopySource for Copied<'_> {
    async fn begin(&mut self, _: &CopyOptions, _: usize) -> Result<()> {
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        while !self.has_ended && self.rest.len() < copy::PIECE_BYTES {
            match self.source.copied_row().await? {
                Some(row) => self.rest.extend_from_slice(&row),
                None => self.has_ended = true,
            }
        }
        Ok((!self.rest.is_empty()).then(|| self.rest.split_to(self.rest.len().min(copy::PIECE_BYTES)).freeze()))
    }
}
