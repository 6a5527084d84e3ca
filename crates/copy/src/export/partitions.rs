//! PARTITION_BY: the folder of each row, such as `day=2025-03-01/city=Oslo`, as [`crate::folder_values`] reads it.

use expr::{Context, Format, ValueWriter};
use model::{Batch, Result, SqlError, SqlState, Type};

use crate::folder_values::NULL_IN_A_FOLDERS_NAME;

/// Those that Hive escapes, and the braces of a glob.
const ESCAPED: &[u8] = b"\"#%'*/:=?\\^[]{}";
/// The limit of most file systems.
const MAX_NAME_BYTES: usize = 255;

fn escape(text: &[u8], escapes_first: bool, out: &mut Vec<u8>) {
    for (position, &byte) in text.iter().enumerate() {
        match byte.is_ascii_control() || ESCAPED.contains(&byte) || position == 0 && escapes_first {
            true => out.extend(format!("%{byte:02X}").bytes()),
            false => out.push(byte),
        }
    }
}

/// The runs of rows that share a folder: its path, and how many they are. `keys` has the columns that are named.
pub(super) fn runs(keys: &Batch, columns: &[(String, Type)]) -> Result<Vec<(String, usize)>> {
    let keys = keys.flatten()?;
    // A folder's name must not depend on the session that writes it.
    let context = Context::default();
    let writer = |(array, (_, ty)): (_, &(String, Type))| ValueWriter::new(array, *ty, Format::Text, &context);
    let mut writers = keys.columns().iter().zip(columns).map(writer).collect::<Result<Vec<_>>>()?;
    let mut runs = Vec::new();
    for rows in arrow::compute::partition(keys.columns())?.ranges() {
        let mut path = Vec::new();
        for (writer, (name, _)) in writers.iter_mut().zip(columns) {
            path.extend((!path.is_empty()).then_some(b'/'));
            let start = path.len();
            escape(name.as_bytes(), name.starts_with('.'), &mut path);
            path.push(b'=');
            let mut text = Vec::new();
            match writer.write(rows.start, &mut text) {
                true => escape(&text, text == NULL_IN_A_FOLDERS_NAME.as_bytes() || text == b"NULL", &mut path),
                false => path.extend(NULL_IN_A_FOLDERS_NAME.bytes()),
            }
            if path.len() - start > MAX_NAME_BYTES {
                let message = format!("a value of column \"{name}\" is too long for a folder's name");
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
        }
        runs.push((String::from_utf8_lossy(&path).into_owned(), rows.len()));
    }
    Ok(runs)
}
