//! Sample rows, from which the targets make their seeds.

use arrow::array::Array;
use expr::{Column, ColumnId, Context};
use memory::Account;
use model::{Batch, Type};
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions, CopyOrigin};

/// A type, and the text of a value that varies with a number.
pub type Sample = (Type, fn(usize) -> String);

/// They cover every layout, and every encoding of a column file: constants, runs, packed integers, dictionaries, and
/// plain and compressed strings.
pub const SAMPLES: &[Sample] = &[
    (Type::Bool, |n| (n % 3 == 0).to_string()),
    (Type::Int2, |_| "7".to_owned()),
    (Type::Int4, |n| (n * 31 % 1000).to_string()),
    (Type::Int8, |n| ((n / 64).pow(3) * 1_000_003 + n / 64 % 2).to_string()),
    (Type::Float4, |n| format!("{}.5", n % 9)),
    (Type::Float8, |n| format!("{}e-3", n % 9)),
    (Type::Decimal { precision: 30, scale: 2 }, |n| format!("{}000000000000000000000.25", n % 9)),
    (Type::Numeric, |n| format!("1.{n}")),
    (Type::Interval, |n| format!("{n} days 01:02:03")),
    (Type::Text, |n| ["lost", "damaged", "délivré"][n % 3].to_owned()),
    (Type::Text, |n| format!("damaged carton claim {n}")),
    (Type::Bytea, |n| format!("b{n}")),
    (Type::Date, |n| format!("2025-03-{:02}", 1 + n % 28)),
    (Type::Time, |n| format!("12:{:02}:00", n % 60)),
    (Type::Timestamp, |n| format!("2025-03-01 12:{:02}:00", n % 60)),
    (Type::TimestampTz, |n| format!("2025-03-01 12:{:02}:00+02", n % 60)),
    (Type::Uuid, |n| format!("{n:032}")),
    (Type::Json, |n| format!("[{n}, null]")),
    (Type::Jsonb, |n| format!(r#"{{"legs":[{n}e-1,"\u00e9"],"id":{n}}}"#)),
    (Type::Char(Some(5)), |n| n.to_string()),
    (Type::TEXT_ARRAY, |n| format!("{{a,{n},NULL}}")),
];

pub fn account() -> Account {
    Account::standalone(64 << 20)
}

/// A COPY into columns named `c0`, `c1` and so on.
pub fn copy_in(types: &[Type], format: CopyFormat) -> CopyIn {
    let column = |(id, &ty)| (Column { id: ColumnId(id), ty }, format!("c{id}"));
    CopyIn {
        forbids_date_order: false,
        partitions: None,
        hides_values: false,
        line: None,
        table_name: "t".to_owned(),
        columns: (0..).zip(types).map(column).collect(),
        not_null: Vec::new(),
        second_digits: vec![None; types.len()],
        options: CopyOptions::new(format),
        origin: CopyOrigin::Client,
        rejects: None,
    }
}

/// One column, in which every eleventh row is NULL.
pub fn batch(&(ty, text): &Sample, rows: usize) -> Batch {
    let line = |row| if row % 11 == 2 { "\\N\n".to_owned() } else { text(row) + "\n" };
    let lines: String = (0..rows).map(line).collect();
    let batches = crate::copy_rows::load(&copy_in(&[ty], CopyFormat::Text), lines.as_bytes(), &Context::default());
    Batch::concat(&batches.unwrap()).unwrap()
}

/// Panics unless Arrow agrees that a decoder's output is well formed.
pub fn validate(batch: &Batch) {
    for column in batch.columns() {
        assert_eq!(column.len(), batch.rows());
        column.to_data().validate_full().unwrap();
    }
}
