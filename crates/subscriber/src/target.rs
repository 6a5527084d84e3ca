//! Writes a subscription's tables, by the statements that any client could send. They run as each table's owner.
//!
//! Invariant: each statement changes as many rows as the source did, in a table that is as it was when the statement was written.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use model::catalog::{Catalog, QualifiedName, changed_meanwhile};
use model::{ObjectId, Result, RoleId, SqlError, SqlState, Type, Value};
use plan::CopyOptions;
use replication::pgoutput::Relation;
use replication::{PublishedTable, Source, quoted_name};
use session::{CopySource, Outcome, Session, Status};

use crate::mapping::{HEADER, Mapping, inserted_rows};
use crate::net_changes::{NetChanges, unclear_identity};

pub(crate) struct Target<'a> {
    pub session: &'a mut Session,
    /// For each table, what its stage was made for, and the stage's name.
    stages: HashMap<ObjectId, (Arc<Relation>, Mapping, String)>,
    stages_made: u64,
}

/// Names the table that an error is about.
pub(crate) fn about(name: &QualifiedName) -> impl Fn(SqlError) -> SqlError {
    |error| error.table(&name.schema, &name.name)
}

/// The steps in which a table's changes are written, unless they are merged.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Delete,
    Update,
    Insert,
}

impl Step {
    pub const IN_ORDER: [Step; 3] = [Step::Delete, Step::Update, Step::Insert];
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

    /// Runs one statement, as the subscription's owner unless a role is given. Returns how many rows it changed or gave.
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
        let count = match outcome {
            Outcome::Done(tag) => tag.rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0),
            Outcome::Rows(mut rows, _) => {
                let mut count = 0;
                while let Some(batch) = Box::pin(self.session.fetch(&mut rows, usize::MAX)).await? {
                    count += batch.rows() as u64;
                }
                count
            }
            _ => return Err(SqlError::internal("a subscription's statement has an unexpected outcome")),
        };
        Box::pin(self.session.sync()).await?;
        drop(self.session.take_notices());
        self.session.show_idle();
        Ok(count)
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
        let mut rows = Copied { source, table, rest: BytesMut::from(HEADER), has_ended: false };
        let copied = self.run_with(&mapping.copy_statement(), Some(mapping.owner), &[], &mut rows).await;
        copied.map_err(|error| match error.state {
            SqlState::UNIQUE_VIOLATION => error.hint("Truncate the table, since a copy adds to the rows that it has."),
            _ => error,
        })?;
        self.check_is_unchanged(id, &table.columns, &mapping).await
    }

    pub async fn has_rows(&mut self, id: ObjectId) -> Result<bool> {
        let mapping = Mapping::of(&self.catalog().await?, id, &[])?;
        let count = self.run(&format!("SELECT 1 FROM {} LIMIT 1", quoted_name(&mapping.name)), None).await?;
        self.check_is_unchanged(id, &[], &mapping).await.map(|()| count > 0)
    }

    /// TRUNCATE refuses a table that one outside its list refers to, even an empty one. DELETE leaves that to the commit.
    pub async fn truncate(&mut self, ids: &[ObjectId]) -> Result<()> {
        let catalog = self.catalog().await?;
        let tables: Vec<_> = ids.iter().map(|id| Mapping::of(&catalog, *id, &[]).map(|it| (*id, it))).try_collect()?;
        let mut listed: HashSet<_> = ids.iter().copied().collect();
        let is_referred_to = |id: ObjectId, listed: &HashSet<_>| {
            catalog.foreign_keys_to(id).any(|(child, foreign)| foreign.is_enforced && !listed.contains(&child.id))
        };
        while let Some((id, mapping)) =
            tables.iter().find(|(id, _)| listed.contains(id) && is_referred_to(*id, &listed))
        {
            listed.remove(id);
            self.run(&format!("DELETE FROM {}", quoted_name(&mapping.name)), Some(mapping.owner)).await?;
        }
        let names = tables.iter().filter(|(id, _)| listed.contains(id)).map(|(_, it)| quoted_name(&it.name)).join(", ");
        if !listed.is_empty() {
            self.run(&format!("TRUNCATE {names}"), None).await?;
        }
        for (id, mapping) in &tables {
            self.check_is_unchanged(*id, &[], mapping).await?;
        }
        Ok(())
    }

    /// Makes sure that a table can take changes as sets. They are then written by [`Target::merge`], or else by each [`Step`].
    pub async fn prepare(&mut self, id: ObjectId, changes: &NetChanges) -> Result<Mapping> {
        let mapping = Mapping::of(&self.catalog().await?, id, &changes.relation.columns)?;
        let (search, runs) = mapping.search_for_assumed(changes);
        for parameters in runs {
            if self.run_with(&search, None, &parameters, &mut Encoded(Bytes::new())).await? > 0 {
                return Err(unclear_identity());
            }
        }
        Ok(mapping)
    }

    /// Returns whether the changes suit one MERGE, and have been written.
    pub async fn merge(&mut self, id: ObjectId, changes: &NetChanges, mapping: &Mapping) -> Result<bool> {
        let is_worth_it = changes.has_old_rows() && self.session.merges_changes();
        let Some((merge, parameters)) = is_worth_it.then(|| mapping.merge(changes)).flatten() else { return Ok(false) };
        let count = self.run_with(&merge, Some(mapping.owner), &parameters, &mut Encoded(Bytes::new())).await?;
        check_count("changed", changes.rows().count(), count)?;
        self.check_is_unchanged(id, &changes.relation.columns, mapping).await.map(|()| true)
    }

    pub async fn write(&mut self, step: Step, id: ObjectId, changes: &NetChanges, mapping: &Mapping) -> Result<()> {
        let owner = Some(mapping.owner);
        match step {
            Step::Delete | Step::Update if !changes.has_old_rows() => {}
            Step::Delete => {
                let stage = self.stage(id, &changes.relation, mapping).await?;
                let mut rows = Encoded(mapping.staged_rows(changes));
                self.run_with(&format!("COPY {stage} FROM STDIN (HEADER)"), None, &[], &mut rows).await?;
                if let deletes @ 1.. = changes.deletes().count() {
                    check_count(
                        "deleted",
                        deletes,
                        self.run(&mapping.delete_statement(changes, &stage), owner).await?,
                    )?;
                }
            }
            Step::Update => {
                let stage = self.stage(id, &changes.relation, mapping).await?;
                if let updates @ 1.. = changes.updates().count()
                    && let Some(update) = mapping.update_statement(changes, &stage)
                {
                    check_count("updated", updates, self.run(&update, owner).await?)?;
                }
                self.run(&format!("DELETE FROM {stage}"), None).await?;
            }
            Step::Insert => {
                if changes.inserts().next().is_some() {
                    self.run_with(&mapping.copy_statement(), owner, &[], &mut Encoded(inserted_rows(changes))).await?;
                }
                self.check_is_unchanged(id, &changes.relation.columns, mapping).await?;
            }
        }
        Ok(())
    }

    /// The name of a stage that suits the table.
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
        // A grant to the table's owner would keep that role from being dropped. No row of a stage is ever committed.
        self.run(&format!("GRANT SELECT ON {stage} TO PUBLIC"), None).await?;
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
    table: &'a PublishedTable,
    rest: BytesMut,
    has_ended: bool,
}

impl CopySource for Copied<'_> {
    async fn begin(&mut self, _: &CopyOptions, _: usize) -> Result<()> {
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        while !self.has_ended && self.rest.len() < copy::PIECE_BYTES {
            match self.source.copied_row(self.table).await? {
                Some(row) => self.rest.extend_from_slice(&row),
                None => self.has_ended = true,
            }
        }
        Ok((!self.rest.is_empty()).then(|| self.rest.split_to(self.rest.len().min(copy::PIECE_BYTES)).freeze()))
    }
}
