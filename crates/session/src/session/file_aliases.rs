//! Finds the files that a file log has under another name, such as that of a link.
//!
//! Inodes are reused, so a log cannot hold them. But one file has one size and one time of change under all its names.
//! So only the entries that agree in those can be its own, and the hosts are asked where their names lead now.

use std::collections::HashMap;
use std::path::Path;

use dispatch::Dispatch;
use itertools::Itertools;
use model::{Result, SqlError, SqlState};
use plan::{LoadFile, bucket_and_key};

use super::file_log::Entry;

pub(super) struct Aliases<'a> {
    /// The log's entries by host, size and time of change.
    alike: HashMap<(&'a str, i128, i128), Vec<&'a Entry>>,
    /// What is known of each entry's name: its inode, or `None` if it no longer leads to the file that was loaded.
    inodes: HashMap<&'a (String, String), Option<u64>>,
}

impl<'a> Aliases<'a> {
    pub fn among(entries: impl Iterator<Item = &'a Entry>) -> Self {
        // An empty file has no rows to double, and an object has only one name.
        let entries = entries.filter(|entry| entry.bytes > 0 && bucket_and_key(&entry.key.1).is_none());
        Self { alike: entries.into_group_map_by(|entry| likeness(entry)), inodes: HashMap::new() }
    }

    /// Whether the file has been loaded into its table under another name. `listed` is the entry that it would get.
    pub async fn have(&mut self, file: &LoadFile, listed: &Entry, log: &str, dispatch: &Dispatch) -> Result<bool> {
        let alike = self.alike.get(&likeness(listed)).into_iter().flatten();
        let may_be_its = |entry: &&Entry| !give_other_values(&entry.key.1, &listed.key.1);
        let alike: Vec<_> = alike.copied().filter(may_be_its).collect();
        if alike.is_empty() {
            return Ok(false);
        }
        let own = dispatch.inode_of_like(file, &file.version.name).await?;
        let mut moved = None;
        for entry in alike {
            let name = &entry.key.1;
            let inode = match self.inodes.get(&entry.key) {
                Some(known) => *known,
                None => dispatch.inode_of_like(file, name).await?,
            };
            self.inodes.insert(&entry.key, inode);
            if inode.is_some() && inode == own {
                return Ok(true);
            }
            if inode.is_none() && Path::new(name).file_name() == Path::new(&listed.key.1).file_name() {
                moved = Some(name);
            }
        }
        let Some(old) = moved else { return Ok(false) };
        let message = format!("file \"{}\" seems to be the one that was loaded as \"{old}\"", listed.key.1);
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .detail("They have one size and one time of change, and the old name no longer leads to such a file.")
            .hint(format!("If it is, correct the name in {log}. To load it all the same, delete that row.")))
    }
}

/// The name under which a file is logged. Its links are followed, unless that would lose the values of its folders.
pub(super) fn logged_name(file: &LoadFile) -> &str {
    let reached = &file.version.name;
    let values = folder_values(reached);
    file.real_name.as_ref().filter(|real| values.is_empty() || values == folder_values(real)).unwrap_or(reached)
}

/// One file has other rows under `day=1` than under `day=2`, and a copy of a snapshot is often a link to the last.
fn give_other_values(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(folder_values);
    !one.is_empty() && !other.is_empty() && one != other
}

fn folder_values(name: &str) -> Vec<&str> {
    name.rsplit('/').skip(1).filter(|folder| folder.contains('=')).collect()
}

fn likeness(entry: &Entry) -> (&str, i128, i128) {
    (&entry.key.0, entry.bytes, entry.modified_ns)
}
