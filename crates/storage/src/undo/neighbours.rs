//! What the copies on one disk tell each other of their history, and of the room that they lack.
//!
//! They are separate processes, whose folders lie side by side. Each keeps a notice in its own folder, and locks that
//! while it lives. The leader could pass the same on, but not within the time for which a mirror may stall.
//!
//! Invariant: a notice is advice. One that is lost or misread can fail a write or cost unnamed history, and nothing else.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

const NOTICE_FILE: &str = "room";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Notice {
    /// What the copy could free by giving up its unnamed history.
    pub sheddable_bytes: u64,
    /// The free bytes for which one of its writes is waiting, or zero.
    pub wanted_free_bytes: u64,
}

pub(super) struct Neighbours {
    copy_folder: PathBuf,
    own: Mutex<Own>,
}

#[derive(Default)]
struct Own {
    notice: Notice,
    written: Notice,
    file: Option<File>,
}

impl Neighbours {
    pub fn of(copy_folder: &Path) -> Neighbours {
        Neighbours { copy_folder: copy_folder.to_owned(), own: Mutex::default() }
    }

    /// Changes this copy's notice. If it cannot be written now, the next call tries again.
    pub fn post(&self, change: impl FnOnce(&mut Notice)) {
        let own = &mut *self.own.lock();
        change(&mut own.notice);
        if own.notice != own.written && self.write(own).is_ok() {
            own.written = own.notice;
        }
    }

    /// It writes in place, which takes no room on a full disk.
    fn write(&self, own: &mut Own) -> io::Result<()> {
        let file = match &own.file {
            Some(file) => file,
            None => {
                let file = File::create(self.copy_folder.join(NOTICE_FILE))?;
                file.try_lock()?;
                own.file.insert(file)
            }
        };
        let words = [own.notice.sheddable_bytes, own.notice.wanted_free_bytes].map(u64::to_le_bytes);
        file.write_all_at(words.as_flattened(), 0)
    }

    /// The notices of the other copies that are running. It follows no link of theirs, which would lead to another disk.
    pub fn notices(&self) -> Vec<Notice> {
        let Ok(own) = self.copy_folder.canonicalize() else { return Vec::new() };
        let entries = own.parent().and_then(|parent| fs::read_dir(parent).ok()).into_iter().flatten().flatten();
        let folders = entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path());
        folders.filter(|folder| *folder != own).filter_map(|folder| read_notice(&folder)).collect()
    }
}

fn read_notice(copy_folder: &Path) -> Option<Notice> {
    let file = File::open(copy_folder.join(NOTICE_FILE)).ok()?;
    let Err(TryLockError::WouldBlock) = file.try_lock_shared() else { return None };
    let mut words = [[0; 8]; 2];
    file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let [sheddable_bytes, wanted_free_bytes] = words.map(u64::from_le_bytes);
    Some(Notice { sheddable_bytes, wanted_free_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_reads_the_notices_of_the_others_only_while_they_live() {
        let disk = tempfile::tempdir().unwrap();
        let [one, other] = ["segment-0", "segment-1"].map(|name| {
            fs::create_dir(disk.path().join(name)).unwrap();
            Neighbours::of(&disk.path().join(name))
        });
        one.post(|notice| notice.sheddable_bytes = 1);
        other.post(|notice| notice.sheddable_bytes = 2);
        other.post(|notice| notice.wanted_free_bytes = 3);
        assert_eq!(one.notices(), [Notice { sheddable_bytes: 2, wanted_free_bytes: 3 }]);
        drop(other);
        assert_eq!(one.notices(), []);
    }
}
