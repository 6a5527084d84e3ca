//! The formats of the calls that report a cluster's status.

use coordinator::{CopyStatus, Event};
use model::call::Address;
use model::{ByteSize, CoordinatorId, HostId};
use segment::Vitals;

use crate::Process;
use crate::figures::Post;
use crate::glance::{Glance, TakeGlance};

model::formats! {
    struct Process {
        0 => post: Post,
        1 => host: HostId,
        2 => address: Address,
        3 => memory_cap: ByteSize,
        4 => vitals: Option<Vitals>,
    }

    enum Post {
        0 => Coordinator { 0 => id: CoordinatorId, 1 => leads: bool },
        1 => Copy(0 => copy_status: CopyStatus),
    }

    call TakeGlance {}

    struct Glance {
        0 => processes: Vec<Process>,
        1 => sessions: usize,
        2 => running: usize,
        3 => queued: usize,
        4 => events: Vec<Event>,
    }
}
