//! INT96 timestamps, which Spark and Hive write and other programs do not.

use std::sync::Arc;

use super::scaled::Scaled;
use arrow::array::FixedSizeBinaryArray;
use parquet::basic::Type as PhysicalType;
use parquet::schema::types::{SchemaDescriptor, Type as StoredType, TypePtr};

pub const INT96_BYTES: i32 = 12;
const JULIAN_DAY_OF_1970: i128 = 2_440_588;
const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;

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
