//! What Spark and Hive write that other programs do not: INT96 timestamps, and columns that are folders' names.

use std::sync::Arc;

use super::scaled::Scaled;
use arrow::array::{ArrayRef, FixedSizeBinaryArray};
use expr::{Context, Format, ValueReader};
use model::{Result, SqlError, SqlState, Type, Value};
use parquet::basic::Type as PhysicalType;
use parquet::schema::types::{SchemaDescriptor, Type as StoredType, TypePtr};

pub const INT96_BYTES: i32 = 12;
const JULIAN_DAY_OF_1970: i128 = 2_440_588;
const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;
const NULL_IN_A_FOLDERS_NAME: &str = "__HIVE_DEFAULT_PARTITION__";

pub fn has_int96(stored: &StoredType) -> bool {
    match stored {
        StoredType::PrimitiveType { physical_type, .. } => *physical_type == PhysicalType::INT96,
        StoredType::GroupType { fields, .. } => fields.iter().any(|field| has_int96(field)),
    }
}

/// The schema with each INT96 as its twelve bytes. The decoder would wrap those beyond 2262, or else drop nanoseconds.
pub fn with_int96_as_bytes(schema: &SchemaDescriptor) -> Arc<SchemaDescriptor> {
    fn change(stored: &TypePtr) -> TypePtr {
        let mut changed = StoredType::clone(stored);
        match &mut changed {
            StoredType::GroupType { fields, .. } => fields.iter_mut().for_each(|field| *field = change(field)),
            StoredType::PrimitiveType { physical_type: physical @ PhysicalType::INT96, type_length, .. } => {
                *physical = PhysicalType::FIXED_LEN_BYTE_ARRAY;
                *type_length = INT96_BYTES;
            }
            StoredType::PrimitiveType { .. } => {}
        }
        Arc::new(changed)
    }
    Arc::new(SchemaDescriptor::new(change(&schema.root_schema_ptr())))
}

/// Each timestamp, in seconds since 1970.
pub fn int96_seconds(array: &FixedSizeBinaryArray) -> impl Iterator<Item = Option<Scaled>> {
    array.iter().map(|bytes| {
        let (nanoseconds, day) = bytes?.split_first_chunk()?;
        let days = i128::from(i32::from_le_bytes(*day.first_chunk()?)) - JULIAN_DAY_OF_1970;
        Some(Scaled::new(days * NANOSECONDS_A_DAY + i128::from(i64::from_le_bytes(*nanoseconds)), 9))
    })
}

/// One value, if the file lies in a folder such as `day=2024-01-31` for this column.
pub fn value_in_path(path: &str, writer: &str, column: &str, ty: Type, context: &Context) -> Result<Option<ArrayRef>> {
    let mut folders = path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    let found = folders.find(|(name, _)| unescape(name.as_bytes(), b"%").eq_ignore_ascii_case(column.as_bytes()));
    let Some((_, value)) = found else { return Ok(None) };
    if value == NULL_IN_A_FOLDERS_NAME || value == "NULL" && writes_null_as_a_word(writer) {
        let mut reader = ValueReader::new(ty, Format::Text, context)?;
        return reader.push(None).map(|()| Some(reader.finish()));
    }
    let spelling = unescape(value.as_bytes(), b"%");
    let as_sql = ValueReader::check_encoding(&spelling).and_then(|text| super::spelt::read_exactly(text, ty, context));
    let Some(bytes) = (ty == Type::Bytea).then(|| bytes_meant_by(writer, &spelling)).flatten() else {
        return as_sql.map(Some);
    };
    let meant = Value::Bytes(bytes);
    // A folder that was named by hand may hold PostgreSQL's hexadecimal, whoever wrote its files.
    if spelling.starts_with(b"\\x") && as_sql.is_ok_and(|array| Value::from_array(&array, 0) != meant) {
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
