//! What a cluster tells its followers of its own history, in each record of its archive.
//!
//! A follower keeps its own history, made of the commits that it takes. Some things that bear on that are not among
//! them: a purge or a brief cut of `keep_history`, which are no commits, and a DROP that was made during a gap.

use std::collections::BTreeSet;

use model::catalog::QualifiedName;
use model::version::FormatVersion;
use model::{CommitNumber, ObjectId, StorageId};

use super::ClusterState;
use super::timeline::{MAX_DROPPED, Purge, Timeline, TimelineChange};

#[derive(Clone, Debug)]
pub struct HistoryUpdate {
    /// Every later purge has a higher [`Purge::serial`].
    pub serial: u64,
    pub purges: Vec<(StorageId, Purge)>,
    /// Drops up to this commit may have been forgotten.
    pub drops_after: CommitNumber,
    pub drops: Vec<TableDrop>,
    pub erasure: Option<Erasure>,
}

/// How much history was gone when `keep_history` was last raised. A follower may never have seen the lower value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Erasure {
    pub floor: CommitNumber,
    /// It is of one series with [`Purge::serial`].
    pub serial: u64,
}

/// What a follower gives up of its history before some commit.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct HistoryLoss {
    pub purged: Vec<StorageId>,
    /// The dropped tables that can no longer be brought back.
    pub barred: Vec<ObjectId>,
    /// Whether every unnamed snapshot goes.
    pub is_total: bool,
}

impl HistoryLoss {
    pub fn if_any(self) -> Option<HistoryLoss> {
        (self != HistoryLoss::default()).then_some(self)
    }
}

#[derive(Clone, Debug)]
pub struct TableDrop {
    pub commit: CommitNumber,
    pub id: ObjectId,
    pub name: QualifiedName,
}

impl ClusterState {
    /// What is new since an earlier update, given by its commit and its serial, or else all that is remembered.
    pub fn history_update(&self, since: Option<(CommitNumber, u64)>) -> Option<HistoryUpdate> {
        let timeline = self.timeline().filter(|_| self.version >= FormatVersion::V5)?;
        let (after, serial) = since.unwrap_or_default();
        let purges = timeline.purged.iter().filter(|(_, purge)| purge.serial > serial);
        let drops = timeline.dropped.iter().filter(|it| it.commit > after);
        let drops = drops.filter_map(|it| Some(TableDrop { commit: it.commit, id: it.id, name: it.table.clone()? }));
        let overflow = timeline.dropped.front().filter(|_| timeline.dropped.len() >= MAX_DROPPED);
        Some(HistoryUpdate {
            serial: self.sweep,
            purges: purges.map(|(storage, purge)| (*storage, *purge)).collect(),
            drops_after: overflow.map_or(timeline.floor, |oldest| oldest.commit.max(timeline.floor)),
            drops: drops.collect(),
            erasure: timeline.erasure.filter(|erasure| erasure.serial > serial),
        })
    }

    /// Gives up history from before the latest commit. If the purged storages are too many to list, all of it goes.
    pub fn lose_history(&mut self, HistoryLoss { purged: storages, barred, is_total }: HistoryLoss) {
        if let Some(timeline) = &mut self.timeline {
            timeline.bar_undrop(barred);
        }
        let floor = self.commit;
        if is_total
            || !storages.is_empty()
                && self.change_timeline(&TimelineChange::Purge { storages, floor, table: None }).is_err()
        {
            let since = self.timeline().map_or(0, |timeline| timeline.tail.until());
            let _cannot_fail = self.change_timeline(&TimelineChange::Expire { floor, since, shed_at: None });
        }
    }
}

impl Timeline {
    /// The dropped tables that would wrongly pass for the last of their names, or for their own last state, because a
    /// follower has missed these later drops. `None` stands for any.
    pub fn superseded_by(&self, missed: Option<&[TableDrop]>) -> Vec<ObjectId> {
        let (ids, names): (BTreeSet<_>, BTreeSet<_>) = missed.into_iter().flatten().map(|it| (it.id, &it.name)).unzip();
        let tables = self.dropped.iter().filter_map(|it| Some((it.id, it.table.as_ref()?)));
        let superseded = tables.filter(|(id, name)| missed.is_none() || ids.contains(id) || names.contains(name));
        superseded.map(|(id, _)| id).collect()
    }

    fn bar_undrop(&mut self, tables: Vec<ObjectId>) {
        let tables = BTreeSet::from_iter(tables);
        self.dropped.iter_mut().filter(|it| tables.contains(&it.id)).for_each(|it| it.table = None);
    }
}
