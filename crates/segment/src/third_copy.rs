//! The archive as a third copy: it supplies the files, and the manifest, that no other copy can.
//!
//! Invariant: what comes from the archive is checked as what comes from a copy is, against the file's or the block's checksum.

use std::collections::HashSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use archive::Archive;
use bytes::Bytes;
use model::{Result, SqlError, SqlState};
use parking_lot::Mutex;
use storage::{FileId, Identity};
use tokio::time::timeout;

/// A query or a repair waits no longer for one read, which is of a megabyte at most.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive that has not answered is left alone for so long, so that it does not cost a timeout for each file.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(15);

pub struct ThirdCopy {
    identity: Identity,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    location: Option<String>,
    opened: Option<Archive>,
    failed_at: Option<Instant>,
    /// The files that it has been found to have only damaged.
    damaged: HashSet<FileId>,
}

impl ThirdCopy {
    pub fn new(identity: Identity) -> ThirdCopy {
        ThirdCopy { identity, state: Mutex::default() }
    }

    pub fn follow(&self, location: Option<&String>) {
        let mut state = self.state.lock();
        if state.location.as_ref() != location {
            *state = State { location: location.cloned(), ..State::default() };
        }
    }

    pub fn exists(&self) -> bool {
        self.state.lock().location.is_some()
    }

    /// Exactly these bytes of a file. Its errors all come back as an interruption, as another copy's do.
    pub async fn read(&self, file: FileId, range: Range<u64>) -> Result<Bytes> {
        // A file whose first bytes are missing has merely not been sent. One that breaks off later is damaged.
        let is_first = range.start == 0;
        let read = self.ask(async |archive| archive.read_range(self.identity.segment, file, range).await).await;
        if read.as_ref().is_err_and(|error| error.state == SqlState::DATA_CORRUPTED) && !is_first {
            self.note_damage(file);
        }
        read.map_err(|error| SqlError::interrupted(format!("reading from the archive: {}", error.message)))
    }

    pub fn note_damage(&self, file: FileId) {
        self.state.lock().damaged.insert(file);
    }

    /// Whether it has the file, and is not known to have it damaged.
    pub async fn may_supply(&self, file: FileId) -> bool {
        let is_damaged = self.state.lock().damaged.contains(&file);
        !is_damaged && self.read(file, 0..1).await.is_ok()
    }

    async fn ask<T>(&self, request: impl AsyncFnOnce(&Archive) -> Result<T>) -> Result<T> {
        let (location, opened) = {
            let state = self.state.lock();
            let is_resting = state.failed_at.is_some_and(|at| at.elapsed() < FAILURE_REMEMBERED);
            let location = state.location.clone().filter(|_| !is_resting);
            (location.ok_or_else(|| SqlError::interrupted("there is none that answers"))?, state.opened.clone())
        };
        let answer = timeout(READ_TIMEOUT, async {
            let archive = match opened {
                Some(archive) => archive,
                None => Archive::of(self.identity.cluster, &location).await?,
            };
            let reply = request(&archive).await;
            Ok::<_, SqlError>((archive, reply))
        });
        let answer = answer.await.unwrap_or_else(|_| Err(SqlError::interrupted("it does not answer")));
        let mut state = self.state.lock();
        let (archive, reply) = answer.inspect_err(|_| state.failed_at = Some(Instant::now()))?;
        if reply.as_ref().is_err_and(|error| error.state != SqlState::DATA_CORRUPTED) {
            state.failed_at = Some(Instant::now());
        }
        state.opened = Some(archive).filter(|_| state.location == Some(location));
        reply
    }
}
