//! Passes over the folders, such as `day=2025-03-01`, whose rows a query's conditions would all drop.
//!
//! It opens no file. The readers [refuse](crate::check_against_folders) a row that disagrees with its folder.

use std::cell::Cell;
use std::collections::HashSet;

use expr::{Column, Context, Evaluator, Expr};
use itertools::Itertools;
use model::{Batch, Result, Value};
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
        filter.retain_wanted(folders, |folder| format!("{folder}/"));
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

    /// Leaves out the items whose folders show that the query wants no row from there.
    pub fn retain_wanted<T>(&self, items: &mut Vec<T>, path_of: impl Fn(&T) -> String) {
        let paths = items.iter().map(path_of).collect_vec();
        let mut is_wanted = paths.iter().map(|path| !path.contains('=')).collect_vec();
        for reader in &self.readers {
            let mut open = (0..paths.len()).filter(|at| !is_wanted[*at]).collect_vec();
            for condition in &reader.conditions {
                let dropped = reader.dropped_by(condition, open.iter().map(|at| (*at, paths[*at].as_str())), self);
                open.retain(|at| !dropped.contains(at));
            }
            open.into_iter().for_each(|at| is_wanted[at] = true);
        }
        let mut is_wanted = is_wanted.into_iter();
        items.retain(|_| is_wanted.next() == Some(true));
    }
}

impl FilteredReader {
    /// The numbers of the paths whose folders give all the columns that the condition reads, and do not pass it.
    ///
    /// They are evaluated together, since a condition may be as long as they are many.
    fn dropped_by<'a>(
        &self,
        condition: &Expr,
        paths: impl ExactSizeIterator<Item = (usize, &'a str)>,
        filter: &FolderFilter,
    ) -> HashSet<usize> {
        if paths.len() == 0 {
            return HashSet::new();
        }
        let used = condition.columns();
        let columns = self.columns.iter().filter(|(column, _)| used.contains(&column.id)).collect_vec();
        let values = |(number, path)| {
            let value = |(column, name): &&(Column, String)| {
                certain_value(path, name, &filter.columns, column.ty, &filter.context)
            };
            Some((number, columns.iter().map(value).collect::<Option<Vec<_>>>()?))
        };
        let (numbers, rows): (Vec<_>, Vec<_>) = paths.filter_map(values).unzip();
        let (ids, layouts): (Vec<_>, Vec<_>) =
            columns.iter().map(|(column, _)| (column.id, column.ty.layout())).unzip();
        if rows.is_empty() || used.is_empty() || !used.iter().all(|id| ids.contains(id)) {
            return HashSet::new();
        }
        let Ok(evaluator) = Evaluator::new(condition, &ids, &filter.context) else { return HashSet::new() };
        let fails = |rows: &[Vec<Value>]| -> Result<Vec<bool>> {
            let verdicts = model::batch::flatten(&evaluator.evaluate(&Batch::from_rows(&layouts, rows))?)?;
            Ok((0..rows.len()).map(|row| Value::from_array(&verdicts, row) != Value::Bool(true)).collect())
        };
        // A folder for which the condition gives an error is left to its readers.
        let one_by_one = |_| rows.chunks(1).map(|row| fails(row).is_ok_and(|fails| fails[0])).collect();
        let failing = fails(&rows).unwrap_or_else(one_by_one);
        numbers.into_iter().zip(failing).filter_map(|(number, fails)| fails.then_some(number)).collect()
    }
}
