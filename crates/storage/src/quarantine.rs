//! Keeps a log that was found damaged, with the data files that it may name.
//!
//! Each `damaged/N/` has the `log` and `files/` of the copy's folder at that moment, as hard links. They take no time
//! and no space to make, and the copy carries on with its files instead of fetching them all again.
//!
//! Invariant: nothing here is removed before the copy is whole and verified again, so never while it may be the only
//! record of a commit.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::Disk;

const FOLDER: &str = "damaged";
/// So many logs are kept for diagnosis after their data files have been released.
const LOGS_KEPT: usize = 3;

/// Returns where they are kept. From now on the log may be replaced, but must not be changed in place.
pub(crate) fn set_aside(folder: &Path, disk: &Disk) -> io::Result<PathBuf> {
    let log = inode_of(&folder.join("log"))?;
    // A start that fails after this, as on a full disk, must not make another folder each time that it is repeated.
    let number = match numbers(folder)?.pop() {
        Some(last) if inode_of(&path_of(folder, last).join("log"))? == log => last,
        Some(last) => last + 1,
        None => 1,
    };
    let kept = path_of(folder, number);
    fs::create_dir_all(kept.join("files"))?;
    if log.is_some() {
        link(&folder.join("log"), &kept.join("log"))?;
    }
    for entry in fs::read_dir(folder.join("files"))? {
        let entry = entry?;
        // A running copy may have just removed it as garbage.
        unless_absent(link(&entry.path(), &kept.join("files").join(entry.file_name())))?;
    }
    // Without this, a power cut could keep the new log and lose the links to the old one.
    for directory in [&kept.join("files"), &kept, &folder.join(FOLDER), folder] {
        disk.flush_folder(directory)?;
    }
    Ok(kept)
}

/// Whether something has been set aside and not yet released.
pub(crate) fn is_in_use(folder: &Path) -> io::Result<bool> {
    numbers(folder)?.last().map_or(Ok(false), |last| path_of(folder, *last).join("files").try_exists())
}

/// Removes the data files, and all but the latest logs. The caller has checked that the copy is whole and verified.
pub(crate) fn release(folder: &Path) -> io::Result<()> {
    let numbers = numbers(folder)?;
    let (old, latest) = numbers.split_at(numbers.len().saturating_sub(LOGS_KEPT));
    for number in old {
        fs::remove_dir_all(path_of(folder, *number))?;
    }
    for number in latest {
        unless_absent(fs::remove_dir_all(path_of(folder, *number).join("files")))?;
    }
    Ok(())
}

fn path_of(folder: &Path, number: u64) -> PathBuf {
    folder.join(FOLDER).join(number.to_string())
}

/// The numbers of the folders that exist, oldest first.
fn numbers(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in unless_absent(fs::read_dir(folder.join(FOLDER)))?.into_iter().flatten() {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn link(original: &Path, link: &Path) -> io::Result<()> {
    match fs::hard_link(original, link) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

fn inode_of(path: &Path) -> io::Result<Option<u64>> {
    Ok(unless_absent(path.metadata())?.map(|metadata| metadata.ino()))
}

/// Turns "not found", and no other error, into `None`.
fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
