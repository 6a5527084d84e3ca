//! Deletes what no kept moment and no reader needs.
//!
//! The *floor* is the oldest record that is kept, and it has a base. Pruning first raises the floor, then looks for
//! *leases*, and then deletes. A reader first takes a lease, and then looks at the floor. So one of the two sees the other.
//!
//! Invariant: a file is deleted only if the oldest base that is needed lacks it, and its transaction had ended before
//! that base. No later record can name such a file, so pruning may run while records are being written.

use std::collections::HashSet;
use std::fs;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::TryStreamExt;
use model::{ClusterId, Result, SegmentId};
use protocol::OpenTransactions;
use storage::FileId;

use crate::data_files::{DAMAGED_SUFFIX, folder_of};
use crate::log::{catalog_name, manifests_folder, number_in, record_name};
use crate::{Archive, ManifestRef, Record};

/// A lease that has not been renewed for this long is of a reader that has given up.
const LEASE_TIMEOUT: Duration = Duration::from_hours(7 * 24);
/// A partly written file that has not grown for this long is of a process that was killed.
const DRAFT_TIMEOUT: Duration = Duration::from_hours(24);

fn lease_name(base: u64, reader: ClusterId) -> String {
    format!("leases/{base:012}-{reader}")
}

impl Archive {
    pub async fn floor(&self) -> Result<u64> {
        Ok(self.highest_in("floors").await?.unwrap_or(0))
    }

    /// A floor is empty, and so fits on a full disk, provided that its folder was made in time.
    pub(crate) async fn keep_room_for_floor(&self) -> Result<()> {
        self.on_folder(|root| match fs::create_dir(root.join("floors")) {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
            outcome => outcome,
        })
        .await
    }

    /// Takes or renews a lease on a base and all that follows it.
    pub async fn take_lease(&self, base: u64, reader: ClusterId) -> Result<()> {
        self.put(&lease_name(base, reader), Bytes::new()).await
    }

    pub async fn end_lease(&self, base: u64, reader: ClusterId) -> Result<()> {
        self.delete(&lease_name(base, reader)).await
    }

    /// Gives up the records that no moment from `keep_from` on needs. Returns the oldest base that anyone still needs.
    pub async fn raise_floor(&self, keep_from: SystemTime, last_record: u64) -> Result<u64> {
        let mut floor = self.floor().await?;
        let later = self.first_where(floor..=last_record, |record| record.until > keep_from).await?;
        let first_later = later.map_or(last_record + 1, |record| record.number);
        if first_later > floor {
            floor = self.record(first_later - 1).await?.last_base;
            self.put(&format!("floors/{floor:012}"), Bytes::new()).await?;
        }
        let mut leases = self.list("leases");
        while let Some((name, lease)) = leases.try_next().await? {
            if SystemTime::from(lease.last_modified) + LEASE_TIMEOUT > model::clock::now() {
                floor = floor.min(number_in(&name).unwrap_or(floor));
            }
        }
        Ok(floor)
    }

    /// Whether a record before this one is left. They are deleted last, so otherwise there is nothing to prune.
    pub async fn has_records_before(&self, base: u64) -> Result<bool> {
        let Some(before) = base.checked_sub(1) else { return Ok(false) };
        Ok(self.length_of(&record_name(before)).await?.is_some())
    }

    /// Deletes a segment's files that only the records before a base can name. Returns their size.
    pub async fn prune_files(&self, segment: SegmentId, base: &[ManifestRef], open: &OpenTransactions) -> Result<u64> {
        let mut needed = HashSet::new();
        for manifest in base {
            needed.extend(self.data_files_in(*manifest).await?.iter().map(|file| file.id));
        }
        let is_garbage = |name: &str| {
            FileId::from_name(name.trim_end_matches(DAMAGED_SUFFIX))
                .is_some_and(|id| open.has_ended(id.txn) && !needed.contains(&id))
        };
        let bytes = self.delete_where(&folder_of(segment), is_garbage).await?;
        // The store writes a file as NAME#N and then renames it. It lists no such name.
        self.on_folder(move |root| {
            for entry in fs::read_dir(root.join(folder_of(segment))).into_iter().flatten().flatten() {
                let is_stale = |modified| modified + DRAFT_TIMEOUT < model::clock::now();
                if entry.file_name().to_string_lossy().contains('#')
                    && entry.metadata().and_then(|metadata| metadata.modified()).is_ok_and(is_stale)
                {
                    fs::remove_file(entry.path())?;
                }
            }
            Ok(())
        })
        .await?;
        Ok(bytes)
    }

    /// Deletes the manifests that were written for a record which is now in the log, and that it does not name.
    pub async fn delete_failed_attempts(&self, record: &Record) -> Result<()> {
        let mut needed = HashSet::new();
        needed.extend(record.increment.iter().flat_map(|it| &it.manifests).map(|manifest| manifest.name()));
        if let Some(base) = &record.base {
            needed.extend(base.manifests.iter().map(|manifest| manifest.name()));
            needed.insert(catalog_name(record.number, base.catalog_checksum));
        }
        let folder = manifests_folder(record.number);
        self.delete_where(&folder, |name| !needed.contains(&format!("{folder}/{name}"))).await.map(drop)
    }

    /// Deletes the records before a base, with their manifests. Returns their size.
    pub async fn prune_records(&self, base: u64) -> Result<u64> {
        let is_before = |end: u64| move |name: &str| number_in(name).is_some_and(|number| number < end);
        let mut bytes = self.delete_where("manifests", is_before(base)).await?;
        self.on_folder(move |root| {
            for entry in fs::read_dir(root.join("manifests"))?.flatten() {
                if is_before(base)(&entry.file_name().to_string_lossy()) {
                    fs::remove_dir_all(entry.path())?;
                }
            }
            Ok(())
        })
        .await?;
        self.delete_where("floors", is_before(base)).await?;
        bytes += self.delete_where("log", is_before(base - 1)).await?;
        self.delete(&record_name(base - 1)).await?;
        Ok(bytes)
    }
}
