//! Reads back the log that a coordinator has left on its old host, when that may be the last one with some commit.
//!
//! [`protocol::Rejoin`] says when. The host process answers from the folder, so the answer outlasts a restart of that host,
//! and any process may ask. The layout does not say where a coordinator was, so every host is asked.
//!
//! Invariant: a log is reported only once its process has ended, so nothing is promised after the report.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::{COORDINATORS, ConfigDigest, Generations};
use model::directory::Directory;
use model::{HostId, Result, SqlError};
use parking_lot::Mutex;

use super::Peers;
use super::disk::Disk;
use super::format::InspectReply;
use super::pieces;
use super::rejoin::{Memory, last_of};
use super::store::Image;

/// A host reads and verifies the whole file.
const INSPECT_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct InspectRetiredLogs {
    pub(super) config_digest: ConfigDigest,
    /// The moves that the caller knows of.
    pub(super) generations: Generations,
}

impl Call for InspectRetiredLogs {
    /// `None` while the host still runs a coordinator that has moved.
    type Reply = Option<Vec<InspectReply>>;
    const NAME: &'static str = "raft.inspect_retired_logs";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// The caller may have no log from which to learn the cluster version. A host of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

/// One host's folders of coordinators.
struct Folders {
    host: HostId,
    directory: Directory,
    /// By coordinator id. A file can be open only once at a time.
    dirs: Mutex<[PathBuf; COORDINATORS]>,
}

impl Folders {
    /// Calls `visit` with the log of each coordinator that is not to run on this host.
    fn read(&self, mut visit: impl FnMut(Image)) -> io::Result<()> {
        let dirs = self.dirs.lock();
        let config = self.directory.current();
        for id in config.coordinator_ids().filter(|id| config.coordinator_host(*id) != self.host) {
            Disk::read_retired(&dirs[usize::from(id.0)], config.cluster_id)?.into_iter().for_each(&mut visit);
        }
        Ok(())
    }

    fn inspect(&self, question: &InspectRetiredLogs) -> Result<Option<Vec<InspectReply>>> {
        let config = self.directory.current();
        if question.config_digest != config.digest() {
            return Err(SqlError::corrupted("the request is for a cluster of another shape"));
        }
        if config.coordinators_on(self.host).any(|id| config.generations().of(id) < question.generations.of(id)) {
            return Ok(None);
        }
        let mut memories = Vec::new();
        match self.read(|image| memories.push(Memory::of(&image, false).into())) {
            Ok(()) => Ok(Some(memories)),
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(None),
            Err(error) => {
                tracing::error!("cannot read the log of a coordinator that has moved away: {error}");
                Err(error.into())
            }
        }
    }

    fn most_recent(&self) -> io::Result<Image> {
        let mut most_recent = Image::default();
        self.read(|image| {
            if last_of(&image) > last_of(&most_recent) {
                most_recent = image;
            }
        })?;
        Ok(most_recent)
    }
}

/// For a host process. `dirs` are the folders that the three coordinators would have on it.
pub fn serve_retired_logs(network: &Network, host: HostId, directory: Directory, dirs: [PathBuf; COORDINATORS]) {
    let folders = Arc::new(Folders { host, directory, dirs: Mutex::new(dirs) });
    let inspected = folders.clone();
    network.handle(move |question: InspectRetiredLogs| {
        let folders = inspected.clone();
        async move { tokio::task::spawn_blocking(move || folders.inspect(&question)).await.map_err(io::Error::other)? }
    });
    pieces::serve_pieces(network, move || folders.most_recent());
}

/// Returns what the hosts that answer have. Fails with a host on which a coordinator that has moved is still running.
pub(super) async fn inspect_retired_logs(peers: &Peers, known: Generations) -> Result<Vec<(HostId, Memory)>, HostId> {
    let question = InspectRetiredLogs { config_digest: peers.config.digest(), generations: known };
    let answers: Vec<_> = peers.ask_every_host(&question, INSPECT_TIMEOUT).collect().await;
    let mut logs = Vec::new();
    for (host, answer) in answers {
        logs.extend(answer.ok_or(host)?.into_iter().map(|memory| (host, memory.into())));
    }
    Ok(logs)
}
