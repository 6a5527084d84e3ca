//! Named points at which a test can hold a task of a debug build, so that its fault comes at exactly that moment.
//!
//! [`FOLDER_VARIABLE`] names a folder. A task that comes to the point `NAME` while the folder `NAME` exists in there
//! leaves a file in it, named for its process id, and waits until that folder is removed. The rest of its process runs on.
//! `testbed::PausePoints` and `bench/harness/pause_points.py` are the tests' side.
//!
//! Invariant: a release build never pauses, and does not read the variable.

use std::path::Path;
use std::time::Duration;

pub const FOLDER_VARIABLE: &str = "LEDGERLINE_PAUSE_POINTS";
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Waits for as long as a test holds this point.
pub async fn reach(name: &str) {
    if cfg!(debug_assertions)
        && let Some(folder) = std::env::var_os(FOLDER_VARIABLE)
    {
        let arrival = Path::new(&folder).join(name).join(std::process::id().to_string());
        let is_held = std::fs::write(&arrival, "").is_ok();
        while is_held && arrival.exists() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
