//! A table's partitions: which there are, which of them a row belongs in, and their names.
//!
//! Every table is a flat list of partitions, each with a storage of its own. An ordinary table has no partition key and
//! one default partition, which takes every row. A partition that is partitioned again holds no rows. It is a *branch*,
//! and is kept in a second list, so that whatever only cares where rows are stored need not know of the tree.
//!
//! Invariant: the catalog holds only partitionings for which a [`PartitionIndex`] can be built, so a row belongs in at
//! most one partition.

mod bounds;
mod index;

use std::collections::HashSet;

pub use self::bounds::{Bounds, RangeBound};
pub use self::index::PartitionIndex;
pub(super) use self::index::require;
use crate::{ColumnNumber, ObjectId, StorageId};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Partitioning {
    /// Empty for an ordinary table.
    pub key: Vec<ColumnNumber>,
    /// Those that hold rows, at any depth.
    pub partitions: Vec<Partition>,
    /// Set if PARTITION BY made the table. Its partitions then have ids.
    pub strategy: Option<Strategy>,
    /// Each comes after its parent.
    pub branches: Vec<Branch>,
    /// How Greenplum's ADD PARTITION divides a new partition, for each level below the first.
    pub templates: Vec<Template>,
    /// Only release 0.4 sets or reads this field and the next, for its file logs.
    pub lost_rows_at: Option<i64>,
    pub loads_after_restores: Vec<LoadAfterRestore>,
}

/// A file log has loaded a restored table. So any other copy of that log lacks files, even one of the same moment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LoadAfterRestore {
    /// That of the table's latest [restore](Split::restored_to).
    pub moment: i64,
    /// The log's storage before any restore, which all its restored copies have in common.
    pub origin: StorageId,
    /// Its [first storage](Partition::first_storage) at the load.
    pub log: StorageId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    Range,
    List,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Partition {
    pub bounds: Bounds,
    pub storage: StorageId,
    /// The storage that its rows were in before the first rewrite that kept them all, if there has been one.
    pub rewritten_from: Option<StorageId>,
    /// Some of the splits that it came from. Only one of a split's descendants records it.
    pub splits: Vec<Split>,
    /// That of its [`NamedPartition`].
    pub id: Option<ObjectId>,
    /// The branch that it is directly in, if any.
    pub parent: Option<ObjectId>,
}

/// Version 4 has no field for the moment of a restore. So its split follows one whose `whole` is the moment with this bit,
/// which no storage has.
const MOMENT_FLAG: u64 = 1 << 63;

/// Where SPLIT PARTITION put a partition's rows. Each is named by its [first storage](Partition::first_storage).
///
/// A restore of one table splits in time: `first` and `rest` are then one partition, with the rows that `whole` had by then.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Split {
    pub whole: StorageId,
    pub first: StorageId,
    pub rest: StorageId,
    /// The moment that such a restore went back to, in microseconds since 1970.
    pub restored_to: Option<i64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Branch {
    pub id: ObjectId,
    pub parent: Option<ObjectId>,
    pub bounds: Bounds,
    /// The key by which its own partitions are chosen.
    pub key: Vec<ColumnNumber>,
    pub strategy: Strategy,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Template {
    pub key: Vec<ColumnNumber>,
    pub strategy: Strategy,
    /// With their labels. It is empty if each new partition must list its own.
    pub partitions: Vec<(Option<String>, Bounds)>,
}

/// A partition or a branch, as a node of the tree.
#[derive(Clone, Copy)]
pub struct Member<'a> {
    pub id: Option<ObjectId>,
    pub parent: Option<ObjectId>,
    pub bounds: &'a Bounds,
}

impl Partition {
    pub fn unnamed(bounds: Bounds, storage: StorageId) -> Self {
        Self { bounds, storage, rewritten_from: None, splits: Vec::new(), id: None, parent: None }
    }

    /// Names the partition's contents. It changes when the partition is truncated or restored apart from its
    /// cluster, but not when it is rewritten.
    pub fn first_storage(&self) -> StorageId {
        self.rewritten_from.unwrap_or(self.storage)
    }

    /// The partition with a new storage that begins empty.
    #[must_use]
    pub fn truncated_to(&self, storage: StorageId) -> Self {
        Self { storage, rewritten_from: None, splits: Vec::new(), ..self.clone() }
    }

    /// The partition with a new storage, into which all its rows are copied.
    #[must_use]
    pub fn rewritten_to(&self, storage: StorageId) -> Self {
        let rewritten_from = Some(self.first_storage());
        Self { storage, rewritten_from, ..self.clone() }
    }

    /// Gives a partition that was just rewritten from an archive a name of its own, since the old name also stands for
    /// the rows that came after `moment`.
    pub(super) fn name_as_restored_to(&mut self, moment: i64) {
        let Some(whole) = self.rewritten_from.take() else { return self.splits.clear() };
        let split = Split { whole, first: self.storage, rest: self.storage, restored_to: None };
        self.splits.push(Split { restored_to: Some(moment), ..split });
    }

    /// Its splits, with the moments of restores from before cluster version 5 filled in.
    pub fn dated_splits(&self) -> impl Iterator<Item = Split> {
        let mut moment = None;
        self.splits.iter().filter_map(move |split| {
            if split.whole.0 & MOMENT_FLAG != 0 {
                moment = Some((split.whole.0 & !MOMENT_FLAG) as i64);
                return None;
            }
            Some(Split { restored_to: moment.take().or(split.restored_to), ..*split })
        })
    }
}

impl Strategy {
    pub fn name(self) -> &'static str {
        match self {
            Strategy::Range => "range",
            Strategy::List => "list",
        }
    }
}

impl Partitioning {
    /// That of an ordinary table.
    pub fn single(storage: StorageId) -> Self {
        Self { partitions: vec![Partition::unnamed(Bounds::Default, storage)], ..Self::default() }
    }

    /// In the order of the partitions.
    pub fn storages(&self) -> impl ExactSizeIterator<Item = StorageId> + Clone {
        self.partitions.iter().map(|partition| partition.storage)
    }

    /// The storage that takes every row, unless there is a partition key.
    pub fn only_storage(&self) -> Option<StorageId> {
        self.storages().next().filter(|_| self.key.is_empty())
    }

    /// Whether SQL shows this as a partitioned table.
    pub fn is_declared(&self) -> bool {
        self.strategy.is_some()
    }

    /// The columns of the keys at all levels, each once.
    pub fn key_columns(&self) -> Vec<ColumnNumber> {
        let of_branches = self.branches.iter().flat_map(|branch| &branch.key);
        let of_templates = self.templates.iter().flat_map(|template| &template.key);
        let mut seen = HashSet::new();
        self.key.iter().chain(of_branches).chain(of_templates).copied().filter(|column| seen.insert(*column)).collect()
    }

    /// The branches, parents first, and then the partitions that hold rows.
    pub fn members(&self) -> impl Iterator<Item = Member<'_>> + Clone {
        let branches = self.branches.iter().map(|it| Member { id: Some(it.id), parent: it.parent, bounds: &it.bounds });
        branches.chain(self.partitions.iter().map(|it| Member { id: it.id, parent: it.parent, bounds: &it.bounds }))
    }

    pub fn member(&self, id: ObjectId) -> Option<Member<'_>> {
        self.members().find(|member| member.id == Some(id))
    }

    pub fn branch(&self, id: ObjectId) -> Option<&Branch> {
        self.branches.iter().find(|branch| branch.id == id)
    }

    /// The members that are directly in a branch, or directly in the table.
    pub fn children(&self, parent: Option<ObjectId>) -> impl Iterator<Item = Member<'_>> + Clone {
        self.members().filter(move |member| member.parent == parent)
    }

    /// The key that chooses among the children of a branch, or of the table.
    pub fn key_under(&self, parent: Option<ObjectId>) -> &[ColumnNumber] {
        parent.and_then(|id| self.branch(id)).map_or(&self.key, |branch| &branch.key)
    }

    /// A member, and then each branch that it is in, innermost first.
    pub fn path(&self, id: ObjectId) -> impl Iterator<Item = Member<'_>> {
        std::iter::successors(self.member(id), |member| self.member(member.parent?))
    }

    /// A member, as the partitioning of a table that has only its rows.
    pub fn subtree(&self, id: ObjectId) -> Option<Self> {
        let Some(top) = self.branch(id) else {
            let own = self.partitions.iter().find(|partition| partition.id == Some(id))?;
            let only = Partition { bounds: Bounds::Default, parent: None, ..own.clone() };
            return Some(Self { partitions: vec![only], ..Self::default() });
        };
        let within = self.with_branches_below([id].into());
        let is_within = |parent: Option<ObjectId>| parent.is_some_and(|parent| within.contains(&parent));
        let lifted = |parent: Option<ObjectId>| parent.filter(|parent| *parent != id);
        let partitions = self.partitions.iter().filter(|partition| is_within(partition.parent));
        let branches = self.branches.iter().filter(|branch| is_within(branch.parent));
        Some(Self {
            key: top.key.clone(),
            strategy: Some(top.strategy),
            partitions: partitions.map(|it| Partition { parent: lifted(it.parent), ..it.clone() }).collect(),
            branches: branches.map(|it| Branch { parent: lifted(it.parent), ..it.clone() }).collect(),
            templates: self.templates.iter().skip(self.path(id).count()).cloned().collect(),
            ..Self::default()
        })
    }

    /// Only the storages and their ids, which is all that a reader of rows needs.
    #[must_use]
    pub fn without_bounds(&self) -> Self {
        let bare = |it: &Partition| Partition { id: it.id, ..Partition::unnamed(Bounds::Default, it.storage) };
        Self { key: self.key.clone(), partitions: self.partitions.iter().map(bare).collect(), ..Self::default() }
    }

    /// Removes these members, and all that is in them.
    pub(super) fn remove(&mut self, ids: &[ObjectId]) {
        let removed = self.with_branches_below(ids.iter().copied().collect());
        let is_removed = |id: Option<ObjectId>| id.is_some_and(|id| removed.contains(&id));
        self.branches.retain(|branch| !is_removed(Some(branch.id)));
        self.partitions.retain(|partition| !is_removed(partition.id) && !is_removed(partition.parent));
    }

    fn with_branches_below(&self, mut ids: HashSet<ObjectId>) -> HashSet<ObjectId> {
        for branch in &self.branches {
            if branch.parent.is_some_and(|parent| ids.contains(&parent)) {
                ids.insert(branch.id);
            }
        }
        ids
    }
}
