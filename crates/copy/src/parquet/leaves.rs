//! What a file says of the values at each leaf of a column, beyond the Arrow type in which they are decoded.

use arrow::datatypes::TimeUnit;
use model::{Result, SqlError, Type};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::Type as StoredType;

use super::calendar::Calendar;

#[derive(Clone, Copy)]
pub struct Leaf {
    pub is_int96: bool,
    pub calendar: Calendar,
    /// The type of values that are decoded as mere bytes or strings.
    pub meant: Option<Type>,
    /// What its integers count, if they are Arrow's durations and are read as intervals.
    pub duration_unit: Option<TimeUnit>,
}

/// The leaves of a column, depth first. Fails if they are the encoding of some other value.
pub fn of(column: &StoredType, footer: &FileMetaData) -> Result<Vec<Leaf>> {
    let mut leaves = Vec::new();
    let mut waiting = vec![column];
    while let Some(stored) = waiting.pop() {
        if stored.is_primitive() {
            leaves.push(leaf(stored, footer));
        } else if is_variant(stored, footer) {
            return Err(SqlError::unsupported("Parquet's type VARIANT")
                .hint("Write the column as JSON, as a string or as a struct."));
        } else {
            waiting.extend(stored.get_fields().iter().rev().map(AsRef::as_ref));
        }
    }
    Ok(leaves)
}

pub fn next(leaves: &mut std::slice::Iter<Leaf>) -> Result<Leaf> {
    leaves.next().copied().ok_or_else(|| crate::bad_format("a column of the Parquet file has no values"))
}

fn leaf(stored: &StoredType, footer: &FileMetaData) -> Leaf {
    let is_int96 = stored.get_physical_type() == PhysicalType::INT96;
    let about = stored.get_basic_info();
    let meant = match (about.logical_type_ref(), about.converted_type()) {
        _ if is_int96 => Some(Type::TimestampTz),
        (Some(LogicalType::Uuid), _) => Some(Type::Uuid),
        (Some(LogicalType::Json), _) | (_, ConvertedType::JSON) => Some(Type::Json),
        (Some(LogicalType::Enum), _) | (_, ConvertedType::ENUM) => Some(Type::Text),
        (_, ConvertedType::INTERVAL) => Some(Type::Interval),
        _ => None,
    };
    Leaf { is_int96, calendar: Calendar::of(footer, is_int96), meant, duration_unit: None }
}

/// Spark 4.0 marks a variant only in its own schema, which is a property of the footer.
fn is_variant(group: &StoredType, footer: &FileMetaData) -> bool {
    let has_bytes = |name| {
        let mut fields = group.get_fields().iter().filter(|field| field.name() == name && field.is_primitive());
        fields.any(|field| {
            field.get_physical_type() == PhysicalType::BYTE_ARRAY && field.get_basic_info().logical_type_ref().is_none()
        })
    };
    let mut properties = footer.key_value_metadata().into_iter().flatten().filter_map(|pair| pair.value.as_ref());
    matches!(group.get_basic_info().logical_type_ref(), Some(LogicalType::Variant { .. }))
        || has_bytes("metadata") && has_bytes("value") && properties.any(|it| it.contains("ype\":\"variant\""))
}
