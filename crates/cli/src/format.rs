//! The formats of what the commands ask of a host process.

use std::path::PathBuf;
use std::time::SystemTime;

use model::config::ConfigDigest;
use model::{CoordinatorId, SegmentId};
use protocol::VersionedLayout;

use crate::folder::{HostFolder, Notes, Process};
use crate::founding::KnowsOfCluster;
use crate::host::OfferLayout;
use crate::list_processes::ListProcesses;

model::formats! {
    enum Process {
        0 => Host,
        1 => Coordinator(0 => coordinator_id: CoordinatorId),
        2 => Segment(0 => segment_id: SegmentId),
    }

    struct Notes { 0 => error: Option<String>, 1 => last_scrub: Option<SystemTime> }
    newtype HostFolder(PathBuf)
    call ListProcesses {}
    #[since(V6)] call KnowsOfCluster { 0 => config_digest: ConfigDigest }
    #[since(V5)] call OfferLayout { 0 => config_digest: ConfigDigest, 1 => layout: VersionedLayout }
}
