//! Reads back everything that a copy stores, so that damage is found while the other copy can still repair it.
//!
//! A pass checks the log, which holds the small files and all delete bitmaps. It then takes the data files in the order
//! of their names, each with whatever of its zones and deletes has been paged out. The file `scrub` records how far the
//! pass has come, so a copy that restarts more often than a pass takes still reaches its last file.
//!
//! | Damage in | Is repaired by |
//! |---|---|
//! | a data file | fetching it from another copy |
//! | the log | writing a new one from memory |
//! | a paged value | restarting, which rebuilds it from the log (see [`Store::tidy`]) |

use std::time::SystemTime;

use model::Result;

use crate::Store;

impl Store {
    /// Runs a pass to its end, from wherever the last one was interrupted. `pace` is told of each read, and may sleep.
    pub fn scrub(&self, pace: &mut dyn FnMut(u64)) -> Result<()> {
        self.scrub_log(pace)?;
        let cursor = self.scrub_state().lock().cursor;
        let mut files = self.file_ids();
        files.retain(|(id, _)| Some(*id) > cursor);
        files.sort_unstable();
        for (id, storage) in files {
            // A pass can take a day, and must not keep alive what is reclaimed meanwhile.
            let Some(entry) = self.entry(storage, id) else { continue };
            entry.file.summary.columns()?;
            entry.deleted_at(entry.added).load()?;
            entry.row_sets().try_for_each(|rows| rows.load().map(drop))?;
            for file in entry.file.parts().filter(|file| file.inline.is_none() && self.files().has(file)) {
                self.files().scrub(file, pace);
            }
            self.scrub_state().lock().cursor = Some(id);
        }
        self.files().undo_log().scrub(pace)?;
        let mut state = self.scrub_state().lock();
        state.cursor = None;
        state.last_complete = Some(SystemTime::now());
        Ok(())
    }

    pub fn last_scrub(&self) -> Option<SystemTime> {
        self.scrub_state().lock().last_complete
    }
}
