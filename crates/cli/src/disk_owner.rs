//! Ties a data disk to one host's folder.
//!
//! A copy of that folder has the same name, list of disks and links. If it ran, it would change the original's rows.
//! So a disk names the folder that last used it. A folder that has been moved, or that replaces a lost one, takes it over.
//!
//! Invariant: a disk is never taken from a folder that is still there and still lists it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::disks::{Disks, LOOK_TIMEOUT, WORK_TIMEOUT, listed_in, on_disk};
use crate::folder::{HostFolder, marker};

const OWNER_FILE: &str = "owner";
const ADVICE: &str = "to run a copy of a host, copy its disks too, and name those copies with --disk";

impl Disks {
    /// Refuses to start on the disks of another folder. A disk that does not answer is checked when a copy comes to use it.
    pub fn check_ownership(&self, given: &[PathBuf]) -> Result<()> {
        let is_remembered = given.is_empty();
        let disks =
            if is_remembered { listed_in(&self.folder)? } else { given.iter().cloned().map(HostFolder).collect() };
        for disk in disks {
            let host = self.clone();
            let check = move |disk: &HostFolder| {
                Ok(host
                    .check_is_unowned(disk)
                    .and_then(|()| if is_remembered { host.check_is_no_copy(disk) } else { Ok(()) }))
            };
            on_disk(&disk, WORK_TIMEOUT, check).unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    /// Has a disk name this host's folder, unless another has it.
    pub fn take_ownership(&self, disk: &HostFolder) -> Result<()> {
        self.check_is_unowned(disk)?;
        if !self.owns(disk) {
            let mut file = File::create(disk.0.join(OWNER_FILE))?;
            file.write_all(self.folder.0.canonicalize()?.as_os_str().as_bytes())?;
            file.sync_all()?;
        }
        Ok(())
    }

    /// Fails if another folder of this host is using the disk.
    pub fn check_is_unowned(&self, disk: &HostFolder) -> Result<()> {
        let Some(owner) = owner_of(disk).filter(|_| !self.owns(disk)) else { return Ok(()) };
        let is_this_disk = |listed: &HostFolder| {
            let path = disk.0.clone();
            let compare = move |listed: &HostFolder| Ok(is_same_folder(&listed.0, &path));
            listed.0 == disk.0 || on_disk(listed, LOOK_TIMEOUT, compare).unwrap_or(false)
        };
        let is_in_use = owner.belongs_to(&self.config, self.host) && listed_in(&owner)?.iter().any(is_this_disk);
        ensure!(!is_in_use, "the disk at {} belongs to the host in {}; {ADVICE}", disk.0.display(), owner.0.display());
        Ok(())
    }

    /// The original may be out of sight, and release 0.5 named none. But a folder is marked before its disks are, so one
    /// whose mark is younger has been copied.
    fn check_is_no_copy(&self, disk: &HostFolder) -> Result<()> {
        let marked_at =
            |folder: &HostFolder| folder.0.join(marker(&self.config, self.host)).metadata().ok()?.created().ok();
        let is_younger = marked_at(&self.folder).zip(marked_at(disk)).is_some_and(|(folder, disk)| folder > disk);
        ensure!(
            !is_younger || self.owns(disk),
            "{} is a copy of the folder that used the disk at {}; {ADVICE}. If it takes that folder's place, name this disk with --disk",
            self.folder.0.display(),
            disk.0.display()
        );
        Ok(())
    }

    fn owns(&self, disk: &HostFolder) -> bool {
        owner_of(disk).is_some_and(|owner| is_same_folder(&owner.0, &self.folder.0))
    }
}

fn owner_of(disk: &HostFolder) -> Option<HostFolder> {
    let path = fs::read(disk.0.join(OWNER_FILE)).ok().filter(|path| !path.is_empty())?;
    Some(HostFolder(OsString::from_vec(path).into()))
}

fn is_same_folder(one: &Path, other: &Path) -> bool {
    let inode = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
    inode(one).is_some_and(|it| Some(it) == inode(other))
}
