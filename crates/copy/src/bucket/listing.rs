//! Finds the objects that a statement's key or pattern stands for.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use model::{Result, SqlState};
use object_store::{ObjectMeta, ObjectStoreExt};
use plan::FileVersion;

use super::{Key, REQUESTS_AT_ONCE};
use crate::export_parts::{ExportStore, MAX_MANIFEST_BYTES, SeenExports, despite_late_files};
use crate::folder::{MAX_FILES, glob_of, too_many_files};
use crate::listed::{Listed, Skip, is_hidden, is_match, join, split_name, steps_of};
use crate::table_formats::{MAX_LOG_ENTRIES, TABLE_FORMATS, TableFormat, refuse_table_formats};

/// Counts those that the pattern or a filter will pass over too.
const MAX_FOLDERS_OF_A_LEVEL: usize = 10 * MAX_FILES;

/// The objects that a key names or a glob matches, and all those beneath the folders that it does.
pub fn list_bucket(bucket: &str, pattern: &str, skip: Option<Skip>) -> Result<Vec<Listed>> {
    despite_late_files(|| list_once(bucket, pattern, skip))
}

fn list_once(bucket: &str, pattern: &str, skip: Option<Skip>) -> Result<Vec<Listed>> {
    let steps: Vec<_> = pattern.split('/').filter(|step| !step.is_empty()).collect();
    let plain = steps.iter().take_while(|step| !step.contains(['*', '?', '['])).count();
    let globs = steps[plain..].iter().map(|step| glob_of(step)).collect::<Result<Vec<_>>>()?;
    let start = Key::new(bucket, &steps[..plain].join("/"))?;
    let walk = Walk { bucket, skip, seen: RefCell::default() };
    let may_be_one = globs.is_empty() && plain > 0 && !pattern.ends_with('/');
    let objects = match may_be_one.then(|| start.find()).transpose()?.flatten() {
        Some(only) if only.size > 0 => vec![only],
        Some(empty) => match walk.beneath(&start, &globs) {
            Ok(beneath) if !beneath.is_empty() => beneath,
            // The right to read an object need not come with the right to list.
            Err(error) if error.state != SqlState::INSUFFICIENT_PRIVILEGE => return Err(error),
            _ => vec![empty],
        },
        None => walk.beneath(&start, &globs)?,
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
            lacked: Vec::new(),
            version: FileVersion { name, bytes: object.size, modified, tag: object.e_tag },
            inode: 0,
            real_name: None,
        }
    };
    let is_one_named_file = !objects.is_empty() && objects.iter().all(|object| object.location == start.path);
    let files: Vec<_> = without_bare_markers(objects).map(listed).collect();
    if is_one_named_file {
        return Ok(files);
    }
    if !files.is_empty() {
        let above = (0..plain).map(|depth| steps[..depth].join("/"));
        let logs = above.flat_map(|folder| TABLE_FORMATS.iter().map(move |format| join(&folder, format.log_folder)));
        walk.look_into_logs(logs)?;
        refuse_table_formats(&files, |folder, format| Ok(walk.seen.borrow().has_log(folder, format)))?;
    }
    let plain_steps = ["s3:", "", bucket].into_iter().chain(steps[..plain].iter().copied());
    let plain_globs = plain_steps.map(|step| glob_of(&crate::pattern_for(step)));
    let pattern = plain_globs.chain(globs.into_iter().map(Ok)).collect::<Result<Vec<_>>>()?;
    walk.seen.into_inner().exports.only_complete(files, &pattern, &start)
}

impl ExportStore for Key {
    fn read_manifests(&self, urls: &[&str]) -> Result<Vec<Option<Vec<u8>>>> {
        let keys = urls.iter().map(|url| key_beside(self, url)).collect::<Result<Vec<_>>>()?;
        let read = async |key: &Option<Key>| {
            let Some(key) = key else { return Ok(None) };
            match key.store.get(&key.path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Ok(found) if found.meta.size > MAX_MANIFEST_BYTES => Ok(Some(Err(too_many_files()))),
                found => Ok(Some(Ok(found?.bytes().await?.to_vec()))),
            }
        };
        self.wait(futures::future::try_join_all(keys.iter().map(read)))?.into_iter().map(Option::transpose).collect()
    }

    fn has_any(&self, urls: &[String]) -> Result<bool> {
        let exists = async |key: &Key| match key.store.head(&key.path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true),
        };
        for urls in urls.chunks(REQUESTS_AT_ONCE) {
            let keys = urls.iter().map(|url| key_beside(self, url)).collect::<Result<Vec<_>>>()?;
            if self.wait(futures::future::try_join_all(keys.iter().flatten().map(exists)))?.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// `None` if it is not in the same bucket. Files that were moved up may have their manifest's place above the bucket itself.
fn key_beside(start: &Key, url: &str) -> Result<Option<Key>> {
    let found = plan::bucket_and_key(url).filter(|(bucket, _)| *bucket == start.bucket);
    found.map(|(bucket, key)| Key::new(bucket, key)).transpose()
}

/// Goes down a level at a time for as long as a folder may be passed over, and then lists all that is beneath.
struct Walk<'a> {
    bucket: &'a str,
    skip: Option<Skip<'a>>,
    seen: RefCell<SeenKeys>,
}

impl Walk<'_> {
    fn beneath(&self, start: &Key, globs: &[glob::Pattern]) -> Result<Vec<ObjectMeta>> {
        let mut objects = Vec::new();
        let mut folders = vec![start.path.to_string()];
        let mut globs = globs.iter();
        while !folders.is_empty() {
            if folders.len() > MAX_FILES {
                return Err(too_many_files());
            }
            let glob = globs.next();
            let keys = folders.drain(..).map(|folder| Key::new(self.bucket, &folder)).collect::<Result<Vec<_>>>()?;
            let listings = futures::stream::iter(&keys).map(|key| self.list(key, glob, globs.len() == 0));
            let mut listings = listings.buffered(REQUESTS_AT_ONCE);
            while let Some((files, inner)) = start.wait(listings.try_next())? {
                objects.extend(files);
                folders.extend(inner);
                if objects.len() > MAX_FILES || folders.len() > MAX_FOLDERS_OF_A_LEVEL {
                    return Err(too_many_files());
                }
            }
            let is_log = |path: &&String| TABLE_FORMATS.iter().any(|format| format.log_folder == split_name(path).1);
            self.look_into_logs(folders.iter().filter(is_log).cloned())?;
            folders.retain(|path| is_wanted(glob, split_name(path).1, true));
            if let Some(skip) = self.skip {
                self.seen.borrow_mut().exports.skip(skip, &mut folders, &format!("s3://{}/", self.bucket));
            }
        }
        Ok(objects)
    }

    /// Returns the files that are wanted, and the folders that have not been looked into.
    async fn list(
        &self,
        folder: &Key,
        glob: Option<&glob::Pattern>,
        takes_files: bool,
    ) -> object_store::Result<(Vec<ObjectMeta>, Vec<String>)> {
        if glob.is_none() && self.skip.is_none() {
            let is_shown = |key: &str| {
                self.seen.borrow_mut().add(self.bucket, key);
                steps_of(key).skip(folder.depth()).all(|(_, is_hidden)| !is_hidden)
            };
            return Ok((
                folder.files_among(folder.store.list(Some(&folder.path)), MAX_FILES + 1, is_shown).await?,
                Vec::new(),
            ));
        }
        let listing = folder.store.list_with_delimiter(Some(&folder.path)).await?;
        let inner: BTreeSet<_> = listing.common_prefixes.iter().map(ToString::to_string).collect();
        inner.iter().for_each(|path| self.seen.borrow_mut().add(self.bucket, &format!("{path}/")));
        let is_file = |key: &str| {
            self.seen.borrow_mut().add(self.bucket, key);
            takes_files && is_wanted(glob, split_name(key).1, false)
        };
        let unmarked = listing.objects.into_iter().filter(|it| it.size > 0 || !inner.contains(it.location.as_ref()));
        let files = folder.files_among(futures::stream::iter(unmarked).map(Ok), MAX_FILES + 1, is_file).await?;
        Ok((files, inner.into_iter().collect()))
    }

    /// Lists the start of each folder that may be a table format's log. Those that may not be listed are passed over.
    fn look_into_logs(&self, logs: impl Iterator<Item = String>) -> Result<()> {
        let logs = logs.map(|log| Key::new(self.bucket, &log)).collect::<Result<Vec<_>>>()?;
        let list = async |log: &Key| {
            let mut objects = log.store.list(Some(&log.path)).take(MAX_LOG_ENTRIES);
            while let Some(object) = objects.next().await {
                match object {
                    Err(error) if super::is_unlistable(&error) => break,
                    // The client cannot spell some key there, and no table format writes such a key.
                    Err(object_store::Error::InvalidPath { .. }) => break,
                    object => self.seen.borrow_mut().add(self.bucket, object?.location.as_ref()),
                }
            }
            Ok(())
        };
        let listed = futures::stream::iter(&logs).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, list);
        Key::new(self.bucket, "")?.wait(listed)
    }
}

/// Beneath what a pattern matches there is no glob, and every name that is not hidden is wanted.
fn is_wanted(glob: Option<&glob::Pattern>, name: &str, is_folder: bool) -> bool {
    let is_hidden = is_hidden(name, || is_folder);
    glob.map_or(!is_hidden, |glob| is_match(glob, name, is_hidden))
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
        // A key that lies deeper shows only that the folder is there, which is proof enough for some formats.
        let above = url.rmatch_indices('/').map(|(end, _)| &url[..end]).take(key.matches('/').count());
        for (folder, entry) in above.zip(std::iter::once(name).chain(std::iter::repeat(""))) {
            let is_log =
                |format: &TableFormat| format.log_folder == split_name(folder).1 && (format.is_log_entry)(entry);
            if TABLE_FORMATS.iter().any(is_log) {
                self.logs.insert(folder.to_owned());
            }
        }
    }

    fn has_log(&self, folder: &str, format: &TableFormat) -> bool {
        self.logs.contains(&join(folder, format.log_folder))
    }
}
