//! What the header of text or CSV, or else the widths of its rows, say about its columns.

use model::Result;
use plan::{CopyFormat, CopyOptions};

use crate::encoding::to_utf8;
use crate::folder_values::spelling_in_path;
use crate::names::is_same_name;
use crate::{bad_format, fields};

/// Whether a file that begins with these bytes lacks the columns that the folders above it name.
pub fn lacks_folders_columns(start: &[u8], path: &str, options: &CopyOptions) -> bool {
    let (in_path, stored): (Vec<_>, Vec<_>) =
        options.column_names.iter().partition(|name| spelling_in_path(path, name).is_some());
    if in_path.is_empty() || options.format == CopyFormat::Binary {
        return false;
    }
    if options.format == CopyFormat::Json {
        return true;
    }
    // A short first row says nothing if rows may be short.
    if options.fills_missing_fields && !options.header {
        return false;
    }
    let is_in_path = |name: &String| in_path.iter().any(|column| is_same_name(name, column));
    names_in(start, options)
        .is_ok_and(|first| first.len() == stored.len() && !(options.header && first.iter().any(is_in_path)))
}

/// Fails if a header lacks a column that a folder names, but has a spare field, which would take that one's place. A field
/// is known to be spare if the header names every other column, or ends in a delimiter.
pub fn check_no_field_displaces_folder(start: &[u8], path: &str, options: &CopyOptions) -> Result<()> {
    let (in_path, stored): (Vec<_>, Vec<_>) =
        options.column_names.iter().partition(|name| spelling_in_path(path, name).is_some());
    if !options.header || in_path.is_empty() || stored.is_empty() {
        return Ok(());
    }
    let Ok(names) = names_in(start, options) else { return Ok(()) };
    let is_named = |column: &&String| names.iter().any(|name| is_same_name(name, column));
    let Some(column) = in_path.iter().find(|column| !is_named(column)) else { return Ok(()) };
    let is_spare = stored.iter().all(is_named) || names.last().is_some_and(|name| name.is_empty());
    if names.len() <= stored.len() || !is_spare {
        return Ok(());
    }
    Err(bad_format(format!("the header has an extra field in the place of column \"{column}\", which a folder names"))
        .hint("Remove that field, or give it the column's name. A delimiter at the end of each line makes one."))
}

/// Tells whether a file without a header lacks its folders' columns, where any one row may be bad. Each row has a vote.
pub struct WidthVote {
    /// The fields of a row that lacks those columns, and of one that has them.
    widths: [usize; 2],
    rows: [u64; 2],
}

impl WidthVote {
    /// `None` if there is no choice, or the first line may make it.
    pub fn new(path: &str, options: &CopyOptions) -> Option<Self> {
        let all = options.column_names.len();
        let stored = options.column_names.iter().filter(|name| spelling_in_path(path, name).is_none()).count();
        let is_delimited = matches!(options.format, CopyFormat::Text | CopyFormat::Csv);
        let rows_decide = options.may_reject_rows() && !options.header && !options.fills_missing_fields;
        (stored < all && is_delimited && rows_decide).then_some(Self { widths: [stored, all], rows: [0; 2] })
    }

    pub fn count<'a>(&mut self, rows: impl Iterator<Item = &'a [u8]>, options: &CopyOptions) {
        let mut scratch = Vec::new();
        for width in rows.filter_map(|row| fields::width(row, options, &mut scratch)) {
            if let Some(choice) = self.widths.iter().position(|&it| it == width) {
                self.rows[choice] += 1;
            }
        }
    }

    pub fn lacks_folders_columns(&self) -> bool {
        self.rows[0] > self.rows[1]
    }

    /// Fails unless most rows of the whole file agree with how it was read.
    pub fn confirm(&self, was_taken_to_lack: bool) -> Result<()> {
        let [lacking, having] = self.rows;
        if lacking + having == 0 || lacking != having && self.lacks_folders_columns() == was_taken_to_lack {
            return Ok(());
        }
        let [short, full] = self.widths;
        Err(bad_format("cannot tell whether the file has the columns that its folders name")
            .detail(format!("It has {lacking} rows of {short} fields, and {having} of {full}."))
            .hint("Give it a header, or correct the rows that have the wrong number of fields."))
    }
}

/// HEADER MATCH. The columns that the folders of `path` name are not expected.
pub fn check_names(header: &[u8], path: Option<&str>, options: &CopyOptions) -> Result<()> {
    let is_stored = |name: &&String| path.is_none_or(|path| spelling_in_path(path, name).is_none());
    let expected: Vec<_> = options.column_names.iter().filter(is_stored).collect();
    let names = names_in(header, options)?;
    if names.len() != expected.len() {
        let counts = format!("got {}, expected {}", names.len(), expected.len());
        let error = bad_format(format!("wrong number of fields in header line: {counts}"));
        return Err(match &names[..] {
            [line] => error
                .detail(format!("The line begins \"{line:.60}\"."))
                .hint("The header must be the first line. If it has another separator, name that with DELIMITER."),
            _ => error,
        });
    }
    match (1..).zip(names.iter().zip(expected)).find(|(_, (name, expected))| name != expected) {
        Some((field, (name, expected))) => Err(bad_format(format!(
            "column name mismatch in header line field {field}: got \"{name}\", expected \"{expected}\""
        ))),
        None => Ok(()),
    }
}

fn names_in(start: &[u8], options: &CopyOptions) -> Result<Vec<String>> {
    let decode = |name: &Vec<u8>| String::from_utf8_lossy(&to_utf8(name, options.encoding)).replace('\0', "\u{fffd}");
    Ok(fields::first_row(start, options)?.iter().map(decode).collect())
}
