//! Reads from the segment's other copies, and answers their reads.
//!
//! These calls carry no epoch and need none. A file's name fixes its bytes and a log's hashes vouch for it, so the
//! caller can check what it gets from any copy, however stale.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use columnar::BlockChecksum;
use interconnect::{CallError, Network};
use model::call::{Address, Call, TrafficClass};
use model::directory::Directory;
use model::{Result, SegmentId, Site, SqlError};
use parking_lot::Mutex;
use protocol::{FailedDial, Member, Place, Replica};
use storage::{Condition, FileId, FileRecord, Identity, OtherCopy, Store};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::blocking;
use crate::server::check_segment;
use crate::stripes::{self, Piece};
use crate::third_copy::{ArchivedName, ThirdCopy};

/// The most that one call reads.
pub const CHUNK_BYTES: usize = 1 << 20;
/// A read is given up after this long without any data, however long the whole of it takes.
const READ_SILENCE: Duration = Duration::from_secs(5);
const ATTEMPTS_AT_A_PIECE: usize = 4;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const SILENCE_REMEMBERED: Duration = Duration::from_secs(30);

/// Exactly `length` bytes of a data file.
pub struct ReadFile {
    pub(crate) file: FileId,
    pub(crate) offset: u64,
    pub(crate) length: usize,
}

impl Call for ReadFile {
    type Reply = Bytes;
    const NAME: &'static str = "read_file";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

/// Tells a copy that it has supplied a bad block of this file. Its scrub might not find that for days.
pub struct VerifyFile {
    pub(crate) file: FileId,
}

impl Call for VerifyFile {
    type Reply = ();
    const NAME: &'static str = "verify_file";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

/// A chunk of the log, or less at its end.
pub struct ReadLog {
    pub(crate) segment: SegmentId,
    pub(crate) offset: u64,
    /// Asks for less than a whole chunk.
    pub(crate) length: Option<usize>,
}

impl Call for ReadLog {
    type Reply = Bytes;
    const NAME: &'static str = "read_log";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
}

pub async fn read_file(store: Arc<Store>, call: ReadFile) -> Result<Bytes> {
    blocking(move || {
        let mut bytes = vec![0; call.length.min(CHUNK_BYTES)];
        store.files().read_at(call.file, call.offset, &mut bytes)?;
        Ok(bytes.into())
    })
    .await
}

pub async fn verify_file(store: Arc<Store>, call: VerifyFile) -> Result<()> {
    if !store.files().can_supply(call.file) {
        return Ok(());
    }
    blocking(move || {
        let mut trusted = [Condition::Sound, Condition::Unverified].into_iter().flat_map(|it| store.files_that_are(it));
        if let Some(record) = trusted.find(|record| record.id == call.file) {
            store.files().verify(&record);
        }
        Ok(())
    })
    .await
}

pub async fn read_log(store: Arc<Store>, call: ReadLog) -> Result<Bytes> {
    check_segment(store.identity().segment, call.segment)?;
    if call.offset == 0 {
        store.refresh_log();
        // A log that cannot be written may still be worth reading.
        let _ = timeout(FLUSH_TIMEOUT, store.flushed()).await;
    }
    let length = call.length.unwrap_or(CHUNK_BYTES).min(CHUNK_BYTES);
    blocking(move || store.read_log(call.offset, length)).await
}

pub struct Peers {
    directory: Directory,
    segment: SegmentId,
    network: Arc<Network>,
    replica: watch::Receiver<Replica>,
    /// When each last failed to answer.
    silent: Mutex<HashMap<Place, Instant>>,
    pub third_copy: ThirdCopy,
}

/// Where a file's bytes can be had.
pub enum Source {
    Copy(Place),
    Archive(ArchivedName),
    /// Another copy's file of which it is a clone. That may have been repaired since.
    Origin(Place, FileId),
}

impl Peers {
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn new(
        directory: Directory,
        segment: SegmentId,
        network: Arc<Network>,
        replica: watch::Receiver<Replica>,
    ) -> Peers {
        let third_copy = ThirdCopy::new(Identity { cluster: directory.current().cluster_id, segment });
        Peers { directory, segment, network, replica, silent: Mutex::default(), third_copy }
    }

    /// These copies, then the archives, and then the file's origin on these copies.
    pub fn sources(&self, places: Vec<Place>, file: &FileRecord) -> Vec<Source> {
        let copies = places.iter().copied().map(Source::Copy);
        let archives = self.third_copy.names_of(file).into_iter().map(Source::Archive);
        let origins = places.iter().filter_map(|place| Some(Source::Origin(*place, file.origin?)));
        copies.chain(archives).chain(origins).collect()
    }

    /// Members first, but last any that was silent lately, so that a paused copy does not cost a timeout for each file.
    pub fn places(&self) -> Vec<Place> {
        let mut places = self.replica.borrow().peers();
        let mut silent = self.silent.lock();
        silent.retain(|_, since| since.elapsed() < SILENCE_REMEMBERED);
        places.sort_by_key(|place| silent.contains_key(place));
        places
    }

    /// The same, but with the mirror first if that is another copy, and was not silent lately.
    pub fn places_from_mirror(&self) -> Vec<Place> {
        let mirror = self.replica.borrow().membership().mirror.map(|mirror| mirror.place);
        let mut places = self.places();
        places.sort_by_key(|place| Some(*place) != mirror || self.was_silent_lately(*place));
        places
    }

    pub fn was_silent_lately(&self, place: Place) -> bool {
        self.silent.lock().get(&place).is_some_and(|since| since.elapsed() < SILENCE_REMEMBERED)
    }

    /// A heartbeat may name a new host a moment before the directory has it.
    fn address_of(&self, place: Place) -> Result<Address, CallError> {
        let config = self.directory.current();
        if !config.has_slot(place.host, place.slot) {
            return Err(CallError::Lost(format!("this host has not learned the address of {place:?}")));
        }
        Ok(config.slot_address(place.host, place.slot))
    }

    pub async fn call<C: Call>(&self, place: Place, call: &C) -> Result<C::Reply, CallError> {
        self.call_on(C::TRAFFIC_CLASS, place, call).await
    }

    pub async fn call_on<C: Call>(
        &self,
        traffic_class: TrafficClass,
        place: Place,
        call: &C,
    ) -> Result<C::Reply, CallError> {
        self.network.call_on(traffic_class, &self.address_of(place)?, call).await
    }

    pub async fn try_dial(&self, place: Place) {
        if let Ok(address) = self.address_of(place) {
            self.network.try_dial(&address).await;
        }
    }

    pub fn failed_dials(&self) -> Vec<FailedDial> {
        FailedDial::list(&self.directory.current(), &self.network.failed_dials())
    }

    pub fn bytes_delivered(&self, place: Place, traffic_class: TrafficClass) -> u64 {
        self.address_of(place).map_or(0, |address| self.network.bytes_delivered(&address, traffic_class))
    }

    /// Whether any part of a file or a manifest has arrived within the last `period`.
    pub fn is_receiving(&self, period: Duration) -> bool {
        let traffic_classes = || stripes::traffic_classes().chain([TrafficClass::Files]);
        self.places().into_iter().any(|place| self.is_receiving_from(place, traffic_classes(), period))
    }

    fn is_receiving_from(
        &self,
        place: Place,
        mut traffic_classes: impl Iterator<Item = TrafficClass>,
        period: Duration,
    ) -> bool {
        let Ok(address) = self.address_of(place) else { return false };
        traffic_classes.any(|traffic_class| self.network.is_receiving(&address, traffic_class, period))
    }

    /// As much of `offset..end` as one call reads.
    pub async fn file_chunk(
        &self,
        source: &Source,
        traffic_class: TrafficClass,
        file: FileId,
        offset: u64,
        end: u64,
    ) -> Result<Bytes> {
        let length = (end - offset).min(CHUNK_BYTES as u64) as usize;
        let bytes = match *source {
            Source::Origin(place, _) if self.was_silent_lately(place) => {
                return Err(SqlError::interrupted(format!("the copy on host {} does not answer", place.host)));
            }
            Source::Copy(place) => self.read(place, traffic_class, &ReadFile { file, offset, length }).await?,
            Source::Origin(place, file) => self.read(place, traffic_class, &ReadFile { file, offset, length }).await?,
            Source::Archive(ref name) => Box::pin(name.read(offset..offset + length as u64)).await?,
        };
        if bytes.len() == length { Ok(bytes) } else { Err(SqlError::corrupted(format!("a short read of {file}"))) }
    }

    /// On a full network one connection of many may fail to open or fall silent. That must not undo the others' work, so
    /// the piece is asked for again while they are receiving.
    pub async fn log_piece(&self, place: Place, Piece { offset, length, traffic_class }: Piece) -> Result<Bytes> {
        let call = ReadLog { segment: self.segment, offset, length: Some(length).filter(|it| *it < CHUNK_BYTES) };
        let attempts = async {
            for _ in 1..ATTEMPTS_AT_A_PIECE {
                match self.read(place, traffic_class, &call).await {
                    Err(_)
                        if traffic_class != TrafficClass::Log
                            && self.is_receiving_from(place, stripes::traffic_classes(), READ_SILENCE) => {}
                    result => return result,
                }
            }
            self.read(place, traffic_class, &call).await
        };
        tokio::select! {
            biased;
            () = self.dismissal(place) => Err(SqlError::interrupted("the primary was replaced")),
            result = attempts => result,
        }
    }

    /// For a scan that meets a damaged block. Scans run on the executor's threads, which may block.
    pub fn as_other_copy(self: &Arc<Self>) -> OtherCopy {
        let peers = self.clone();
        let runtime = Handle::current();
        Box::new(move |file, offset, length, expected| {
            let (peers, (sender, result)) = (peers.clone(), mpsc::channel());
            let file = file.clone();
            runtime.spawn(async move {
                let sources = peers.sources(peers.places(), &file);
                sender.send(peers.range_from_any(sources, file.id, offset, length, expected).await)
            });
            result.recv().unwrap_or_else(|_| Err(SqlError::interrupted("the copy is stopping")))
        })
    }

    async fn range_from_any(
        &self,
        sources: Vec<Source>,
        file: FileId,
        offset: u64,
        length: usize,
        expected: Option<BlockChecksum>,
    ) -> Result<Bytes> {
        let began = Instant::now();
        let mut bytes = Vec::with_capacity(length);
        for source in sources {
            while bytes.len() < length
                && let Ok(chunk) = self
                    .file_chunk(&source, TrafficClass::Files, file, offset + bytes.len() as u64, offset + length as u64)
                    .await
            {
                bytes.extend_from_slice(&chunk);
            }
            // A copy that has salvaged this one's file has the same damage.
            if bytes.len() == length && expected.is_some_and(|checksum| !checksum.matches(&bytes)) {
                bytes.clear();
                let supplier = match source {
                    Source::Copy(place) => Some((place, file)),
                    Source::Origin(place, origin) => Some((place, origin)),
                    Source::Archive(_) => None,
                };
                if let Some((place, file)) = supplier
                    && let Ok(address) = self.address_of(place)
                {
                    let _or_its_scrub_finds_it =
                        timeout(READ_SILENCE, self.network.call(&address, &VerifyFile { file })).await;
                }
            }
        }
        if bytes.len() == length {
            Ok(bytes.into())
        } else if self.silent.lock().values().any(|since| *since >= began) {
            Err(SqlError::unavailable(Site::Segment(self.segment))
                .detail("One copy's disk cannot be read, and another copy does not answer."))
        } else {
            Err(SqlError::corrupted(format!("no other copy has file {file}")))
        }
    }

    /// Waits until the copy at `place`, if it is the primary now, is no longer a member. For any other copy it never
    /// returns. A replaced primary is likely to be slow or silent, and a commit under its successor may be waiting for
    /// the transfer that is reading from it.
    async fn dismissal(&self, place: Place) {
        let is_there = |member: Option<Member>| member.is_some_and(|member| member.place == place);
        let has_role =
            |replica: &Replica| is_there(replica.membership().primary) || is_there(replica.membership().mirror);
        let mut replica = self.replica.clone();
        let was_primary = is_there(replica.borrow().membership().primary);
        if !was_primary || replica.wait_for(|replica| !has_role(replica)).await.is_err() {
            std::future::pending().await
        }
    }

    /// A peer's own errors, such as a full disk, are not this copy's: they all come back as an interruption.
    pub async fn read<C: Call<Reply = Bytes>>(
        &self,
        place: Place,
        traffic_class: TrafficClass,
        call: &C,
    ) -> Result<Bytes> {
        let address = self.address_of(place).map_err(|error| SqlError::interrupted(error.to_string()))?;
        // A reply that is given up still crosses the link, and would hold up the next attempt in its turn.
        let silence = async {
            sleep(READ_SILENCE).await;
            while self.network.is_receiving(&address, traffic_class, READ_SILENCE) {
                sleep(READ_SILENCE / 10).await;
            }
        };
        let answer = tokio::select! {
            answer = self.network.call_on(traffic_class, &address, call) => Some(answer),
            () = silence => None,
            () = self.dismissal(place) => None,
        };
        let problem = match answer {
            Some(Ok(bytes)) => return Ok(bytes),
            Some(Err(CallError::Refused(error))) => error.message.clone(),
            Some(Err(_)) | None => {
                self.silent.lock().insert(place, Instant::now());
                "no answer".to_owned()
            }
        };
        Err(SqlError::interrupted(format!("reading from the copy on host {}: {problem}", place.host)))
    }
}

#[cfg(test)]
mod tests {
    use interconnect::Credentials;
    use model::config::ClusterConfig;
    use model::{ClusterId, Epoch, HostId, Slot, Term, TxnId};
    use protocol::Incarnation;

    use super::*;

    #[tokio::test]
    async fn a_block_is_read_from_the_first_copy_on_which_it_is_sound() {
        let new_network = || Network::new(Credentials::new(ClusterId(1), b"key", None));
        let mut config = ClusterConfig::loopback(ClusterId(1), 3, 1, 1024).unwrap();
        let [here, damaged, sound] = [0, 1, 2].map(|host| Place { host: HostId(host), slot: Slot(0) });
        for (place, block) in [(damaged, "sxund"), (sound, "sound")] {
            let peer = new_network();
            peer.handle(move |_: ReadFile| std::future::ready(Ok(block.into())));
            let port = peer.listen("127.0.0.1:0").await.unwrap().port();
            config.hosts[usize::from(place.host.0)].port = port - (config.ports_per_host() - config.slots_per_host());
        }
        let replica = watch::Sender::new(Replica::new(Member { place: here, incarnation: Incarnation(1) }));
        let peers = Peers::new(Directory::new(Arc::new(config)), SegmentId(0), new_network(), replica.subscribe());
        let file = FileId { txn: TxnId { term: Term(1), sequence: 1 }, tenure: Epoch(1), number: 1 };
        let read = |places: Vec<_>| {
            peers.range_from_any(
                places.into_iter().map(Source::Copy).collect(),
                file,
                0,
                5,
                Some(BlockChecksum::of(b"sound")),
            )
        };
        assert_eq!(read(vec![damaged, sound]).await.unwrap(), "sound");
        assert!(read(vec![damaged]).await.is_err());
    }
}
