//! Finds the objects that a statement's key or pattern stands for.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use model::{Result, SqlState};
use object_store::ObjectMeta;
use plan::FileVersion;

use super::{Key, REQUESTS_AT_ONCE};
use crate::export_parts::SeenExports;
use crate::folder::{MAX_FILES, glob_of, too_many_files};
use crate::listed::{Listed, is_match, join, split_name, steps_of};
use crate::table_formats::{MAX_LOG_ENTRIES, TABLE_FORMATS, TableFormat, refuse_table_formats};

/// The objects that a key names or a glob matches, and all those beneath the folders that it does.
pub fn list_bucket(bucket: &str, pattern: &str) -> Result<Vec<Listed>> {
    let steps: Vec<_> = pattern.split('/').filter(|step| !step.is_empty()).collect();
    let plain = steps.iter().take_while(|step| !step.contains(['*', '?', '['])).count();
    let globs = steps[plain..].iter().map(|step| glob_of(step)).collect::<Result<Vec<_>>>()?;
    let start = Key::new(bucket, &steps[..plain].join("/"))?;
    let seen = RefCell::new(SeenKeys::default());
    let is_wanted = |key: &str| {
        seen.borrow_mut().add(bucket, key);
        let mut parts = steps_of(key).skip(plain);
        let matches =
            |glob: &glob::Pattern| parts.next().is_some_and(|(part, is_hidden)| is_match(glob, part, is_hidden));
        globs.iter().all(matches) && parts.all(|(_, is_hidden)| !is_hidden)
    };
    let may_be_one = globs.is_empty() && plain > 0 && !pattern.ends_with('/');
    let objects = match may_be_one.then(|| start.find()).transpose()?.flatten() {
        Some(only) if only.size > 0 => vec![only],
        Some(empty) => match start.beneath(MAX_FILES + 1, is_wanted) {
            Ok(beneath) if !beneath.is_empty() => beneath,
            // The right to read an object need not come with the right to list.
            Err(error) if error.state != SqlState::INSUFFICIENT_PRIVILEGE => return Err(error),
            _ => vec![empty],
        },
        None => start.beneath(MAX_FILES + 1, is_wanted)?,
    };
    if objects.len() > MAX_FILES {
        return Err(too_many_files());
    }
    start.refuse_archives_among(objects.iter().map(|object| &object.location))?;
    let listed = |object: ObjectMeta| {
        let name = format!("s3://{bucket}/{}", object.location);
        // A listing may give milliseconds, where asking for one object gives none.
        let modified = std::time::UNIX_EPOCH + Duration::from_secs(object.last_modified.timestamp().max(0) as u64);
        Listed {
            version: FileVersion { name, bytes: object.size, modified, tag: object.e_tag },
            inode: 0,
            real_name: None,
        }
    };
    let is_listing = objects.iter().any(|object| object.location != start.path);
    let files: Vec<_> = without_bare_markers(objects).map(listed).collect();
    let seen = seen.into_inner();
    if is_listing {
        let above = SeenKeys::above(bucket, &steps[..plain])?;
        refuse_table_formats(&files, |folder, format| {
            Ok(seen.has_log(folder, format) || above.has_log(folder, format))
        })?;
    }
    seen.exports.only_complete(files)
}

/// Some programs mark a folder by an empty object of its very name, with no slash.
fn without_bare_markers(objects: Vec<ObjectMeta>) -> impl Iterator<Item = ObjectMeta> {
    let keys: BTreeSet<_> = objects.iter().map(|object| object.location.to_string()).collect();
    let has_keys_beneath =
        move |folder: String| keys.range(folder.clone()..).next().is_some_and(|key| key.starts_with(&folder));
    objects.into_iter().filter(move |object| object.size > 0 || !has_keys_beneath(format!("{}/", object.location)))
}

/// What the keys of a bucket show, whether or not they are loaded. Folders are named by their URLs.
#[derive(Default)]
struct SeenKeys {
    exports: SeenExports,
    /// The folders that are the log of some table format.
    logs: BTreeSet<String>,
}

impl SeenKeys {
    fn add(&mut self, bucket: &str, key: &str) {
        let url = format!("s3://{bucket}/{key}");
        let (folder, name) = split_name(&url);
        let (parent, folder_name) = split_name(folder);
        self.exports.add(folder, name);
        self.exports.add(parent, folder_name);
        if TABLE_FORMATS.iter().any(|format| format.log_folder == folder_name && (format.is_log_entry)(name)) {
            self.logs.insert(folder.to_owned());
        }
    }

    fn has_log(&self, folder: &str, format: &TableFormat) -> bool {
        self.logs.contains(&join(folder, format.log_folder))
    }

    /// Looks for logs in the folders above the one that `steps` lead to. Those that may not be listed are passed over.
    fn above(bucket: &str, steps: &[&str]) -> Result<SeenKeys> {
        let folders = (0..steps.len()).map(|depth| steps[..depth].join("/"));
        let logs = folders.flat_map(|folder| TABLE_FORMATS.iter().map(move |format| join(&folder, format.log_folder)));
        let logs = logs.map(|log| Key::new(bucket, &log)).collect::<Result<Vec<_>>>()?;
        let seen = RefCell::new(SeenKeys::default());
        let list = async |log: &Key| {
            let mut objects = log.store.list(Some(&log.path)).take(MAX_LOG_ENTRIES);
            while let Some(object) = objects.next().await {
                match object {
                    Err(error) if super::is_unlistable(&error) => break,
                    // The client cannot spell some key there, and no table format writes such a key.
                    Err(object_store::Error::InvalidPath { .. }) => break,
                    object => seen.borrow_mut().add(bucket, object?.location.as_ref()),
                }
            }
            Ok(())
        };
        Key::new(bucket, "")?
            .wait(futures::stream::iter(&logs).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, list))?;
        Ok(seen.into_inner())
    }
}
