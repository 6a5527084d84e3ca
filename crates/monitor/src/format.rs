//! The formats of the calls that report a cluster's status.

use leader::{CopyStatus, Event};
use model::call::Address;
use model::{ByteSize, CoordinatorId, HostId};
use segment_api::ProcessHealth;

use crate::metrics::{Process, ProcessKind};
use crate::status::{GetLiveStatus, LiveStatus};

model::formats! {
    struct Process {
        0 => kind: ProcessKind,
        1 => host: HostId,
        2 => address: Address,
        3 => memory_cap: ByteSize,
        4 => health: Option<ProcessHealth>,
    }

    enum ProcessKind {
        0 => Coordinator { 0 => id: CoordinatorId, 1 => leads: bool },
        1 => Copy(0 => copy_status: CopyStatus),
    }

    call GetLiveStatus {}

    struct LiveStatus {
        0 => processes: Vec<Process>,
        1 => sessions: usize,
        2 => running: usize,
        3 => queued: usize,
        4 => events: Vec<Event>,
    }
}
