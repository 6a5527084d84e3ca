//! A real folder, and a record of which of its bytes and names have been flushed.
//!
//! A power cut keeps all that was flushed. Of the rest, each name may be as it is or as it was, whatever became of the
//! others. A file's new bytes may be there, or lost, or cut short, and any of their sectors may be missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_storage::Medium;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::Bug;

/// Far smaller than a real one, as the records are.
const SECTOR_BYTES: usize = 32;
const FOLDER: &str = "segment";

/// Each file's bytes, and `None` for each folder, by the path from the disk's root.
pub type Image = BTreeMap<PathBuf, Option<Vec<u8>>>;

/// What becomes of a flush.
#[derive(Clone, Copy)]
pub enum Mishap {
    /// The process ends just before it, by unwinding with a [`Death`].
    Death {
        cuts_power: bool,
    },
    Full,
}

pub struct Death {
    pub host: usize,
    pub cuts_power: bool,
}

pub struct SimulatedDisk {
    host: usize,
    root: TempDir,
    bug: Option<Bug>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By their inode numbers.
    files: BTreeMap<u64, KnownFile>,
    flushed_names: BTreeMap<PathBuf, Names>,
    /// With the number of flushes that come before it.
    mishap: Option<(u32, Mishap)>,
    is_starting: bool,
}

/// The inode number of each file, and `None` for each folder.
type Names = BTreeMap<OsString, Option<u64>>;

struct KnownFile {
    /// It keeps the file's bytes, and its number from being used again, after its name has gone.
    handle: File,
    flushed: Vec<u8>,
}

impl SimulatedDisk {
    pub fn new(host: usize, bug: Option<Bug>) -> Arc<SimulatedDisk> {
        let root = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        Arc::new(SimulatedDisk { host, root, bug, state: Mutex::default() })
    }

    pub fn folder(&self) -> PathBuf {
        self.root.path().join(FOLDER)
    }

    pub fn plan(&self, mishap: Option<(u32, Mishap)>) {
        self.state.lock().mishap = mishap;
    }

    pub fn set_starting(&self, is_starting: bool) {
        self.state.lock().is_starting = is_starting;
    }

    /// Returns what a power cut might leave now, and how many files it would tear.
    pub fn after_power_cut(&self, random: &mut StdRng) -> (Image, u64) {
        let mut cut = PowerCut { root: self.root.path(), random, image: Image::new(), torn: 0 };
        cut.visit(&mut self.state.lock(), self.root.path());
        (cut.image, cut.torn)
    }

    /// Makes the disk hold just this, all of it flushed.
    pub fn restore(&self, image: &Image) {
        let state = &mut *self.state.lock();
        *state = State::default();
        if self.folder().exists() {
            fs::remove_dir_all(self.folder()).unwrap();
        }
        for (path, bytes) in image {
            let path = self.root.path().join(path);
            let inode = match bytes {
                None => fs::create_dir(&path).map(|()| None).unwrap(),
                Some(bytes) => {
                    let handle = File::create_new(&path).unwrap();
                    handle.write_all_at(bytes, 0).unwrap();
                    let inode = handle.metadata().unwrap().ino();
                    state.files.insert(inode, KnownFile { handle, flushed: bytes.clone() });
                    Some(inode)
                }
            };
            let names = state.flushed_names.entry(path.parent().unwrap().to_owned()).or_default();
            names.insert(path.file_name().unwrap().to_owned(), inode);
        }
    }

    /// Returns whether the flush is to take effect. `undoing` is the bug that leaves out its kind.
    fn begin_flush(&self, state: &mut State, undoing: Option<Bug>) -> io::Result<bool> {
        match state.mishap.take() {
            Some((0, Mishap::Full)) => return Err(ErrorKind::StorageFull.into()),
            Some((0, Mishap::Death { cuts_power })) => {
                std::panic::resume_unwind(Box::new(Death { host: self.host, cuts_power }));
            }
            later => state.mishap = later.map(|(flushes, mishap)| (flushes - 1, mishap)),
        }
        let undoing = if state.is_starting { Some(Bug::SkipFlushesAtStart) } else { undoing };
        Ok(self.bug.is_none() || self.bug != undoing)
    }
}

impl Medium for SimulatedDisk {
    fn flush_file(&self, file: &File) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let inode = file.metadata()?.ino();
        let is_it = |path: &PathBuf| path.metadata().is_ok_and(|named| named.ino() == inode);
        let log = Some(self.folder().join("log")).filter(is_it).map(|path| (path, Bug::SkipFlushOfLog));
        let checkpoint = || Some((self.folder().join("log.new"), Bug::SkipFlushOfCheckpoint)).filter(|it| is_it(&it.0));
        let find_in = |folder: PathBuf| {
            let mut files = fs::read_dir(folder).unwrap().map(Result::unwrap);
            files.find(|file| file.ino() == inode).map(|file| file.path())
        };
        let draft = || Some((find_in(self.folder().join("incoming"))?, Bug::SkipFlushOfDataFile));
        let index = || {
            let mut chunks = fs::read_dir(self.folder().join("history")).unwrap().map(|chunk| chunk.unwrap().path());
            Some((chunks.find_map(find_in)?, Bug::SkipFlushOfHistory))
        };
        let (path, undoing) =
            log.or_else(checkpoint).or_else(draft).or_else(index).expect("a store has no other files");
        if self.begin_flush(state, Some(undoing))? {
            let known = state.file(inode, &path);
            known.flushed = known.bytes();
        }
        Ok(())
    }

    fn flush_folder(&self, folder: &Path) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let undoing = [
            (FOLDER, Bug::SkipFlushOfLogsName),
            ("segment/files", Bug::SkipFlushOfDataFilesName),
            ("segment/history", Bug::SkipFlushOfHistorysNames),
        ];
        let undoing = undoing.into_iter().find(|(end, _)| folder.ends_with(end)).map(|(_, bug)| bug);
        if self.begin_flush(state, undoing)? {
            let names = state.names_in(folder);
            // A chunk's folder keeps what was flushed in it when it loses its extension.
            state.flushed_names.insert(folder.with_extension(""), names.clone());
            state.flushed_names.insert(folder.to_owned(), names);
        }
        Ok(())
    }
}

impl State {
    fn file(&mut self, inode: u64, path: &Path) -> &mut KnownFile {
        self.files.entry(inode).or_insert_with(|| KnownFile { handle: File::open(path).unwrap(), flushed: Vec::new() })
    }

    fn names_in(&mut self, folder: &Path) -> Names {
        let mut names = Names::new();
        for entry in fs::read_dir(folder).into_iter().flatten().map(Result::unwrap) {
            let inode = entry.file_type().unwrap().is_file().then(|| entry.ino());
            if let Some(inode) = inode {
                self.file(inode, &entry.path());
            }
            names.insert(entry.file_name(), inode);
        }
        names
    }
}

impl KnownFile {
    fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.handle.metadata().unwrap().len() as usize];
        self.handle.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }
}

struct PowerCut<'a> {
    root: &'a Path,
    random: &'a mut StdRng,
    image: Image,
    torn: u64,
}

impl PowerCut<'_> {
    fn visit(&mut self, state: &mut State, folder: &Path) {
        let now = state.names_in(folder);
        let flushed = state.flushed_names.get(folder).cloned().unwrap_or_default();
        for name in now.keys().chain(flushed.keys()).collect::<BTreeSet<_>>() {
            let Some(inode) = if self.random.random_bool(0.5) { &now } else { &flushed }.get(name) else { continue };
            let path = folder.join(name);
            let bytes = inode.map(|inode| self.bytes_left_of(&state.files[&inode]));
            self.image.insert(path.strip_prefix(self.root).unwrap().to_owned(), bytes);
            if inode.is_none() {
                self.visit(state, &path);
            }
        }
    }

    fn bytes_left_of(&mut self, file: &KnownFile) -> Vec<u8> {
        let mut bytes = file.bytes();
        let unchanged = bytes.iter().zip(&file.flushed).take_while(|(new, old)| new == old).count();
        match self.random.random_range(0..6) {
            _ if bytes == file.flushed => {}
            0 => {}
            1 => bytes.clone_from(&file.flushed),
            kind => {
                self.torn += 1;
                if kind != 2 {
                    bytes.truncate(self.random.random_range(unchanged..=bytes.len()));
                }
                let chance_of_loss = if kind <= 3 { 0.3 } else { 0.0 };
                for (sector, new) in bytes.chunks_mut(SECTOR_BYTES).enumerate().skip(unchanged / SECTOR_BYTES) {
                    if self.random.random_bool(chance_of_loss) {
                        let old = file.flushed.iter().skip(sector * SECTOR_BYTES).chain(std::iter::repeat(&0));
                        new.iter_mut().zip(old).for_each(|(new, old)| *new = *old);
                    }
                }
            }
        }
        bytes
    }
}
