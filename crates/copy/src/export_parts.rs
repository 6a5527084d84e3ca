//! The names of an export's files, and its manifest, by which a reader knows whether it has found them all.
//!
//! Files are published one by one, and no listing is atomic. So each name says how many files its export has in that
//! folder: `part-TOKEN-00001-of-00003.csv`. With PARTITION_BY it also says how many levels up the export's own folder is,
//! as in `...-00003.p2.csv`. There `_manifest-TOKEN` lists all the files. It is written after the last of them, and is the
//! first to go if the export is undone. A reader asks for it by name once its listing has ended.
//!
//! Release 0.5 wrote no manifest. Its folders are not read while one above them has the drafts and lacks `_SUCCESS`.
//!
//! Invariant: a listing gives all the files of an export that match its pattern, or none, or an error.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use itertools::Itertools;
use model::{Result, SqlError, SqlState};
use plan::Export;

use crate::listed::{Listed, Skip, is_match, join, split_name, steps_of};

const DRAFTS_PREFIX: &str = "_writing-";
const MANIFEST_PREFIX: &str = "_manifest-";
/// What Hadoop's tools wait for.
pub(crate) const SUCCESS: &str = "_SUCCESS";
pub(crate) const MAX_MANIFEST_BYTES: u64 = 8 << 20;
const MANIFESTS_AT_ONCE: usize = 4;
const LACKS_FILE: &str = "lacks its file";

pub(crate) fn drafts_name(token: &str) -> String {
    format!("{DRAFTS_PREFIX}{token}")
}

pub(crate) fn manifest_name(token: &str) -> String {
    format!("{MANIFEST_PREFIX}{token}")
}

/// Whether a file of this name says that some export is complete.
pub(crate) fn is_marker(name: &str) -> bool {
    name == SUCCESS || token_of_manifest(name).is_some()
}

fn token_of_manifest(name: &str) -> Option<&str> {
    name.strip_prefix(MANIFEST_PREFIX).filter(|token| is_token(token))
}

fn is_token(text: &str) -> bool {
    text.split_once('-').is_some_and(|(seconds, random)| {
        seconds.parse::<u64>().is_ok() && random.len() == 8 && u32::from_str_radix(random, 16).is_ok()
    })
}

pub(crate) fn part_name(export: &Export, position: usize, count: usize) -> String {
    let levels =
        if export.partition_by.is_empty() { String::new() } else { format!(".p{}", export.partition_by.len()) };
    format!("part-{}-{position:05}-of-{count:05}{levels}{}", export.token, export.extension())
}

/// What the name of an exported file says.
struct Part<'a> {
    token: &'a str,
    position: usize,
    /// Release 0.2 did not give it.
    count: Option<usize>,
    /// How far above its folder the manifest lies, if its export has one.
    levels: Option<usize>,
}

impl<'a> Part<'a> {
    fn parse(name: &'a str) -> Option<Self> {
        let mut pieces = name.strip_prefix("part-")?.split('.');
        let stem = pieces.next()?;
        let levels = pieces.next().and_then(|piece| piece.strip_prefix('p')?.parse::<u16>().ok()).map(usize::from);
        let (seconds, random, position, count) = match stem.split('-').collect::<Vec<_>>()[..] {
            [seconds, random, position] => (seconds, random, position, None),
            [seconds, random, position, "of", count] => (seconds, random, position, Some(count.parse().ok()?)),
            _ => return None,
        };
        let token = &stem[..seconds.len() + 1 + random.len()];
        is_token(token).then_some(Part { token, position: position.parse().ok()?, count, levels })
    }
}

/// Where a listing has met the files of an export that has a manifest.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    manifest: String,
    /// The export's folder as the listing names it, or else the part of it that a link leads to.
    reached: String,
    /// The path of that part within the export's folder, with its last slash.
    within: String,
}

impl Place {
    fn of(file: &Listed, links: &HashSet<String>) -> Option<Self> {
        let reached = file.version.name.as_str();
        let Part { token, levels, .. } = Part::parse(split_name(reached).1)?;
        let levels = levels?;
        let real = file.real_name.as_deref().unwrap_or(reached);
        let above = |path, steps| (0..steps).fold(path, |path, _| split_name(path).0);
        let root = above(real, levels + 1);
        // A link may stand for any folder on the way, and only the steps after it are alike in the two names.
        let alike = (0..=levels).find(|steps| links.contains(above(reached, *steps))).unwrap_or(levels + 1).max(1);
        let within = above(real, alike)[root.len()..].trim_start_matches('/');
        Some(Place {
            manifest: join(root, &manifest_name(token)),
            reached: above(reached, alike).to_owned(),
            within: if within.is_empty() { String::new() } else { format!("{within}/") },
        })
    }
}

/// Asks for files by their paths, whether or not a listing has met them.
pub(crate) trait ExportStore {
    /// Each is `None` if there is no such file.
    fn read_manifests(&self, paths: &[&str]) -> Result<Vec<Option<Vec<u8>>>>;
    fn has_any(&self, paths: &[String]) -> Result<bool>;
}

/// Lists again if a manifest names a file that the listing lacks, since the listing may have begun before the export ended.
pub(crate) fn despite_late_files(list: impl Fn() -> Result<Vec<Listed>>) -> Result<Vec<Listed>> {
    match list() {
        Err(error)
            if error.state == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE && error.message.contains(LACKS_FILE) =>
        {
            list()
        }
        listed => listed,
    }
}

/// What a listing has come across of each export, by its folder and its token.
#[derive(Default)]
pub(crate) struct SeenExports {
    exports: BTreeMap<(String, String), SeenExport>,
    /// The folders that have [`SUCCESS`].
    succeeded: BTreeSet<String>,
    manifests: BTreeSet<String>,
    links: HashSet<String>,
    /// The folders that the query's conditions have ruled out.
    skipped: HashSet<String>,
}

#[derive(Default)]
struct SeenExport {
    positions: BTreeSet<usize>,
    count: Option<usize>,
    has_drafts: bool,
}

impl SeenExports {
    /// Must be given every name in a folder that is listed, whether or not the pattern matches it.
    pub fn add(&mut self, folder: &str, name: &str) {
        let key = |token: &str| (folder.to_owned(), token.to_owned());
        if let Some(token) = name.strip_prefix(DRAFTS_PREFIX) {
            self.exports.entry(key(token)).or_default().has_drafts = true;
        } else if let Some(part) = Part::parse(name) {
            let export = self.exports.entry(key(part.token)).or_default();
            export.positions.insert(part.position);
            export.count = part.count;
        } else if name == SUCCESS {
            self.succeeded.insert(folder.to_owned());
        } else if token_of_manifest(name).is_some() {
            self.manifests.insert(join(folder, name));
        }
    }

    /// Must be told of the last link in the path of each file that has one.
    pub fn add_link(&mut self, path: &str) {
        self.links.insert(path.to_owned());
    }

    /// Removes the folders that need not be entered, and remembers them. `prefix` makes their names those of the listing.
    pub fn skip(&mut self, skip: Skip, folders: &mut Vec<String>, prefix: &str) {
        let all = folders.clone();
        skip(folders);
        let kept: HashSet<_> = folders.iter().collect();
        self.skipped.extend(all.iter().filter(|it| !kept.contains(it)).map(|it| format!("{prefix}{it}")));
    }

    /// Leaves out the files of exports that are still being published, or whose coordinator died at that. Fails if that
    /// leaves nothing, or if an export lacks files for any other reason.
    ///
    /// `pattern` has a glob for each step of the files' names, as far as the listing's own pattern goes.
    pub fn only_complete(
        &self,
        files: Vec<Listed>,
        pattern: &[glob::Pattern],
        store: &impl ExportStore,
    ) -> Result<Vec<Listed>> {
        let unpublished = self.check_manifests(&files, pattern, store)?;
        let mut kept = Vec::new();
        let mut unfinished = None;
        for file in files {
            let is_published = Place::of(&file, &self.links).is_none_or(|place| !unpublished.contains(&place));
            if is_published && self.is_readable(&file.version.name)? {
                kept.push(file);
            } else {
                unfinished = Some(file.version.name);
            }
        }
        match unfinished.filter(|_| kept.is_empty()) {
            Some(path) => Err(incomplete(&path).detail("It is still being published, or its coordinator has failed.")),
            None => Ok(kept),
        }
    }

    /// Returns the places of the exports that have their drafts, and no manifest yet.
    fn check_manifests(
        &self,
        files: &[Listed],
        pattern: &[glob::Pattern],
        store: &impl ExportStore,
    ) -> Result<BTreeSet<Place>> {
        // Each place has one of its files that was listed.
        let mut places = BTreeMap::new();
        for file in files {
            places.extend(Place::of(file, &self.links).map(|place| (place, Some(file.version.name.as_str()))));
        }
        // The conditions may have ruled out every folder but one that has lost its file.
        for manifest in self.manifests.iter().filter(|_| !self.skipped.is_empty()) {
            let reached = split_name(manifest).0.to_owned();
            places.entry(Place { manifest: manifest.clone(), reached, within: String::new() }).or_insert(None);
        }
        let listed: HashSet<_> = files.iter().map(|file| file.version.name.as_str()).collect();
        let mut unpublished = BTreeSet::new();
        for places in &places.into_iter().chunks(MANIFESTS_AT_ONCE) {
            let places = places.collect_vec();
            let texts = store.read_manifests(&places.iter().map(|(place, _)| place.manifest.as_str()).collect_vec())?;
            for ((place, file), text) in places.into_iter().zip(texts) {
                match (text, file) {
                    (Some(text), _) => self.check_files(&place, &text, file.is_some(), &listed, pattern, store)?,
                    (None, None) => {}
                    (None, Some(_)) if self.has_drafts_beside(&place) => _ = unpublished.insert(place),
                    (None, Some(file)) => return Err(without_manifest(file, &place.manifest)),
                }
            }
        }
        Ok(unpublished)
    }

    fn has_drafts_beside(&self, place: &Place) -> bool {
        let token = token_of_manifest(split_name(&place.manifest).1).unwrap_or_default();
        self.exports.get(&(place.reached.clone(), token.to_owned())).is_some_and(|export| export.has_drafts)
    }

    /// Fails if the manifest names a file that the listing should have had. An export that is wholly gone lacks none.
    fn check_files(
        &self,
        place: &Place,
        manifest: &[u8],
        has_listed_file: bool,
        listed: &HashSet<&str>,
        pattern: &[glob::Pattern],
        store: &impl ExportStore,
    ) -> Result<()> {
        let text = String::from_utf8_lossy(manifest);
        let lines = text.lines().filter(|line| !line.is_empty());
        let paths = lines.filter_map(|line| Some(join(&place.reached, line.strip_prefix(&place.within)?)));
        let is_skipped = |path: &String| path.match_indices('/').any(|(end, _)| self.skipped.contains(&path[..end]));
        let unlisted = paths.filter(|path| !listed.contains(path.as_str()) && matches(pattern, path));
        let (skipped, missing): (Vec<_>, Vec<_>) = unlisted.partition(is_skipped);
        let Some(path) = missing.first() else { return Ok(()) };
        if !has_listed_file && !store.has_any(&skipped)? {
            return Ok(());
        }
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("an export {LACKS_FILE} \"{path}\""))
            .hint(format!("To read the rest all the same, take that line out of \"{}\", or empty it.", place.manifest)))
    }

    fn is_readable(&self, path: &str) -> Result<bool> {
        let (folder, name) = split_name(path);
        let Some(Part { token, .. }) = Part::parse(name) else { return Ok(true) };
        let mut above = folder;
        while split_name(above).1.contains('=') {
            above = split_name(above).0;
            let has_drafts = self.exports.get(&(above.to_owned(), token.to_owned())).is_some_and(|it| it.has_drafts);
            if has_drafts && !self.succeeded.contains(above) {
                return Ok(false);
            }
        }
        // A file that is named in full is not found by listing its folder.
        let Some(export) = self.exports.get(&(folder.to_owned(), token.to_owned())) else { return Ok(true) };
        let found = export.positions.len();
        match export.count {
            Some(count) if found >= count => Ok(true),
            Some(_) if export.has_drafts => Ok(false),
            Some(count) => Err(incomplete(path)
                .detail(format!("Only {found} of its {count} files are there."))
                .hint("Delete them, or rename them to read them all the same.")),
            None if export.has_drafts => Err(incomplete(path)
                .detail(format!("Its folder \"{}\" remains.", drafts_name(token)))
                .hint("If the export succeeded, delete that folder. If it failed, delete its files too.")),
            None => Ok(true),
        }
    }
}

/// Whether a pattern matches a file, or a folder above it.
fn matches(pattern: &[glob::Pattern], path: &str) -> bool {
    let mut steps = steps_of(path);
    pattern.iter().all(|glob| steps.next().is_some_and(|(step, is_hidden)| is_match(glob, step, is_hidden)))
}

fn without_manifest(file: &str, manifest: &str) -> SqlError {
    incomplete(file)
        .detail(format!(
            "There is no \"{manifest}\". The export is still being published, has failed, or was moved in part."
        ))
        .hint("If it failed, delete its files. To read them all the same, make an empty file of that name.")
}

fn incomplete(path: &str) -> SqlError {
    SqlError::new(
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        format!("file \"{path}\" is part of an incomplete export"),
    )
}
