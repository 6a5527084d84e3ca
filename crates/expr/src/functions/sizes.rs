//! Numbers of bytes, for people.

use model::{Numeric, Type};

use super::{Overload, function, ok};

pub(super) const FUNCTIONS: &[Overload] = &[
    function("pg_size_pretty", &[Type::Int8], Type::Text, |row| ok(pretty(row.int(0).into()))),
    function("pg_size_pretty", &[Type::Numeric], Type::Text, |row| ok(pretty_numeric(row.numeric(0)))),
];

const UNITS: [&str; 5] = ["kB", "MB", "GB", "TB", "PB"];
/// A number is shown in the largest unit of which it has at least ten.
const TOO_MANY: u128 = 10 << 10;

fn pretty(bytes: i128) -> String {
    if bytes.unsigned_abs() < TOO_MANY {
        return format!("{bytes} bytes");
    }
    let mut halves = bytes.unsigned_abs() >> 9;
    let mut unit = 0;
    while halves >= 2 * TOO_MANY - 1 && unit + 1 < UNITS.len() {
        (halves, unit) = (halves >> 10, unit + 1);
    }
    format!("{}{} {}", if bytes < 0 { "-" } else { "" }, halves.div_ceil(2), UNITS[unit])
}

fn pretty_numeric(bytes: Numeric) -> String {
    let (one, places) = (10i128.pow(bytes.scale.into()), usize::from(bytes.scale));
    let (whole, fraction) = (bytes.mantissa / one, (bytes.mantissa % one).unsigned_abs());
    match whole.unsigned_abs() {
        few @ ..TOO_MANY if places > 0 => {
            format!("{}{few}.{fraction:0places$} bytes", if bytes.mantissa < 0 { "-" } else { "" })
        }
        _ => pretty(whole),
    }
}
