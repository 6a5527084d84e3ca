//! What the header of text or CSV, or else the widths of its rows, say about its columns.

use model::Result;
use plan::{CopyFormat, CopyOptions};

use crate::encoding::to_utf8;
use crate::folder_values::spelling_in_path;
use crate::names::{is_same_name, names_column};
use crate::{bad_format, fields};

/// Whether a file that begins with these bytes lacks the columns that the folders above it name.
pub fn lacks_folders_columns(start: &[u8], path: &str, options: &CopyOptions) -> bool {
    let (in_path, stored): (Vec<_>, Vec<_>) =
        options.column_names.iter().partition(|name| spelling_in_path(path, name, &options.column_names).is_some());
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
    let is_in_path = |name: &String| in_path.iter().any(|column| names_column(name, column, &options.column_names));
    names_in(start, options)
        .is_ok_and(|first| first.len() == stored.len() && !(options.header && first.iter().any(is_in_path)))
}

/// A field that stands in the place of a column which a folder names, though the header calls it something else.
///
/// It may be that column, or a spare field of a file that lacks the column. The two readings agree for as long as it
/// repeats the folder's value.
pub struct DoubtfulField {
    position: usize,
    name: String,
    column: String,
    /// `None` is NULL.
    in_folder: Option<Vec<u8>>,
}

impl DoubtfulField {
    /// Fails if a spare field would shift the others, or is only a delimiter at the header's end.
    pub fn all_in_header(start: &[u8], path: &str, options: &CopyOptions) -> Result<Vec<Self>> {
        let columns = &options.column_names;
        let (in_path, stored): (Vec<_>, Vec<_>) =
            columns.iter().partition(|name| spelling_in_path(path, name, &options.column_names).is_some());
        if !options.header || in_path.is_empty() || stored.is_empty() {
            return Ok(Vec::new());
        }
        let Ok(names) = names_in(start, options) else { return Ok(Vec::new()) };
        let is_named = |column: &&String| names.iter().any(|name| names_column(name, column, columns));
        let Some(unnamed) = in_path.iter().find(|column| !is_named(column)) else { return Ok(Vec::new()) };
        let may_be_spare = stored.iter().all(is_named) || names.last().is_some_and(|name| name.is_empty());
        if names.len() <= stored.len() || !may_be_spare {
            return Ok(Vec::new());
        }
        let doubtful = |(position, (name, column)): (usize, (&String, &String))| {
            let in_folder = spelling_in_path(path, column, columns).filter(|_| !name.is_empty())?;
            Some(Self { position, name: name.clone(), column: column.clone(), in_folder })
        };
        let misnamed = names.iter().zip(columns).enumerate().filter(|(_, (name, column))| !is_same_name(name, column));
        misnamed.map(doubtful).collect::<Option<_>>().filter(|_| names.len() == columns.len()).ok_or_else(|| {
            bad_format(format!(
                "the header has an extra field in the place of column \"{unnamed}\", which a folder names"
            ))
            .hint("Remove that field, or give it the column's name. A delimiter at the end of each line makes one.")
        })
    }

    /// Fails unless the row has the folder's value. A malformed row is left to the parser.
    pub fn check(&self, row: &[u8], options: &CopyOptions) -> Result<()> {
        let Ok(values) = fields::first_row(row, options) else { return Ok(()) };
        if values.len() != options.column_names.len() && !options.fills_missing_fields {
            return Ok(());
        }
        if repeats(values.get(self.position).map_or(&[], Vec::as_slice), self.in_folder.as_deref(), options) {
            return Ok(());
        }
        let Self { name, column, .. } = self;
        Err(bad_format(format!("cannot tell whether field \"{name}\" is column \"{column}\", which a folder names"))
            .detail("The field stands in that column's place, but a row's value there is not the folder's.")
            .hint("Remove that field, or give it the column's name in the header."))
    }
}

/// Whether a field has the value that a folder spells so. `None` is NULL.
fn repeats(field: &[u8], in_folder: Option<&[u8]>, options: &CopyOptions) -> bool {
    let value = to_utf8(field, options.encoding);
    match in_folder {
        Some(spelling) => without_padding(spelling) == without_padding(&value),
        None => fields::first_row(options.null.as_bytes(), options).is_ok_and(|null| null[0] == *value),
    }
}

/// Folders are often named as `month=03` is, so that they sort.
fn without_padding(value: &[u8]) -> &[u8] {
    let mut rest = value.trim_ascii();
    while let [b'0', b'0'..=b'9', ..] = rest {
        rest = &rest[1..];
    }
    rest
}

/// Tells whether a file without a header lacks its folders' columns, where any one row may be bad. Each row has a vote.
///
/// If rows may be short, no row can show that it lacks them. The file is then read as having them, and a row must prove that.
pub struct WidthVote {
    /// The fields of a row that lacks those columns, and of one that has them.
    widths: [usize; 2],
    rows: [u64; 2],
    /// If rows may be short, how many fields come before the first of those columns, and so mean the same either way.
    certain_fields: Option<usize>,
}

impl WidthVote {
    /// `None` if there is no choice, or the first line may make it.
    pub fn new(path: &str, options: &CopyOptions) -> Option<Self> {
        let names = &options.column_names;
        let is_in_path = |name: &String| spelling_in_path(path, name, names).is_some();
        let first = names.iter().position(is_in_path)?;
        let stored = names.iter().filter(|name| !is_in_path(name)).count();
        let is_delimited = matches!(options.format, CopyFormat::Text | CopyFormat::Csv);
        let certain_fields = options.fills_missing_fields.then_some(first);
        // Columns that come last are filled in, whether or not the file is said to lack them.
        let rows_decide = certain_fields.map_or(options.may_reject_rows(), |certain| certain < stored);
        let vote = Self { widths: [stored, names.len()], rows: [0; 2], certain_fields };
        (is_delimited && rows_decide && !options.header).then_some(vote)
    }

    pub fn count<'a>(&mut self, rows: impl Iterator<Item = &'a [u8]>, options: &CopyOptions) {
        let mut scratch = Vec::new();
        let [short, full] = self.widths;
        let choices = match self.certain_fields {
            Some(certain) => [certain + 1..=short, short + 1..=full],
            None => [short..=short, full..=full],
        };
        for width in rows.filter_map(|row| fields::width(row, options, &mut scratch)) {
            if let Some(choice) = choices.iter().position(|widths| widths.contains(&width)) {
                self.rows[choice] += 1;
            }
        }
    }

    pub fn lacks_folders_columns(&self) -> bool {
        self.certain_fields.is_none() && self.rows[0] > self.rows[1]
    }

    /// Fails unless the rows of the whole file bear out how it was read.
    pub fn confirm(&self, was_taken_to_lack: bool) -> Result<()> {
        let ([lacking, having], [short, full]) = (self.rows, self.widths);
        let is_borne_out = match self.certain_fields {
            Some(_) => having > 0,
            None => lacking != having && self.lacks_folders_columns() == was_taken_to_lack,
        };
        if lacking + having == 0 || is_borne_out {
            return Ok(());
        }
        let error = bad_format("cannot tell whether the file has the columns that its folders name");
        Err(match self.certain_fields {
            Some(_) => error
                .detail(format!("No row has over {short} fields of {full}, so each may lack those or the last ones."))
                .hint("Give it a header. Or leave out FILL MISSING FIELDS, and list the columns that it has."),
            None => error
                .detail(format!("It has {lacking} rows of {short} fields, and {having} of {full}."))
                .hint("Give it a header, or correct the rows that have the wrong number of fields."),
        })
    }
}

/// HEADER MATCH. The columns that the folders of `path` name are not expected.
pub fn check_names(header: &[u8], path: Option<&str>, options: &CopyOptions) -> Result<()> {
    let is_stored =
        |name: &&String| path.is_none_or(|path| spelling_in_path(path, name, &options.column_names).is_none());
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
