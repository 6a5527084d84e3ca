//! INT96 timestamps, which Spark and Hive write and other programs do not.

use super::scaled::Scaled;
use arrow::array::FixedSizeBinaryArray;

pub const INT96_BYTES: i32 = 12;
const JULIAN_DAY_OF_1970: i128 = 2_440_588;
const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;

/// Each timestamp, in seconds since 1970.
pub fn int96_seconds(array: &FixedSizeBinaryArray) -> impl Iterator<Item = Option<Scaled>> {
    array.iter().map(|bytes| {
        let (nanoseconds, day) = bytes?.split_first_chunk()?;
        let days = i128::from(i32::from_le_bytes(*day.first_chunk()?)) - JULIAN_DAY_OF_1970;
        Some(Scaled::new(days * NANOSECONDS_A_DAY + i128::from(i64::from_le_bytes(*nanoseconds)), 9))
    })
}
