//! The formats of statistics, which are stored in column files and sent to the planner.

use std::collections::BTreeMap;

use model::{ColumnNumber, Value};

use crate::sketch::distinct::DistinctCounter;
use crate::sketch::{ColumnSketch, Sketch};

model::formats! {
    struct DistinctCounter { 0 => registers: Vec<u8> }
    struct Sketch { 0 => rows: f64, 1 => columns: BTreeMap<ColumnNumber, ColumnSketch> }

    struct ColumnSketch {
        0 => rows: f64,
        1 => deleted_rows: f64,
        2 => nulls: f64,
        3 => bytes: f64,
        4 => bounds: Option<(Value, Value)>,
        5 => distinct: DistinctCounter,
        6 => uncounted: f64,
        7 => frequent: Vec<(Value, f64)>,
        8 => spans: f64,
    }
}
