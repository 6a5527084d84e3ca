//! The one folder on a host in which statements may read and write files.
//!
//! Invariant: nothing outside it is listed, read or written, and no error tells whether something outside it exists. A path is
//! followed one step at a time, and each step must really lie inside. A link could be changed after that check, so
//! the kernel is asked where an open file is before any of it is read. A cluster's secrets, data and archive count
//! as outside, even if the folder was chosen so as to hold them.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use model::config::ArchiveSettings;
use model::{HostId, Result, SqlError, SqlState};
use plan::{FileVersion, LoadFile};

use crate::export_parts::{ExportStore, MAX_MANIFEST_BYTES, SeenExports, despite_late_files};
use crate::listed::{Listed, Skip, is_hidden, is_match, join, split_name};
use crate::table_formats::{MAX_LOG_ENTRIES, TableFormat, refuse_table_formats};

/// The list is part of the plan, which every segment holds.
pub(crate) const MAX_FILES: usize = 20_000;
/// Each file may have several levels of folders to itself.
pub(crate) const MAX_DIRECTORIES: usize = 4 * MAX_FILES;
const FAULT_OF_FOLDER: &str = "The fault lies in the load folder, and not in the cluster's own disks.";

#[derive(Clone)]
pub struct LoadFolder {
    pub host: HostId,
    /// As the configuration spells it. None if this host allows no folder.
    pub path: Option<PathBuf>,
}

impl LoadFolder {
    /// The files that a path names or a glob matches, and all those beneath the directories that it does.
    pub fn list(&self, pattern: &str, skip: Option<Skip>) -> Result<Vec<Listed>> {
        despite_late_files(|| self.list_once(pattern, skip))
    }

    fn list_once(&self, pattern: &str, skip: Option<Skip>) -> Result<Vec<Listed>> {
        let (root, steps) = self.steps(pattern)?;
        let mut walk = Walk {
            root,
            skip,
            files: Vec::new(),
            seen: HashMap::new(),
            directories: 0,
            exports: SeenExports::default(),
        };
        let mut matches = vec![String::new()];
        for step in &steps {
            matches = walk.step(&matches, step)?;
        }
        while let Some(name) = matches.pop() {
            matches.extend(walk.take(name)?);
        }
        let is_one_named_file = walk.directories == 0;
        if is_one_named_file {
            return Ok(walk.files);
        }
        refuse_table_formats(&walk.files, |folder, format| walk.has_log(folder, format))?;
        let globs = steps.iter().map(|step| glob_of(step)).collect::<Result<Vec<_>>>()?;
        walk.exports.only_complete(walk.files, &globs, self)
    }

    fn read_manifest(&self, path: &str) -> Result<Option<Vec<u8>>> {
        let Some(version) = self.find(path)? else { return Ok(None) };
        if version.bytes > MAX_MANIFEST_BYTES {
            return Err(too_many_files());
        }
        let file = LoadFile { version, host: None, readers: Vec::new(), real_name: None, iceberg: None };
        let mut text = Vec::new();
        self.open(&file)?.take(MAX_MANIFEST_BYTES).read_to_end(&mut text).map_err(|error| unreadable(path, error))?;
        Ok(Some(text))
    }

    /// The one file that a path names, which is no pattern.
    pub(crate) fn find(&self, path: &str) -> Result<Option<FileVersion>> {
        let (root, steps) = self.steps(path)?;
        let name = steps.join("/");
        let found = resolve(&root, &name);
        if !matches!(found, Ok(Some(_))) {
            // The first step that leads outside is the fault, whatever lies beyond it.
            (1..steps.len()).try_for_each(|depth| resolve(&root, &steps[..depth].join("/")).map(drop))?;
        }
        let Some(real) = if_of_kind(found?, &name, Metadata::is_file)? else { return Ok(None) };
        let metadata = real.metadata().map_err(|error| unreadable(&name, error))?;
        version_of(name, &metadata).map(Some)
    }

    /// A path within the folder, with its links followed as far as they lead to something there.
    pub(crate) fn real_name(&self, path: &str) -> Result<String> {
        let (root, steps) = self.steps(path)?;
        for depth in (1..=steps.len()).rev() {
            let (way, rest) = steps.split_at(depth);
            let real = match resolve(&root, &way.join("/")) {
                Err(error) if is_of_load_folder(&error) && rest.is_empty() => return Err(error),
                real => real.ok().flatten(),
            };
            if let Some(inside) = real.as_deref().and_then(|real| real.strip_prefix(&root).ok()) {
                return Ok(rest.iter().fold(inside.to_string_lossy().into_owned(), |name, step| join(&name, step)));
            }
        }
        Ok(steps.join("/"))
    }

    pub(crate) fn open(&self, LoadFile { version, host, .. }: &LoadFile) -> Result<File> {
        if host.is_some_and(|host| host != self.host) {
            return Err(SqlError::interrupted(format!("the reader of \"{}\" moved to another host", version.name)));
        }
        let (name, (_, root)) = (&version.name, self.root()?);
        let path = if_of_kind(resolve(&root, name)?, name, Metadata::is_file)?.ok_or_else(|| changed(name))?;
        let file = File::open(path).map_err(|error| unreadable(name, error))?;
        let real = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
        if !is_inside(&root, &real.map_err(|error| unreadable(name, error))?) {
            return Err(outside(name));
        }
        Ok(file)
    }

    /// Makes a directory and those above it, unless they are there. Returns where it really is.
    pub(crate) fn make_directory(&self, path: &str) -> Result<PathBuf> {
        let (root, steps) = self.steps(path)?;
        let mut directory = root.clone();
        let mut name = String::new();
        for step in steps {
            name = join(&name, &step);
            let new = directory.join(step);
            let made = fs::create_dir(&new).and_then(|()| fs::set_permissions(&new, fs::Permissions::from_mode(0o755)));
            // Otherwise a power cut could lose the folder, with files that were said to be written.
            match made.and_then(|()| File::open(&directory)?.sync_all()) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                    return Err(folder_failure(format!("could not make \"{name}\": {error}")));
                }
                _ => directory = resolve(&root, &name)?.ok_or_else(|| outside(&name))?,
            }
        }
        if is_inside(&root, &directory) { Ok(directory) } else { Err(outside(path)) }
    }

    /// Where the folder really is, and the names that lead from there along a path.
    pub(crate) fn steps(&self, pattern: &str) -> Result<(PathBuf, Vec<String>)> {
        let (spelled, root) = self.root()?;
        let path = Path::new(pattern);
        let inside = path.strip_prefix(spelled).or(path.strip_prefix(&root)).unwrap_or(path);
        let steps = inside.components().filter(|step| *step != Component::CurDir).map(|step| match step {
            Component::Normal(step) => Ok(step.to_string_lossy().into_owned()),
            _ => Err(outside(pattern)),
        });
        Ok((root, steps.collect::<Result<_>>()?))
    }

    /// As it is spelt, and as it really is.
    fn root(&self) -> Result<(&Path, PathBuf)> {
        let spelled = self.path.as_deref().ok_or_else(no_load_folder)?;
        Ok((spelled, spelled.canonicalize().map_err(|error| unreadable(&spelled.to_string_lossy(), error))?))
    }
}

impl ExportStore for LoadFolder {
    fn read_manifests(&self, paths: &[&str]) -> Result<Vec<Option<Vec<u8>>>> {
        paths.iter().map(|path| self.read_manifest(path)).collect()
    }

    fn has_any(&self, paths: &[String]) -> Result<bool> {
        Ok(paths.iter().find_map(|path| self.find(path).transpose()).transpose()?.is_some())
    }
}

/// Names are paths inside `root`, with their links not followed.
struct Walk<'a> {
    skip: Option<Skip<'a>>,
    root: PathBuf,
    files: Vec<Listed>,
    /// The name under which each file and directory was taken, by device and inode.
    seen: HashMap<(u64, u64), String>,
    directories: usize,
    exports: SeenExports,
}

impl Walk<'_> {
    /// What one step of a pattern matches in any of `parents`.
    fn step(&mut self, parents: &[String], step: &str) -> Result<Vec<String>> {
        let glob = glob_of(step)?;
        let mut matches = Vec::new();
        for parent in parents {
            let Some(directory) = if_of_kind(resolve(&self.root, parent)?, parent, Metadata::is_dir)? else { continue };
            if step.contains(['*', '?', '[']) {
                let wanted = |entry: &str, is_hidden| is_match(&glob, entry, is_hidden);
                matches.extend(self.entries(parent, &directory, wanted)?);
            } else {
                matches.push(join(parent, step));
            }
            if matches.len() > MAX_FILES {
                return Err(too_many_files());
            }
        }
        Ok(matches)
    }

    /// Adds a file to the list, or returns what a directory holds.
    fn take(&mut self, name: String) -> Result<Vec<String>> {
        memory::pause()?;
        let Some(path) = resolve(&self.root, &name)? else { return Ok(Vec::new()) };
        let metadata = path.metadata().map_err(|error| unreadable(&name, error))?;
        // This also ends a cycle of links.
        if let Some(other) = self.seen.insert((metadata.dev(), metadata.ino()), name.clone()) {
            return Err(matched_twice(&other, &name));
        }
        if metadata.is_dir() {
            return self.entries(&name, &path, |_, is_hidden| !is_hidden);
        }
        if !metadata.is_file() {
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a regular file")));
        }
        let real_name = path.strip_prefix(&self.root).ok().and_then(Path::to_str);
        let real_name = real_name.filter(|real| *real != name).map(str::to_owned);
        let mut ways = Path::new(&name).ancestors().filter(|_| real_name.is_some());
        if let Some(link) = ways.find(|way| self.root.join(way).is_symlink()) {
            self.exports.add_link(&link.to_string_lossy());
        }
        self.files.push(Listed {
            version: version_of(name, &metadata)?,
            inode: metadata.ino(),
            real_name,
            lacked: Vec::new(),
        });
        if self.files.len() > MAX_FILES { Err(too_many_files()) } else { Ok(Vec::new()) }
    }

    /// `wanted` is given each name in the directory, and whether it is hidden.
    fn entries(&mut self, name: &str, directory: &Path, wanted: impl Fn(&str, bool) -> bool) -> Result<Vec<String>> {
        self.directories += 1;
        let mut names = Vec::new();
        for entry in fs::read_dir(directory).map_err(|error| unreadable(name, error))? {
            memory::pause()?;
            let entry = entry.map_err(|error| unreadable(name, error))?.file_name();
            let text = entry.to_string_lossy();
            self.exports.add(name, &text);
            if wanted(&text, is_hidden(&text, || directory.join(&entry).is_dir())) {
                let not_text = || unreadable(name, io::Error::other(format!("the name \"{text}\" is not UTF-8")));
                names.push(join(name, entry.to_str().ok_or_else(not_text)?));
            }
            if names.len() > MAX_FILES || self.directories > MAX_DIRECTORIES {
                return Err(too_many_files());
            }
        }
        let Some(skip) = self.skip else { return Ok(names) };
        let gives_value = |path: &String| split_name(path).1.contains('=') && self.root.join(path).is_dir();
        let (mut folders, others): (Vec<_>, Vec<_>) = names.into_iter().partition(gives_value);
        self.exports.skip(skip, &mut folders, "");
        Ok([folders, others].concat())
    }

    fn has_log(&self, folder: &str, format: &TableFormat) -> Result<bool> {
        let name = join(folder, format.log_folder);
        if self.root.join(&name).symlink_metadata().is_err() {
            return Ok(false);
        }
        let Some(entries) = resolve(&self.root, &name).ok().flatten().and_then(|log| fs::read_dir(log).ok()) else {
            // It cannot be looked into, so it counts only if its name is proof enough.
            return Ok((format.is_log_entry)(""));
        };
        for entry in entries.take(MAX_LOG_ENTRIES) {
            let entry = entry.map_err(|error| unreadable(&name, error))?;
            if (format.is_log_entry)(&entry.file_name().to_string_lossy()) && !entry.path().is_dir() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The pattern that matches only this name.
pub fn pattern_for(name: &str) -> String {
    glob::Pattern::escape(name)
}

pub(crate) fn glob_of(step: &str) -> Result<glob::Pattern> {
    if step.contains("**") {
        return Err(SqlError::unsupported("** in a file pattern").hint("Name a directory to load all beneath it."));
    }
    glob::Pattern::new(&with_plain_classes(step)?).map_err(|error| {
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid file pattern: {}", error.msg))
    })
}

/// Spells each `[^...]` as `[!...]`. The library would take the caret for a member, and so each letter of `[:digit:]`.
fn with_plain_classes(mut rest: &str) -> Result<String> {
    let mut plain = String::new();
    while let Some((before, class)) = rest.split_once('[') {
        let negated = class.strip_prefix(['^', '!']);
        let members = negated.unwrap_or(class);
        // A bracket that comes first is a member.
        let end = members.match_indices(']').find(|&(at, _)| at > 0).map_or(members.len(), |(at, _)| at + 1);
        let (members, after) = members.split_at(end);
        if members.contains("[:") && members.ends_with(":]") {
            return Err(SqlError::unsupported("a named class in a file pattern").hint("Use a range, such as [0-9]."));
        }
        plain.extend([before, if negated.is_some() { "[!" } else { "[" }, members]);
        rest = after;
    }
    Ok(plain + rest)
}

/// Where a name really leads, or `None` if there is nothing of that name.
fn resolve(root: &Path, name: &str) -> Result<Option<PathBuf>> {
    let path = root.join(name);
    match path.canonicalize() {
        Ok(real) if is_inside(root, &real) => Ok(Some(real)),
        Ok(_) => Err(outside(name)),
        Err(_) if path.is_symlink() => Err(outside(name)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(unreadable(name, error)),
    }
}

/// Unlike `Path::is_dir`, it does not take an I/O error for a no. A load would then leave that directory's files out.
fn if_of_kind(path: Option<PathBuf>, name: &str, is_of_kind: fn(&Metadata) -> bool) -> Result<Option<PathBuf>> {
    match path.as_ref().map(fs::metadata) {
        Some(Ok(metadata)) if is_of_kind(&metadata) => Ok(path),
        Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(unreadable(name, error)),
        _ => Ok(None),
    }
}

fn is_inside(root: &Path, real: &Path) -> bool {
    real.starts_with(root) && !real.ancestors().take_while(|each| each.starts_with(root)).any(is_a_clusters_own)
}

/// A folder of secrets, a host's, or an archive. They are told by their contents, since another host's or another
/// cluster's may be here too.
fn is_a_clusters_own(directory: &Path) -> bool {
    let holds = |name| directory.join(name).exists();
    holds("member.toml") || holds("run") && holds("secrets/member.toml") || is_archive(directory)
}

fn is_archive(directory: &Path) -> bool {
    let marker = directory.join(ArchiveSettings::MARKER);
    let mut start = [0; ArchiveSettings::MAGIC.len()];
    marker.is_file()
        && File::open(marker).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && start == *ArchiveSettings::MAGIC
}

pub(crate) fn version_of(name: String, metadata: &Metadata) -> Result<FileVersion> {
    Ok(FileVersion { name, bytes: metadata.len(), modified: metadata.modified()?, tag: None })
}

pub fn no_load_folder() -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied to COPY from a file")
        .detail("The cluster's configuration names no load_folder.")
        .hint("COPY FROM STDIN and psql's \\copy work for anyone.")
}

fn outside(name: &str) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied to COPY from \"{name}\""))
        .detail("The path must lead to something inside the load folder that is not the cluster's own, and must not use \"..\".")
}

pub(crate) fn matched_twice(name: &str, other: &str) -> SqlError {
    let message = format!("\"{name}\" and \"{other}\" are the same file, which would be loaded twice");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

pub(crate) fn changed(name: &str) -> SqlError {
    SqlError::new(
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        format!("file \"{name}\" changed while it was being loaded"),
    )
    .hint("Write files under a name that begins with a dot, and rename them when they are complete.")
}

pub(crate) fn unreadable(name: &str, error: io::Error) -> SqlError {
    let message = format!("could not read \"{name}\": {error}");
    match error.kind() {
        io::ErrorKind::NotFound => SqlError::new(SqlState::UNDEFINED_FILE, message),
        io::ErrorKind::PermissionDenied => SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message),
        _ => folder_failure(message),
    }
}

pub(crate) fn folder_failure(message: String) -> SqlError {
    SqlError::new(SqlState::IO_ERROR, message).detail(FAULT_OF_FOLDER)
}

/// Whether the load folder is the cause of an error, and not one of the cluster's own disks.
pub fn is_of_load_folder(error: &SqlError) -> bool {
    error.detail.as_deref() == Some(FAULT_OF_FOLDER)
}

/// For a reader from whom rows may be hidden. The name of a folder may be a value of those rows, so she is told no path.
/// The caller must replace the context.
pub fn without_paths(error: SqlError) -> SqlError {
    let may_have_path = |text: &String| text.contains(['/', '=']);
    if ![&error.message].into_iter().chain(&error.detail).chain(&error.hint).any(may_have_path) {
        return error;
    }
    let mut shown = if may_have_path(&error.message) {
        SqlError::new(error.state, "a file cannot be read, and is not named since its rows may be hidden")
            .hint("A role that reads the external table itself is told more.")
    } else {
        let plain = SqlError::new(error.state, error.message.clone());
        error.hint.iter().filter(|hint| !may_have_path(hint)).fold(plain, SqlError::hint)
    };
    if let Some(detail) = error.detail.as_ref().filter(|detail| !may_have_path(detail)) {
        shown = shown.detail(detail);
    }
    shown.retry(error.retry)
}

pub(crate) fn too_many_files() -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("one COPY can load at most {MAX_FILES} files"))
        .hint("Load them with several statements in one transaction.")
}
