//! A folder that an export writes to, in the load folder or in a bucket.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use model::{Result, SqlError, SqlState};
use plan::bucket_and_key;

use crate::LoadFolder;
use crate::bucket::{Key, MARK_BYTES, MoveFailure, ObjectWriter, PART_BYTES};
use crate::export_parts::is_marker;
use crate::folder::{MAX_FILES, folder_failure};
use crate::listed::{is_hidden, join, split_name, steps_of};

const BUFFER_BYTES: usize = 256 << 10;
/// As in PostgreSQL, others may read an export, though none of the process's other files.
const FILE_MODE: u32 = 0o644;

pub enum Destination {
    Local(PathBuf),
    Remote(Key),
}

/// A file that is being written.
pub enum Sink {
    Local(BufWriter<File>),
    Remote(ObjectWriter),
}

impl Destination {
    pub fn find(folder: &LoadFolder, path: &str) -> Result<Self> {
        match bucket_and_key(path) {
            Some((bucket, key)) => Key::new(bucket, key).map(Destination::Remote),
            None => folder.make_directory(path).map(Destination::Local),
        }
    }

    pub fn join(&self, name: &str) -> Result<Self> {
        match self {
            Destination::Local(path) => Ok(Destination::Local(path.join(name))),
            Destination::Remote(key) => key.join(name).map(Destination::Remote),
        }
    }

    pub fn make(&self) -> Result<()> {
        match self {
            Destination::Local(path) => fs::create_dir(path).map_err(|error| unwritable(path, error)),
            Destination::Remote(_) => Ok(()),
        }
    }

    /// Makes folders within this one, whose place in the load folder is `path`.
    pub fn make_partitions(&self, folder: &LoadFolder, path: &str, partitions: &[&str]) -> Result<()> {
        let Destination::Local(_) = self else { return Ok(()) };
        partitions.iter().try_for_each(|partition| folder.make_directory(&join(path, partition)).map(drop))
    }

    /// Removes those that are empty. One that stays only keeps the next export from finding this folder empty.
    pub fn remove_partitions(&self, partitions: &[&str]) {
        let Destination::Local(path) = self else { return };
        for partition in partitions.iter().flat_map(|it| Path::new(it).ancestors()).filter(|it| *it != Path::new("")) {
            let _ = fs::remove_dir(path.join(partition));
        }
    }

    /// Whether a load of the folder would find anything.
    pub fn has_files(&self) -> Result<bool> {
        match self {
            Destination::Local(path) => {
                let entries = fs::read_dir(path).map_err(|error| unwritable(path, error))?;
                Ok(entries
                    .flatten()
                    .any(|entry| !is_hidden(&entry.file_name().to_string_lossy(), || entry.path().is_dir())))
            }
            Destination::Remote(key) => {
                let is_seen = |name: &str| steps_of(name).skip(key.depth()).all(|(_, is_hidden)| !is_hidden);
                Ok(!key.beneath(1, is_seen)?.is_empty())
            }
        }
    }

    /// The names of the files here that say of some export that it is complete.
    pub fn markers(&self) -> Result<Vec<String>> {
        match self {
            Destination::Local(path) => {
                let names = fs::read_dir(path).and_then(|entries| entries.map_ok(|it| it.file_name()).collect());
                let names: Vec<_> = names.map_err(|error| unwritable(path, error))?;
                Ok(names.into_iter().filter_map(|name| name.into_string().ok()).filter(|it| is_marker(it)).collect())
            }
            Destination::Remote(key) => {
                let is_wanted =
                    |name: &str| name.split('/').count() == key.depth() + 1 && is_marker(split_name(name).1);
                let found = key.beneath(MAX_FILES, is_wanted)?;
                Ok(found.iter().map(|object| split_name(object.location.as_ref()).1.to_owned()).collect())
            }
        }
    }

    pub fn create(&self, name: &str) -> Result<Sink> {
        Ok(match self.join(name)? {
            Destination::Local(path) => {
                // It may be a link, which must not be followed.
                let _ = fs::remove_file(&path);
                let file = File::create_new(&path).map_err(|error| unwritable(&path, error))?;
                file.set_permissions(Permissions::from_mode(FILE_MODE)).map_err(|error| unwritable(&path, error))?;
                Sink::Local(BufWriter::with_capacity(BUFFER_BYTES, file))
            }
            Destination::Remote(key) => Sink::Remote(ObjectWriter::new(key)),
        })
    }

    pub fn create_empty(&self, name: &str) -> Result<(), MoveFailure> {
        match self {
            Destination::Local(folder) => Ok(self.create(name)?.finish().and_then(|()| flush_folder(folder))?),
            Destination::Remote(key) => key.join(name)?.put_marker(Vec::new()),
        }
    }

    /// Makes a file that no reader sees in part.
    pub fn create_whole(&self, drafts: &Destination, name: &str, bytes: Vec<u8>) -> Result<(), MoveFailure> {
        if let Destination::Remote(key) = self {
            return key.join(name)?.put_marker(bytes);
        }
        let mut draft = drafts.create(name)?;
        draft.write_all(&bytes).map_err(write_failure)?;
        draft.finish()?;
        self.take_from(drafts, &[(name.to_owned(), name.to_owned())], &|| Ok(()))
    }

    /// Makes a file unless there is one of that name. Of several that try at once, each with its `mark`, one is told true.
    pub fn claim(&self, name: &str, mark: &str) -> Result<bool> {
        match self.join(name)? {
            Destination::Local(path) => match File::create_new(&path) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
                made => {
                    let marked = made.and_then(|mut file| file.write_all(mark.as_bytes()));
                    marked.map(|()| true).map_err(|error| unwritable(&path, error))
                }
            },
            Destination::Remote(key) => key.claim(mark),
        }
    }

    /// What [`Destination::claim`] wrote, or `None` if there is no such file. Any other thing of that name has an empty mark.
    pub fn mark_in(&self, name: &str) -> Result<Option<String>> {
        let path = match self.join(name)? {
            Destination::Local(path) => path,
            Destination::Remote(key) => return key.mark(),
        };
        let is_mark = |found: fs::Metadata| found.is_file() && found.len() <= MARK_BYTES;
        let read = |found| if is_mark(found) { fs::read(&path) } else { Ok(Vec::new()) };
        match path.symlink_metadata().and_then(read) {
            Ok(mark) => Ok(Some(String::from_utf8_lossy(&mark).into_owned())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(unwritable(&path, error)),
        }
    }

    /// Brings files here from another folder, each under a new name. `may_go_on` is asked before each.
    pub fn take_from(
        &self,
        other: &Destination,
        names: &[(String, String)],
        may_go_on: &dyn Fn() -> Result<()>,
    ) -> Result<(), MoveFailure> {
        match (other, self) {
            (Destination::Local(from), Destination::Local(to)) => {
                for (old, new) in names {
                    may_go_on()?;
                    fs::rename(from.join(old), to.join(new)).map_err(|error| unwritable(&to.join(new), error))?;
                }
                let folders = names.iter().map(|(_, new)| split_name(new).0).dedup();
                Ok(folders.into_iter().try_for_each(|folder| flush_folder(&to.join(folder)))?)
            }
            (Destination::Remote(from), Destination::Remote(to)) => {
                let pair = |(old, new): &(String, String)| Ok((from.join(old)?, to.join(new)?));
                Key::copy_all(&names.iter().map(pair).collect::<Result<Vec<_>>>()?, may_go_on)
            }
            _ => Err(SqlError::internal("drafts must lie beside their files").into()),
        }
    }

    /// A file that is not there counts as removed.
    pub fn remove(&self, name: &str) -> Result<()> {
        match self.join(name)? {
            Destination::Local(path) => match fs::remove_file(&path) {
                Err(_) if matches!(path.try_exists(), Ok(false)) => Ok(()),
                removed => removed.map_err(|error| unwritable(&path, error)),
            },
            Destination::Remote(key) => {
                key.remove().or_else(|error| if error.state == SqlState::UNDEFINED_FILE { Ok(()) } else { Err(error) })
            }
        }
    }

    /// Whether a draft may be here under `name`, though [`Destination::take_from`] failed. A store, or a proxy before it, may
    /// carry out a request and yet answer with a refusal.
    pub fn may_have_taken(&self, other: &Destination, draft: &str, name: &str) -> bool {
        match (other.join(draft), self.join(name)) {
            (Ok(Destination::Local(draft)), _) => !draft.exists(),
            (Ok(Destination::Remote(draft)), Ok(Destination::Remote(file))) => {
                file.may_be_copy_of(&draft).unwrap_or(true)
            }
            // No request is sent for a name that is not a valid key.
            _ => false,
        }
    }

    pub fn remove_all(&self) -> Result<()> {
        match self {
            Destination::Local(path) => fs::remove_dir_all(path).map_err(|error| unwritable(path, error)),
            Destination::Remote(key) => key.remove_all_beneath(),
        }
    }
}

impl Sink {
    pub fn buffer_bytes(&self) -> usize {
        if matches!(self, Sink::Local(_)) { BUFFER_BYTES } else { PART_BYTES }
    }

    /// The file is durable once this returns.
    pub fn finish(self) -> Result<()> {
        match self {
            Sink::Local(mut file) => file.flush().and_then(|()| file.get_ref().sync_all()).map_err(write_failure),
            Sink::Remote(object) => object.finish(),
        }
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Sink::Local(file) => file.write(bytes),
            Sink::Remote(object) => object.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whatever went wrong out there says nothing of the cluster's own disks.
pub fn write_failure(error: io::Error) -> SqlError {
    let other = |error| folder_failure(format!("could not write an exported file: {error}"));
    error.downcast::<SqlError>().unwrap_or_else(other)
}

fn flush_folder(path: &Path) -> Result<()> {
    File::open(path).and_then(|folder| folder.sync_all()).map_err(|error| unwritable(path, error))
}

fn unwritable(path: &Path, error: io::Error) -> SqlError {
    folder_failure(format!("could not write \"{}\": {error}", path.display()))
}
