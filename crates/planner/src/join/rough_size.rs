//! Sizes for the choices that are made before a join's relations have been planned.

use plan::logical::{JoinKind, Logical};

use crate::place::Planner;

#[derive(Clone, Copy)]
pub struct Size {
    pub rows: f64,
    /// What `rows` would be without any filter.
    pub unfiltered: f64,
}

/// Estimates a plan without placing it, and takes each join to follow a foreign key. Returns `None` where that says too little.
pub fn rough_size(node: &Logical, planner: &Planner) -> Option<Size> {
    const UNKNOWN_SELECTIVITY: f64 = 1.0 / 3.0;
    let of = |input| rough_size(input, planner);
    match node {
        Logical::Scan(scan) => {
            let rows = planner.stored_profile(scan).rows;
            Some(Size { rows, unfiltered: rows })
        }
        Logical::Filter { input, predicate } => {
            let kept = match &**input {
                Logical::Scan(scan) => planner.stored_profile(scan).filter(predicate),
                _ => UNKNOWN_SELECTIVITY,
            };
            of(input).map(|input| Size { rows: input.rows * kept, ..input })
        }
        Logical::Project { input, .. }
        | Logical::Window { input, .. }
        | Logical::Join { kind: JoinKind::Left, left: input, .. } => of(input),
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
            let left = of(left)?;
            let right = of(right)?;
            let rows = left.rows * right.rows / left.unfiltered.min(right.unfiltered);
            Some(Size { rows, unfiltered: left.unfiltered.max(right.unfiltered) })
        }
        Logical::UnionAll { inputs, .. } => {
            inputs.iter().try_fold(Size { rows: 0.0, unfiltered: 1.0 }, |sum, input| {
                of(&input.0)
                    .map(|input| Size { rows: sum.rows + input.rows, unfiltered: sum.unfiltered + input.unfiltered })
            })
        }
        _ => None,
    }
}
