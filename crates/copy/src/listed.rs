//! A file that a listing has found, and the rules for names that hold in the load folder and in a bucket alike.

use plan::FileVersion;

#[derive(Clone, Debug)]
pub struct Listed {
    pub version: FileVersion,
    /// It is the same on every host that mounts the file.
    pub inode: u64,
    /// Its own path inside the folder, if it was reached through a link.
    pub real_name: Option<String>,
    /// Only a coordinator of release 0.4 reads this. It lets any file of the listing take these columns from its folders.
    pub lacked: Vec<String>,
}

/// Is given the paths of some folders, and removes those that a listing need not enter.
pub type Skip<'a> = &'a dyn Fn(&mut Vec<String>);

pub(crate) fn join(directory: &str, entry: &str) -> String {
    if directory.is_empty() { entry.to_owned() } else { format!("{directory}/{entry}") }
}

/// The directory and the last name of a path. It undoes [`join`].
pub(crate) fn split_name(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// Such as a file that is still being written, or Spark's `_SUCCESS`. A folder such as `_day=1` gives a column's value.
pub(crate) fn is_hidden(name: &str, is_folder: impl FnOnce() -> bool) -> bool {
    name.starts_with('.') || name.starts_with('_') && !(name.contains('=') && is_folder())
}

/// Each name in a file's path, and whether it is hidden.
pub(crate) fn steps_of(path: &str) -> impl Iterator<Item = (&str, bool)> {
    path.split_inclusive('/').map(|step| (step.trim_end_matches('/'), is_hidden(step, || step.ends_with('/'))))
}

/// A hidden name is matched only by a glob that spells its first character.
pub(crate) fn is_match(glob: &glob::Pattern, name: &str, is_hidden: bool) -> bool {
    glob.matches(name) && (!is_hidden || glob.as_str().starts_with(['.', '_']))
}
