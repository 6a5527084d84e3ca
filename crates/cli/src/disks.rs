//! A host's *data disks*, over which it spreads its copies of segments.
//!
//! The host's folder lists them in the file `disks`, and has a link in place of each copy's folder. So a copy is on one
//! disk, and nothing else need know which. A copy whose disk has failed cannot start, and the cluster replaces it as it
//! would any other. A disk's folder is never made, since it may be missing because the disk is not mounted.
//!
//! Disks can come back under each other's paths, so a link is only where to look first.
//!
//! Invariant: a copy that had a folder begins anew only once every disk has been seen to lack it. Only a copy waits without limit for its disk, so one that hangs holds up neither the host nor other copies.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use model::config::ClusterConfig;
use model::{HostId, SegmentId};

use crate::folder::{HostFolder, Process, marker, names_in, replace_file};

const LIST_FILE: &str = "disks";
/// For placing and deleting a copy.
pub const WORK_TIMEOUT: Duration = Duration::from_secs(5);
/// For what `status` shows.
pub const LOOK_TIMEOUT: Duration = Duration::from_millis(200);
/// A disk that hangs keeps at most so many of a process's threads.
const MAX_THREADS_A_DISK: usize = 16;

static THREADS: Mutex<BTreeMap<PathBuf, usize>> = Mutex::new(BTreeMap::new());

/// Does some work on a disk, on a thread that is left behind if that takes too long.
pub fn on_disk<T: Send + 'static>(
    disk: &HostFolder,
    timeout: Duration,
    work: impl FnOnce(&HostFolder) -> Result<T> + Send + 'static,
) -> Result<T> {
    let count = |disk: &HostFolder, change| {
        let mut threads = THREADS.lock().unwrap_or_else(PoisonError::into_inner);
        let count = threads.entry(disk.0.clone()).or_default();
        *count = count.saturating_add_signed(change);
        *count
    };
    let silence = format!("the disk at {} does not answer", disk.0.display());
    ensure!(count(disk, 0) < MAX_THREADS_A_DISK, silence);
    count(disk, 1);
    let (answer, outcome) = mpsc::channel();
    let disk = disk.clone();
    std::thread::spawn(move || {
        let _caller_has_left = answer.send(work(&disk));
        count(&disk, -1);
    });
    outcome.recv_timeout(timeout).ok().context(silence)?
}

#[derive(Clone)]
pub struct Disks {
    pub folder: HostFolder,
    pub config: ClusterConfig,
    pub host: HostId,
}

impl Disks {
    /// Refuses a disk that holds something else. One that cannot be read must not keep the host from starting.
    pub fn check(&self, paths: &[PathBuf]) -> Result<()> {
        for (position, path) in paths.iter().enumerate() {
            let overlaps = |other: &PathBuf| other.starts_with(path) || path.starts_with(other);
            let is_separate = !paths[..position].iter().chain([&self.folder.0]).any(overlaps);
            ensure!(is_separate, "--disk {} overlaps --dir or another --disk", path.display());
            ensure!(path.to_str().is_some_and(|text| !text.contains('\n')), "--disk must be one line of UTF-8");
            let Disks { config, host, .. } = self.clone();
            let check = move |disk: &HostFolder| {
                fs::read_dir(&disk.0).with_context(|| format!("cannot read {}", disk.0.display()))?;
                Ok(disk.check(&config, host))
            };
            match on_disk(&HostFolder(path.clone()), WORK_TIMEOUT, check) {
                Ok(checked) => checked?,
                Err(error) => eprintln!("warning: {error:#}; no copy runs there until it is back"),
            }
        }
        Ok(())
    }

    /// Makes these the host's disks from now on. A copy on any other begins anew, unless one of these has its folder.
    pub fn record(&self, paths: &[PathBuf]) -> Result<()> {
        replace_file(&self.folder.0.join(LIST_FILE), &paths.iter().map(|path| path.display()).join("\n"))?;
        for segment in self.folder.stored_segments()?.into_iter().map(Process::Segment) {
            if self.folder.disk_of(segment).is_some_and(|disk| !paths.contains(&disk.0)) {
                fs::remove_file(self.folder.dir_of(segment))?;
            }
        }
        Ok(())
    }

    /// Returns the disks that work. It links the copies on them that have no link, so that each is used or deleted.
    fn survey(&self) -> Result<Vec<HostFolder>> {
        let mut working = Vec::new();
        for disk in self.listed()? {
            let disks = self.clone();
            match on_disk(&disk, WORK_TIMEOUT, move |disk| disks.claim(disk).and_then(|()| disk.stored_segments())) {
                Ok(segments) => {
                    segments.into_iter().try_for_each(|segment| self.link(&disk, segment))?;
                    working.push(disk);
                }
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
        Ok(working)
    }

    /// Points each link that leads nowhere at the disk that has its copy. No copy may be running.
    pub fn follow_moved_copies(&self) -> Result<()> {
        let working = self.survey()?;
        for segment in self.folder.stored_segments()? {
            let holders = holders_of(segment, &working, WORK_TIMEOUT);
            let linked = self.folder.disk_of(Process::Segment(segment));
            let is_astray = linked.is_some_and(|linked| has_disk(&working, &linked) && !has_disk(&holders, &linked));
            if let Some(holder) = holders.first().filter(|_| is_astray) {
                self.relink(holder, segment)?;
            }
        }
        Ok(())
    }

    /// Gives a copy its folder, if the host has data disks. A new one goes to the working disk with the fewest.
    pub fn place(&self, segment: SegmentId) -> Result<()> {
        let process = Process::Segment(segment);
        let listed = self.listed()?;
        if self.folder.dir_of(process).symlink_metadata().is_err() && !listed.is_empty() {
            let working = self.survey()?;
            // The host's copies start together, and would all choose the same disk.
            let turn = File::create(self.folder.0.join("run/placing"))?;
            turn.lock()?;
            if self.folder.disk_of(process).is_none() {
                let placed = self.folder.stored_segments()?.into_iter().map(Process::Segment);
                let counts = placed.filter_map(|other| self.folder.disk_of(other)).counts_by(|disk| disk.0);
                let emptiest = working.iter().min_by_key(|disk| counts.get(&disk.0));
                let emptiest = emptiest.context("none of the host's disks works")?;
                self.link(emptiest, segment)?;
                drop(turn);
                return self.make_folder(emptiest, process);
            }
        }
        let Some(linked) = self.folder.disk_of(process) else { return Ok(()) };
        let others: Vec<_> = listed.into_iter().filter(|disk| disk.0 != linked.0).collect();
        if linked.dir_of(process).is_dir() {
            return self.choose_folder(segment, linked, holders_of(segment, &others, LOOK_TIMEOUT));
        }
        let working = self.survey()?;
        if let Some((first, rest)) = holders_of(segment, &working, WORK_TIMEOUT).split_first() {
            self.relink(first, segment)?;
            return self.choose_folder(segment, first.clone(), rest.to_vec());
        }
        if let Some(unseen) = others.iter().find(|disk| !has_disk(&working, disk)) {
            self.claim(&linked)?;
            bail!(
                "the folder of segment {segment} is not on {}, and may be on {}, which does not work; \
                 mount that, or start the host without its --disk",
                linked.0.display(),
                unseen.0.display()
            );
        }
        self.make_folder(&linked, process)
    }

    fn make_folder(&self, disk: &HostFolder, process: Process) -> Result<()> {
        self.claim(disk)?;
        fs::create_dir(disk.dir_of(process))?;
        Ok(flush(&disk.0)?)
    }

    /// Of several folders of one segment, the copy takes the one with the latest commit. The others are deleted if they
    /// hold nothing, and otherwise once the copy leaves the host.
    fn choose_folder(&self, segment: SegmentId, linked: HostFolder, others: Vec<HostFolder>) -> Result<()> {
        if others.is_empty() {
            return Ok(());
        }
        let process = Process::Segment(segment);
        let identity = segment::Identity { cluster: self.config.cluster_id, segment };
        let progress = |disk: &HostFolder| {
            let watermark = segment::watermark_in(&disk.dir_of(process), identity).ok()?;
            Some(watermark.map(|watermark| (watermark.applied, watermark.txn)))
        };
        let mut folders: Vec<_> = others.into_iter().chain([linked]).map(|disk| (progress(&disk), disk)).collect();
        folders.sort_by_key(|(progress, _)| *progress);
        let (_, best) = folders.pop().expect("the linked folder is among them");
        self.relink(&best, segment)?;
        for (progress, disk) in folders {
            let dir = disk.dir_of(process);
            if progress == Some(None) && names_in(&dir.join("files")).is_ok_and(|files| files.is_empty()) {
                fs::remove_dir_all(dir)?;
            } else {
                eprintln!("warning: {} is an older copy of segment {segment}, and is not used", dir.display());
            }
        }
        Ok(())
    }

    /// In one step, so that the copy is never without a link.
    fn relink(&self, disk: &HostFolder, segment: SegmentId) -> Result<()> {
        let process = Process::Segment(segment);
        let draft = self.folder.0.join(format!("run/{process}.link"));
        let _left_by_a_crash = fs::remove_file(&draft);
        symlink(disk.dir_of(process), &draft)?;
        fs::rename(draft, self.folder.dir_of(process))?;
        Ok(flush(&self.folder.0)?)
    }

    fn listed(&self) -> Result<Vec<HostFolder>> {
        listed_in(&self.folder).with_context(|| format!("cannot read the list of disks in {}", self.folder.0.display()))
    }

    /// Marks a disk as this host's, which also shows that it can be written.
    fn claim(&self, disk: &HostFolder) -> Result<()> {
        // Another copy may be marking it just now.
        if !names_in(&disk.0)?.is_empty() {
            disk.check(&self.config, self.host)?;
        }
        let marked = File::create(disk.0.join(marker(&self.config, self.host))).and_then(|_| flush(&disk.0));
        let owned = marked.map_err(anyhow::Error::from).and_then(|()| self.take_ownership(disk));
        owned.with_context(|| format!("cannot use the disk at {}", disk.0.display()))
    }

    fn link(&self, disk: &HostFolder, segment: SegmentId) -> Result<()> {
        let process = Process::Segment(segment);
        match symlink(disk.dir_of(process), self.folder.dir_of(process)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            linked => Ok(linked.and_then(|()| flush(&self.folder.0))?),
        }
    }
}

/// Those of the disks that are seen in time to have a folder of the segment.
fn holders_of(segment: SegmentId, disks: &[HostFolder], timeout: Duration) -> Vec<HostFolder> {
    let look = move |disk: &HostFolder| Ok(disk.dir_of(Process::Segment(segment)).is_dir());
    disks.iter().filter(|disk| on_disk(disk, timeout, look).unwrap_or(false)).cloned().collect()
}

fn has_disk(disks: &[HostFolder], wanted: &HostFolder) -> bool {
    disks.iter().any(|disk| disk.0 == wanted.0)
}

pub fn listed_in(folder: &HostFolder) -> io::Result<Vec<HostFolder>> {
    match fs::read_to_string(folder.0.join(LIST_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(text?.lines().map(|line| HostFolder(line.into())).collect()),
    }
}

/// Lets a segment begin anew on this host, if its copy has been dropped and killed but is stuck in a disk that hangs.
/// Its folder stays there, and is linked again by a survey that finds the disk working.
pub fn leave_behind_if_stuck(folder: &HostFolder, segment: SegmentId) {
    let process = Process::Segment(segment);
    let Some(disk) = folder.disk_of(process).filter(|_| folder.pid_of(process).is_some()) else { return };
    let write = |disk: &HostFolder| {
        Ok(File::open(&disk.0).and_then(|it| it.set_modified(SystemTime::now()).and_then(|()| it.sync_all()))?)
    };
    if on_disk(&disk, WORK_TIMEOUT, write).is_err() && fs::remove_file(folder.dir_of(process)).is_ok() {
        folder.evict(process);
    }
}

/// The room on a data disk, if that answers at once.
pub fn measure(disk: &HostFolder) -> Option<model::DiskSpace> {
    on_disk(disk, LOOK_TIMEOUT, |disk| Ok(segment::measure_disk(&disk.0)?)).ok()
}

/// The room on those of a host's data disks that hold no copy.
pub fn measure_vacant(folder: &HostFolder) -> Vec<model::DiskSpace> {
    let mut vacant = listed_in(folder).unwrap_or_default();
    let segments = if vacant.is_empty() { Vec::new() } else { folder.stored_segments().unwrap_or_default() };
    for used in segments.into_iter().filter_map(|segment| folder.disk_of(Process::Segment(segment))) {
        vacant.retain(|disk| disk.0 != used.0);
    }
    vacant.iter().filter_map(measure).collect()
}

fn flush(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
