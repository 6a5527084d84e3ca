//! Finds damage to the log, and lets go of what was kept because of it.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering;

use model::{CommitNumber, Result, StorageId};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;

use crate::file_counts::FileCounts;
use crate::log::Reader;
use crate::log_writer::Work;
use crate::manifest::Entry;
use crate::scrub_state::ScrubState;
use crate::store::Store;
use crate::{FileId, quarantine};

impl Store {
    /// Whether the scrub has found the log damaged, and a new one is not yet on the disk.
    pub fn has_damaged_log(&self) -> bool {
        let repair = self.state.lock().log_repair_job;
        self.progress.borrow().jobs_flushed < repair
    }

    /// Whether a damaged log has been set aside with its files, and the copy has not been found whole since.
    pub fn has_quarantine(&self) -> bool {
        self.has_quarantine.load(Ordering::Relaxed)
    }

    /// Releases what was set aside, if the copy is sound and has flushed the chain up to `base`.
    ///
    /// The caller is a member of an epoch with that base, and so has every later commit too.
    pub fn release_quarantine(&self, base: CommitNumber) -> Result<()> {
        let is_whole =
            || self.durable() >= base && self.file_counts() == FileCounts::default() && !self.has_damaged_log();
        if self.has_quarantine() && is_whole() {
            quarantine::release(&self.folder)?;
            self.has_quarantine.store(false, Ordering::Relaxed);
            tracing::info!("released the files that were set aside, since this copy is whole again");
        }
        Ok(())
    }

    /// Checks the log as far as it has been flushed. If it is damaged, memory still has all that it held.
    pub(crate) fn scrub_log(&self, pace: &mut dyn FnMut(u64)) -> Result<()> {
        let log = File::open(&self.log_path)?;
        // The inode alone would not do: of two rewrites in one batch, the second may reuse the old log's number.
        let is_rewriting = self.is_rewriting(&self.state.lock());
        let (inode, end) = self.progress.borrow().flushed;
        if is_rewriting || log.metadata()?.ino() != inode {
            // It is being written afresh at this moment.
            return Ok(());
        }
        // Otherwise this would check the page cache, and not the disk.
        let _ = posix_fadvise(&log, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        if Reader::new(log)?.reaches(end, pace).unwrap_or(false) {
            return Ok(());
        }
        match quarantine::set_aside(&self.folder, self.files.disk()) {
            Ok(kept) => {
                self.has_quarantine.store(true, Ordering::Relaxed);
                tracing::error!("the log is damaged, and will be written again; it is kept in {}", kept.display());
            }
            Err(error) => tracing::error!(%error, "the log is damaged, and will be written again; it cannot be kept"),
        }
        let mut state = self.state.lock();
        state.rewrite_log(self.identity, Work::Rewrite);
        state.log_repair_job = state.last_rewrite_job;
        Ok(())
    }

    pub(crate) fn scrub_state(&self) -> &Mutex<ScrubState> {
        &self.scrub
    }

    pub(crate) fn file_ids(&self) -> Vec<(FileId, StorageId)> {
        let manifest = &self.state.lock().logged.manifest;
        let of_table = |storage| manifest.entries_of(storage).iter().map(move |entry| (entry.file.id, storage));
        manifest.storages().flat_map(of_table).collect()
    }

    pub(crate) fn entry(&self, storage: StorageId, file: FileId) -> Option<Entry> {
        self.state.lock().logged.manifest.entry(storage, file).cloned()
    }

    /// Saves the scrub's state if it has changed. If the write fails, the next call tries again.
    pub(crate) fn save_scrub_state(&self) {
        let damaged = self.files.damaged();
        let current = ScrubState { damaged, ..self.scrub.lock().clone() };
        let mut saved = self.saved_scrub.lock();
        if *saved != current && current.write(&self.folder).is_ok() {
            *saved = current;
        }
    }
}
