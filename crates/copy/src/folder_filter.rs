//! Passes over the folders, such as `day=2025-03-01`, whose rows a query's conditions would all drop.
//!
//! A file's own column comes before a folder's name, and may have other values. So one of the files is looked at, and
//! if it has such a column, no folder is passed over.

use std::cell::RefCell;
use std::collections::BTreeSet;

use expr::{Column, Context, Expr};
use memory::Account;
use model::{Result, Type, Value};
use plan::{CopyOptions, LoadFile};

use crate::exact::read_exactly;
use crate::folder::LoadFolder;
use crate::folder_values::{folders_of, spelling_in_path};
use crate::listed::{Listed, Skip};
use crate::parquet::Footer;
use crate::source::OpenFile;
use crate::splitter::FileSplitter;

#[derive(Clone, Debug)]
pub struct FolderFilter {
    /// One for each place in the query that reads the files.
    pub readers: Vec<FilteredReader>,
    /// `None` for Parquet.
    pub options: Option<CopyOptions>,
    pub context: Context,
}

#[derive(Clone, Debug)]
pub struct FilteredReader {
    pub columns: Vec<(Column, String)>,
    /// Every row that it keeps passes all of these.
    pub conditions: Vec<Expr>,
}

/// Calls `list`, which is told which folders to pass over. `folder` is for looking at one of the files.
pub fn list_filtered(
    filter: Option<&FolderFilter>,
    folder: &LoadFolder,
    memory: &Account,
    list: impl Fn(Option<Skip>) -> Result<Vec<Listed>>,
) -> Result<Vec<Listed>> {
    let Some(filter) = filter else { return list(None) };
    let relied_on = RefCell::new(BTreeSet::new());
    let is_needless = |path: &str| filter.drops_all_beneath(path, &mut relied_on.borrow_mut());
    let mut files = list(Some(&|folders| folders.retain(|path| !is_needless(path))))?;
    if relied_on.borrow().is_empty() {
        return Ok(files);
    }
    if files.is_empty() {
        // Some file must show that the columns are the folders' alone.
        files = list(Some(&|folders| {
            let spared = folders.iter().max().cloned();
            folders.retain(|path| Some(path) == spared.as_ref() || !is_needless(path));
        }))?;
    }
    let sample = files.iter().max_by_key(|file| (file.version.bytes > 0, &file.version.name));
    match sample.map(|file| filter.takes_from_path(file, &relied_on.borrow(), folder, memory)).transpose()? {
        Some(true) => Ok(files),
        _ => list(None),
    }
}

impl FolderFilter {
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

    fn takes_from_path(
        &self,
        file: &Listed,
        columns: &BTreeSet<String>,
        folder: &LoadFolder,
        memory: &Account,
    ) -> Result<bool> {
        let name = &file.version.name;
        // The innermost folder for a column gives its value, and an outer one may have been judged.
        if columns.iter().any(|column| folders_of(name, column).count() != 1) {
            return Ok(false);
        }
        let file = LoadFile { version: file.version.clone(), host: None, readers: Vec::new(), real_name: None };
        let Some(options) = &self.options else {
            let footer = Footer::read(OpenFile::open(folder, &file)?, memory);
            let footer = footer.map_err(|error| error.hint(format!("The file is \"{name}\".")))?;
            return Ok(columns.iter().all(|column| footer.find_column(column) == Ok(None)));
        };
        FileSplitter::open(folder, &file, options, memory)?.lacks(columns)
    }
}

impl FilteredReader {
    /// If no row of a file at `path` passes the condition, returns the names of the condition's columns.
    fn refute(&self, condition: &Expr, path: &str, context: &Context) -> Option<Vec<String>> {
        let used = condition.columns();
        let mut condition = condition.clone();
        let mut names = Vec::new();
        for (column, name) in self.columns.iter().filter(|(column, _)| used.contains(&column.id)) {
            let value = match spelling_in_path(path, name)? {
                None => Value::Null,
                // What these mean depends on the program that wrote each file.
                Some(text) if text == b"NULL" || column.ty == Type::Bytea => return None,
                Some(text) => {
                    Value::from_array(&read_exactly(str::from_utf8(&text).ok()?, column.ty, context).ok()?, 0)
                }
            };
            let literal = Expr::Literal(value, column.ty);
            condition.replace(&mut |part| (part.as_column() == Some(*column)).then(|| literal.clone()));
            names.push(name.clone());
        }
        let verdict = condition.columns().is_empty().then(|| expr::evaluate_constant(&condition, context))?.ok()?;
        (!names.is_empty() && verdict != Value::Bool(true)).then_some(names)
    }
}
