//! The Gregorian calendar, extended backwards through a year 0, which SQL calls 1 BC.
//!
//! Both directions count years from 1 March. That puts the leap day last, so that months follow a linear rule and
//! nothing needs a branch or a table.

pub const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const DAY_NAMES: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

pub const DAYS_IN_400_YEARS: i64 = 146_097;
/// From 0000-03-01 to 1970-01-01.
const DAYS_TO_1970: i64 = 719_468;
/// Enough 400-year cycles to make every valid date a positive number of days.
const CYCLES_BEFORE_ZERO: i64 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

pub const fn days_from_civil(year: i64, month: i64, day: i64) -> i64 {
    let (year, month) = if month <= 2 { (year - 1, month + 9) } else { (year, month - 3) };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 + day - 1 - DAYS_TO_1970
}

impl Civil {
    /// Works in 32 bits so that a loop of it vectorises. A day outside the range of dates gives nonsense, not a panic.
    #[inline]
    pub fn of(days: i64) -> Self {
        let count = (days as u32).wrapping_add((DAYS_TO_1970 + CYCLES_BEFORE_ZERO * DAYS_IN_400_YEARS) as u32);
        let cycle = count / DAYS_IN_400_YEARS as u32;
        let day_of_cycle = count % DAYS_IN_400_YEARS as u32;
        let year = (day_of_cycle - day_of_cycle / 1460 + day_of_cycle / 36_524 - day_of_cycle / 146_096) / 365;
        let day_of_year = day_of_cycle - (365 * year + year / 4 - year / 100);
        let month = (5 * day_of_year + 2) / 153;
        let is_next_year = u32::from(month >= 10);
        Self {
            year: i64::from(cycle * 400 + year + is_next_year) - CYCLES_BEFORE_ZERO * 400,
            month: i64::from(month + 3 - 12 * is_next_year),
            day: i64::from(day_of_year - (153 * month + 2) / 5 + 1),
        }
    }

    pub fn days(self) -> i64 {
        days_from_civil(self.year, self.month, self.day)
    }

    pub fn is_valid(self) -> bool {
        (1..=12).contains(&self.month) && (1..=days_in_month(self.year, self.month)).contains(&self.day)
    }

    /// A day that the new month lacks becomes its last.
    #[must_use]
    pub fn plus_months(self, months: i64) -> Self {
        let total = self.year * 12 + self.month - 1 + months;
        let year = total.div_euclid(12);
        let month = total.rem_euclid(12) + 1;
        Self { year, month, day: self.day.min(days_in_month(year, month)) }
    }
}

pub fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

/// Sunday is 0.
#[inline]
pub fn weekday(days: i64) -> i64 {
    (days + 4).rem_euclid(7)
}

/// Monday is 1 and Sunday is 7.
pub fn iso_weekday(days: i64) -> i64 {
    (days + 3).rem_euclid(7) + 1
}

pub fn day_of_year(days: i64) -> i64 {
    days - days_from_civil(Civil::of(days).year, 1, 1) + 1
}

/// The year and week by ISO 8601, for which a week belongs to the year of its Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = days - iso_weekday(days) + 4;
    (Civil::of(thursday).year, (day_of_year(thursday) - 1) / 7 + 1)
}

/// The Monday of a year's first ISO week.
pub fn iso_year_start(year: i64) -> i64 {
    let fourth = days_from_civil(year, 1, 4);
    fourth - iso_weekday(fourth) + 1
}

/// The number by which people know a year: there is no year 0, and 1 BC is -1.
#[inline]
pub fn historical_year(year: i64) -> i64 {
    year - i64::from(year <= 0)
}
