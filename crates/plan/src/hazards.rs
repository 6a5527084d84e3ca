//! The [`Hazard`]s of running a plan for rows that nobody asked for, or twice in the place of once.

use expr::{Aggregate, Column, Expr, Hazard, equal_means_same};
use model::SqlState;

use crate::WindowFunction;
use crate::logical::{JoinKind, Logical, Series};

impl Logical {
    /// Whether any node of the plan has any of these hazards.
    pub fn risks(&self, hazards: &[Hazard]) -> bool {
        self.node_risks(hazards) || self.inputs().into_iter().any(|input| input.risks(hazards))
    }

    /// The same for this node and its expressions, apart from its inputs.
    pub fn node_risks(&self, hazards: &[Hazard]) -> bool {
        let is_own = |hazard: &Hazard| match hazard {
            Hazard::Error | Hazard::Leak => !self.own_errors().is_empty(),
            Hazard::UnboundedRows => self.has_unbounded_rows(),
            Hazard::Variation => self.depends_on_arrival(),
            Hazard::TooManyDigits | Hazard::EndlessLoop => false,
        };
        hazards.iter().any(is_own)
            || self.aggregates().into_iter().any(|aggregate| aggregate.risks_itself(hazards))
            || self.exprs().into_iter().any(|expr| expr.risks(hazards))
    }

    pub fn can_fail(&self) -> bool {
        self.risks(Hazard::FAILURES)
    }

    /// Whether every run of the plan gives the same rows, spelled the same.
    pub fn is_repeatable(&self) -> bool {
        !self.risks(&[Hazard::Variation])
    }

    /// The errors that some rows could make this node raise, apart from those of its expressions. This is asked of
    /// subqueries, which neither load nor write, so the errors of doing that are not counted.
    pub fn own_errors(&self) -> Vec<SqlState> {
        let mut errors: Vec<_> = self.aggregates().into_iter().filter_map(Aggregate::own_error).collect();
        match self {
            Logical::Join { kind: JoinKind::Single, right, .. } if !right.has_at_most_one_row() => {
                errors.push(SqlState::CARDINALITY_VIOLATION);
            }
            Logical::Series { series, .. } if integer(&series.step).is_none_or(|step| step == 0) => {
                errors.push(SqlState::INVALID_PARAMETER_VALUE);
            }
            Logical::Window { window, .. } => {
                errors.extend(window.calls.iter().filter_map(|(_, call)| error_of_count(&call.function)));
            }
            _ => {}
        }
        errors
    }

    fn aggregates(&self) -> Vec<&Aggregate> {
        match self {
            Logical::Aggregate { aggregates, .. } | Logical::GroupingSets { aggregates, .. } => {
                aggregates.iter().map(|(_, aggregate)| aggregate).collect()
            }
            Logical::Window { window, .. } => {
                let functions = window.calls.iter().map(|(_, call)| &call.function);
                functions
                    .filter_map(|it| if let WindowFunction::Aggregate(it) = it { Some(it) } else { None })
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    fn has_unbounded_rows(&self) -> bool {
        match self {
            Logical::Series { series, .. } => !is_bounded(series),
            _ => matches!(self, Logical::Recursive { .. }),
        }
    }

    /// Whether it may give other rows for the same input rows in another order, or at another time.
    fn depends_on_arrival(&self) -> bool {
        // Of `1.0` and `1.00`, whichever comes first is kept.
        let has_spellings = |column: &Column| !equal_means_same(column.ty);
        match self {
            Logical::Limit { .. } => !self.is_fence() && !self.outputs().is_empty(),
            Logical::Window { .. } => true,
            Logical::Aggregate { keys, .. } => keys.iter().any(has_spellings),
            Logical::GroupingSets { keys, .. } => keys.iter().any(|(key, _)| has_spellings(key)),
            Logical::Recursive { columns, distinct, .. } => *distinct && columns.iter().any(has_spellings),
            // A view such as `pg_stat_activity` shows the moment at which it is read.
            Logical::SystemScan(_) | Logical::CopyIn(_) | Logical::Insert { .. } | Logical::Delete { .. } => true,
            Logical::Scan(_)
            | Logical::Values { .. }
            | Logical::Series { .. }
            | Logical::Filter { .. }
            | Logical::Project { .. }
            | Logical::Join { .. }
            | Logical::Sort { .. }
            | Logical::Barrier { .. }
            | Logical::UnionAll { .. }
            | Logical::With { .. }
            | Logical::CteScan { .. } => false,
        }
    }
}

fn integer(expr: &Expr) -> Option<i128> {
    if let Expr::Literal(value, _) = expr { value.as_int() } else { None }
}

/// The error of a function whose count may not be positive.
fn error_of_count(function: &WindowFunction) -> Option<SqlState> {
    let (count, error) = match function {
        WindowFunction::Ntile(count) => (count, SqlState::INVALID_ARGUMENT_FOR_NTILE),
        WindowFunction::NthValue(_, count) => (count, SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE),
        _ => return None,
    };
    integer(count).is_none_or(|count| count < 1).then_some(error)
}

/// Whether it counts the elements of arrays, or a known and modest number of integers.
fn is_bounded(series: &Series) -> bool {
    let is_known = series.column.ty.is_integer() && series.exprs().all(|it| integer(it).is_some());
    !series.elements.is_empty() || is_known && !series.is_endless()
}
