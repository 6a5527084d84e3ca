//! The state that the coordinators replicate, and what each entry of their log does to it.
//!
//! Commands are proposed on old information, so each carries what it assumed, and is checked when it is applied.
//! The log's order then settles every race between a commit and a change of membership.
//!
//! Invariant: a segment's primary holds every commit of the segment's chain, and each commit was flushed by the two
//! processes that were the segment's members when it was applied.

mod archiving;
pub(crate) mod history_update;
pub(crate) mod holders;
pub(crate) mod layout_changes;
#[cfg(test)]
mod rack_tests;
mod rebuilding;
mod restoring;
pub(crate) mod setbacks;
pub(crate) mod timeline;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::Vector;
use model::catalog::{Catalog, CatalogChange, Database, changed_meanwhile};
use model::version::FormatVersion;
use model::{
    CommitNumber, CoordinatorId, Epoch, HostId, OwnWrites, SegmentId, SegmentStamp, Slot, SqlError, StorageId, Term,
    TxnId,
};
use roaring::RoaringBitmap;

pub use self::archiving::{ArchiveChange, ArchiveState, Archived, DatedCommit, Hold};
pub use self::layout_changes::LayoutChange;
pub use self::restoring::{
    FinishedRestore, Promotion, Restore, RestoreChange, RestoreProgress, RestorePurpose, RestoreSource, RestoreStep,
    TableChoice,
};
use self::timeline::{Timeline, TimelineChange};
use crate::committed_marks::{CommittedMarks, Marks};
use crate::lineage::Lineage;
use crate::outcomes::Outcomes;
use crate::{
    ClusterLayout, Heartbeat, LiveStorages, Member, Membership, OpenTransactions, Place, Prepare, Report, TermRecord,
    TxnStatus, Watermark, WriteSetDigest,
};

/// From cluster version 2, a chain keeps this many links even when both members have flushed them. If both disks are
/// then lost, one that is restored from a moment when it had only prepared the last commits can still apply them.
const SPARE_LINKS: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    Commit(CommitRecord),
    /// Ends the epoch `from` and begins one with these members.
    Reconfigure {
        segment: SegmentId,
        from: Epoch,
        primary: Option<Member>,
        /// For a new primary: the commit at which it reported that it lacked no file.
        whole_at: Option<CommitNumber>,
        mirror: Option<Member>,
    },
    /// Has a host start one more copy, which can become a member once it answers.
    AddCopy {
        segment: SegmentId,
        host: HostId,
    },
    /// Has a host delete a copy that is not a member, both members of `epoch` being whole.
    DropCopy {
        segment: SegmentId,
        epoch: Epoch,
        place: Place,
    },
    /// Raises the horizon, and trims the commits up to `settled` from the chain of each segment not in `except`.
    /// A few links are always kept.
    Tidy {
        horizon: CommitNumber,
        settled: CommitNumber,
        except: RoaringBitmap,
    },
    /// Notes the nonce of a term's transactions. Its leader begins none until this has been applied.
    BeginTerm {
        term: Term,
        nonce: u32,
    },
    /// Has a host give up its work, unless another is draining.
    Drain(HostId),
    Undrain(HostId),
    /// Lets the forms of this version be written.
    RaiseVersion(FormatVersion),
    ChangeLayout(LayoutChange),
    Archive(ArchiveChange),
    Restore(RestoreChange),
    Timeline(TimelineChange),
    /// Gives the leader these numbers for aliases of `ctid`s, if they are the next.
    ReserveTidAliases {
        from: u32,
        to: u32,
    },
    /// Keeps later leaders from inheriting a coordinator's transactions, until it has been in touch again.
    Forfeit(CoordinatorId),
}

/// The log entry that commits a transaction. Apart from any DDL it takes a few dozen bytes, whether the transaction
/// touches one segment or all of them.
#[derive(Clone, Debug, PartialEq)]
pub struct CommitRecord {
    pub txn: TxnId,
    /// [`ClusterState::epoch`] of the state from which the [`Prepare`]s were made.
    pub prepared_in: Epoch,
    pub segments: RoaringBitmap,
    pub storages: Vec<StorageId>,
    pub catalog: Vec<CatalogChange>,
    /// Those that came with the votes. There are none unless a primary changed while the transaction was preparing.
    pub digests: Vec<(SegmentId, WriteSetDigest)>,
    /// The term of the leader that proposes it, if that has inherited the transaction.
    pub inherited_in: Option<Term>,
    /// The marks that it holds. They are not recorded below cluster version 7.
    pub marks: Option<Marks>,
}

/// Why a command changed nothing.
#[derive(Clone, Debug, PartialEq)]
pub enum Rejection {
    /// The membership that it assumed is gone. A transaction may prepare again.
    Superseded,
    /// The transaction can never commit, or the layout cannot be changed in that way.
    Failed(SqlError),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Segment {
    pub(crate) membership: Membership,
    /// The latest commit that has been trimmed from the front of `chain`.
    pub(crate) settled: CommitNumber,
    pub(crate) chain: Vector<(CommitNumber, TxnId)>,
    /// For the links of `chain` whose records had one.
    pub(crate) digests: Vec<(CommitNumber, WriteSetDigest)>,
    /// The last commit that wrote to a lasting storage, if that is not the last commit. It is kept from cluster version 7.
    pub(crate) lasting: Option<CommitNumber>,
}

/// Cloning is cheap, so a snapshot is simply a clone. The default is the state of an empty log.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterState {
    pub(crate) layout: Arc<ClusterLayout>,
    pub(crate) layout_version: u64,
    pub(crate) commit: CommitNumber,
    pub(crate) epoch: Epoch,
    pub(crate) horizon: CommitNumber,
    pub(crate) catalog: Catalog,
    pub(crate) segments: Vector<Segment>,
    pub(crate) outcomes: Outcomes,
    pub(crate) lineage: Lineage,
    /// Storages that have left the catalog but that an old snapshot can see, each with the commit that dropped it.
    pub(crate) dropped: Vector<(CommitNumber, StorageId)>,
    pub(crate) sweep: u64,
    pub(crate) version: FormatVersion,
    pub(crate) draining: Option<HostId>,
    pub(crate) archive: Option<ArchiveState>,
    pub(crate) restore: Option<Arc<Restore>>,
    pub(crate) finished_restore: Option<Arc<FinishedRestore>>,
    /// The step of a restore that last replaced the whole catalog.
    pub(crate) replaced_catalog: Option<TxnId>,
    pub(crate) promotion: Option<Arc<Promotion>>,
    /// The follower whose fence the cluster has found in its archive.
    pub(crate) fenced_by: Option<model::ClusterId>,
    pub(crate) timeline: Option<Timeline>,
    pub(crate) versions: versions::Versions,
    pub(crate) reserved_tid_aliases: u32,
    pub(crate) forfeits: BTreeMap<CoordinatorId, u64>,
    /// `None` if the last commit did not record its marks.
    pub(crate) marks: Option<CommittedMarks>,
}

impl ClusterState {
    /// A cluster that has just been founded: no tables, and no members until the copies at home answer.
    pub fn new(layout: ClusterLayout) -> ClusterState {
        let mut state = ClusterState::default();
        state.change_layout(&LayoutChange::Found(layout)).expect("a cluster is founded on a valid layout");
        state
    }

    pub fn layout(&self) -> &Arc<ClusterLayout> {
        &self.layout
    }

    /// Counts the changes of layout. Founding is the first.
    pub fn layout_version(&self) -> u64 {
        self.layout_version
    }

    pub fn commit(&self) -> CommitNumber {
        self.commit
    }

    /// Rises with every change to any segment's members or copies, and to the layout once it is founded.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn horizon(&self) -> CommitNumber {
        self.horizon
    }

    /// The cluster version, which never falls.
    pub fn version(&self) -> FormatVersion {
        self.version
    }

    /// How many numbers for aliases of `ctid`s have ever been reserved. It never falls.
    pub fn reserved_tid_aliases(&self) -> u32 {
        self.reserved_tid_aliases
    }

    pub fn draining(&self) -> Option<HostId> {
        self.draining
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// How many storages have left the catalog, and are remembered because a snapshot may still see them.
    pub fn dropped_storage_count(&self) -> usize {
        self.dropped.len()
    }

    pub fn membership(&self, segment: SegmentId) -> &Membership {
        &self.segment(segment).membership
    }

    pub fn last_commit(&self, segment: SegmentId) -> CommitNumber {
        self.last_commit_through(segment, self.commit)
    }

    /// The last link of a segment's chain that is no later than `commit`, or else the last that was forgotten.
    pub(crate) fn last_commit_through(&self, segment: SegmentId, commit: CommitNumber) -> CommitNumber {
        let Segment { settled, chain, .. } = self.segment(segment);
        chain.iter().rev().map(|link| link.0).find(|link| *link <= commit).unwrap_or(*settled)
    }

    pub(crate) fn settled(&self, segment: SegmentId) -> CommitNumber {
        self.segment(segment).settled
    }

    /// Every copy that should be running. A host deletes any other, given a list of a later [`ClusterState::epoch`]
    /// than any that it has seen.
    pub fn copies(&self) -> impl Iterator<Item = (SegmentId, Place)> {
        let segments = self.layout.segment_ids().zip(&self.segments);
        segments.flat_map(|(id, segment)| segment.membership.copies.iter().map(move |place| (id, *place)))
    }

    pub fn copies_on(&self, host: HostId) -> Vec<(SegmentId, Slot)> {
        self.copies().filter(|(_, place)| place.host == host).map(|(segment, place)| (segment, place.slot)).collect()
    }

    /// `open` must have been noted before this state was read.
    pub fn status(&self, txn: TxnId, open: &OpenTransactions) -> TxnStatus {
        self.outcomes.status(txn, open)
    }

    pub fn term_record(&self, term: Term) -> Option<TermRecord> {
        self.lineage.get(&term).copied()
    }

    /// The nonce of the first term. It tells apart two clusters that were founded from one file.
    pub fn founding_nonce(&self) -> Option<u32> {
        self.lineage.get_min().map(|(_, record)| record.nonce)
    }

    pub fn committed_marks(&self) -> CommittedMarks {
        self.marks.clone().unwrap_or_else(|| CommittedMarks::after(self.commit))
    }

    /// Whether this log knows everything that a copy holds, however old.
    pub fn knows(&self, watermark: Watermark) -> bool {
        self.term_record(watermark.txn.term).is_some_and(|term| term.covers(watermark))
    }

    /// This state as a snapshot, for the primary of `tenure`.
    pub fn stamp(&self, segment: SegmentId, term: Term, tenure: Epoch, own: Option<OwnWrites>) -> SegmentStamp {
        // A statement runs on the segments that there are now, and one may have been added since its snapshot.
        let last_commit =
            if segment.0 < self.layout.segment_count() { self.last_commit(segment) } else { CommitNumber(0) };
        SegmentStamp { term, epoch: tenure, snapshot: self.commit, last_commit, own, mirror: None, past: None }
    }

    /// Builds a heartbeat for a copy of `segment`. `open` must have been listed before this state was read. `last` is
    /// the copy's last report, which lets the heartbeat omit what the copy already has. `declined` is the watermark
    /// with which the copy last declined a heartbeat.
    pub fn heartbeat(
        &self,
        segment: SegmentId,
        open: OpenTransactions,
        last: Option<&Report>,
        declined: Option<Watermark>,
    ) -> Heartbeat {
        let terms = declined.map(|watermark| watermark.txn.term).into_iter().chain([open.term]);
        let terms = terms.filter_map(|term| self.term_record(term)).collect();
        let Segment { membership, chain, digests, .. } = self.segment(segment);
        let after = self.last_commit_through(segment, last.map_or(CommitNumber(0), |report| report.durable));
        let mut commits: Vec<_> = chain.iter().rev().take_while(|link| link.0 > after).copied().collect();
        commits.reverse();
        let live_storages = last.is_some_and(|report| report.sweep != self.sweep).then(|| {
            let dropped = self.dropped.iter().map(|(_, storage)| *storage);
            LiveStorages {
                sweep: self.sweep,
                storages: self
                    .restorable_storages()
                    .into_iter()
                    .chain(dropped)
                    .chain(self.timeline().into_iter().flat_map(Timeline::storages))
                    .collect(),
                snapshots: self.timeline().map(Timeline::named_commits).unwrap_or_default(),
                purged: self.timeline().map(Timeline::purges_for_copies).unwrap_or_default(),
            }
        });
        Heartbeat {
            segment,
            membership: membership.clone(),
            after,
            commits,
            digests: digests.iter().copied().filter(|(commit, _)| *commit > after).collect(),
            terms,
            open,
            horizon: self.horizon,
            live_storages,
            history: self.history_order(),
            version: self.version,
            defers_backfill: false,
            wanted_free_bytes: 0,
            probes: None,
            unlinked: Vec::new(),
            archive: self.archive_settings().map(|settings| settings.location.clone()),
            source_archives: self.source_archives(),
        }
    }

    /// The calls that must all vote yes before a record with `prepared_in: self.epoch()` is proposed, and where to
    /// send each. Fails with the first segment that lacks a member. `first_asked_in` is [`ClusterState::epoch`] of the
    /// state from which the transaction's first such calls were made.
    pub fn prepares(
        &self,
        txn: TxnId,
        writes: &BTreeMap<SegmentId, RoaringBitmap>,
        first_asked_in: Epoch,
    ) -> Result<Vec<(Place, Prepare)>, SegmentId> {
        let prepare = |(&segment, statements): (&SegmentId, &RoaringBitmap)| {
            let membership = self.membership(segment);
            let Membership { epoch, primary: Some(primary), mirror: Some(_), .. } = *membership else {
                return Err(segment);
            };
            let last_commit = self.last_commit(segment);
            let wants_digest = membership.tenures.is_some() && membership.tenure > first_asked_in;
            let statements = statements.clone();
            Ok((primary.place, Prepare { segment, epoch, last_commit, txn, statements, wants_digest }))
        };
        writes.iter().map(prepare).collect()
    }

    /// Applies an entry that was appended in `term`, and returns the latest commit number.
    pub fn apply(&mut self, term: Term, command: &Command) -> Result<CommitNumber, Rejection> {
        let before = self.counters();
        let outcome = self.apply_command(term, command);
        let after = self.counters();
        assert!(before.iter().zip(&after).all(|(old, new)| old <= new), "a counter fell: {before:?} to {after:?}");
        assert!(outcome.is_ok() || before == after, "a rejected command changed the state: {before:?} to {after:?}");
        outcome.map(|()| self.commit)
    }

    /// The numbers that never fall.
    fn counters(&self) -> [u64; 6] {
        [self.commit.0, self.epoch.0, self.horizon.0, self.version.0.into(), self.layout_version, self.sweep]
    }

    fn apply_command(&mut self, term: Term, command: &Command) -> Result<(), Rejection> {
        match *command {
            Command::Commit(ref record) => self.apply_commit(term, record)?,
            Command::Reconfigure { segment, from, primary, whole_at, mirror } => {
                self.reconfigure(segment, from, primary, whole_at, mirror)?;
            }
            Command::AddCopy { segment, host } => self.add_copy(segment, host)?,
            Command::DropCopy { segment, epoch, place } => self.drop_copy(segment, epoch, place)?,
            Command::Tidy { horizon, settled, ref except } => self.tidy(horizon, settled, except),
            Command::ChangeLayout(ref change) => self.change_layout(change).map_err(Rejection::Failed)?,
            Command::Archive(ref change) => self.change_archive(change),
            Command::Restore(ref change) => self.change_restore(change)?,
            Command::Timeline(ref change) => self.change_timeline(change)?,
            Command::BeginTerm { term: begun, nonce } => {
                require(begun == term)?;
                self.lineage.insert(term, TermRecord { term, nonce, last_commit: self.commit });
            }
            Command::ReserveTidAliases { from, to } => {
                require(from == self.reserved_tid_aliases && from < to)?;
                self.reserved_tid_aliases = to;
            }
            Command::Forfeit(coordinator) => *self.forfeits.entry(coordinator).or_default() += 1,
            Command::Drain(host) => require(*self.draining.get_or_insert(host) == host)?,
            Command::Undrain(host) => self.draining = self.draining.filter(|draining| *draining != host),
            Command::RaiseVersion(version) => self.raise_version(version),
        }
        Ok(())
    }

    fn raise_version(&mut self, version: FormatVersion) {
        // A cluster is raised in its first entry. One that an earlier build founded keeps the locale that it had.
        if self.version == FormatVersion::FIRST && self.commit == CommitNumber(0) && version >= FormatVersion::V6 {
            self.catalog = Catalog::founded_with(Database::NEW_LOCALE);
        }
        self.version = self.version.max(version);
    }

    fn apply_commit(&mut self, term: Term, record: &CommitRecord) -> Result<(), Rejection> {
        // This comes first: a repeat that lands in a later term must not be answered as a rollback.
        if self.outcomes.has_committed(record.txn) {
            return Ok(());
        }
        if record.inherited_in.unwrap_or(record.txn.term) != term {
            // Only the leader that holds its locks may commit it. Under another, the copies may have been told that it ended.
            return Err(Rejection::Failed(SqlError::interrupted("the coordinator changed during the transaction")));
        }
        let segments = || record.segments.iter().map(|segment| SegmentId(segment as u16));
        require(segments().all(|segment| self.membership(segment).epoch <= record.prepared_in))?;
        let (mut catalog, mut dropped) = self.catalog_after(record).map_err(Rejection::Failed)?;
        let is_restoring = self.restore.is_some();
        if let Some(replacement) = self.take_restore_step(record).map_err(Rejection::Failed)? {
            dropped = Vec::from_iter(&storages_of(&self.catalog) - &storages_of(&replacement));
            catalog = replacement;
        }

        self.note_lasting_writes(record);
        self.note_writes(record, is_restoring);
        let commit = self.commit.next();
        match &record.marks {
            Some(marks) => self.marks.get_or_insert(CommittedMarks::after(self.commit)).note(commit, marks),
            // It may have had any.
            None => self.marks = None,
        }
        self.commit = commit;
        self.catalog = catalog;
        self.dropped.extend(dropped.into_iter().map(|storage| (commit, storage)));
        self.outcomes.record_commit(record.txn, self.version);
        let terms: Vec<_> = self.lineage.range(record.txn.term..=term).map(|(_, record)| *record).collect();
        self.lineage
            .extend(terms.into_iter().map(|record| (record.term, TermRecord { last_commit: commit, ..record })));
        segments().for_each(|segment| self.segment_mut(segment).chain.push_back((commit, record.txn)));
        record.digests.iter().for_each(|&(segment, digest)| self.segment_mut(segment).digests.push((commit, digest)));
        Ok(())
    }

    /// The catalog after a commit, and the storages that it leaves without a table.
    fn catalog_after(&self, record: &CommitRecord) -> model::Result<(Catalog, Vec<StorageId>)> {
        let mut created = BTreeSet::new();
        let new_tables = record.catalog.iter().filter_map(|change| match change {
            CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. } => new.as_table(),
            _ => None,
        });
        for table in new_tables {
            if table.segments > self.layout.segment_count() {
                return Err(SqlError::internal("a table cannot lie on more segments than the cluster has"));
            }
            created.extend(table.storages());
        }
        for change in &record.catalog {
            if let CatalogChange::Repartition(change) = change {
                created.extend(change.partitions.iter().map(|partition| partition.storage));
            }
        }
        let staged_page = self.timeline().and_then(|timeline| timeline.staged);
        let is_staged = |storage: &StorageId| self.staged_ids().contains(&storage.0) || staged_page == Some(*storage);
        let older = record.storages.iter().copied().filter(|storage| !created.contains(storage) && !is_staged(storage));
        if !self.catalog.missing_storages(older).is_empty() {
            return Err(changed_meanwhile());
        }
        let catalog = match self.version < FormatVersion::V3 {
            true => self.catalog.with_in_version_2(&record.catalog)?,
            false => self.catalog.with(&record.catalog)?,
        };
        if catalog.shares_relations_with(&self.catalog) && created.is_empty() {
            return Ok((catalog, Vec::new()));
        }
        let mut known = storages_of(&self.catalog);
        known.extend(created);
        let dropped = &known - &storages_of(&catalog);
        Ok((catalog, dropped.into_iter().collect()))
    }

    fn reconfigure(
        &mut self,
        segment: SegmentId,
        from: Epoch,
        primary: Option<Member>,
        whole_at: Option<CommitNumber>,
        mirror: Option<Member>,
    ) -> Result<(), Rejection> {
        let old = self.membership(segment);
        require(old.epoch == from)?;
        require(primary.iter().chain(&mirror).all(|member| old.copies.contains(&member.place)))?;
        let may_pair = |primary: Member, mirror: Member| {
            let is_same_pair = primary != mirror && old.has(primary) && old.has(mirror);
            is_same_pair || self.layout.may_pair(old, primary.place, mirror.place)
        };
        require(mirror.is_none_or(|mirror| primary.is_some_and(|primary| may_pair(primary, mirror))))?;
        let epoch = self.epoch.next();
        let (tenure, mirrors_tenure) = if primary == old.primary {
            (old.tenure, old.mirrors_tenure.filter(|_| mirror == old.mirror))
        } else {
            require(primary.is_none_or(|new| whole_at.is_some_and(|at| self.holds_every_commit(segment, new, at))))?;
            (epoch, (mirror.is_some() && mirror == old.primary).then_some(old.tenure))
        };
        let base = self.last_commit(segment);
        let copies = old.copies.clone();
        let mut tenures = old.tenures.clone();
        if tenure != old.tenure && self.version >= FormatVersion::V2 {
            tenures = Some(tenures.unwrap_or_default().with(base, tenure, self.settled(segment)));
        }
        self.epoch = epoch;
        self.segment_mut(segment).membership =
            Membership { epoch, base, primary, tenure, mirror, mirrors_tenure, copies, tenures };
        Ok(())
    }

    /// Whether a process that was whole at `whole_at` has the segment's entire chain now. A member has, if it was whole
    /// at its epoch's base, since it flushed all that came after. Any other must have been whole at the very end.
    pub(crate) fn holds_every_commit(&self, segment: SegmentId, process: Member, whole_at: CommitNumber) -> bool {
        let membership = self.membership(segment);
        whole_at == self.last_commit(segment) || (membership.has(process) && whole_at >= membership.base)
    }

    fn add_copy(&mut self, segment: SegmentId, host: HostId) -> Result<(), Rejection> {
        require(self.membership(segment).copies.iter().all(|copy| copy.host != host))?;
        let place = self.free_places(host).next().ok_or(Rejection::Superseded)?;
        debug_assert!(self.copies().all(|(_, used)| used != place), "two copies must not share a slot");
        self.segment_mut(segment).membership.copies.push(place);
        self.epoch = self.epoch.next();
        Ok(())
    }

    fn drop_copy(&mut self, segment: SegmentId, epoch: Epoch, place: Place) -> Result<(), Rejection> {
        let membership = &mut self.segment_mut(segment).membership;
        let is_another = |member: Option<Member>| member.is_some_and(|member| member.place != place);
        require(membership.epoch == epoch && is_another(membership.primary) && is_another(membership.mirror))?;
        require(membership.rank(place) == 2)?;
        membership.copies.retain(|copy| *copy != place);
        debug_assert!(membership.copies.len() >= 2, "a segment keeps the copies at both of its homes");
        self.epoch = self.epoch.next();
        Ok(())
    }

    fn tidy(&mut self, horizon: CommitNumber, settled: CommitNumber, except: &RoaringBitmap) {
        let horizon = self.horizon_at_next_snapshot(horizon);
        self.horizon = self.horizon.max(self.held_horizon(horizon.min(self.commit)));
        while self.dropped.front().is_some_and(|(commit, _)| *commit <= self.horizon) {
            self.dropped.pop_front();
            self.sweep += 1;
        }
        for id in self.layout.segment_ids().filter(|segment| !except.contains(u32::from(segment.0))) {
            while let Some(commit) = self.next_to_trim(id, settled) {
                let segment = self.segment_mut(id);
                segment.chain.pop_front();
                segment.digests.retain(|(of, _)| *of > commit);
                segment.settled = commit;
            }
        }
    }

    /// The first link of a segment's chain, if a [`Command::Tidy`] up to `settled` would forget it.
    pub(crate) fn next_to_trim(&self, segment: SegmentId, settled: CommitNumber) -> Option<CommitNumber> {
        let chain = &self.segment(segment).chain;
        let spare = if self.version >= FormatVersion::V2 { SPARE_LINKS } else { 0 };
        chain.front().map(|link| link.0).filter(|commit| *commit <= settled && chain.len() > spare)
    }

    fn segment(&self, segment: SegmentId) -> &Segment {
        &self.segments[usize::from(segment.0)]
    }

    fn segment_mut(&mut self, segment: SegmentId) -> &mut Segment {
        &mut self.segments[usize::from(segment.0)]
    }
}

fn require(assumption: bool) -> Result<(), Rejection> {
    if assumption { Ok(()) } else { Err(Rejection::Superseded) }
}

fn storages_of(catalog: &Catalog) -> BTreeSet<StorageId> {
    catalog.tables().flat_map(|table| table.storages()).collect()
}

#[cfg(test)]
mod tests {
    use model::catalog::{Access, Bounds, Distribution, ObjectClass, Partition, Partitioning};
    use model::catalog::{DEFAULT_SCHEMA, QualifiedName, Relation, Table, TableColumn};
    use model::{ColumnNumber, ObjectId, RoleId, Type, Value};

    use super::*;

    /// It has a partition for each of these values, whose storage has the same number.
    fn table(segments: u16, values: &[u64]) -> Relation {
        let key = TableColumn {
            number: ColumnNumber(1),
            name: "key".to_owned(),
            ty: Type::Int8,
            second_digits: None,
            collation: None,
            not_null: false,
            default: None,
            missing: Value::Null,
            domain: None,
            generated: None,
        };
        let partition =
            |&value: &u64| Partition::unnamed(Bounds::List(vec![Value::Int(value.into())]), StorageId(value));
        Relation::Table(Arc::new(Table {
            id: ObjectId(20_000),
            name: QualifiedName { schema: DEFAULT_SCHEMA.to_owned(), name: "t".to_owned() },
            partitioning: Partitioning {
                key: vec![key.number],
                partitions: values.iter().map(partition).collect(),
                ..Partitioning::default()
            },
            columns: vec![key],
            next_column: ColumnNumber(2),
            distribution: Distribution::Random,
            segments,
            spreading: None,
            checks: Vec::new(),
            is_unlogged: false,
            indexes: Vec::new(),
            materialized: None,
            log_of: None,
            file_log_of: None,
            missing_file_logs: Vec::new(),
            has_first_numbers: false,
            renumberings: Vec::new(),
            external: None,
            foreign_keys: Vec::new(),
            sequences: Vec::new(),
            has_default_distribution: false,
        }))
    }

    /// Returns whether it committed.
    fn commit(state: &mut ClusterState, storages: &[u64], catalog: Vec<CatalogChange>) -> bool {
        let txn = TxnId { term: Term(1), sequence: state.commit().0 };
        let storages = storages.iter().copied().map(StorageId).collect();
        let segments = RoaringBitmap::new();
        let record = CommitRecord {
            txn,
            prepared_in: Epoch(0),
            segments,
            storages,
            catalog,
            digests: Vec::new(),
            inherited_in: None,
            marks: None,
        };
        state.apply(Term(1), &Command::Commit(record)).is_ok()
    }

    #[test]
    fn a_storage_lasts_as_long_as_its_partition() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 3));
        let create = |table| vec![CatalogChange::Create(table, Access::new(ObjectClass::Relation, RoleId::BOOTSTRAP))];
        let dropped = |state: &ClusterState| state.dropped.iter().map(|(_, storage)| storage.0).collect::<Vec<_>>();
        assert!(!commit(&mut state, &[], create(table(4, &[1]))), "the cluster has only three segments");
        assert!(!commit(&mut state, &[], create(table(3, &[1, 1]))), "the partitions are the same");
        assert!(commit(&mut state, &[1, 3], create(table(3, &[1, 2, 3]))));

        let drop_partition = CatalogChange::Replace { old: table(3, &[1, 2, 3]), new: table(3, &[1, 3]) };
        assert!(commit(&mut state, &[], vec![drop_partition]));
        assert_eq!(dropped(&state), [2]);
        assert!(commit(&mut state, &[3], Vec::new()) && !commit(&mut state, &[2], Vec::new()));

        assert!(commit(&mut state, &[], vec![CatalogChange::Drop(ObjectId(20_000))]));
        assert_eq!(dropped(&state), [2, 1, 3]);
    }

    #[test]
    fn a_version_is_never_earlier_than_the_last_write() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 3));
        let versions = |state: &ClusterState| [1, 2].map(|storage| state.version_of(StorageId(storage)).0);
        let create = CatalogChange::Create(table(3, &[1, 2]), Access::new(ObjectClass::Relation, RoleId::BOOTSTRAP));
        assert!(commit(&mut state, &[1, 2], vec![create]) && commit(&mut state, &[2], Vec::new()));
        assert!(commit(&mut state, &[], Vec::new()));
        assert_eq!(versions(&state), [1, 2]);

        let mut decoded = ClusterState { versions: Default::default(), ..state.clone() };
        assert_eq!(versions(&decoded), [3, 3]);
        assert!(commit(&mut decoded, &[2], Vec::new()));
        assert_eq!(versions(&decoded), [3, 4]);

        let (storages, catalog, digests) = Default::default();
        let txn = TxnId { term: Term(1), sequence: 9 };
        let unlisted = CommitRecord {
            txn,
            prepared_in: state.epoch(),
            segments: [0].into(),
            storages,
            catalog,
            digests,
            inherited_in: None,
            marks: None,
        };
        state.apply(Term(1), &Command::Commit(unlisted)).unwrap();
        assert_eq!(versions(&state), [4, 4]);
    }

    #[test]
    fn a_record_that_is_repeated_in_a_later_term_is_still_a_commit() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 3));
        let record = |sequence| {
            let (segments, storages, catalog) = Default::default();
            let txn = TxnId { term: Term(1), sequence };
            Command::Commit(CommitRecord {
                txn,
                prepared_in: Epoch(0),
                segments,
                storages,
                catalog,
                digests: Vec::new(),
                inherited_in: None,
                marks: None,
            })
        };
        assert_eq!(state.apply(Term(1), &record(0)), Ok(CommitNumber(1)));
        assert_eq!(state.apply(Term(2), &record(0)), Ok(CommitNumber(1)));
        assert!(matches!(state.apply(Term(2), &record(1)), Err(Rejection::Failed(_))));
    }
}
