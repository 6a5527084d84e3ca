//! Passes over the folders, such as `day=2025-03-01`, whose rows a query's conditions would all drop.
//!
//! It opens no file. The readers [refuse](crate::check_against_folders) a row that disagrees with its folder.

use std::cell::Cell;

use expr::{Column, Context, Expr};
use model::{Result, Value};
use plan::CopyOptions;

use crate::folder_values::certain_value;
use crate::listed::{Listed, Skip};

#[derive(Clone, Debug)]
pub struct FolderFilter {
    /// One for each place in the query that reads the files.
    pub readers: Vec<FilteredReader>,
    /// `None` for Parquet. Only release 0.4 reads this field.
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

/// Calls `list`, which is told which folders to pass over. If it passes over all, one file is given even so, to show that
/// the location has any.
pub fn list_filtered(
    filter: Option<&FolderFilter>,
    list: impl Fn(Option<Skip>) -> Result<Vec<Listed>>,
) -> Result<Vec<Listed>> {
    let Some(filter) = filter else { return list(None) };
    let has_skipped = Cell::new(false);
    let mut files = list(Some(&|folders| {
        let all = folders.len();
        folders.retain(|folder| !filter.drops_all_of(&format!("{folder}/")));
        has_skipped.set(has_skipped.get() || folders.len() < all);
    }))?;
    if files.is_empty() && has_skipped.get() {
        let last_folder: Skip = &|folders| *folders = Vec::from_iter(folders.iter().max().cloned());
        let some = list(Some(last_folder)).ok().filter(|some| !some.is_empty()).map_or_else(|| list(None), Ok)?;
        files.extend(some.into_iter().max_by(|one, other| one.version.name.cmp(&other.version.name)));
    }
    if let Some(first) = files.first_mut() {
        first.lacked.clone_from(&filter.columns);
    }
    Ok(files)
}

impl FolderFilter {
    pub fn may_skip(&self) -> bool {
        self.readers.iter().all(|reader| !reader.conditions.is_empty())
    }

    /// Whether the folders of a path show that the query wants no row from there.
    pub fn drops_all_of(&self, path: &str) -> bool {
        let drops = |reader: &FilteredReader| {
            reader.conditions.iter().any(|it| reader.verdict(it, path, self).is_some_and(|it| it != Value::Bool(true)))
        };
        path.contains('=') && self.readers.iter().all(drops)
    }
}

impl FilteredReader {
    /// The condition's value for every row of a file at `path`, if its folders give all the columns that it reads.
    fn verdict(&self, condition: &Expr, path: &str, filter: &FolderFilter) -> Option<Value> {
        let context = &filter.context;
        let used = condition.columns();
        let mut condition = condition.clone();
        for (column, name) in self.columns.iter().filter(|(column, _)| used.contains(&column.id)) {
            let literal = Expr::Literal(certain_value(path, name, &filter.columns, column.ty, context)?, column.ty);
            condition.replace(&mut |part| (part.as_column() == Some(*column)).then(|| literal.clone()));
        }
        (!used.is_empty() && condition.columns().is_empty()).then(|| expr::evaluate_constant(&condition, context))?.ok()
    }
}
