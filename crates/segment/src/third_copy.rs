//! The archive as a third copy: it supplies the files, and the manifest, that no other copy can.
//!
//! The same bytes may be there under two names: the file's own, and its `origin`. A file that a restore or a follower
//! brought is also in the archive that it came from.
//!
//! Invariant: what comes from an archive is checked as what comes from a copy is, against the file's or the block's
//! checksum. An archive that does not answer is never taken for one that lacks a file.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use archive::{Archive, FileState};
use bytes::Bytes;
use model::{ClusterId, Result, SegmentId, SqlError, SqlState};
use parking_lot::Mutex;
use protocol::Heartbeat;
use storage::{FileId, FileRecord, Identity};
use tokio::time::timeout;

/// A query or a repair waits no longer for one read, which is of a megabyte at most.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive that has not answered is left alone for so long, so that it does not cost a timeout for each file.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(15);
const MAX_SEGMENTS_REMEMBERED: usize = 1024;

pub struct ThirdCopy {
    identity: Identity,
    /// The cluster's own archive comes first.
    archives: Mutex<Vec<Arc<Connection>>>,
}

struct Connection {
    cluster: ClusterId,
    location: String,
    /// Whether the cluster writes to it. Otherwise the cluster follows it, or was restored from it.
    is_own: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    opened: Option<Archive>,
    /// When and why it last failed to answer.
    failure: Option<(Instant, SqlError)>,
    /// The files that it has been found to have only damaged.
    damaged: HashSet<FileId>,
    /// The segments under which another cluster's archive has had the files that were read lately.
    segments: HashMap<FileId, SegmentId>,
}

/// A name under which some archive may have a file's bytes.
pub struct ArchivedName {
    archive: Arc<Connection>,
    /// This copy's. A cluster with more segments may have had the file on a later one.
    segment: SegmentId,
    file: FileId,
}

impl ThirdCopy {
    pub fn new(identity: Identity) -> ThirdCopy {
        ThirdCopy { identity, archives: Mutex::default() }
    }

    pub fn follow(&self, heartbeat: &Heartbeat) {
        let own = heartbeat.archive.iter().map(|location| (self.identity.cluster, location, true));
        let others = heartbeat.source_archives.iter().filter(|(_, it)| Some(it) != heartbeat.archive.as_ref());
        let wanted = own.chain(others.map(|(cluster, location)| (*cluster, location, false)));
        let mut archives = self.archives.lock();
        if !archives.iter().map(|it| (it.cluster, &it.location, it.is_own)).eq(wanted.clone()) {
            let connect = |(cluster, location, is_own): (_, &String, _)| {
                Arc::new(Connection { cluster, location: location.clone(), is_own, state: Mutex::default() })
            };
            *archives = wanted.map(connect).collect();
        }
    }

    /// The likeliest comes first.
    pub fn names_of(&self, record: &FileRecord) -> Vec<ArchivedName> {
        let mut names = Vec::new();
        for archive in self.archives.lock().iter() {
            let ids = archive.is_own.then_some(record.id).into_iter().chain(record.origin);
            names.extend(ids.map(|file| ArchivedName {
                archive: archive.clone(),
                segment: self.identity.segment,
                file,
            }));
        }
        names
    }

    /// Has the next request try the archives, even if one has just failed.
    pub fn forget_failures(&self) {
        self.archives.lock().iter().for_each(|archive| archive.state.lock().failure = None);
    }

    /// The best that any archive has of a file. It fails if that depends on the cluster's own, and that does not answer.
    /// Another cluster's may have been deleted long ago, so it counts only if it answers.
    pub async fn state_of(&self, record: &FileRecord) -> Result<FileState> {
        let mut best = Ok(FileState::Absent);
        for name in self.names_of(record) {
            match name.state(record.length).await {
                Ok(FileState::Present) => return Ok(FileState::Present),
                Ok(state) if name.archive.is_own => best = best.map(|best| best.max(state)),
                Err(error) if name.archive.is_own => best = Err(error),
                _ => {}
            }
        }
        best
    }

    /// The cluster's own archive, and the name under which it has what is left of a file.
    pub async fn remains_of(&self, record: &FileRecord) -> Result<(Archive, FileId)> {
        for name in self.names_of(record) {
            if name.archive.is_own && name.state(record.length).await? != FileState::Absent {
                return Ok((name.archive.ask(async |archive| Ok(archive.clone())).await?, name.file));
            }
        }
        Err(SqlError::interrupted(format!("the archive no longer has file {}", record.id)))
    }
}

impl ArchivedName {
    /// Exactly these bytes of the file. Its errors all come back as an interruption, as another copy's do.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let read = async |archive: &Archive| {
            let absent = || SqlError::corrupted(format!("it lacks file {}", self.file));
            let segment = self.segment_in(archive).await?.ok_or_else(absent)?;
            archive.read_range(segment, self.file, range).await
        };
        let read = self.archive.ask(read).await;
        read.map_err(|error| SqlError::interrupted(format!("reading from the archive: {}", error.message)))
    }

    /// Notes what a read of the whole file has shown.
    pub fn note_checksum(&self, is_right: bool) {
        let damaged = &mut self.archive.state.lock().damaged;
        if is_right {
            damaged.remove(&self.file);
        } else {
            damaged.insert(self.file);
        }
    }

    async fn state(&self, length: u64) -> Result<FileState> {
        let look = async |archive: &Archive| match self.segment_in(archive).await? {
            Some(segment) => archive.state_of(segment, self.file, length).await,
            None => Ok(FileState::Absent),
        };
        let state = self.archive.ask(look).await?;
        let has_failed_checksum = self.archive.state.lock().damaged.contains(&self.file);
        Ok(if has_failed_checksum { state.min(FileState::Damaged) } else { state })
    }

    async fn segment_in(&self, archive: &Archive) -> Result<Option<SegmentId>> {
        let known = self.archive.state.lock().segments.get(&self.file).copied();
        if self.archive.is_own || known.is_some() {
            return Ok(known.or(Some(self.segment)));
        }
        let found = archive.segment_with(self.file, self.segment).await?;
        let segments = &mut self.archive.state.lock().segments;
        if segments.len() >= MAX_SEGMENTS_REMEMBERED {
            segments.clear();
        }
        segments.extend(found.map(|segment| (self.file, segment)));
        Ok(found)
    }
}

impl Connection {
    async fn ask<T>(&self, request: impl AsyncFnOnce(&Archive) -> Result<T>) -> Result<T> {
        let opened = {
            let state = self.state.lock();
            if let Some((_, error)) = state.failure.as_ref().filter(|(at, _)| at.elapsed() < FAILURE_REMEMBERED) {
                return Err(error.clone());
            }
            state.opened.clone()
        };
        let answer = timeout(READ_TIMEOUT, async {
            let archive = match opened {
                Some(archive) => archive,
                None => Archive::of(self.cluster, &self.location).await?,
            };
            self.state.lock().opened = Some(archive.clone());
            request(&archive).await
        });
        let silent = |_| Err(SqlError::interrupted(format!("\"{}\" does not answer", self.location)));
        let reply = answer.await.unwrap_or_else(silent);
        if let Some(error) = reply.as_ref().err().filter(|error| error.state != SqlState::DATA_CORRUPTED) {
            self.state.lock().failure = Some((Instant::now(), error.clone()));
        }
        reply
    }
}
