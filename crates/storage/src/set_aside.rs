//! Keeps the files that a rollback is about to give up, as `set-aside/COMMIT/STORAGE/ID`. What a copy of a lost segment
//! still has goes to `set-aside/COMMIT/remains-N`.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;

use model::{CommitNumber, Result, StorageId};

use crate::{Disk, Store};

pub const SET_ASIDE_FOLDER: &str = "set-aside";

/// A link to the folder to which the next start moves the copy's contents.
const PENDING_LINK: &str = "set-aside-to";

/// Finishes what [`Store::set_aside_at_next_start`] began, if it did.
pub(crate) fn set_aside_remains(folder: &Path, disk: &Disk) -> Result<()> {
    let link = folder.join(PENDING_LINK);
    if !link.is_symlink() {
        return Ok(());
    }
    for name in ["files", "history", "log"] {
        if folder.join(name).try_exists()? {
            fs::rename(folder.join(name), link.join(name))?;
        }
    }
    // Without these, a power cut could leave the log without its files, and no link to say why.
    disk.flush_folder(&link)?;
    disk.flush_folder(folder)?;
    fs::remove_file(&link)?;
    Ok(disk.flush_folder(folder)?)
}

impl Store {
    /// Has the next process start as an empty copy. This one should exit.
    pub fn set_aside_at_next_start(&self, commit: CommitNumber) -> Result<()> {
        let root = Path::new(SET_ASIDE_FOLDER).join(commit.to_string());
        let mut names = (1..).map(|number| root.join(format!("remains-{number}")));
        let target = names.find(|name| !self.folder.join(name).exists()).expect("some number is unused");
        fs::create_dir_all(self.folder.join(&target))?;
        // Without this, a power cut could leave a link to nowhere, and a copy that never starts.
        self.folder.join(&root).ancestors().take(3).try_for_each(|folder| self.files().disk().flush_folder(folder))?;
        Ok(std::os::unix::fs::symlink(target, self.folder.join(PENDING_LINK))?)
    }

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
