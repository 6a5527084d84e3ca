//! Passes over the folders, such as `day=2025-03-01`, whose rows a query's conditions would all drop.
//!
//! A file's own column comes before a folder's name, and may have other values. So the first and the last file are
//! looked at, whichever folders are passed over.
//! The folders decide a column only if one of those lacks it, and the readers [check](crate::FolderCheck) the rest.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use expr::{Column, Context, Expr};
use memory::Account;
use model::{Result, SqlState, Value};
use plan::{CopyOptions, LoadFile};

use crate::folder::LoadFolder;
use crate::folder_values::{certain_value, folders_of};
use crate::listed::{Listed, Skip};
use crate::parquet::Footer;
use crate::piece::place;
use crate::source::OpenFile;
use crate::splitter::FileSplitter;

/// After so many folders without rows at one end, it is cheaper to list them all.
const MAX_EMPTY_FOLDERS: usize = 32;

type Lister<'a> = dyn Fn(Option<Skip>) -> Result<Vec<Listed>> + 'a;

#[derive(Clone, Debug)]
pub struct FolderFilter {
    /// One for each place in the query that reads the files.
    pub readers: Vec<FilteredReader>,
    /// `None` for Parquet.
    pub options: Option<CopyOptions>,
    pub context: Context,
    /// Those of all the tables that read the files.
    pub columns: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct FilteredReader {
    pub columns: Vec<(Column, String)>,
    /// Every row that it keeps passes all of these.
    pub conditions: Vec<Expr>,
}

/// Calls `list`, which is told which folders to pass over. `folder` is for looking at the deciding files.
pub fn list_filtered(
    filter: Option<&FolderFilter>,
    folder: &LoadFolder,
    memory: &Account,
    list: impl Fn(Option<Skip>) -> Result<Vec<Listed>>,
) -> Result<Vec<Listed>> {
    let Some(filter) = filter else { return list(None) };
    let relied_on = RefCell::new(BTreeSet::new());
    let skip: Skip = &|folders| folders.retain(|path| !filter.drops_all_beneath(path, &mut relied_on.borrow_mut()));
    let mut files = list(filter.may_skip().then_some(skip))?;
    let relied_on = relied_on.into_inner();
    if !relied_on.is_empty() {
        if let Some(lacking) = filter.ends_that_lack(&relied_on, &files, &list, folder, memory)? {
            let decided: BTreeSet<_> = lacking.iter().flat_map(|file| file.lacked.clone()).collect();
            // A location that has no file at all is an error, and the query's conditions drop this one's rows.
            if files.is_empty() {
                files.extend(lacking.into_iter().take(1));
            }
            files[0].lacked = decided.into_iter().collect();
            return Ok(files);
        }
        files = list(None)?;
    }
    filter.look_at_ends(&mut files, folder, memory).map(|()| files)
}

#[derive(Clone, Copy)]
enum End {
    First,
    Last,
}

impl End {
    /// Orders paths by their distance from this end.
    fn compare(self, one: &str, other: &str) -> Ordering {
        match self {
            End::First => one.cmp(other),
            End::Last => other.cmp(one),
        }
    }

    /// Lists only the outermost folder of each level, from `start` inwards. Returns the files that no other comes
    /// before, outermost first, and the folder at which to go on.
    fn list(self, start: Option<&str>, list: &Lister) -> Result<(Vec<Listed>, Option<String>)> {
        let next = RefCell::new(None);
        let is_ahead = |path: &String| {
            start.is_none_or(|start| {
                start.starts_with(path) || path.starts_with(start) || self.compare(path, start).is_gt()
            })
        };
        let listed = list(Some(&|folders| {
            let mut ahead: Vec<_> = folders.drain(..).map(|folder| folder + "/").filter(is_ahead).collect();
            ahead.sort_by(|one, other| self.compare(one, other));
            folders.extend(ahead.first().map(|path| path.trim_end_matches('/').to_owned()));
            let passed_over = next.take().into_iter().chain(ahead.into_iter().nth(1));
            next.replace(passed_over.min_by(|one: &String, other| self.compare(one, other)));
        }));
        let mut files = match listed {
            // An export may be filling that folder, and its files are not yet the table's.
            Err(error) if error.state == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE => Vec::new(),
            listed => listed?,
        };
        let next = next.into_inner();
        files.retain(|file| next.as_ref().is_none_or(|next| self.compare(&file.version.name, next).is_lt()));
        files.sort_by(|one, other| self.compare(&one.version.name, &other.version.name));
        Ok((files, next))
    }
}

/// Each step of a path that is such as `day=1/`, after its `day`.
fn named_folders(path: &str) -> impl Iterator<Item = (&str, &str)> {
    let folders = path.split_inclusive('/').filter(|step| step.ends_with('/'));
    folders.filter_map(|folder| Some((folder.split_once('=')?.0, folder)))
}

fn is_in_path(file: &Listed, column: &str) -> bool {
    folders_of(&file.version.name, column).next().is_some()
}

impl FolderFilter {
    pub fn may_skip(&self) -> bool {
        self.readers.iter().all(|reader| !reader.conditions.is_empty())
    }

    /// If so, adds the names of the columns that show it to `relied_on`.
    fn drops_all_beneath(&self, folder: &str, relied_on: &mut BTreeSet<String>) -> bool {
        let path = format!("{folder}/");
        let proofs = self.readers.iter().map(|reader| {
            reader.conditions.iter().find_map(|condition| reader.refute(condition, &path, &self.context))
        });
        let Some(proofs) = proofs.collect::<Option<Vec<_>>>() else { return false };
        relied_on.extend(proofs.into_iter().flatten());
        true
    }

    /// Those of the table's first and last files that lack a column which its folders name, if they show that `kept` are
    /// all the files that are needed.
    fn ends_that_lack(
        &self,
        relied_on: &BTreeSet<String>,
        kept: &[Listed],
        list: &Lister,
        folder: &LoadFolder,
        memory: &Account,
    ) -> Result<Option<Vec<Listed>>> {
        let mut lacking: Vec<Listed> = Vec::new();
        let others = self.columns.iter().filter(|column| !relied_on.contains(*column));
        let others = others.filter(|column| kept.iter().any(|file| is_in_path(file, column)));
        for column in relied_on.iter().chain(others) {
            let is_lacked_among = |files: &[Listed]| files.iter().any(|file| file.lacked.contains(column));
            for end in [End::Last, End::First] {
                if !is_lacked_among(&lacking) {
                    let file = self.file_at(end, column, list, folder, memory)?;
                    lacking.extend(file.filter(|file| file.lacked.contains(column)));
                }
            }
            // The innermost folder for a column gives its value, and an outer one may have been judged.
            let is_nested = |file: &Listed| folders_of(&file.version.name, column).count() > 1;
            if relied_on.contains(column) && (!is_lacked_among(&lacking) || kept.iter().chain(&lacking).any(is_nested))
            {
                return Ok(None);
            }
        }
        Ok(Some(lacking))
    }

    /// The table's first or last file with rows, of those beneath a folder that names the column.
    fn file_at(
        &self,
        end: End,
        column: &str,
        list: &Lister,
        folder: &LoadFolder,
        memory: &Account,
    ) -> Result<Option<Listed>> {
        let mut start = None;
        for _ in 0..MAX_EMPTY_FOLDERS {
            let (files, next) = end.list(start.as_deref(), list)?;
            for file in files.into_iter().filter(|file| file.version.bytes > 0 && is_in_path(file, column)) {
                if let Some(lacked) = self.lacked_by(&file, folder, memory)? {
                    return Ok(Some(Listed { lacked, ..file }));
                }
            }
            if next.is_none() {
                break;
            }
            start = next;
        }
        Ok(None)
    }

    /// For each column, fills in [`Listed::lacked`] of the first and last files with rows beneath folders that name it.
    fn look_at_ends(&self, files: &mut [Listed], folder: &LoadFolder, memory: &Account) -> Result<()> {
        let mut files: Vec<_> =
            files.iter_mut().filter(|file| file.version.bytes > 0 && file.version.name.contains('=')).collect();
        files.sort_by(|a, b| a.version.name.cmp(&b.version.name));
        let mut has_rows = BTreeMap::new();
        let by_name: BTreeMap<_, _> = files.iter().flat_map(|file| named_folders(&file.version.name)).collect();
        let is_named = |column: &&String| by_name.values().any(|folder| folders_of(folder, column).next().is_some());
        for column in Vec::from_iter(self.columns.iter().filter(is_named)) {
            let mut beneath: Vec<_> =
                (0..files.len()).filter(|&position| is_in_path(files[position], column)).collect();
            for _end in ["last", "first"] {
                beneath.reverse();
                for &position in &beneath {
                    if let Entry::Vacant(unseen) = has_rows.entry(position) {
                        let lacked = self.lacked_by(files[position], folder, memory)?;
                        unseen.insert(lacked.is_some());
                        files[position].lacked = lacked.unwrap_or_default();
                    }
                    if has_rows[&position] {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// `None` if the file has no rows.
    fn lacked_by(&self, file: &Listed, folder: &LoadFolder, memory: &Account) -> Result<Option<Vec<String>>> {
        let mut columns: Vec<_> = self.columns.iter().filter(|name| is_in_path(file, name)).cloned().collect();
        let file = LoadFile { version: file.version.clone(), host: None, readers: Vec::new(), real_name: None };
        if let Some(options) = &self.options {
            return FileSplitter::open(folder, &file, options, memory)?.lacked_among(columns);
        }
        let footer = Footer::read(OpenFile::open(folder, &file)?, memory);
        let footer = footer.map_err(|error| error.context(place(None, Some(&file.version.name))))?;
        columns.retain(|column| footer.find_column(column) == Ok(None));
        Ok((footer.metadata.metadata().file_metadata().num_rows() > 0).then_some(columns))
    }
}

impl FilteredReader {
    /// If no row of a file at `path` passes the condition, returns the names of the condition's columns.
    fn refute(&self, condition: &Expr, path: &str, context: &Context) -> Option<Vec<String>> {
        let used = condition.columns();
        let mut condition = condition.clone();
        let mut names = Vec::new();
        for (column, name) in self.columns.iter().filter(|(column, _)| used.contains(&column.id)) {
            let literal = Expr::Literal(certain_value(path, name, column.ty, context)?, column.ty);
            condition.replace(&mut |part| (part.as_column() == Some(*column)).then(|| literal.clone()));
            names.push(name.clone());
        }
        let verdict = condition.columns().is_empty().then(|| expr::evaluate_constant(&condition, context))?.ok()?;
        (!names.is_empty() && verdict != Value::Bool(true)).then_some(names)
    }
}
