//! The latest layout that a host has learned, which it keeps in its folder once the layout has changed.
//!
//! Only the host process writes it. Its children and the commands read it, so they find added hosts and moved
//! coordinators even when there is no leader. A damaged file counts as absent, since the host can learn it again.
//!
//! A layout that came from another host is *unconfirmed* until a leader has it too. That host may have been missed by a
//! restore, so that its layout is of a history which is about to be given up. A host forgets such a layout when it starts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use model::codec;
use model::directory::Directory;
use protocol::VersionedLayout;
use xxhash_rust::xxh3::xxh3_64;

const LAYOUT_FILE: &str = "layout";
/// While the layout is unconfirmed, this has the bytes of the one before it. It is empty if there was none.
const CONFIRMED_FILE: &str = "layout.confirmed";
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub fn read(dir: &Path) -> Option<VersionedLayout> {
    let bytes = fs::read(dir.join(LAYOUT_FILE)).ok()?;
    let (_, record) = bytes.split_first_chunk().filter(|(sum, record)| u64::from_le_bytes(**sum) == xxh3_64(record))?;
    codec::from_bytes(record).ok().filter(VersionedLayout::is_valid)
}

/// A crash leaves either the old file or the new one.
pub fn write(dir: &Path, layout: &VersionedLayout) -> io::Result<()> {
    let record = codec::to_bytes(layout)?;
    replace(dir, LAYOUT_FILE, &[&xxh3_64(&record).to_le_bytes()[..], &record].concat())
}

pub fn write_unconfirmed(dir: &Path, layout: &VersionedLayout) -> io::Result<()> {
    if !dir.join(CONFIRMED_FILE).try_exists()? {
        replace(dir, CONFIRMED_FILE, &fs::read(dir.join(LAYOUT_FILE)).unwrap_or_default())?;
    }
    write(dir, layout)
}

/// Notes that a leader has this layout, or a later one.
pub fn confirm(dir: &Path) -> io::Result<()> {
    // This is called every few seconds. Removing even an absent file waits for a frozen disk, and fails on a read-only one.
    let earlier = dir.join(CONFIRMED_FILE);
    if earlier.try_exists()? { fs::remove_file(earlier) } else { Ok(()) }
}

/// Goes back to the last layout that a leader had. None of the host's processes may be running.
pub fn forget_unconfirmed(dir: &Path) -> io::Result<()> {
    let earlier = dir.join(CONFIRMED_FILE);
    if earlier.try_exists()? { fs::rename(earlier, dir.join(LAYOUT_FILE)) } else { Ok(()) }
}

fn replace(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    // A host must be able to start on a full disk.
    if fs::read(dir.join(name)).is_ok_and(|present| present == bytes) {
        return File::open(dir)?.sync_all();
    }
    let draft = dir.join(LAYOUT_FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, dir.join(name))?;
    File::open(dir)?.sync_all()
}

/// Keeps a directory up to date with the file, on a thread of its own so that a stuck disk holds up nothing else.
pub fn follow(dir: PathBuf, directory: Directory) -> io::Result<()> {
    let keep_reading = move || {
        let mut seen = None;
        loop {
            let stamp = fs::metadata(dir.join(LAYOUT_FILE)).ok().map(|file| (file.ino(), file.modified().ok()));
            if stamp != seen
                && let Some(layout) = read(&dir)
            {
                directory.update(layout.amend(&directory.current()));
                seen = stamp;
            }
            std::thread::sleep(LOOK_EVERY);
        }
    };
    std::thread::Builder::new().name("layout".to_owned()).spawn(keep_reading).map(drop)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_layout_that_is_confirmed_already_needs_no_write() {
        let folder = tempfile::tempdir().unwrap();
        // The disk is mounted for as long as this child's input is open, and only in its namespace.
        let mut mounter = Command::new("unshare");
        mounter.args(["--mount", "sh", "-c", "mount -t tmpfs -o ro none \"$0\" && echo && exec cat"]);
        let mut mounter = mounter.arg(folder.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        if mounter.stdout.take().unwrap().read_exact(&mut [0]).is_ok() {
            let read_only = PathBuf::from(format!("/proc/{}/root{}", mounter.id(), folder.path().display()));
            assert_eq!(
                File::create(read_only.join(LAYOUT_FILE)).unwrap_err().kind(),
                io::ErrorKind::ReadOnlyFilesystem
            );
            confirm(&read_only).unwrap();
            forget_unconfirmed(&read_only).unwrap();
        } else {
            assert!(std::env::var_os("CI").is_none(), "mounting a disk needs root");
        }
        mounter.wait().unwrap();
    }
}
