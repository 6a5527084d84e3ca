//! Spark's legacy calendar, which is Julian before 15 October 1582. Parquet's and SQL's is Gregorian throughout.
//!
//! Spark 2 always wrote it, and later versions do on request. A value is *rebased*: it keeps its year, month and day,
//! and gets the number that they have in the Gregorian calendar.

use model::{Result, SqlError, SqlState};
use parquet::file::metadata::FileMetaData;

use super::scaled::Scaled;

/// In days since 1970, as are the next two.
const FIRST_GREGORIAN_DAY: i128 = -141_427;
/// 1 March of the year 0 in the Julian calendar.
const JULIAN_MARCH_OF_YEAR_0: i128 = -719_470;
/// Before 1900, Java's two libraries of time also disagree on the offsets of time zones.
const FIRST_DAY_OF_1900: i128 = -25_567;
const SECONDS_A_DAY: i128 = 86_400;

/// The calendar of one leaf of a file's schema.
#[derive(Clone, Copy)]
pub enum Calendar {
    Gregorian,
    Legacy { is_utc: bool },
}

impl Calendar {
    pub fn of(footer: &FileMetaData, is_int96: bool) -> Calendar {
        let property = |name: &str| {
            let mut pairs = footer.key_value_metadata().into_iter().flatten();
            let found = pairs.find(|pair| pair.key.strip_prefix("org.apache.spark.") == Some(name));
            found.map(|pair| pair.value.as_deref().unwrap_or_default())
        };
        let (flag, gregorian_since) = if is_int96 { ("legacyINT96", [3, 1]) } else { ("legacyDateTime", [3, 0]) };
        let is_old = match property("version") {
            Some(version) => crate::folder_values::is_before(version, gregorian_since),
            // Spark began to record its version in 2.4.1.
            None => {
                let is_javas = footer.created_by().is_some_and(|writer| writer.starts_with("parquet-mr"));
                is_javas && property("sql.parquet.row.metadata").is_some()
            }
        };
        if !is_old && property(flag).is_none() {
            return Calendar::Gregorian;
        }
        let zone = property("timeZone").unwrap_or_default().trim_start_matches("Etc/");
        Calendar::Legacy { is_utc: matches!(zone, "UTC" | "GMT" | "Z" | "+00:00") }
    }

    pub fn rebase_days(self, days: i128) -> i128 {
        if matches!(self, Calendar::Gregorian) || days >= FIRST_GREGORIAN_DAY {
            return days;
        }
        // Years are counted from March, so a 29 February that only the Julian calendar has becomes 1 March, as in Spark.
        let year = (4 * (days - JULIAN_MARCH_OF_YEAR_0) + 3).div_euclid(4 * 365 + 1);
        days + 2 - year.div_euclid(100) + year.div_euclid(400)
    }

    /// Takes and gives seconds since 1970.
    pub fn rebase_instant(self, instant: Scaled) -> Result<Scaled> {
        let Calendar::Legacy { is_utc } = self else { return Ok(instant) };
        let units_a_day = SECONDS_A_DAY * 10_i128.pow(instant.scale.into());
        if instant.mantissa >= FIRST_DAY_OF_1900 * units_a_day {
            return Ok(instant);
        }
        if !is_utc {
            let message =
                "a timestamp before 1900 in Spark's legacy calendar can be read only if it was written in UTC";
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
                .hint("Write it with datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED."));
        }
        let days = instant.mantissa.div_euclid(units_a_day);
        Ok(Scaled::new(instant.mantissa + (self.rebase_days(days) - days) * units_a_day, instant.scale))
    }
}
