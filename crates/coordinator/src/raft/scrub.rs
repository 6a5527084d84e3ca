//! Reads back a coordinator's file, so that damage is found while memory still has all that the file should hold.
//!
//! redb checks a file only with exclusive access, and commits must not wait for that. So a pass reads the file from the
//! disk into the page cache, has the writer copy it from there between two flushes, and opens the copy as a start would.
//! The result must equal the [`Image`] of that moment, since redb silently goes back one commit if its last is damaged.
//! A damaged file is kept, and a new one is written from memory.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use model::ClusterId;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::statvfs::fstatvfs;

use super::Continuity;
use super::disk::{self, Disk, FILE};
use super::store::{Image, Store};

const INTERVAL: Duration = Duration::from_secs(30);
/// The copy must not take the last of the disk from the logs.
const MIN_FREE_BYTES: u64 = 16 << 20;
const COPY_FILE: &str = "raft.redb.scrubbing";
/// An empty file, last modified when the log was last found sound or written afresh.
const MARKER_FILE: &str = "scrubbed";

/// When the coordinator in `dir` last finished a pass, whether or not it is running.
pub fn last_scrub(dir: &Path) -> Option<SystemTime> {
    dir.join(MARKER_FILE).metadata().ok()?.modified().ok()
}

/// Fails if the file is damaged and cannot be replaced. The coordinator must then stop.
pub(super) async fn keep_scrubbing(
    store: &Store,
    dir: &Path,
    cluster: ClusterId,
    continuity: &Continuity,
) -> io::Result<Infallible> {
    loop {
        scrub(store, dir, cluster).await?;
        tokio::time::sleep(INTERVAL).await;
        if continuity.update(None) {
            let dir = dir.to_owned();
            if let Err(error) = blocking(move || Disk::remove_old_superseded_files(&dir)).await {
                tracing::warn!("cannot remove a superseded log: {error}");
            }
        }
    }
}

async fn scrub(store: &Store, dir: &Path, cluster: ClusterId) -> io::Result<()> {
    let copy = dir.join(COPY_FILE);
    let verdict = find_damage(store, dir.join(FILE), copy.clone(), cluster).await;
    let _ = tokio::fs::remove_file(copy).await;
    match verdict {
        Ok(None) => {}
        Ok(Some(damage)) => {
            tracing::error!("the log is damaged ({damage}), and will be written again");
            store.rewrite().await?;
        }
        Err(error) => {
            // A full disk has no room for the copy, and that says nothing about the log.
            tracing::warn!("cannot scrub the log: {error}");
            return Ok(());
        }
    }
    let marker = dir.join(MARKER_FILE);
    if let Err(error) = blocking(move || File::create(marker)?.set_modified(SystemTime::now())).await {
        tracing::warn!("cannot record the scrub: {error}");
    }
    Ok(())
}

async fn find_damage(store: &Store, path: PathBuf, copy: PathBuf, cluster: ClusterId) -> io::Result<Option<String>> {
    if let Some(failure) = blocking(move || read_from_disk(&path)).await? {
        return Ok(Some(failure.to_string()));
    }
    let expected = store.copy_to(copy.clone()).await?;
    blocking(move || match disk::load_guarded(&copy, cluster) {
        Ok((_, found)) => Ok((!holds_the_same(&found, &expected)).then(|| "it differs from what was written".into())),
        Err(error) if disk::is_damage(&error) => Ok(Some(error.to_string())),
        Err(error) => Err(io::Error::other(error)),
    })
    .await
}

/// Returns the failure, if the file is gone or part of it cannot be read. Fails if a copy would not fit.
fn read_from_disk(path: &Path) -> io::Result<Option<io::Error>> {
    let mut file = match fs::File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(error)),
        opened => opened?,
    };
    let space = fstatvfs(&file)?;
    if space.blocks_available() * space.fragment_size() < file.metadata()?.len() + MIN_FREE_BYTES {
        return Err(io::ErrorKind::StorageFull.into());
    }
    // Otherwise this would check the page cache, and not the disk.
    let _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    Ok(io::copy(&mut file, &mut io::sink()).err())
}

/// Checksums cover the contents, so the ids are enough.
fn holds_the_same(found: &Image, expected: &Image) -> bool {
    let fields = |image: &Image| (image.vote, image.purged, image.lost, image.snapshot_log_id());
    let ids = |image: &Image| image.entries.values().map(|entry| entry.log_id).collect::<Vec<_>>();
    fields(found) == fields(expected) && ids(found) == ids(expected)
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use model::CoordinatorId;

    use super::super::Vote;
    use super::super::store::Change;
    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    fn vote(term: u64) -> Change {
        Change::Vote(Vote::new(term, CoordinatorId(1)))
    }

    #[tokio::test]
    async fn writes_during_a_pass_are_not_taken_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), CLUSTER).unwrap();
        let write = async {
            for term in 1.. {
                store.save(vote(term)).await.unwrap();
            }
        };
        let scrub_often = async {
            for _ in 0..20 {
                scrub(&store, dir.path(), CLUSTER).await.unwrap();
            }
        };
        tokio::select! {
            () = write => {}
            () = scrub_often => {}
        }
        assert!(last_scrub(dir.path()).is_some() && !Disk::was_damaged(dir.path()).unwrap());
    }

    #[tokio::test]
    async fn after_a_pass_a_start_finds_everything_wherever_the_file_was_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE);
        let store = Store::open(dir.path(), CLUSTER).unwrap();
        store.save(Change::Lost(Some(CoordinatorId(2)))).await.unwrap();
        for round in 0..40 {
            store.save(vote(round as u64 + 1)).await.unwrap();
            let bytes = fs::read(&path).unwrap();
            let pages = (4096..bytes.len()).step_by(4096).filter(|page| bytes[*page] != 0).map(|page| page + 16);
            let position = [0, 72, 200].into_iter().chain(pages).cycle().nth(round).unwrap();
            File::options().write(true).open(&path).unwrap().write_all_at(&[0x9d; 8], position as u64).unwrap();

            scrub(&store, dir.path(), CLUSTER).await.unwrap();
            let crashed = dir.path().join("crashed");
            fs::copy(&path, &crashed).unwrap();
            let (_, found) = disk::load_guarded(&crashed, CLUSTER).unwrap();
            assert!(holds_the_same(&found, &store.image()), "damage at {position} went unseen");
        }
        assert!(Disk::was_damaged(dir.path()).unwrap());
    }
}
