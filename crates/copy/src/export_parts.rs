//! The names of an export's files, by which a reader knows whether it has found them all.
//!
//! Files are published one by one, and no listing is atomic, so a marker beside them could be missed. Instead each name
//! says how many files its export has: `part-TOKEN-00001-of-00003.csv`. With PARTITION_BY that is the count in its own
//! folder, and no folder is read while one above it has the drafts and lacks `_SUCCESS`.
//!
//! Invariant: a listing gives all the files of an export that match its pattern, or none, or an error.

use std::collections::{BTreeMap, BTreeSet};

use model::{Result, SqlError, SqlState};
use plan::Export;

use crate::listed::{Listed, split_name};

const DRAFTS_PREFIX: &str = "_writing-";
/// What Hadoop's tools wait for.
pub(crate) const SUCCESS: &str = "_SUCCESS";

pub(crate) fn drafts_name(token: &str) -> String {
    format!("{DRAFTS_PREFIX}{token}")
}

pub(crate) fn part_name(export: &Export, position: usize, count: usize) -> String {
    format!("part-{}-{position:05}-of-{count:05}{}", export.token, export.extension())
}

/// What the name of an exported file says.
struct Part<'a> {
    token: &'a str,
    position: usize,
    /// Release 0.2 did not give it.
    count: Option<usize>,
}

impl<'a> Part<'a> {
    fn parse(name: &'a str) -> Option<Self> {
        let stem = name.strip_prefix("part-")?.split('.').next()?;
        let (seconds, random, position, count) = match stem.split('-').collect::<Vec<_>>()[..] {
            [seconds, random, position] => (seconds, random, position, None),
            [seconds, random, position, "of", count] => (seconds, random, position, Some(count.parse().ok()?)),
            _ => return None,
        };
        let is_token = seconds.parse::<u64>().is_ok() && random.len() == 8 && u32::from_str_radix(random, 16).is_ok();
        let token = &stem[..seconds.len() + 1 + random.len()];
        is_token.then_some(Part { token, position: position.parse().ok()?, count })
    }
}

/// What a listing has come across of each export, by its folder and its token.
#[derive(Default)]
pub(crate) struct SeenExports {
    exports: BTreeMap<(String, String), SeenExport>,
    /// The folders that have [`SUCCESS`].
    succeeded: BTreeSet<String>,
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
        }
    }

    /// Leaves out the files of exports that are still being published, or whose coordinator died at that. Fails if that
    /// leaves nothing, or if an export lacks files for any other reason.
    pub fn only_complete(&self, files: Vec<Listed>) -> Result<Vec<Listed>> {
        let mut kept = Vec::new();
        let mut unfinished = None;
        for file in files {
            if self.is_readable(&file.version.name)? {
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

fn incomplete(path: &str) -> SqlError {
    SqlError::new(
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        format!("file \"{path}\" is part of an incomplete export"),
    )
}
