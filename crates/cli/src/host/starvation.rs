//! Tells a standby whether this host's coordinator is silent only for want of processor time.

use coordinator::IsCoordinatorStarved;
use interconnect::Network;

use crate::folder::{HostFolder, Process};
use crate::server::CONTROL_THREAD_NAME;

pub fn answer_about_starvation(network: &Network, folder: &HostFolder) {
    let folder = folder.clone();
    network.handle(move |IsCoordinatorStarved { coordinator }| {
        let pid = folder.pid_of(Process::Coordinator(coordinator));
        std::future::ready(Ok(pid.is_some_and(|pid| has_runnable_thread(pid, CONTROL_THREAD_NAME))))
    });
}

/// A thread that is stopped, deadlocked or waiting for a disk is not runnable.
pub fn has_runnable_thread(pid: u32, name: &str) -> bool {
    let name_and_state = format!(" ({name}) R ");
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads
        .filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok())
        .any(|it| it.contains(&name_and_state))
}

#[test]
fn a_thread_that_runs_is_found_by_its_name() {
    let look = || ["looker", "nobody"].map(|name| has_runnable_thread(std::process::id(), name));
    assert_eq!(
        std::thread::Builder::new().name("looker".to_owned()).spawn(look).unwrap().join().unwrap(),
        [true, false]
    );
}
