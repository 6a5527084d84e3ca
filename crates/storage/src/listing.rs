//! Lists a table's files for a statement, in groups that all the snapshots share which see them alike.
//!
//! So a commit causes only the groups that it has touched to be made again, however many files its table has.
//!
//! Invariant: a group is forgotten whenever one of its entries changes, moves or goes.

use std::sync::Arc;

use columnar::{FileGroup, FileList, GROUP_LENGTH, Group, GroupedList, VisibleFile};
use model::CommitNumber;

use crate::manifest::Entry;
use crate::{FileId, Files};

/// A table's files as one statement sees them, oldest first. Both lists have their groups at the same positions.
#[derive(Clone, Default)]
pub(crate) struct Listing {
    pub ids: GroupedList<FileId>,
    pub files: FileList,
}

/// The files of [`GROUP_LENGTH`] entries.
#[derive(Clone)]
struct SharedGroup {
    /// The last change to any of them. Every snapshot from this on sees the same.
    since: CommitNumber,
    ids: Arc<Group<FileId>>,
    files: Arc<FileGroup>,
}

#[derive(Default)]
pub(crate) struct Listings {
    /// What every snapshot since the table's last change sees.
    latest: Option<Listing>,
    /// Only whole groups are here, so a small table has none.
    groups: Vec<Option<SharedGroup>>,
}

impl Listings {
    /// `is_latest` says whether the snapshot has the table's last change.
    pub fn at(&mut self, entries: &[Entry], snapshot: CommitNumber, is_latest: bool, files: &Arc<Files>) -> Listing {
        if let Some(latest) = self.latest.as_ref().filter(|_| is_latest) {
            return latest.clone();
        }
        self.groups.resize(entries.len() / GROUP_LENGTH, None);
        let group = |(number, entries): (usize, &[Entry])| {
            let slot = self.groups.get_mut(number);
            if let Some(Some(shared)) = slot.as_deref()
                && shared.since <= snapshot
            {
                return shared.clone();
            }
            let group = SharedGroup::of(entries, snapshot, files);
            if let Some(slot) = slot.filter(|_| group.since <= snapshot) {
                *slot = Some(group.clone());
            }
            group
        };
        let (ids, files): (Vec<_>, Vec<_>) =
            entries.chunks(GROUP_LENGTH).enumerate().map(group).map(|group| (group.ids, group.files)).unzip();
        let listing = Listing { ids: GroupedList::of_groups(ids), files: GroupedList::of_groups(files) };
        if is_latest {
            self.latest = Some(listing.clone());
        }
        listing
    }

    pub fn note_new_entries(&mut self) {
        self.latest = None;
    }

    pub fn note_change_at(&mut self, position: usize) {
        self.latest = None;
        self.groups.get_mut(position / GROUP_LENGTH).map(Option::take);
    }

    /// Notes that the entries from this position on are no longer where they were.
    pub fn note_moves_from(&mut self, position: usize) {
        self.groups.truncate(position / GROUP_LENGTH);
    }
}

impl SharedGroup {
    fn of(entries: &[Entry], snapshot: CommitNumber, files: &Arc<Files>) -> SharedGroup {
        let visible = || entries.iter().filter(|entry| entry.is_visible_at(snapshot));
        let view = |entry: &Entry| VisibleFile {
            summary: entry.file.summary.clone(),
            bytes: files.reader(&entry.file),
            deleted: entry.deleted_at(snapshot),
        };
        SharedGroup {
            since: entries.iter().map(Entry::last_change).max().unwrap_or_default(),
            ids: Group::new(visible().map(|entry| entry.file.id).collect()),
            files: Group::new(visible().map(view).collect()),
        }
    }
}
