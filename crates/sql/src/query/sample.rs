//! TABLESAMPLE. Each row is kept or not by a random number of its own, for SYSTEM as for BERNOULLI.
//!
//! Compaction moves rows unasked, so a REPEATABLE sample cannot go by where a row lies. It goes by the row's values, and by
//! its number among equal rows, which would otherwise be kept or dropped together.

use expr::{Coercion, CompareOp, Expr};
use model::{Result, SqlError, Type};
use plan::WindowFunction;
use plan::logical::{Scan, ScanColumn};

use super::from::FromItem;
use crate::binder::Binder;
use crate::relation::scan_of;
use crate::scalar::argument_of;
use crate::scope::Clause;
use crate::syntax::ast;

impl Binder<'_> {
    pub(super) fn sample(&mut self, sample: &ast::Sample) -> Result<FromItem> {
        let FromItem { mut plan, sources } = self.table_reference(&sample.table)?;
        let outputs = plan.outputs();
        let is_whole_item = |scan: &&mut Scan| scan.columns.iter().map(|(column, _)| column).eq(&outputs);
        let Some(scan) = scan_of(&mut plan).filter(is_whole_item) else {
            return Err(SqlError::unsupported("TABLESAMPLE of anything but a table"));
        };
        let stored = scan.columns.iter().filter_map(|(column, source)| match source {
            // Which rows are kept would tell of the values in a column that the role may not read.
            ScanColumn::Stored(_) if self.usage.forbidden.contains_key(&column.id) => None,
            ScanColumn::Stored(stored) => Some((Expr::Column(*column), stored.number)),
            _ => None,
        });
        let values: Vec<_> = stored.clone().map(|(value, _)| value).collect();
        // Equal rows share these anyway. Naming them keeps the rows where they are, and lets filters on them sink.
        let is_key =
            |number| scan.table.distribution.keys().contains(number) || scan.table.partitioning.key.contains(number);
        let stored: Vec<_> = stored.collect();
        let mut partition_by: Vec<_> =
            stored.iter().filter(|(_, number)| is_key(number)).map(|(value, _)| value.clone()).collect();

        let percentage = self.sample_argument("TABLESAMPLE", &sample.percentage, Type::Float4)?;
        let fraction = expr::call("(sample_fraction)", vec![percentage])?;
        // A user's function is not called for a plan that will not run, and NULL stands for its result.
        if self.will_run() || !self.calls.has_any {
            self.constant_if_valid(&fraction)?;
        }
        let (plan, chance) = match &sample.seed {
            None => (plan, expr::call("random", Vec::new())?),
            Some(seed) => {
                let seed = self.sample_argument("REPEATABLE", seed, Type::Float8)?;
                let of_values = expr::call("(sample_draw)", [vec![seed], values].concat())?;
                let column = self.columns.add("chance", Type::Float8);
                let plan = self.attach(plan, [&of_values])?.extend(vec![(column, of_values)]);
                partition_by.push(column.into());
                let (plan, number) = self.number_rows(plan, WindowFunction::RowNumber, partition_by, Vec::new());
                (plan, expr::call("(sample_draw)", vec![column.into(), number])?)
            }
        };
        Ok(FromItem { plan: self.filter(plan, expr::compare(CompareOp::Lt, chance, fraction)?)?, sources })
    }

    fn sample_argument(&mut self, construct: &str, argument: &ast::Expr, ty: Type) -> Result<Expr> {
        let value = self.in_clause(Clause::From, |binder| binder.scalar(argument))?;
        crate::refusal::refuse(value.is_volatile(), &format!("a volatile argument of {construct}"))?;
        argument_of(construct, value, ty, Coercion::Assignment)
    }
}
