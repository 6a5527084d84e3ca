//! Passes over the folders, such as `day=2025-03-01`, whose rows a query's conditions would all drop.
//!
//! A file's own column comes before a folder's name, and may have other values. So the first and the last file are
//! looked at. The folders decide a column only if one of those lacks it, and the readers [check](crate::FolderCheck) the rest.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use expr::{Column, Context, Expr};
use memory::Account;
use model::{Result, Value};
use plan::{CopyOptions, LoadFile};

use crate::folder::LoadFolder;
use crate::folder_values::{certain_value, folders_of};
use crate::listed::{Listed, Skip};
use crate::parquet::Footer;
use crate::piece::place;
use crate::source::OpenFile;
use crate::splitter::FileSplitter;

#[derive(Clone, Debug)]
pub struct FolderFilter {
    /// One for each place in the query that reads the files.
    pub readers: Vec<FilteredReader>,
    /// `None` for Parquet.
    pub options: Option<CopyOptions>,
    pub context: Context,
    /// All of the table's.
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
    let is_needless = |path: &str| filter.drops_all_beneath(path, &mut relied_on.borrow_mut());
    let skip: Skip = &|folders| folders.retain(|path| !is_needless(path));
    let mut files = list(filter.may_skip().then_some(skip))?;
    if files.is_empty() && !relied_on.borrow().is_empty() {
        // Some file must show that the columns are the folders' alone.
        files = list(Some(&|folders| {
            let spared = folders.iter().max().cloned();
            folders.retain(|path| Some(path) == spared.as_ref() || !is_needless(path));
        }))?;
    }
    filter.look_at_ends(&mut files, folder, memory)?;
    // The innermost folder for a column gives its value, and an outer one may have been judged.
    let is_decided = |column: &String| {
        files.iter().any(|file| file.lacked.contains(column))
            && files.iter().all(|file| folders_of(&file.version.name, column).count() <= 1)
    };
    if !relied_on.borrow().iter().all(is_decided) {
        files = list(None)?;
        filter.look_at_ends(&mut files, folder, memory)?;
    }
    Ok(files)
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
