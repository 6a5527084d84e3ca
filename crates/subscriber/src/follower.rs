//! One try at following the source: it copies the tables that need it, and applies the stream.
//!
//! Tables are copied from a snapshot that is ahead of the position. The same batch then takes the other tables as far as that
//! snapshot, so readers never see the new tables at a later moment than the old.
//!
//! A try reads by one list of publications, and ends where the next list takes over.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leader::LeaderHandle;
use memory::Account;
use model::catalog::{
    Failure, FailureKind, LastTransaction, Lsn, Progress, SourcePosition, Stretch, SubscribedTable, Subscription,
};
use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState};
use replication::pgoutput::Event;
use replication::{PendingSnapshot, Server, Snapshot, SnapshotWait, shared_table};
use tokio::sync::Mutex;

use crate::batch::{Batch, Search};
use crate::confirmations::Confirmations;
use crate::membership::{Copy, Destination, Membership};
use crate::pending::Pending;
use crate::relations::{Relations, Shape, out_of_order};
use crate::resume::{Resumed, Resumption};
use crate::target::{Target, about};
use crate::worker::is_transient;

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Follower<'a> {
    subscription: &'a Arc<Subscription>,
    leader: &'a LeaderHandle,
    target: Target<'a>,
    memory: Account,
    /// Held during a commit, which must not be abandoned.
    committing: &'a Mutex<()>,
    pub search: &'a mut Search,
    pub batch: Batch,
    /// Set if the error of this try is [final](FailureKind::Final).
    pub has_diverged: bool,
    /// As last committed.
    progress: Progress,
    /// The same with the publications of this try, and with the last transaction that the stream has given.
    current: Progress,
    /// Set if the publications of this try are former ones.
    stretch: Option<&'a Stretch>,
    confirmations: Confirmations,
    membership: Membership<'a>,
    relations: Relations,
    pending: Pending,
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
        let position = progress.position.map(|position| position.lsn).unwrap_or_default();
        let stretch = subscription.stretch_at(position);
        let publications = stretch.map_or(&subscription.publications, |stretch| &stretch.publications);
        let mut current = Progress { publications: publications.clone(), ..progress.clone() };
        if !progress.publications.is_empty() && progress.publications != *publications {
            current.earlier.push(Stretch { publications: progress.publications.clone(), until: position });
        }
        let memory = target.session.memory().clone();
        let membership = Membership::new(subscription, leader);
        Follower {
            subscription,
            leader,
            target,
            pending: Pending::new(memory.reservation(), membership.has_handover()),
            memory,
            committing,
            search,
            batch: Batch::new(position, Instant::now()),
            has_diverged: false,
            progress,
            current,
            stretch,
            confirmations: Confirmations::default(),
            membership,
            relations: Relations::default(),
        }
    }

    /// Returns without an error only when it has committed a copy, which changes the subscription's definition, or when
    /// other publications take over.
    pub async fn run(&mut self) -> Result<()> {
        let resumption = Resumption {
            subscription: self.subscription,
            progress: &self.current,
            memory: &self.memory,
            has_diverged: &mut self.has_diverged,
        };
        let mut stream = resumption.run().await?;
        // Version 6 cannot store the earlier stretches, which have just been checked.
        if !version::allows(FormatVersion::V7) && !std::mem::take(&mut self.current.earlier).is_empty() {
            self.current.last = None;
            self.current.followed_from = Some(stream.position.lsn);
        }
        match Box::pin(self.follow(&mut stream)).await {
            Err(error) if stream.is_checked() && self.may_switch_early(&error, &stream.server).await? => {
                self.switch_early().await
            }
            outcome => outcome,
        }
    }

    async fn follow(&mut self, stream: &mut Resumed) -> Result<()> {
        let position = stream.position;
        self.batch = Batch::new(position.lsn, Instant::now());
        self.confirmations.note(self.leader.snapshot().await?.commit(), position.lsn, Instant::now());
        if self.progress.position.is_none() || self.progress.failure.iter().any(|it| it.kind == FailureKind::Transient)
        {
            self.commit(position).await?;
        }
        let tables = &self.subscription.tables;
        let needs_copy = self.stretch.is_none() && tables.iter().any(|table| table.needs_copy);
        // A transaction that cannot be applied is better found before a long copy than after it.
        let mut copy_from = if tables.iter().all(|table| table.needs_copy) { position.lsn } else { stream.end_of_log };
        let mut pending_snapshot = None;
        loop {
            if needs_copy && self.batch.copied_at.is_none() && self.batch.reached >= copy_from && stream.is_checked() {
                if self.batch.is_empty() {
                    let pending = match &mut pending_snapshot {
                        Some(pending) => pending,
                        none => none.insert(self.begin_snapshot(&stream.server).await?),
                    };
                    match pending.wait().await? {
                        SnapshotWait::Ended(snapshot) => self.copy_tables(*snapshot).await?,
                        SnapshotWait::NeedsConfirmation(lsn) => copy_from = lsn,
                    }
                }
                self.batch.hurry(Instant::now());
            }
            let (event, bytes, is_new) = match stream.next().await {
                // Other publications may go on from the last transaction that these could give.
                Err(error) if error.state == SqlState::UNDEFINED_OBJECT && self.stretch.is_some() => {
                    if self.batch.open.is_none() {
                        self.commit(position).await?;
                    }
                    return Err(error);
                }
                next => next?,
            };
            self.relations.observe(&event);
            if !is_new {
                continue;
            }
            if let (Event::Begin(lsn) | Event::Keepalive { lsn, .. }, Some(stretch)) = (&event, self.stretch)
                && *lsn >= stretch.until
                && self.batch.open.is_none()
            {
                self.batch.reach(stretch.until);
                return self.commit(position).await;
            }
            let is_keepalive = matches!(event, Event::Keepalive { .. });
            self.take(event, bytes, &stream.server).await?;
            if self.batch.needs_probe(Instant::now()) {
                self.probe(&stream.server).await;
            }
            if self.batch.open.is_none()
                && self.batch.is_due(self.search, Instant::now())
                && self.membership.is_copy_whole(self.batch.reached)?
            {
                let has_copy = self.batch.copied_at.is_some();
                self.commit(position).await?;
                if has_copy {
                    return Ok(());
                }
            }
            if is_keepalive || self.batch.is_empty() {
                pause_points::reach("confirm").await;
                self.confirm(stream);
                pause_points::reach("confirmed").await;
            }
        }
    }

    /// A rollback takes positions back while commit numbers go on, so the archive can pass a commit whose position it lacks.
    /// The archive is therefore believed only if, after it was asked, the catalog still has this try's progress.
    fn confirm(&mut self, stream: &Resumed) {
        let archived = self.leader.archive().map(|(archive, _)| archive.last.map(|it| it.through).unwrap_or_default());
        if self.leader.latest_catalog().progress_of(self.subscription.id) == self.progress {
            self.confirmations.take(archived, Instant::now()).inspect(|lsn| stream.confirm(*lsn));
        }
    }

    /// If it fails, the lag only looks greater. A connection that was kept would hold up a smart shutdown of the source.
    async fn probe(&mut self, server: &Server) {
        let ask = async { server.connect_for_sql().await?.latest_moment().await };
        let moment = tokio::time::timeout(PROBE_TIMEOUT, ask).await.ok().and_then(Result::ok).flatten();
        self.batch.probed(moment);
    }

    /// Whether the former publications cannot give the very next transaction, and the next ones have all that they would.
    async fn may_switch_early(&mut self, error: &SqlError, server: &Server) -> Result<bool> {
        let Subscription { former_publications, publications, tables, slot, .. } = &**self.subscription;
        let (Some(stretch), Some(slot)) = (self.stretch, slot) else { return Ok(false) };
        if is_transient(error) || self.batch.has_several() {
            return Ok(false);
        }
        let next = former_publications.iter().find(|next| next.until > stretch.until);
        let next = next.map_or(publications, |next| &next.publications);
        let mut source = server.connect_for_sql().await?;
        // A stop that can be mended is not given up for a publication that may be missing. One that was renamed looks new.
        let added = Vec::from_iter(next.iter().filter(|name| !stretch.publications.contains(name)).cloned());
        let is_only_way = error.state == SqlState::UNDEFINED_OBJECT;
        if !is_only_way && !source.are_older_than_slot(slot, &added).await? {
            return Ok(false);
        }
        let followed = Vec::from_iter(tables.iter().filter(|table| !table.needs_copy));
        source.have_had_throughout(slot, next, &followed, is_only_way).await
    }

    /// The session's transaction may have failed, so this commits without it.
    async fn switch_early(&mut self) -> Result<()> {
        let until = self.stretch.map(|stretch| stretch.until);
        let (switched, change) =
            self.subscription.altered(|it| it.former_publications.retain(|it| Some(it.until) > until));
        let catalog =
            vec![change, switched.advance(&self.progress, Progress { failure: None, ..self.progress.clone() })];
        let _committing = self.committing.lock().await;
        self.leader.begin().await?.commit(leader::Changes { catalog, ..Default::default() }).await
    }

    fn tables_to_copy(&self) -> impl Iterator<Item = &'a SubscribedTable> + use<'a> {
        self.subscription.tables.iter().filter(|table| table.needs_copy)
    }

    async fn begin_snapshot(&mut self, server: &Server) -> Result<PendingSnapshot> {
        for table in self.tables_to_copy() {
            self.check_has_no_earlier_rows(table).await.map_err(about(&table.name))?;
        }
        PendingSnapshot::begin(server, self.subscription.slot.as_deref().unwrap_or_default()).await
    }

    async fn copy_tables(&mut self, Snapshot { mut source, lsn: snapshot, moment }: Snapshot) -> Result<()> {
        // The changes to these tables have been passed over up to there.
        if self.batch.reached > snapshot {
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "the stream has passed the snapshot of a copy"));
        }
        self.batch.probed(moment);
        let mut published = source.published_tables(&self.subscription.publications).await?;
        published.retain(|table| self.membership.listed(table.id).is_some_and(|table| table.needs_copy));
        let found: HashSet<_> = published.iter().map(|table| table.id).collect();
        if let Some(table) = self.tables_to_copy().find(|table| !found.contains(&table.source)) {
            let error = SqlError::new(SqlState::UNDEFINED_TABLE, "a table that is to be copied is no longer published");
            return Err(about(&table.name)(error.hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.")));
        }
        let emptied = source.hold(&published).await?;
        let held_at = source.end_of_log().await?.lsn;
        for table in published.iter().filter(|table| !emptied.contains(&table.id)) {
            let local = self.membership.listed(table.id).expect("the others were left out").local;
            self.target.copy(local, table, &mut source).await.map_err(about(&table.name))?;
        }
        self.batch.copied_at = Some(snapshot);
        self.membership.note_copy(Copy { snapshot, emptied, held_at });
        Ok(())
    }

    /// Fails if a copy would add to rows that this subscription has written.
    async fn check_has_no_earlier_rows(&mut self, table: &SubscribedTable) -> Result<()> {
        let catalog = self.target.catalog().await?;
        let former = self.subscription.former_tables.iter().map(|former| former.table.local);
        // Version 6 cannot store the former tables, so any may be one once the subscription has shown something.
        let may_be_former = !version::allows(FormatVersion::V7) && self.progress.source_time.is_some();
        for former in former.chain(may_be_former.then_some(table.local)) {
            if let Some(shared) = shared_table(&catalog, former, table.local)
                && self.target.has_rows(shared).await?
            {
                let message = format!("{} still has the rows of an earlier copy", catalog.describe(shared));
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .hint("Truncate it here, and it is copied anew."));
            }
        }
        Ok(())
    }

    async fn take(&mut self, event: Event, bytes: usize, server: &Server) -> Result<()> {
        let is_skipped = self.batch.open.is_some() && self.batch.open == self.subscription.skip;
        match event {
            Event::Keepalive { lsn, .. } => self.batch.reach(lsn),
            Event::Begin(finish) => self.batch.begin(finish, Instant::now()),
            Event::Commit { end, time } => {
                self.current.last = self.batch.open.map(|finish| LastTransaction { finish, time });
                self.current.earlier.clear();
                self.batch.commit(end, time);
            }
            Event::Relation(_) | Event::Other => {}
            _ if is_skipped => {}
            Event::Row(id, change) => {
                if let Some((shape, to)) = self.admit(id, server).await? {
                    self.pending.add(&shape, to, change)?;
                }
            }
            Event::Truncate(ids) => {
                for id in ids {
                    self.membership.note_truncate(id, self.batch.open.ok_or_else(out_of_order)?);
                    if let Some((shape, to)) = self.admit(id, server).await? {
                        self.pending.truncate(&shape, to);
                    }
                }
            }
            Event::TooLarge(bytes) => {
                let message = format!("there is no memory for a published row of {bytes} bytes");
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)
                    .hint("To avoid more such rows, leave the long column out of the publication."));
            }
        }
        if !self.pending.count(bytes) {
            self.batch.hurry(Instant::now());
            self.apply_pending().await?;
        }
        Ok(())
    }

    /// Makes way for a change of the open transaction to this table of the source, unless it is passed over.
    async fn admit(&mut self, id: u32, server: &Server) -> Result<Option<(Arc<Shape>, Destination)>> {
        let finish: Lsn = self.batch.open.ok_or_else(out_of_order)?;
        let shape = self.relations.shape(id)?;
        let Some(to) = self.membership.destination(&shape, finish, server).await? else { return Ok(None) };
        if self.pending.must_precede(&shape, to) {
            self.apply_pending().await?;
        }
        Ok(Some((shape, to)))
    }

    async fn apply_pending(&mut self) -> Result<()> {
        // Separate statements say better what is wrong, so a MERGE is used only where its failure leads to another try.
        let may_merge = !self.search.is_under_way() && self.batch.copied_at.is_none();
        Box::pin(self.pending.apply(&mut self.target, &self.membership, may_merge)).await
    }

    /// Commits the batch, as of a later point in the same log as `log`.
    async fn commit(&mut self, log: SourcePosition) -> Result<()> {
        self.apply_pending().await?;
        let lsn = self.batch.reached;
        let has_copy = self.batch.copied_at.is_some();
        let tables = &self.subscription.tables;
        let awaits_copy = !has_copy && tables.iter().any(|table| table.needs_copy);
        let shows_nothing = awaits_copy && tables.iter().all(|table| table.needs_copy);
        let is_unresolved = |failure: &Arc<Failure>| {
            failure.kind != FailureKind::Transient && failure.transaction.map_or(awaits_copy, |finish| finish >= lsn)
        };
        let progress = Progress {
            position: Some(SourcePosition { lsn, ..log }),
            source_time: self.batch.source_time.filter(|_| !shows_nothing).or(self.progress.source_time),
            applied_time: Some(model::clock::now_micros()),
            failure: self.progress.failure.clone().filter(is_unresolved),
            ..self.current.clone()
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
        self.batch = self.batch.next(Instant::now());
        self.confirmations.note(self.leader.snapshot().await?.commit(), lsn, Instant::now());
        Ok(())
    }
}
