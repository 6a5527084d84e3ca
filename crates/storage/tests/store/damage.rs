//! What becomes of a log that is torn, damaged or unreadable, and what the scrub finds.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;

use ledgerline_storage::{Condition, FileCounts, Store, last_scrub};
use model::{Claim, CommitNumber};
use protocol::{ClusterLayout, ClusterState, HistoryOrder, LiveStorages};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::folder::{Folder, IDENTITY, TABLE, compact, delete, insert, many_rows};

fn with_files(count: i64) -> (Folder, Vec<u8>) {
    let folder = Folder::new();
    for seed in 0..count {
        folder.autocommit(|it| insert(it, &many_rows(seed)));
    }
    let mut log = Vec::new();
    let folder = folder.restart_after(|dir| log = fs::read(dir.join("log")).unwrap());
    (folder, log)
}

fn flip_a_bit(path: &Path, offset: u64) {
    let flipped = fs::read(path).unwrap()[offset as usize] ^ 1;
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[flipped], offset).unwrap();
}

fn refusal(dir: &Path) -> String {
    Store::open(dir, IDENTITY, Box::new(|_, _, _, _| unreachable!())).err().unwrap().message.clone()
}

#[test]
fn a_flipped_bit_anywhere_is_damage_and_a_cut_after_the_checkpoint_is_a_torn_tail() {
    let (_, checkpoint) = with_files(0);
    let (mut folder, log) = with_files(2);
    let mut kept_after_opening = |bytes: &[u8]| {
        folder = std::mem::replace(&mut folder, Folder::new()).restart_after(|dir| {
            let _ = fs::remove_dir_all(dir.join("damaged"));
            fs::write(dir.join("log"), bytes).unwrap();
        });
        fs::read(folder.dir.path().join("damaged/1/log")).ok()
    };
    for position in 0..log.len() {
        let mut flipped = log.clone();
        flipped[position] ^= 1;
        assert_eq!(kept_after_opening(&flipped).as_ref(), Some(&flipped), "flipped at {position}");
    }
    assert!(kept_after_opening(&log[..checkpoint.len() - 1]).is_some());
    // The rest of a torn record may by chance look like a later one, and the log is then kept for nothing.
    let cuts = (checkpoint.len()..log.len()).step_by(3);
    let mistaken = cuts.clone().filter(|cut| kept_after_opening(&log[..*cut]).is_some()).count();
    assert!(mistaken * 5 < cuts.count(), "{mistaken} cuts were taken for damage");
}

#[test]
fn a_log_that_cannot_be_read_or_is_of_another_build_is_refused_untouched() {
    let (folder, log) = with_files(1);
    let folder = folder.restart_after(|dir| {
        let path = dir.join("log");
        let (length, header) = (log[0] as usize, &log[12..]);
        // The header begins with its array, its variant and its version, in a byte each. 99 takes two.
        let other_version = [&header[..2], &[0x18, 99], &header[3..length]].concat();
        let one_more_byte = [&header[..length], &[0]].concat();
        for (record, reason) in [(other_version, "format 99"), (one_more_byte, "unknown to this build")] {
            let hash = xxh3_64_with_seed(&record, 0);
            let forged = [&(record.len() as u32).to_le_bytes()[..], &hash.to_le_bytes(), &record].concat();
            fs::write(&path, &forged).unwrap();
            assert!(refusal(dir).contains(reason), "{}", refusal(dir));
            assert_eq!(fs::read(&path).unwrap(), forged);
        }
        // The first cannot be opened, and the second opens but cannot be read.
        for target in ["unmounted", "files"] {
            fs::remove_file(&path).unwrap();
            symlink(target, &path).unwrap();
            assert!(refusal(dir).starts_with("cannot read the log"));
            assert!(path.is_symlink());
        }
        fs::remove_file(&path).unwrap();
        fs::write(&path, &log).unwrap();
    });
    assert_eq!(folder.rows(), many_rows(0));
}

#[test]
fn the_files_of_a_lost_log_outlive_any_sweep_until_the_copy_is_whole() {
    let (folder, _) = with_files(2);
    let folder = folder.restart_after(|dir| fs::remove_file(dir.join("log")).unwrap());
    folder.reclaim(CommitNumber(0));
    folder.store.release_quarantine(CommitNumber(2)).unwrap();
    let folder = folder.restart_after(|_| {});
    assert!(folder.data_files().is_empty() && folder.store.has_quarantine());
    assert_eq!(fs::read_dir(folder.dir.path().join("damaged/1/files")).unwrap().count(), 2);
}

#[tokio::test]
async fn a_log_damaged_under_a_running_copy_is_written_again_and_only_the_latest_are_kept() {
    let (folder, _) = with_files(1);
    folder.autocommit(|it| delete(it, |row| row % 2 == 0));
    let rows = folder.rows();
    let log = folder.dir.path().join("log");
    for _ in 0..5 {
        folder.store.flushed().await.unwrap();
        flip_a_bit(&log, fs::metadata(&log).unwrap().len() / 2);
        folder.store.scrub(&mut |_| {}).unwrap();
    }
    folder.store.flushed().await.unwrap();
    folder.store.scrub(&mut |_| {}).unwrap();
    folder.store.release_quarantine(folder.store.applied()).unwrap();
    let kept = ["2/log", "3/log", "5/log", "5/files", "6"].map(|it| log.with_file_name("damaged").join(it).exists());
    assert_eq!(kept, [false, true, true, false, false]);
    let folder = folder.restart_after(|_| {});
    assert!(!folder.store.has_quarantine());
    assert_eq!(folder.rows(), rows);
}

#[test]
fn a_scrub_resumes_after_a_restart_and_what_it_found_is_not_forgotten() {
    let (folder, log) = with_files(4);
    let files = folder.data_files();
    files.iter().for_each(|file| flip_a_bit(file, 100));
    let file_bytes = fs::metadata(&files[0]).unwrap().len();

    let mut read = 0;
    let mut stop_in_the_third_file = |bytes| {
        read += bytes;
        if read > log.len() as u64 + file_bytes * 5 / 2 {
            resume_unwind(Box::new(()));
        }
    };
    assert!(catch_unwind(AssertUnwindSafe(|| folder.store.scrub(&mut stop_in_the_third_file))).is_err());
    folder.store.tidy().unwrap();
    let folder = folder.restart_after(|dir| assert_eq!(last_scrub(dir), None));
    assert_eq!(folder.store.file_counts(), FileCounts { missing: 0, unverified: 2, damaged: 2 });

    let mut read = 0;
    folder.store.scrub(&mut |bytes| read += bytes).unwrap();
    folder.store.tidy().unwrap();
    assert!(read < 3 * file_bytes, "it began again");
    assert_eq!(folder.store.file_counts().damaged, 4);
    assert!(last_scrub(folder.dir.path()).is_some());
}

#[test]
fn a_scrub_finds_no_damage_in_files_and_logs_that_are_replaced_while_it_reads_them() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for interrupted_read in 0.. {
        let (folder, _) = with_files(3);
        let mut reads = 0;
        let mut replace_everything = |_| {
            if reads == interrupted_read {
                folder.reclaim(folder.autocommit(|it| compact(it, 1_000_000)));
                folder.store.refresh_log();
                runtime.block_on(folder.store.flushed()).unwrap();
            }
            reads += 1;
        };
        folder.store.scrub(&mut replace_everything).unwrap();
        if reads <= interrupted_read {
            return assert!(reads > 3, "the scrub read too little");
        }
        assert_eq!((folder.store.file_counts(), folder.data_files().len()), (FileCounts::default(), 1));
        assert!(!folder.store.has_quarantine());
    }
}

#[test]
fn a_scrub_that_pauses_in_a_file_does_not_keep_its_room_once_it_is_removed() {
    let (folder, log) = with_files(3);
    let file = fs::canonicalize(&folder.data_files()[0]).unwrap();
    let is_removed_file = |target: &Path| target.parent() == file.parent() && !target.exists();
    let (mut read, mut held) = (0, None);
    let mut remove_the_files = |bytes| {
        read += bytes;
        if read > log.len() as u64 && held.is_none() {
            folder.reclaim(folder.autocommit(|it| compact(it, 1_000_000)));
            let open = fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|it| fs::read_link(it.path()));
            held = Some(open.filter(|target| is_removed_file(target)).count());
        }
    };
    folder.store.scrub(&mut remove_the_files).unwrap();
    assert_eq!((held, file.exists()), (Some(0), false));
}

#[tokio::test]
async fn a_log_that_is_moved_into_place_under_a_running_copy_is_not_replaced() {
    let (_, log) = with_files(1);
    let folder = Folder::new();
    fs::write(folder.dir.path().join("restored"), log).unwrap();
    fs::rename(folder.dir.path().join("restored"), folder.dir.path().join("log")).unwrap();
    folder.store.refresh_log();
    assert!(folder.store.flushed().await.is_err());
    assert_eq!(folder.restart_after(|_| {}).store.applied(), CommitNumber(1));
}

fn retire_through(store: &Store, horizon: CommitNumber) {
    let mut heartbeat =
        ClusterState::new(ClusterLayout::regular(3, 1, 3)).heartbeat(IDENTITY.segment, Default::default(), None, None);
    heartbeat.horizon = horizon;
    heartbeat.live_storages = Some(LiveStorages { sweep: 1, storages: vec![TABLE], ..LiveStorages::default() });
    heartbeat.history = Some(HistoryOrder { sweep: 1, floor: CommitNumber(0) });
    store.follow_horizon(&heartbeat, true);
    store.tidy().unwrap();
}

#[test]
fn a_file_that_is_found_damaged_just_before_or_after_it_is_retired_is_repaired_in_history() {
    for is_found_first in [true, false] {
        let (folder, _) = with_files(2);
        let store = &folder.store;
        let file = store.files_that_are(Condition::Unverified).remove(0);
        let compaction = folder.autocommit(|it| compact(it, 1_000_000));
        flip_a_bit(&folder.dir.path().join(format!("files/{}", file.id)), 100);
        assert!(!is_found_first || !store.files().verify(&file));
        retire_through(store, compaction);
        assert!(is_found_first || !store.files().verify(&file));

        assert!(store.lacks_history(), "found first: {is_found_first}");
        let lacking = store.complete_chunk(&store.files().undo_log().partial_chunks()[0]).unwrap();
        assert!(lacking.iter().map(|it| it.id).eq([file.id]));
    }
}

#[test]
fn history_whose_index_is_fetched_again_is_not_whole_until_its_damaged_files_are_too() {
    let (folder, _) = with_files(2);
    let store = &folder.store;
    let log = store.files().undo_log();
    let retired = folder.data_files().remove(0);
    let sound = fs::read(&retired).unwrap();
    let compaction = folder.autocommit(|it| compact(it, 1_000_000));
    flip_a_bit(&retired, 100);
    retire_through(store, compaction);
    let [chunk] = log.offered()[..] else { panic!("the compacted files were not kept") };
    let index = log.read_index(chunk, 0, 1 << 20).unwrap();
    let chunk_folder = fs::read_dir(folder.dir.path().join("history"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.is_dir());
    flip_a_bit(&chunk_folder.unwrap().join("index"), index.len() as u64 / 2);
    store.scrub(&mut |_| {}).unwrap();
    assert!(log.offered().is_empty());

    let draft_of = |bytes: &[u8]| {
        let mut draft = store.files().draft(Claim::Load).unwrap();
        draft.append(bytes).map(|()| draft).unwrap()
    };
    store.adopt_chunk(chunk, &draft_of(&index)).unwrap();
    let repaired = log.partial_chunks().remove(0);
    let lacking = store.complete_chunk(&repaired).unwrap();
    assert_eq!(lacking.len(), 1);
    store.add_to_chunk(&repaired, &lacking[0], &draft_of(&sound)).unwrap();
    assert!(store.complete_chunk(&repaired).unwrap().is_empty());
    assert!(log.partial_chunks().is_empty());
}
