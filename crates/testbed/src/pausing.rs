//! Holds a cluster's tasks at the named points of `ledgerline-pause-points`.

use std::fs;

use tempfile::TempDir;

use crate::{Cluster, eventually};

pub struct PausePoints(TempDir);

impl PausePoints {
    /// Reaches the processes that are started from now on.
    pub fn of(cluster: &mut Cluster) -> PausePoints {
        let folder = tempfile::tempdir().expect("a temporary folder");
        cluster.environment.push((pause_points::FOLDER_VARIABLE, folder.path().display().to_string()));
        PausePoints(folder)
    }

    pub fn hold(&self, name: &str) {
        fs::create_dir(self.0.path().join(name)).expect("a point that is not held yet");
    }

    /// Returns the id of a process that has a task waiting there.
    pub async fn await_arrival(&self, name: &str) -> i32 {
        let first_arrival = async || fs::read_dir(self.0.path().join(name)).expect("a held point").next();
        let arrival = eventually(&format!("a task comes to {name}"), first_arrival).await.expect("a file");
        arrival.file_name().to_string_lossy().parse().expect("a process id")
    }

    pub fn release(&self, name: &str) {
        // One rename, so that no task can arrive while the folder is being emptied.
        let released = tempfile::tempdir_in(self.0.path()).expect("a temporary folder");
        fs::rename(self.0.path().join(name), released.path()).expect("a held point");
    }
}
