//! Measures what a copy takes of its disk, ahead of the heartbeats that report it.

use std::collections::HashSet;

use protocol::CopySpace;

use crate::Store;

impl Store {
    /// Uses the disk, and looks at every file.
    pub fn measure_space(&self) -> std::io::Result<CopySpace> {
        let mut files: Vec<_> = self.state.lock().logged.manifest.files().cloned().collect();
        files.sort_unstable_by_key(|file| file.id);
        files.dedup_by_key(|file| file.id);
        let named: HashSet<_> = files.iter().map(|file| file.id).collect();
        // A clone is a link to its origin.
        files.retain(|file| file.origin.is_none_or(|origin| !named.contains(&origin)));
        Ok(CopySpace {
            stored_bytes: files.iter().map(|file| file.length).sum(),
            missing_bytes: files.iter().filter(|file| !self.files.has(file)).map(|file| file.length).sum(),
            history_bytes: self.files.undo_log().unnamed_bytes(),
            disk: self.files.disk_space()?,
        })
    }
}
