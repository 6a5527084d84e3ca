//! Reads another copy's log, for a store that is to take its manifest.

use std::path::Path;

use model::Result;

use crate::Store;
use crate::manifest::Manifest;
use crate::recovery::{Found, Recovered};

impl Recovered {
    /// Reads a log that was fetched from another copy. `None` if it has no sound checkpoint.
    pub fn from_log(path: &Path, for_store: &Store) -> Result<Option<Recovered>> {
        // Its zones and bitmaps are paged out, and then it is written again as this copy's own log.
        for_store.check_room_to_adopt(path.metadata().map_or(0, |log| log.len()))?;
        let after_piece = |manifest: &mut Manifest, bytes| {
            // The store keeps its own manifest meanwhile, and two whole ones need not fit.
            manifest.share_with(|storage, file| for_store.entry(storage, file));
            for_store.note_manifest_read(bytes);
        };
        Ok(match Self::read(path, for_store.identity(), for_store.pages(), &after_piece)? {
            Found::Nothing => None,
            Found::Sound(recovered, _) => Some(recovered),
            Found::Damaged { prefix, .. } => prefix,
        })
    }
}
