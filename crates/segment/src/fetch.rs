//! Fetches whole files and manifests from other copies, and from the archive the files that none of those supplies.
//!
//! Files are always pulled, by the copy that lacks them. One mechanism therefore serves a mirror during a load, a tail
//! that is backfilling, a copy that has come back, and a repair, and the receiver sets the pace.
//!
//! Invariant: memory holds a few chunks for each of a few transfers, and a file is kept only if its checksum is right.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use model::call::TrafficClass;
use model::{Claim, Result, SqlError, SqlState};
use parking_lot::Mutex;
use protocol::Place;
use storage::{Draft, FileId, FileRecord, Recovered, Store};
use tokio::sync::Semaphore;

use crate::congestion::Window;
use crate::peers::{CHUNK_BYTES, Peers, Source};
use crate::{blocking, stripes};

const TRANSFERS_AT_ONCE: usize = 3;
/// Backfill and repair have so many turns of their own. Each has a connection, since a full link is shared out by those.
pub const BACKGROUND_TRANSFERS: usize = 4;
/// How many chunks a transfer in the background asks for ahead, so that the peer's disk, the link and this disk all work at once.
pub const CHUNKS_AHEAD: usize = 3;
/// Files up to this size take turns of their own, so that a small commit never queues behind a load.
const SMALL_FILE_BYTES: u64 = 4 << 20;

/// The result of a file transfer. The transfer continues even if this future is dropped.
pub type Transfer = Shared<BoxFuture<'static, Result<()>>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Urgency {
    /// A commit is waiting for the file, or soon will be.
    Commit,
    Background,
}

pub struct Fetcher {
    store: Arc<Store>,
    peers: Arc<Peers>,
    pub window: Window,
    /// Each with whether a commit waits for it. If one does, it ignores the window.
    under_way: Mutex<HashMap<FileId, (Transfer, Arc<AtomicBool>)>>,
    /// By length and checksum. Files that may have the same bytes take turns, so that the later can be linked to the first.
    content_turns: Mutex<HashMap<(u64, u32), Weak<Semaphore>>>,
    small_turns: Semaphore,
    large_turns: Semaphore,
    background_turns: Semaphore,
    background_transfers_begun: AtomicUsize,
    chunks: AtomicU64,
    /// When the attempt to read a manifest began, if one is under way.
    manifest_asked_at: Mutex<Option<Instant>>,
}

impl Fetcher {
    pub fn new(store: Arc<Store>, peers: Arc<Peers>) -> Arc<Fetcher> {
        let [small_turns, large_turns] = [TRANSFERS_AT_ONCE; 2].map(Semaphore::new);
        Arc::new(Fetcher {
            store,
            peers,
            window: Window::new(),
            under_way: Mutex::default(),
            content_turns: Mutex::default(),
            small_turns,
            large_turns,
            background_turns: Semaphore::new(BACKGROUND_TRANSFERS),
            background_transfers_begun: AtomicUsize::new(0),
            chunks: AtomicU64::new(0),
            manifest_asked_at: Mutex::default(),
        })
    }

    /// How many chunks of files and manifests have been dealt with, ever: a sign of life for a primary that is waiting.
    pub fn chunks_fetched(&self) -> u64 {
        self.chunks.load(Ordering::Relaxed) + self.store.manifest_bytes_handled() / CHUNK_BYTES as u64
    }

    /// Starts to fetch a file, or joins the transfer that already has.
    pub fn fetch(self: &Arc<Self>, file: &Arc<FileRecord>, urgency: Urgency, claim: Claim) -> Transfer {
        let start = || {
            let fetcher = self.clone();
            let file = file.clone();
            let is_urgent = Arc::new(AtomicBool::new(urgency == Urgency::Commit));
            let flag = is_urgent.clone();
            let content_turn = self.content_turn(&file);
            let task = tokio::spawn(async move {
                let _turn = content_turn.acquire().await;
                let result = fetcher.fetch_from_any(&file, urgency, claim, &flag).await;
                fetcher.store.files().note_clone(&file);
                fetcher.under_way.lock().remove(&file.id);
                result
            });
            (task.map(|ended| ended.map_err(interconnect::task_failed)?).boxed().shared(), is_urgent)
        };
        let mut under_way = self.under_way.lock();
        let (transfer, is_urgent) = under_way.entry(file.id).or_insert_with(start);
        is_urgent.fetch_or(urgency == Urgency::Commit, Ordering::Relaxed);
        transfer.clone()
    }

    fn content_turn(&self, file: &FileRecord) -> Arc<Semaphore> {
        let mut turns = self.content_turns.lock();
        if turns.len() == turns.capacity() {
            turns.retain(|_, turn| turn.strong_count() > 0);
        }
        let known = turns.entry((file.length, file.checksum)).or_default();
        let turn = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(1)));
        *known = Arc::downgrade(&turn);
        turn
    }

    /// Reads another copy's log by way of the disk.
    pub async fn manifest_of(&self, place: Place) -> Result<Option<Recovered>> {
        *self.manifest_asked_at.lock() = Some(Instant::now());
        pause_points::reach("manifest").await;
        let outcome = self.read_manifest(place).await;
        *self.manifest_asked_at.lock() = None;
        outcome
    }

    /// How long the manifest that is being read has taken so far.
    pub fn manifest_time(&self) -> Duration {
        self.manifest_asked_at.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    async fn read_manifest(&self, place: Place) -> Result<Option<Recovered>> {
        let mut draft = self.new_draft(Claim::Log).await?;
        let mut pieces = pin!(stripes::read(|piece| self.peers.log_piece(place, piece)));
        while let Some(piece) = pieces.try_next().await? {
            draft = self.append(draft, piece).await?;
        }
        let store = self.store.clone();
        blocking(move || Recovered::from_log(draft.path(), &store)).await
    }

    async fn fetch_from_any(
        &self,
        file: &FileRecord,
        urgency: Urgency,
        claim: Claim,
        is_urgent: &AtomicBool,
    ) -> Result<()> {
        let mut prefers_mirror = false;
        let (turns, traffic_class) = match urgency {
            // On the traffic class for files, a small commit would wait behind the chunks of a load.
            Urgency::Commit if file.length <= SMALL_FILE_BYTES => (&self.small_turns, TrafficClass::Log),
            Urgency::Commit => (&self.large_turns, TrafficClass::Files),
            Urgency::Background => {
                let number = self.background_transfers_begun.fetch_add(1, Ordering::Relaxed);
                // A copy that is to replace a member can read from both.
                prefers_mirror = number % 2 == 1;
                (&self.background_turns, TrafficClass::Manifest((number % BACKGROUND_TRANSFERS) as u8))
            }
        };
        let _turn = turns.acquire().await;
        if !self.store.files().wants(file) {
            return Ok(());
        }
        let store = self.store.clone();
        let record = file.clone();
        let may_be_here = file.origin.is_some() || urgency == Urgency::Background;
        if may_be_here && blocking(move || Ok(store.files().find_locally(&record))).await? {
            return Ok(());
        }
        let mut result = Err(SqlError::interrupted("no other copy is known"));
        let places = if prefers_mirror { self.peers.places_from_mirror() } else { self.peers.places() };
        // A file for which a commit waits is new.
        let may_have_it = |source: &Source| urgency == Urgency::Background || matches!(source, Source::Copy(_));
        for source in self.peers.sources(places, file).into_iter().filter(may_have_it) {
            result = self.fetch_from(&source, traffic_class, file, claim, is_urgent).await;
            if result.as_ref().map_or_else(|error| error.state == SqlState::DISK_FULL, |()| true) {
                break;
            }
        }
        result
    }

    async fn fetch_from(
        &self,
        source: &Source,
        traffic_class: TrafficClass,
        file: &FileRecord,
        claim: Claim,
        is_urgent: &AtomicBool,
    ) -> Result<()> {
        let draft = self.download(source, traffic_class, file, claim, is_urgent).await?;
        let id = file.id;
        blocking(move || Ok(draft.publish(id)?)).await
    }

    /// Fails unless the draft has the file's checksum.
    pub async fn download(
        &self,
        source: &Source,
        traffic_class: TrafficClass,
        file: &FileRecord,
        claim: Claim,
        is_urgent: &AtomicBool,
    ) -> Result<Draft> {
        let mut draft = self.new_draft(claim).await?;
        let chunks_ahead = if matches!(traffic_class, TrafficClass::Manifest(_)) { CHUNKS_AHEAD } else { 1 };
        let read = |offset| async move {
            let chunk = self.peers.file_chunk(source, traffic_class, file.id, offset, file.length);
            match *source {
                Source::Copy(place) if !is_urgent.load(Ordering::Relaxed) => self.window.admit(place, chunk).await,
                _ => chunk.await,
            }
        };
        let mut chunks = stream::iter((0..file.length).step_by(CHUNK_BYTES)).map(read).buffered(chunks_ahead);
        while let Some(chunk) = chunks.try_next().await? {
            draft = self.append(draft, chunk).await?;
        }
        let is_sound = draft.checksum() == file.checksum;
        if let Source::Archive(name) = source {
            name.note_checksum(is_sound);
        }
        if !is_sound {
            // Removing the draft uses the disk.
            tokio::task::spawn_blocking(move || drop(draft));
            let whereabouts = match source {
                Source::Copy(place) | Source::Origin(place, _) => format!("on host {}", place.host),
                Source::Archive(_) => "in the archive".to_owned(),
            };
            return Err(SqlError::corrupted(format!("file {} is damaged {whereabouts}", file.id)));
        }
        Ok(draft)
    }

    pub async fn new_draft(&self, claim: Claim) -> Result<Draft> {
        let files = self.store.files().clone();
        blocking(move || Ok(files.draft(claim)?)).await
    }

    pub async fn append(&self, mut draft: Draft, chunk: Bytes) -> Result<Draft> {
        let chunks_begun = |draft: &Draft| draft.length().div_ceil(CHUNK_BYTES as u64);
        let before = chunks_begun(&draft);
        let draft = blocking(move || Ok(draft.append(&chunk).map(|()| draft)?)).await?;
        // A manifest comes in pieces that are smaller than a chunk.
        self.chunks.fetch_add(chunks_begun(&draft) - before, Ordering::Relaxed);
        Ok(draft)
    }
}
