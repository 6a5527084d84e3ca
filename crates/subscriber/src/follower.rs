//! One try at following the source: it makes sure of the slot, copies the tables that need it, and applies the stream.
//!
//! Tables are copied from a snapshot that is ahead of the position. The same batch then takes the other tables as far as that
//! snapshot, so readers never see the new tables at a later moment than the old.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use leader::LeaderHandle;
use memory::Reservation;
use model::catalog::{
    Failure, FailureKind, LastTransaction, Lsn, Progress, QualifiedName, SourcePosition, SubscribedTable, Subscription,
};
use model::{Result, SqlError, SqlState};
use replication::pgoutput::{Change, Event, Relation};
use replication::{Source, Stream};
use tokio::sync::Mutex;

use crate::batch::{Batch, Search};
use crate::confirmations::Confirmations;
use crate::net_changes::NetChanges;
use crate::overlap::{Finding, Overlap};
use crate::target::Target;

/// Changes are applied when they take this much, also in the middle of a transaction. That is some 100,000 short rows.
const SET_BYTES: usize = 96 << 20;
/// A change is held as it came, again as its identity or its old version, and once more as COPY's text.
const CHANGE_COPIES: usize = 3;
const RESERVE_STEP: usize = 1 << 20;
/// The source takes a moment to notice that the last try has hung up.
const SLOT_TRIES: u32 = 40;
const SLOT_PAUSE: Duration = Duration::from_millis(50);
const COPY_AGAIN: &str = "Drop the subscription, truncate its tables, and create it again.";

pub(crate) struct Follower<'a> {
    subscription: &'a Arc<Subscription>,
    leader: &'a LeaderHandle,
    target: Target<'a>,
    /// Held during a commit, which must not be abandoned.
    committing: &'a Mutex<()>,
    pub search: &'a mut Search,
    pub batch: Batch,
    /// Set if the error of this try is [final](FailureKind::Final).
    pub has_diverged: bool,
    /// As last committed.
    progress: Progress,
    /// The last transaction that the stream has given, in this try or an earlier one.
    last: Option<LastTransaction>,
    /// Those that the stream has. They are the former ones until their overlap has been checked.
    publications: Vec<String>,
    followed_from: Option<Lsn>,
    /// Set until the stream has come as far as the position.
    overlap: Option<Overlap>,
    confirmations: Confirmations,
    /// These are by the source's ids.
    tables: HashMap<u32, &'a SubscribedTable>,
    relations: HashMap<u32, Arc<Relation>>,
    unsubscribed: HashSet<u32>,
    pending: BTreeMap<u32, NetChanges>,
    pending_bytes: usize,
    memory: Reservation,
}

fn broken(message: String) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).hint(COPY_AGAIN)
}

fn about(name: &QualifiedName) -> impl Fn(SqlError) -> SqlError {
    |error| error.table(&name.schema, &name.name)
}

impl<'a> Follower<'a> {
    pub fn new(
        subscription: &'a Arc<Subscription>,
        leader: &'a LeaderHandle,
        target: Target<'a>,
        progress: Progress,
        search: &'a mut Search,
        committing: &'a Mutex<()>,
    ) -> Follower<'a> {
        Follower {
            subscription,
            leader,
            memory: target.session.memory().reservation(),
            target,
            committing,
            search,
            batch: Batch::new(Lsn(0), Instant::now()),
            has_diverged: false,
            last: progress.last,
            publications: if progress.publications.is_empty() {
                &subscription.publications
            } else {
                &progress.publications
            }
            .clone(),
            followed_from: progress.followed_from,
            overlap: None,
            progress,
            confirmations: Confirmations::default(),
            tables: subscription.tables.iter().map(|table| (table.source, table)).collect(),
            relations: HashMap::new(),
            unsubscribed: HashSet::new(),
            pending: BTreeMap::new(),
            pending_bytes: 0,
        }
    }

    /// Returns without an error only when it has committed a copy, which changes the subscription's definition, or has
    /// taken up other publications.
    pub async fn run(&mut self) -> Result<()> {
        let (mut stream, position, end_of_log) = self.connect().await?;
        self.batch = Batch::new(position.lsn, Instant::now());
        self.confirmations.note(self.leader.snapshot().await?.commit(), position.lsn, Instant::now());
        if self.progress.position.is_none() || self.progress.failure.iter().any(|it| it.kind == FailureKind::Transient)
        {
            self.commit(position).await?;
        }
        if self.publications != self.subscription.publications {
            return self.change_publications(&mut stream, position).await;
        }
        let needs_copy = self.tables.values().any(|table| table.needs_copy);
        // A transaction that cannot be applied is better found before a long copy than after it.
        let copy_from = if self.tables.values().all(|table| table.needs_copy) { position.lsn } else { end_of_log };
        loop {
            if needs_copy && self.batch.copied_at.is_none() && self.batch.reached >= copy_from {
                if self.batch.is_empty() {
                    self.copy_tables().await?;
                }
                self.batch.hurry(Instant::now());
            }
            let (event, bytes) = stream.next().await?;
            if !self.is_new(&event)? {
                continue;
            }
            let is_keepalive = matches!(event, Event::Keepalive { .. });
            self.take(event, bytes).await?;
            if self.batch.open.is_none() && self.batch.is_due(self.search, Instant::now()) {
                let has_copy = self.batch.copied_at.is_some();
                self.commit(position).await?;
                if has_copy {
                    return Ok(());
                }
            }
            if is_keepalive || self.batch.is_empty() {
                pause_points::reach("confirm").await;
                self.confirm(&stream);
                pause_points::reach("confirmed").await;
            }
        }
    }

    /// A rollback takes positions back while commit numbers go on, so the archive can pass a commit whose position it lacks.
    /// The archive is therefore believed only if, after it was asked, the catalog still has this try's progress.
    fn confirm(&mut self, stream: &Stream) {
        let archived = self.leader.archive().map(|(archive, _)| archive.last.map(|it| it.through).unwrap_or_default());
        if self.leader.latest_catalog().progress_of(self.subscription.id) == self.progress {
            self.confirmations.take(archived, Instant::now()).inspect(|lsn| stream.confirm(*lsn));
        }
    }

    /// Returns a stream that leaves out no transaction, the tables' position, and the end of the source's log.
    async fn connect(&mut self) -> Result<(Stream, SourcePosition, Lsn)> {
        let Subscription { slot, .. } = &**self.subscription;
        let slot = slot.as_deref().ok_or_else(|| SqlError::internal("an enabled subscription has no slot"))?;
        let memory = self.target.session.memory().clone();
        let mut source = Source::connect(self.subscription, &memory).await?;
        let end = source.end_of_log().await?;
        if self.progress.position.is_some_and(|it| (it.system, it.timeline) != (end.system, end.timeline)) {
            let error =
                broken("the publisher is another server than before, or has been restored or promoted".to_owned());
            return Err(
                error.hint(format!("Point the subscription at the former server. If that is gone: {COPY_AGAIN}"))
            );
        }
        let lost = || broken(format!("the publisher has no replication slot \"{slot}\", or has given up its log"));
        let mut found = source.slot(slot).await?.ok_or_else(lost)?;
        for _ in 0..SLOT_TRIES {
            if found.is_active {
                tokio::time::sleep(SLOT_PAUSE).await;
                found = source.slot(slot).await?.ok_or_else(lost)?;
            }
        }
        let position = self.progress.position.unwrap_or(SourcePosition { lsn: found.confirmed, ..end });
        if self.progress.position.is_some() && end.lsn < position.lsn {
            // Its log will grow past the position, with other transactions than were applied.
            self.has_diverged = true;
            return Err(broken(format!("the publisher's log has gone back to {}, from {}", end.lsn, position.lsn)));
        }
        let check = |confirmed: Lsn| match confirmed > position.lsn {
            true => Err(broken(format!(
                "slot \"{slot}\" has moved on to {confirmed}, and the tables here are at {}",
                position.lsn
            ))),
            false => Ok(()),
        };
        check(found.confirmed)?;
        let overlap = |confirmed: Lsn| {
            Overlap::new(self.last.as_ref(), confirmed.max(self.followed_from.unwrap_or(confirmed)), position.lsn)
        };
        let (_, start) = overlap(found.confirmed);
        let stream = Stream::start(source, slot, start, &self.publications, &memory).await?;
        // Only now that the slot is held can nobody else move it.
        let mut witness = Source::connect_for_sql(self.subscription, &memory).await?;
        let confirmed = witness.slot(slot).await?.ok_or_else(lost)?.confirmed;
        check(confirmed)?;
        self.overlap = Some(overlap(confirmed).0);
        Ok((stream, position, end.lsn))
    }

    /// Checks the overlap of the former publications, and then commits the new ones, whose transactions may differ.
    async fn change_publications(&mut self, stream: &mut Stream, position: SourcePosition) -> Result<()> {
        while let Some(overlap) = &self.overlap {
            match stream.next().await {
                // A publication that has been dropped gives nothing after the position.
                Err(error) if error.state == SqlState::UNDEFINED_OBJECT && overlap.has_seen_last() => break,
                event => self.is_new(&event?.0)?,
            };
        }
        self.publications.clone_from(&self.subscription.publications);
        self.last = None;
        self.followed_from = Some(position.lsn);
        self.commit(position).await
    }

    /// False for what the tables have already. The source describes a table only once, so its description always counts.
    fn is_new(&mut self, event: &Event) -> Result<bool> {
        match self.overlap.as_mut().map(|overlap| overlap.take(event)) {
            Some(Finding::Known) => return Ok(matches!(event, Event::Relation(_))),
            Some(Finding::Diverged) => {
                let name = &self.subscription.name;
                let way_on = self.last.map_or_else(String::new, |LastTransaction { finish, .. }| {
                    format!(
                        " If instead a publication was altered during the last transaction, \
                         go on with ALTER SUBSCRIPTION {name} SKIP (lsn = '{finish}'), which loses nothing."
                    )
                });
                let remedy = format!("If its disk was put back: {COPY_AGAIN}{way_on}");
                return Err(broken("the publisher's log no longer has what was applied".to_owned()).hint(remedy));
            }
            Some(Finding::Past) | None => self.overlap = None,
        }
        Ok(true)
    }

    async fn copy_tables(&mut self) -> Result<()> {
        let mut source = Source::connect(self.subscription, self.target.session.memory()).await?;
        let snapshot = source.take_snapshot().await?;
        let mut published = source.published_tables(&self.subscription.publications).await?;
        published.retain(|table| self.tables.get(&table.id).is_some_and(|table| table.needs_copy));
        let listed: HashSet<_> = published.iter().map(|table| table.id).collect();
        if let Some(table) = self.tables.values().find(|table| table.needs_copy && !listed.contains(&table.source)) {
            let error = SqlError::new(SqlState::UNDEFINED_TABLE, "a table that is to be copied is no longer published");
            return Err(about(&table.name)(error.hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.")));
        }
        source.hold(&published).await?;
        for table in &published {
            self.target.copy(self.tables[&table.id].local, table, &mut source).await.map_err(about(&table.name))?;
        }
        self.batch.copied_at = Some(snapshot);
        Ok(())
    }

    async fn take(&mut self, event: Event, bytes: usize) -> Result<()> {
        match event {
            Event::Keepalive { lsn, time, .. } => self.batch.keepalive(lsn, time),
            Event::Begin(finish) => self.batch.begin(finish, Instant::now()),
            Event::Commit { end, time } => {
                self.last = self.batch.open.map(|finish| LastTransaction { finish, time });
                self.batch.commit(end, time);
            }
            Event::Relation(relation) => self.describe(relation).await?,
            Event::Row(id, change) if self.is_wanted(id).await? => {
                // A partitioned table may have no identity though its partitions have, as with REPLICA IDENTITY FULL on each.
                if self.relations[&id].identity.is_empty() && !matches!(change, Change::Insert(_)) {
                    let relation = Relation::clone(&self.relations[&id]);
                    let identity = (0..relation.columns.len()).collect();
                    self.describe(Relation { identity, has_full_identity: true, ..relation }).await?;
                }
                let relation = &self.relations[&id];
                let pending = self.pending.entry(id).or_insert_with(|| NetChanges::new(relation.clone()));
                pending.add(change).map_err(about(&relation.name))?;
            }
            Event::Truncate(ids) => self.truncate(ids).await?,
            Event::TooLarge(bytes) if self.batch.open.is_none() || self.batch.open != self.subscription.skip => {
                let message = format!("there is no memory for a published row of {bytes} bytes");
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)
                    .hint("To avoid more such rows, leave the long column out of the publication."));
            }
            Event::Row(..) | Event::TooLarge(_) | Event::Other => {}
        }
        if self.pending.is_empty() {
            return Ok(());
        }
        // A change keeps the buffer that it was received in, so those that were passed over count too.
        self.pending_bytes += CHANGE_COPIES * bytes;
        let has_room =
            self.pending_bytes <= self.memory.size() || self.memory.try_resize(self.pending_bytes + RESERVE_STEP);
        if !has_room || self.pending_bytes >= SET_BYTES {
            self.batch.hurry(Instant::now());
            self.apply_pending().await?;
        }
        Ok(())
    }

    /// Notes the shape of a table's next changes, which cannot share a set with those of another shape.
    async fn describe(&mut self, relation: Relation) -> Result<()> {
        if self.pending.get(&relation.id).is_some_and(|pending| *pending.relation != relation) {
            self.apply_pending().await?;
        }
        self.relations.insert(relation.id, Arc::new(relation));
        Ok(())
    }

    /// Whether the open transaction's changes to this table of the source are to be applied.
    async fn is_wanted(&mut self, id: u32) -> Result<bool> {
        let (Some(finish), Some(relation)) = (self.batch.open, self.relations.get(&id)) else {
            return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, "the publisher sent a change out of order"));
        };
        if self.subscription.skip == Some(finish) {
            return Ok(false);
        }
        if let Some(table) = self.tables.get(&id) {
            return Ok(!table.needs_copy || self.batch.copied_at.is_some_and(|snapshot| finish >= snapshot));
        }
        // It has left the publication since, or is waiting for a REFRESH, which will copy it.
        if Some(finish) < self.subscription.listed_at || self.unsubscribed.contains(&id) {
            return Ok(false);
        }
        let stop = |problem: &str, remedy: &str| {
            let error = SqlError::new(SqlState::UNDEFINED_TABLE, format!("table \"{}\" {problem}", relation.name.name));
            Err(about(&relation.name)(
                error.hint(format!("{remedy}, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.")),
            ))
        };
        let catalog = self.leader.snapshot().await?.catalog().within(self.subscription.database);
        match replication::local_table(&catalog, &relation.name) {
            Err(_) => stop("is published, but does not exist here", "Create it"),
            Ok(local) if self.tables.values().any(|table| table.local == local) => {
                let remedy = "If the former was renamed there, rename it here too and create the new one. Otherwise truncate it here";
                stop("has been replaced by another at the publisher", remedy)
            }
            Ok(_) => {
                let (subscription, table) = (&self.subscription.name, &relation.name.name);
                tracing::warn!(subscription, table, "a published table is not followed until REFRESH PUBLICATION");
                self.unsubscribed.insert(id);
                Ok(false)
            }
        }
    }

    async fn truncate(&mut self, ids: Vec<u32>) -> Result<()> {
        let mut tables = Vec::new();
        for id in ids {
            if self.is_wanted(id).await? {
                self.pending.remove(&id);
                tables.push(self.tables[&id]);
            }
        }
        let Some(first) = tables.first() else { return Ok(()) };
        let locals = Vec::from_iter(tables.iter().map(|table| table.local));
        self.target.truncate(&locals).await.map_err(about(&first.name))
    }

    async fn apply_pending(&mut self) -> Result<()> {
        // Separate statements say better what is wrong, so a MERGE is used only where its failure leads to another try.
        let may_merge = !self.search.is_under_way() && self.batch.copied_at.is_none();
        for (id, changes) in std::mem::take(&mut self.pending) {
            self.target
                .apply(self.tables[&id].local, &changes, may_merge)
                .await
                .map_err(about(&changes.relation.name))?;
        }
        self.pending_bytes = 0;
        self.memory.require(0)
    }

    /// Commits the batch, as of a later point in the same log as `log`.
    async fn commit(&mut self, log: SourcePosition) -> Result<()> {
        self.apply_pending().await?;
        let lsn = self.batch.reached;
        let has_copy = self.batch.copied_at.is_some();
        let awaits_copy = !has_copy && self.tables.values().any(|table| table.needs_copy);
        let is_unresolved = |failure: &Arc<Failure>| {
            failure.kind != FailureKind::Transient && failure.transaction.map_or(awaits_copy, |finish| finish >= lsn)
        };
        let progress = Progress {
            position: Some(SourcePosition { lsn, ..log }),
            source_time: self.batch.source_time.or(self.progress.source_time),
            applied_time: Some(model::clock::now_micros()),
            failure: self.progress.failure.clone().filter(is_unresolved),
            last: self.last,
            publications: self.publications.clone(),
            followed_from: self.followed_from,
        };
        let mut changes = vec![self.subscription.advance(&self.progress, progress.clone())];
        if has_copy {
            changes.push(self.subscription.altered(|it| it.tables.iter_mut().for_each(|it| it.needs_copy = false)).1);
        }
        let committing = self.committing.lock().await;
        self.target.commit(changes).await?;
        drop(committing);
        self.progress = progress;
        self.search.committed(&self.batch);
        self.batch = Batch::new(lsn, Instant::now());
        self.confirmations.note(self.leader.snapshot().await?.commit(), lsn, Instant::now());
        Ok(())
    }
}
