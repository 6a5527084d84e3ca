//! Keeps the files that a rollback is about to give up, as `set-aside/COMMIT/STORAGE/ID`.

use std::fs;
use std::io::{ErrorKind, Write};

use model::{CommitNumber, Result, StorageId};

use crate::Store;

pub const SET_ASIDE_FOLDER: &str = "set-aside";

impl Store {
    /// Gives each file that a later commit added a further name, which nothing deletes. It may be repeated.
    /// Without a list of storages it looks at all.
    pub fn set_aside_files_after(&self, commit: CommitNumber, storages: Option<Vec<StorageId>>) -> Result<()> {
        let root = self.folder.join(SET_ASIDE_FOLDER).join(commit.to_string());
        let disk = self.files().disk();
        let storages = storages.unwrap_or_else(|| self.with_manifest(|manifest, _| manifest.storages().collect()));
        for storage in storages.into_iter().filter(|storage| !storage.is_temporary()) {
            let mut files: Vec<_> = self.with_manifest(|manifest, _| {
                let newer = manifest.entries_of(storage).iter().filter(|entry| entry.added > commit);
                newer.flat_map(|entry| entry.file.parts()).cloned().collect()
            });
            files.retain(|file| self.files().has(file));
            if files.is_empty() {
                continue;
            }
            let folder = root.join(storage.to_string());
            fs::create_dir_all(&folder)?;
            for file in files {
                let path = folder.join(file.id.to_string());
                if let Some(bytes) = &file.inline {
                    let mut written = fs::File::create(path)?;
                    written.write_all(bytes)?;
                    disk.flush(&written)?;
                } else if let Err(error) = self.files().link(file.id, &path)
                    && error.kind() != ErrorKind::AlreadyExists
                {
                    return Err(error.into());
                }
            }
            // Without this, a power cut could lose the new names after the old ones had been removed.
            folder.ancestors().take(4).try_for_each(|folder| disk.flush_folder(folder))?;
        }
        Ok(())
    }
}
