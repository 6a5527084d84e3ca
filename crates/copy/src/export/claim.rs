//! Gives a folder that must be empty to one of the exports that want it.
//!
//! The claim is a file that holds its export's token. Its holder may die, so a claim that stays while the folder stays
//! empty is taken over. Time decides only when that happens, and not who may succeed.
//!
//! Invariant: an export takes the claim and then finds the folder empty; it moves its files and then finds the claim
//! still its own. So if a claim is taken over, either its new holder sees the files, or its old one sees the loss.

use std::time::{Duration, Instant};

use model::{Result, SqlError, SqlState};
use plan::Export;

use super::destination::Destination;
use super::{check_is_empty, drafts_name};

const CLAIM: &str = "_publishing";
/// How long a claim's holder has to publish its first file, if another export is waiting.
const TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// It is given up when it is dropped, which blocks.
pub(super) struct Claim<'a> {
    export: &'a Export,
    folder: &'a Destination,
}

impl<'a> Claim<'a> {
    /// Waits for the claim, and fails if the folder has files. It removes the markers of earlier exports, which would
    /// vouch for this one's files.
    pub fn take(export: &'a Export, folder: &'a Destination) -> Result<Self> {
        let claim = Claim { export, folder };
        let mut holder = None;
        let mut held_since = Instant::now();
        while !folder.claim(CLAIM, &export.token)? {
            check_is_empty(export, folder)?;
            let present = folder.mark_in(CLAIM)?;
            if present != holder {
                holder = present;
                held_since = Instant::now();
            }
            if held_since.elapsed() >= TIMEOUT {
                claim.evict(holder.as_deref().unwrap_or_default())?;
                held_since = Instant::now();
            }
            std::thread::sleep(LOOK_EVERY);
        }
        let stale = folder.markers()?;
        check_is_empty(export, folder)?;
        stale.iter().try_for_each(|name| claim.check_is_held().and_then(|()| folder.remove(name)))?;
        Ok(claim)
    }

    /// The holder's drafts go first, so that it can publish no more of them if it is only slow.
    fn evict(&self, token: &str) -> Result<()> {
        if token.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-') {
            let _ = self.folder.join(&drafts_name(token))?.remove_all();
        }
        self.folder.remove(CLAIM)
    }

    pub fn check_is_held(&self) -> Result<()> {
        if self.folder.mark_in(CLAIM)?.is_some_and(|token| token == self.export.token) {
            return Ok(());
        }
        let message = format!("folder \"{}\" has been claimed by another export", self.export.folder);
        Err(SqlError::new(SqlState::DUPLICATE_FILE, message).hint("Name a new folder."))
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        // A claim that stays behind only delays the next export.
        let _ = self.check_is_held().and_then(|()| self.folder.remove(CLAIM));
    }
}
