//! Kinds of value: groups of SQL types that may stand in for each other, so that keys of mixed types meet.
//!
//! Every value is made from a small whole number, so that different columns have values in common.
//!
//! Invariant: a statement has one right answer. Floats are multiples of a power of two, whose sums are exact in any
//! order. Equal values print alike, except `Numeric`s and the numbers in `Jsonb`s, whose scale is trimmed before they are shown or stored.

use crate::dice::Dice;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Integer,
    /// A `numeric` with two places.
    Money,
    /// An exact number of any type and scale.
    Numeric,
    Float,
    Text,
    Char,
    Date,
    Timestamp,
    Interval,
    Bool,
    Uuid,
    /// An object with a number `k`, a string `s` and an array `a`.
    Jsonb,
}

use Kind::*;

/// What is built of a NULL.
const NOTHING: &str = r#"'{"a": [null, null], "k": null, "s": null}'"#;

impl Kind {
    pub const ALL: [Kind; 12] =
        [Integer, Money, Numeric, Float, Text, Char, Date, Timestamp, Interval, Bool, Uuid, Jsonb];

    pub fn random(dice: &Dice) -> Kind {
        dice.pick(&[&[Integer; 7][..], &[Text, Text, Money], &Kind::ALL].concat())
    }

    pub fn types(self) -> &'static [&'static str] {
        match self {
            Integer => &["int", "bigint", "smallint"],
            Money => &["numeric(14,2)", "numeric(26,2)"],
            Numeric => &["numeric", "numeric(18,5)", "numeric(12,1)"],
            Float => &["float8", "float4"],
            Text => &["text", "varchar(60)"],
            Char => &["char(7)"],
            Date => &["date"],
            Timestamp => &["timestamp", "timestamptz"],
            Interval => &["interval"],
            Bool => &["boolean"],
            Uuid => &["uuid"],
            Jsonb => &["jsonb"],
        }
    }

    pub fn compares_with(self, other: Kind) -> bool {
        let families: [&[Kind]; 3] = [&[Integer, Money, Numeric, Float], &[Text, Char], &[Date, Timestamp]];
        self == other || families.iter().any(|family| family.contains(&self) && family.contains(&other))
    }

    /// The value that stands for the integer expression `n`.
    pub fn of_number(self, n: &str) -> String {
        let word = format!("substr('abé', abs({n} % 3)::int + 1, 1) || {n}");
        match self {
            Integer => n.to_owned(),
            Money => format!("({n} * 0.50)"),
            Numeric => format!("CASE WHEN {n} % 3 = 0 THEN {n} * 0.500 ELSE {n} END"),
            // Below 2^34, the sum of a few hundred thousand is still exact.
            Float => format!("({n} % 17179869184 * 0.5::float8)"),
            Text => {
                format!("CASE {n} % 11 WHEN 5 THEN '' WHEN 3 THEN 'a prefix that many share ' || {n} ELSE {word} END")
            }
            Char => format!("({word})::char(7)"),
            Date => format!("(date '2024-02-27' + ({n} % 90000)::int)"),
            Timestamp => format!("(timestamp '2024-02-27' + {n} % 90000 * interval '12 hours')"),
            Interval => format!("({n} % 90000 * interval '1 hour')"),
            Bool => format!("({n} % 2 = 0)"),
            Uuid => format!("md5({n}::text)::uuid"),
            Jsonb => {
                let number = format!("CASE WHEN {n} % 3 = 0 THEN {n} * 1.0 ELSE {n} END");
                format!(
                    "nullif(jsonb_build_object('s', {word}, 'k', {number}, 'a', ARRAY[{n} % 2, {n} % 5]), {NOTHING})"
                )
            }
        }
    }

    pub fn literal(self, dice: &Dice) -> String {
        let n = dice.below(dice.pick(&[4, 4, 12, 12, 300, 20_000]));
        match self {
            _ if dice.chance(4) => format!("NULL::{}", self.types()[0]),
            Integer if dice.chance(8) => format!("(-{n})"),
            Integer if dice.chance(3) => ((n as u64) << 32).to_string(),
            Money => format!("{}.{}0", n / 2, n % 2 * 5),
            Numeric => format!("{n}{}", dice.pick(&["", ".0", ".5", ".499"])),
            Text if dice.chance(30) => self.of_number(&(n / 11 * 11 + dice.pick(&[3, 3, 5])).to_string()),
            Text => format!("'{}{n}'::text", ["a", "b", "é"][n % 3]),
            Bool => n.is_multiple_of(2).to_string(),
            _ => self.of_number(&n.to_string()),
        }
    }

    /// Hides which of several equal values was chosen.
    pub fn canonical(self, value: &str) -> String {
        match self {
            Numeric => format!("trim_scale({value})"),
            Jsonb => format!("replace(({value})::text, '.0', '')::jsonb"),
            _ => value.to_owned(),
        }
    }
}
