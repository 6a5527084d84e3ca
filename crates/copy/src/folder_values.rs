//! Columns whose values are in the names of folders, such as `day=2024-01-31`, as Hive and Spark write them.
//!
//! Invariant: every row that is read has the value of the outermost folder that names its column. So a folder can be
//! passed over for its name alone.

use arrow::array::{ArrayRef, Scalar};
use arrow::compute::kernels::cmp::distinct;
use expr::{Context, Format, ValueReader};
use model::{Batch, Result, SqlError, SqlState, Type, Value};
use plan::logical::CopyIn;

use crate::exact::read_exactly;
use crate::listed::split_name;
use crate::names::names_column;

pub(crate) const NULL_IN_A_FOLDERS_NAME: &str = "__HIVE_DEFAULT_PARTITION__";

/// What follows `=` in each folder above a file that names this column, outermost first.
///
/// Here and below, `all` has the table's columns, or at least those whose names are alike, such as `day` and `"Day"`.
fn folders_of<'a>(path: &'a str, column: &str, all: &[String]) -> impl Iterator<Item = &'a str> {
    let folders = split_name(path).0.split('/').filter_map(|folder| folder.split_once('='));
    let is_named = |name: &str| names_column(&String::from_utf8_lossy(&unescape(name.as_bytes(), b"%")), column, all);
    folders.filter_map(move |(name, value)| is_named(name).then_some(value))
}

/// The text of a column's value, if a folder gives one. The inner `None` is NULL.
pub fn spelling_in_path(path: &str, column: &str, all: &[String]) -> Option<Option<Vec<u8>>> {
    folders_of(path, column, all).next().map(spelling_of)
}

fn spelling_of(value: &str) -> Option<Vec<u8>> {
    (value != NULL_IN_A_FOLDERS_NAME).then(|| unescape(value.as_bytes(), b"%"))
}

/// The value that a folder gives a column, if that is the same for any file.
pub fn certain_value(path: &str, column: &str, all: &[String], ty: Type, context: &Context) -> Option<Value> {
    read_certainly(folders_of(path, column, all).next()?, ty, context)
}

fn read_certainly(value: &str, ty: Type, context: &Context) -> Option<Value> {
    match spelling_of(value) {
        None => Some(Value::Null),
        // What these mean depends on the program that wrote each file.
        Some(text) if text == b"NULL" || ty == Type::Bytea => None,
        Some(text) => Some(Value::from_array(&read_exactly(str::from_utf8(&text).ok()?, ty, context).ok()?, 0)),
    }
}

/// What a folder may mean if that depends on its writer, or if the type rounds it. There is nothing if it is not of the type.
fn possible_values(value: &str, ty: Type, context: &Context) -> Vec<Value> {
    let text = unescape(value.as_bytes(), b"%");
    let mut values = Vec::from_iter(as_sql(&text, ty, context).ok().map(|array| Value::from_array(&array, 0)));
    values.extend((value == "NULL").then_some(Value::Null));
    if ty == Type::Bytea {
        values.extend([Value::Bytes(unescape(&text, b"\\x")), Value::Bytes(text)]);
    }
    values
}

/// An array of the one value that COPY's text format would read.
pub fn as_sql(text: &[u8], ty: Type, context: &Context) -> Result<ArrayRef> {
    let mut reader = ValueReader::new(ty, Format::Text, context)?;
    reader.push(Some(text)).map(|()| reader.finish())
}

/// Fails if some rows of a file, or a folder above it, disagree with the outermost folder that names a column.
pub fn check_against_folders(path: &str, rows: &Batch, copy: &CopyIn, context: &Context) -> Result<()> {
    // An Iceberg table's folders keep the names that its partition fields once had, and mean nothing.
    if rows.rows() == 0 || !path.contains('=') || copy.origin.iceberg().is_some() {
        return Ok(());
    }
    let is_same = |one: &Value, other: &Value| one == other || one.compare(other).is_some_and(|it| it.is_eq());
    for ((column, name), values) in copy.columns.iter().zip(rows.columns()) {
        let mut folders = folders_of(path, name, &copy.options.column_names);
        let Some(outermost) = folders.next() else { continue };
        let read = |value| read_certainly(value, column.ty, context);
        let value = read(outermost);
        let repeats_it = |inner| {
            inner == outermost || read(inner).zip(value.as_ref()).is_some_and(|(inner, value)| is_same(&inner, value))
        };
        let fills_rows = |value: &Value| {
            let expected = Scalar::new(Value::to_array(column.ty.layout(), std::slice::from_ref(value)));
            // Values may be equal though their bytes are not, as 1.0 and 1.00 are.
            distinct(values, &expected).is_ok_and(|differs| differs.true_count() == 0)
                || (0..rows.rows()).all(|row| is_same(&Value::from_array(values, row), value))
        };
        let agrees = match &value {
            Some(value) => fills_rows(value),
            None => possible_values(outermost, column.ty, context).iter().any(fills_rows),
        };
        if !folders.all(repeats_it) || !agrees {
            let message = format!("column \"{name}\" of file \"{path}\" contradicts its folder's name");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .detail("The outermost folder that names a column gives its value in all the rows beneath it.")
                .hint("Move the file or rename the folder, or read it through a link whose name has no \"=\"."));
        }
    }
    Ok(())
}

/// An array of the one value that a folder gives a column of a Parquet file, whose footer names its `writer`.
pub fn value_in_path(
    path: &str,
    writer: &str,
    column: &str,
    all: &[String],
    ty: Type,
    context: &Context,
) -> Result<Option<ArrayRef>> {
    let Some(spelling) = spelling_in_path(path, column, all) else { return Ok(None) };
    let is_word_for_null = folders_of(path, column, all).next() == Some("NULL") && writes_null_as_a_word(writer);
    let Some(spelling) = spelling.filter(|_| !is_word_for_null) else {
        return Ok(Some(Value::to_array(ty.layout(), &[Value::Null])));
    };
    let exact = ValueReader::check_encoding(&spelling).and_then(|text| read_exactly(text, ty, context));
    let Some(bytes) = (ty == Type::Bytea).then(|| bytes_meant_by(writer, &spelling)).flatten() else {
        return exact.map(Some);
    };
    let meant = Value::Bytes(bytes);
    // A folder that was named by hand may hold PostgreSQL's hexadecimal, whoever wrote its files.
    if spelling.starts_with(b"\\x") && exact.is_ok_and(|array| Value::from_array(&array, 0) != meant) {
        let value = folders_of(path, column, all).next().unwrap_or_default();
        let message = format!("the bytea value \"{value}\" in a folder's name has two readings");
        return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
            .hint("Load it into a text column, and then use decode or convert_to."));
    }
    Ok(Some(Value::to_array(ty.layout(), &[meant])))
}

/// DuckDB did so before version 1.5. Since then `NULL` in a folder's name is that text.
fn writes_null_as_a_word(writer: &str) -> bool {
    // Its first versions gave no number.
    writer == "DuckDB" || writer.strip_prefix("DuckDB version v").is_some_and(|version| is_before(version, [1, 5]))
}

/// Whether a version such as `2.4.8` is older than this major and minor one.
pub fn is_before(version: &str, other: [u32; 2]) -> bool {
    version.split('.').map(|number| number.parse().unwrap_or(u32::MAX)).lt(other)
}

/// Programs spell bytes in a folder's name in different ways. `None` if this one's way is not known.
fn bytes_meant_by(writer: &str, spelling: &[u8]) -> Option<Vec<u8>> {
    if writer.starts_with("DuckDB") {
        // It escapes every backslash, so a name with a bare one is somebody else's.
        let is_escape =
            |rest: &[u8]| matches!(rest, [b'x', high, low, ..] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit());
        return spelling.split(|byte| *byte == b'\\').skip(1).all(is_escape).then(|| unescape(spelling, b"\\x"));
    }
    (writer.starts_with("parquet-cpp") || writer.starts_with("parquet-mr")).then(|| spelling.to_vec())
}

/// The escape and two hexadecimal digits stand for one byte.
fn unescape(mut rest: &[u8], escape: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let [first, ..] = rest {
        let digit = |position: usize| char::from(*rest.strip_prefix(escape)?.get(position)?).to_digit(16);
        let (byte, length) = match (digit(0), digit(1)) {
            (Some(high), Some(low)) => ((high << 4 | low) as u8, escape.len() + 2),
            _ => (*first, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
    bytes
}
