//! Lets `status` on one machine show the processes of another.

use model::call::{Call, TrafficClass};

use crate::folder::{HostFolder, Notes, Process};

pub struct ListProcesses;

impl Call for ListProcesses {
    type Reply = (HostFolder, Vec<(Process, u32)>, Vec<(Process, Notes)>);
    const NAME: &'static str = "list_processes";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}
