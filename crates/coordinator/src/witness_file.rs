//! A host's part as a witness of the log (see [`protocol::Witnesses`]): one watermark, in one small file.
//!
//! The file is made when the host starts and is then overwritten in place, which works on a full disk too. It is
//! shorter than a sector, so a power cut leaves the old watermark or the new one.
//!
//! Invariant: a host answers only with a watermark that it has written, and has flushed unless it was allowed to put that off.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{SqlError, codec};
use protocol::{Watermark, WitnessUpdate};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

const FILE: &str = "witness";
const FILE_BYTES: usize = 128;
/// A flush is put off only so soon after the last. So even after a power cut, a log that is older than this is noticed.
const MAX_TIME_UNFLUSHED: Duration = Duration::from_millis(500);

/// Asks a host for its watermark, after it has applied the update if there is one.
pub struct AskWitness {
    pub config_digest: ConfigDigest,
    pub update: Option<WitnessUpdate>,
    pub may_put_off_flush: bool,
}

impl Call for AskWitness {
    type Reply = Option<Watermark>;
    const NAME: &'static str = "ask_witness";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

struct WitnessFile {
    file: File,
    held: Option<Watermark>,
    is_flushed: bool,
    flushed_at: Instant,
}

impl WitnessFile {
    /// A damaged file counts as an empty disk. One that cannot be read, or is intact and cannot be decoded, is an error.
    fn open(dir: &Path) -> io::Result<WitnessFile> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(dir.join(FILE))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut witness = WitnessFile { file, held: None, is_flushed: true, flushed_at: Instant::now() };
        match bytes.split_first_chunk().filter(|(hash, payload)| u64::from_le_bytes(**hash) == xxh3_64(payload)) {
            Some((_, payload)) => witness.held = codec::from_prefix(payload).map_err(io::Error::other)?.0,
            None if bytes.is_empty() => {}
            None => tracing::error!("the witness file is damaged; the leader will fill it again"),
        }
        // The last process may have died between a write and its flush. On a full disk the host must start even so.
        let flushed = witness.file.set_len(FILE_BYTES as u64).and_then(|()| witness.record(witness.held, false));
        if let Err(error) = flushed.and_then(|()| File::open(dir)?.sync_all()) {
            tracing::warn!("cannot write the witness file: {error}");
        }
        Ok(witness)
    }

    fn record(&mut self, watermark: Option<Watermark>, may_put_off_flush: bool) -> io::Result<()> {
        let mut payload = codec::to_bytes(&watermark)?;
        let room = FILE_BYTES - size_of::<u64>();
        assert!(payload.len() <= room, "a watermark must fit in the witness file");
        payload.resize(room, 0);
        self.file.write_all_at(&[&xxh3_64(&payload).to_le_bytes()[..], &payload].concat(), 0)?;
        let flushes = !may_put_off_flush || self.flushed_at.elapsed() > MAX_TIME_UNFLUSHED;
        if flushes {
            // Without this, a power cut and a restored log could together lose an acknowledged commit unnoticed.
            self.file.sync_data()?;
            self.flushed_at = Instant::now();
        }
        self.is_flushed = flushes;
        self.held = watermark;
        Ok(())
    }
}

/// Answers the leader from the file in the host's folder `dir`, from now on.
pub fn serve_as_witness(network: &Network, own_digest: ConfigDigest, dir: &Path) -> io::Result<()> {
    let witness = Arc::new(Mutex::new(WitnessFile::open(dir)?));
    network.handle(move |AskWitness { config_digest, update, may_put_off_flush }| {
        let witness = witness.clone();
        async move {
            if config_digest != own_digest {
                return Err(SqlError::corrupted("the request is for a cluster of another shape"));
            }
            let mut witness = witness.lock_owned().await;
            let held = update.and_then(|update| update.applied_to(witness.held)).or(witness.held);
            if held != witness.held || !(witness.is_flushed || may_put_off_flush) {
                let record = move || witness.record(held, may_put_off_flush);
                tokio::task::spawn_blocking(record).await.map_err(io::Error::other)??;
            }
            Ok(held)
        }
    });
    Ok(())
}
