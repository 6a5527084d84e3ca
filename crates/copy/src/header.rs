//! What the first line of text or CSV says about the columns of the rest.

use model::Result;
use plan::{CopyFormat, CopyOptions};

use crate::encoding::to_utf8;
use crate::folder_values::spelling_in_path;
use crate::{BYTE_ORDER_MARK, bad_format, fields};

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
    let is_in_path = |name: &String| in_path.iter().any(|column| column.eq_ignore_ascii_case(name));
    names_in(start, options)
        .is_ok_and(|first| first.len() == stored.len() && !(options.header && first.iter().any(is_in_path)))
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
    let start = start.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(start);
    let decode = |name: &Vec<u8>| String::from_utf8_lossy(&to_utf8(name, options.encoding)).replace('\0', "\u{fffd}");
    Ok(fields::first_row(start, options)?.iter().map(decode).collect())
}
