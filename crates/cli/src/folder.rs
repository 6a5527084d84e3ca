//! Where a cluster keeps things on disk, and how the folder itself tells which processes are running.
//!
//! ```text
//! DIR/cluster.toml                 made by `up`; `ledgerline host` is given one of the folders below instead
//! DIR/secrets/                     made by `up` too
//! DIR/h0/host-h0-of-cluster-42     whose folder this is; the name says it all, so damaged contents cannot lie
//!        format-version-4          which builds may run on it
//!        cluster.toml              the configuration with which the host last started
//!        layout                    the latest layout that it has learned, if that has changed since the founding
//!        secrets/member.toml       and the secrets
//!        witness                   a recent commit, which a log from an old backup would not know
//!        disks                     its data disks, if it has any; each segment's folder is then a link
//!        coordinator-0/  segment-3/
//!        logs/segment-3.log
//!        run/segment-3.lock
//!        run/segment-3.error       why it last stopped, until it has been running again for a while
//!        run/segment-3.hung        its pid, while its work on the load folder hangs
//! ```
//!
//! Invariant: a process holds a POSIX lock on its file in `run/` for as long as it lives. The kernel names the holder,
//! so a pid read from there is never stale, even after `kill -9` or while the process is paused, and no two
//! processes ever share a folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, io};

use anyhow::{Context, Result, bail};
use interconnect::Network;
use model::config::ClusterConfig;
use model::{CoordinatorId, HostId, SegmentId};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use protocol::ClusterLayout;
use trust::{Secrets, SecretsFolder};

use crate::{disks, layout_file};

pub const CONFIG_FILE: &str = "cluster.toml";
const TRASH: &str = "trash";
const HUNG_SUFFIX: &str = ".hung";
/// A log of this size is set aside, in place of the one before.
const LOG_BYTES: u64 = 16 << 20;

/// One of a host's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    Host,
    Coordinator(CoordinatorId),
    Segment(SegmentId),
}

impl Process {
    fn parse(name: &str) -> Option<Process> {
        match name.split_once('-') {
            Some(("coordinator", id)) => id.parse().ok().map(|id| Process::Coordinator(CoordinatorId(id))),
            Some(("segment", id)) => id.parse().ok().map(|id| Process::Segment(SegmentId(id))),
            _ => (name == "host").then_some(Process::Host),
        }
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Process::Host => write!(f, "host"),
            Process::Coordinator(id) => write!(f, "coordinator-{id}"),
            Process::Segment(id) => write!(f, "segment-{id}"),
        }
    }
}

/// What a process has left on disk for `status`.
#[derive(Clone, Default)]
pub struct Notes {
    /// Why it last stopped. A host process has one only while work on its load folder hangs.
    pub error: Option<String>,
    pub last_scrub: Option<SystemTime>,
}

/// The folder given to `up`, which holds every host, or to `host`, which holds one.
pub struct ClusterFolder {
    /// Amended by `layout`.
    pub config: ClusterConfig,
    /// The latest that any of these hosts has learned.
    pub layout: Arc<ClusterLayout>,
    pub secrets: SecretsFolder,
    pub hosts: Vec<(HostId, HostFolder)>,
}

impl ClusterFolder {
    pub fn open(dir: &Path) -> Result<ClusterFolder> {
        let dir = std::path::absolute(dir)?;
        if !dir.join(CONFIG_FILE).exists() {
            bail!("there is no cluster in {}", dir.display());
        }
        crate::folder_version::check(&dir)?;
        let config = read_config(&dir.join(CONFIG_FILE))?;
        let itself = HostFolder(dir.clone());
        let amended = layout_file::read(&dir).map_or_else(|| config.clone(), |layout| layout.amend(&config));
        Ok(match amended.host_ids().find(|host| itself.belongs_to(&amended, *host)) {
            Some(host) => ClusterFolder::with_hosts(&dir, config, vec![(host, itself)]),
            None => ClusterFolder::with_every_host(&dir, config),
        })
    }

    /// Like [`ClusterFolder::open`], but goes by the layout of the hosts that are running, if any is. One that has
    /// stopped may alone have learned of a move, which the others have then not made. It is not for a host's own process.
    pub fn open_as_running(dir: &Path) -> Result<ClusterFolder> {
        let cluster = ClusterFolder::open(dir)?;
        let mut running = cluster.hosts.clone();
        running.retain(|(_, folder)| folder.pid_of(Process::Host).is_some());
        if running.is_empty() {
            return Ok(cluster);
        }
        let ClusterFolder { config, layout, .. } =
            ClusterFolder::with_hosts(dir, read_config(&dir.join(CONFIG_FILE))?, running);
        let hosts = cluster.hosts.into_iter().filter(|(host, _)| usize::from(host.0) < config.hosts.len()).collect();
        Ok(ClusterFolder { config, layout, hosts, secrets: cluster.secrets })
    }

    pub fn with_every_host(dir: &Path, config: ClusterConfig) -> ClusterFolder {
        let folders = |config: &ClusterConfig| -> Vec<_> {
            config.host_ids().map(|host| (host, HostFolder(dir.join(&config.host(host).name)))).collect()
        };
        let mut cluster = ClusterFolder::with_hosts(dir, config.clone(), folders(&config));
        // An added host may have heard of a later one before any founder has.
        loop {
            // `up` makes the folder of each host that it adds. One that `gp_add_host` has added may be anywhere.
            let mut hosts = folders(&cluster.widest_config(dir));
            hosts.retain(|(host, folder)| usize::from(host.0) < config.hosts.len() || folder.0.is_dir());
            if hosts.len() <= cluster.hosts.len() {
                return cluster;
            }
            cluster = ClusterFolder::with_hosts(dir, config.clone(), hosts);
        }
    }

    /// The configuration by which to look for further hosts in `dir`.
    ///
    /// The folders that had heard of the later hosts may have been deleted when they retired, so every host's folder is
    /// read. That is not done while most coordinators are here, since a restore leaves later hosts' folders behind.
    fn widest_config(&self, dir: &Path) -> ClusterConfig {
        let config = &self.config;
        let is_here = |host| self.host(host).is_some_and(|folder| folder.belongs_to(config, host));
        if config.coordinator_ids().filter(|id| !is_here(config.coordinator_host(*id))).count() <= 1 {
            return config.clone();
        }
        let known_to = |name: String| {
            let folder = HostFolder(dir.join(&name));
            let known = layout_file::read(&folder.0)?.amend(config);
            folder.belongs_to(&known, known.host_named(&name).ok()?).then_some(known)
        };
        let known = names_in(dir).unwrap_or_default().into_iter().filter_map(known_to);
        let later = known.filter(|known| known.layout_version() > config.layout_version());
        later.max_by_key(ClusterConfig::layout_version).unwrap_or_else(|| config.clone())
    }

    fn with_hosts(dir: &Path, file: ClusterConfig, hosts: Vec<(HostId, HostFolder)>) -> ClusterFolder {
        let learned = hosts.iter().filter_map(|(_, folder)| layout_file::read(&folder.0));
        let (layout, config) = match learned.max_by_key(|layout| layout.version) {
            Some(latest) => (latest.layout.clone(), latest.amend(&file)),
            None => (Arc::new((&file).into()), file),
        };
        ClusterFolder { config, layout, secrets: secrets_in(dir), hosts }
    }

    pub fn forget_retired_hosts(&mut self) {
        self.hosts.retain(|(host, _)| !self.layout.has_host(*host) || !self.layout.host(*host).is_retired);
    }

    /// Fails if `raise-version` must first migrate any of these hosts' folders.
    pub fn check_served(&self) -> Result<()> {
        self.hosts.iter().try_for_each(|(_, folder)| crate::folder_version::check_served(&folder.0))
    }

    pub fn read_secrets(&self) -> io::Result<Secrets> {
        Secrets::read(&self.secrets.member_file())
    }

    /// Whoever can read the folder can call the cluster's processes as one of them.
    pub fn network(&self) -> Result<Arc<Network>> {
        Ok(Network::new(self.read_secrets()?.credentials(&self.config)?))
    }

    pub fn host(&self, wanted: HostId) -> Option<&HostFolder> {
        self.hosts.iter().find(|(host, _)| *host == wanted).map(|(_, folder)| folder)
    }
}

#[derive(Clone)]
pub struct HostFolder(pub PathBuf);

impl HostFolder {
    pub fn belongs_to(&self, config: &ClusterConfig, host: HostId) -> bool {
        self.0.join(marker(config, host)).exists()
    }

    /// Refuses a folder that is neither empty nor this host's. Changes nothing.
    pub fn check(&self, config: &ClusterConfig, host: HostId) -> Result<()> {
        let dir = self.0.display();
        if self.belongs_to(config, host) {
            let is_absent_or_damaged =
                |cause: &io::Error| matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData);
            return match read_config(&self.0.join(CONFIG_FILE)) {
                Ok(earlier) if earlier.digest() != config.digest() && !self.stored_segments()?.is_empty() => {
                    bail!("{dir} was made with other hosts, coordinators or segments_per_host, and these cannot change")
                }
                // It is about to be replaced, and might have shown another digest.
                Err(error) if error.downcast_ref().is_some_and(|cause| !is_absent_or_damaged(cause)) => Err(error),
                _ => Ok(()),
            };
        }
        let names = names_in(&self.0)?;
        match names.iter().find_map(|name| name.strip_prefix("host-")?.rsplit_once("-of-cluster-")) {
            Some((_, cluster)) if cluster != config.cluster_id.to_string() => {
                bail!("{dir} belongs to another cluster ({cluster}, not {})", config.cluster_id)
            }
            Some((other, _)) => bail!("{dir} belongs to host {other}, not to {}", config.host(host).name),
            None if names.is_empty() => Ok(()),
            None => bail!("{dir} is not empty, and is not the folder of a Ledgerline host"),
        }
    }

    /// Marks the folder as this host's, once [`HostFolder::check`] has passed.
    pub fn claim(&self, config: &ClusterConfig, host: HostId) -> Result<()> {
        fs::create_dir_all(&self.0).with_context(|| format!("cannot make {}", self.0.display()))?;
        File::create(self.0.join(marker(config, host)))?;
        ["run", "logs"].iter().try_for_each(|name| fs::create_dir_all(self.0.join(name)))?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    pub fn dir_of(&self, process: Process) -> PathBuf {
        if process == Process::Host { self.0.clone() } else { self.0.join(process.to_string()) }
    }

    /// The data disk that has a copy's folder, if that is not in this one.
    pub fn disk_of(&self, process: Process) -> Option<HostFolder> {
        let Process::Segment(_) = process else { return None };
        let target = fs::read_link(self.dir_of(process)).ok()?;
        Some(HostFolder(target.parent()?.to_owned())).filter(|disk| disk.dir_of(process) == target)
    }

    pub fn log_path(&self, process: Process) -> PathBuf {
        self.0.join(format!("logs/{process}.log"))
    }

    pub fn open_log(&self, process: Process) -> io::Result<File> {
        File::options().create(true).append(true).open(self.log_path(process))
    }

    /// A log is copied and emptied, since its process keeps it open. A line written between the two is lost.
    pub fn set_long_logs_aside(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.0.join("logs"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "log") && path.metadata()?.len() > LOG_BYTES {
                // On a full disk it matters more that the log is emptied.
                let copied = fs::copy(&path, path.with_extension("log.old"));
                File::options().write(true).open(&path)?.set_len(0).and(copied)?;
            }
        }
        Ok(())
    }

    /// The segments that have a folder here, whether or not they are running.
    pub fn stored_segments(&self) -> Result<Vec<SegmentId>> {
        let segment =
            |name: String| if let Process::Segment(segment) = Process::parse(&name)? { Some(segment) } else { None };
        Ok(names_in(&self.0)?.into_iter().filter_map(segment).collect())
    }

    /// Moves a process's folder to the trash in one step, so that no half-deleted copy is ever started.
    pub fn discard(&self, process: Process) -> io::Result<()> {
        if let Some(disk) = self.disk_of(process) {
            // If a disk that has failed comes back, the copy is linked and discarded again.
            let discard =
                move |disk: &HostFolder| Ok(disk.dir_of(process).metadata().and_then(|_| disk.discard(process))?);
            let _left_there = disks::on_disk(&disk, disks::WORK_TIMEOUT, discard);
            return fs::remove_file(self.dir_of(process));
        }
        let trash = self.0.join(TRASH);
        fs::create_dir_all(&trash)?;
        fs::rename(self.dir_of(process), trash.join(format!("{process}-{}", rand::random::<u32>())))
    }

    /// Whatever cannot be deleted now is tried again next time.
    pub fn empty_trash(&self) {
        for disk in disks::listed_in(self).unwrap_or_default() {
            let _goes_on_by_itself = disks::on_disk(&disk, disks::LOOK_TIMEOUT, |disk| {
                disk.empty_trash();
                Ok(())
            });
        }
        let trash = self.0.join(TRASH);
        names_in(&trash).iter().flatten().for_each(|name| drop(fs::remove_dir_all(trash.join(name))));
    }

    /// Makes the caller this process until it exits.
    pub fn occupy(&self, process: Process) -> Result<()> {
        let file = File::create(self.lock_path(process))?;
        if fcntl(&file, FcntlArg::F_SETLK(&whole_file())).is_err() {
            bail!("the {process} process of {} is already running", self.0.display());
        }
        // Closing any descriptor of the file would drop the lock, which is why `pid_of` is not for oneself.
        std::mem::forget(file);
        Ok(())
    }

    /// Lets another process take the place of one that has been killed and cannot exit. The two must not share a folder.
    pub fn evict(&self, process: Process) {
        if self.pid_of(process).is_some() {
            let _ = fs::remove_file(self.lock_path(process));
        }
    }

    /// Never to be asked about the calling process.
    pub fn pid_of(&self, process: Process) -> Option<u32> {
        let file = File::open(self.lock_path(process)).ok()?;
        let mut lock = whole_file();
        fcntl(&file, FcntlArg::F_GETLK(&mut lock)).ok()?;
        u32::try_from(lock.l_pid).ok().filter(|pid| *pid > 0 && i32::from(lock.l_type) != libc::F_UNLCK)
    }

    /// The running coordinators and segment copies.
    pub fn children(&self) -> Vec<(Process, u32)> {
        let names = names_in(&self.0.join("run")).unwrap_or_default();
        let processes = names.iter().filter_map(|name| Process::parse(name.strip_suffix(".lock")?));
        let children = processes.filter(|process| *process != Process::Host);
        children.filter_map(|process| Some((process, self.pid_of(process)?))).collect()
    }

    /// Everything that is running, as seen from outside the host.
    pub fn running(&self) -> Vec<(Process, u32)> {
        self.pid_of(Process::Host).map(|pid| (Process::Host, pid)).into_iter().chain(self.children()).collect()
    }

    /// Leaves the reason for an exit where `status` finds it. It is in the process's log as well.
    pub fn record_error(&self, process: Process, error: &str) {
        let _ = fs::write(self.error_path(process), error);
    }

    pub fn clear_error(&self, process: Process) {
        let _ = fs::remove_file(self.error_path(process));
    }

    /// Leaves word for `status` of whether the caller's work on the load folder hangs.
    pub fn record_hung_load_folder(&self, process: Process, hangs: bool) -> io::Result<()> {
        let path = self.0.join(format!("run/{process}{HUNG_SUFFIX}"));
        if hangs {
            return fs::write(path, std::process::id().to_string());
        }
        fs::remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    /// The word of a process that has since ended counts for nothing.
    fn has_hung_load_folder(&self) -> bool {
        let run = self.0.join("run");
        let is_current = |name: &String| {
            let process = Process::parse(name.strip_suffix(HUNG_SUFFIX)?).filter(|it| *it != Process::Host)?;
            Some(fs::read_to_string(run.join(name)).ok()?.parse() == Ok(self.pid_of(process)?))
        };
        names_in(&run).iter().flatten().any(|name| is_current(name) == Some(true))
    }

    /// What the folder says of its coordinators and copies, whether or not they are running.
    pub fn notes(&self) -> Vec<(Process, Notes)> {
        let notes_of = |process| Notes {
            error: fs::read_to_string(self.error_path(process)).ok().filter(|error| !error.is_empty()),
            last_scrub: match process {
                Process::Coordinator(_) => coordinator::last_scrub(&self.dir_of(process)),
                _ if let Some(disk) = self.disk_of(process) => {
                    let read = move |disk: &HostFolder| Ok(segment::last_scrub(&disk.dir_of(process)));
                    disks::on_disk(&disk, disks::LOOK_TIMEOUT, read).ok().flatten()
                }
                _ => segment::last_scrub(&self.dir_of(process)),
            },
        };
        let names = names_in(&self.0).unwrap_or_default();
        let children = names.iter().filter_map(|name| Process::parse(name)).map(|process| (process, notes_of(process)));
        let hang = || (Process::Host, Notes { error: Some("its load folder hangs".to_owned()), last_scrub: None });
        children.chain(self.has_hung_load_folder().then(hang)).collect()
    }

    fn error_path(&self, process: Process) -> PathBuf {
        self.0.join(format!("run/{process}.error"))
    }

    fn lock_path(&self, process: Process) -> PathBuf {
        self.0.join(format!("run/{process}.lock"))
    }
}

pub fn secrets_in(dir: &Path) -> SecretsFolder {
    SecretsFolder::beside(&dir.join(CONFIG_FILE))
}

pub fn marker(config: &ClusterConfig, host: HostId) -> String {
    format!("host-{}-of-cluster-{}", config.host(host).name, config.cluster_id)
}

fn whole_file() -> libc::flock {
    libc::flock { l_type: libc::F_WRLCK as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 }
}

/// A missing folder is empty, and so is the root of a new file system.
pub fn names_in(dir: &Path) -> Result<Vec<String>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        listing => listing.with_context(|| format!("cannot read {}", dir.display()))?,
    };
    let mut names =
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect::<Result<Vec<_>>>()?;
    names.retain(|name| name != "lost+found");
    Ok(names)
}

pub fn read_config(path: &Path) -> Result<ClusterConfig> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    ClusterConfig::from_toml(&text).with_context(|| path.display().to_string())
}

pub fn write_config(dir: &Path, config: &ClusterConfig) -> Result<()> {
    replace_file(&dir.join(CONFIG_FILE), &config.to_toml()?)
}

/// A crash leaves either the old file or the new one.
pub fn replace_file(path: &Path, text: &str) -> Result<()> {
    let dir = path.parent().context("a file must be in a folder")?;
    if fs::read_to_string(path).is_ok_and(|present| present == text) {
        return Ok(());
    }
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft).with_context(|| format!("cannot write in {}", dir.display()))?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(File::open(dir)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use protocol::VersionedLayout;

    use super::*;

    #[test]
    fn a_host_is_played_though_only_another_added_one_has_heard_of_it() {
        let dir = tempfile::tempdir().unwrap();
        let config = |hosts| ClusterConfig::loopback(model::ClusterId(1), hosts, 1, 5432).unwrap();
        ["h0", "h3", "h4"].iter().try_for_each(|host| std::fs::create_dir(dir.path().join(host))).unwrap();
        for (host, hosts_known) in [("h0", 4), ("h3", 5)] {
            let known =
                VersionedLayout { version: u64::from(hosts_known), layout: Arc::new((&config(hosts_known)).into()) };
            layout_file::write(&dir.path().join(host), &known).unwrap();
        }
        assert_eq!(ClusterFolder::with_every_host(dir.path(), config(3)).hosts.len(), 5);
    }
}
