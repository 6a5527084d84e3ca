//! The [`Assertion`] that a unique key holds, among the rows that its condition selects.

use std::sync::Arc;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr};
use model::catalog::{Catalog, Index, Table};
use model::{Result, SegmentId, SqlError, SqlState, Type};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Recent};

use crate::assertion::{Assertion, can_conflict, conflict, of_key, scan};
use crate::binder::Binder;
use crate::{InMemory, Parameters};

impl Assertion {
    /// That no two rows are equal in a key. With `among`, only the values that those rows have are looked for, which
    /// costs as much as joining them to the table. With `on`, only those segments' rows are looked at.
    pub fn unique(
        catalog: &Catalog,
        table: &Arc<Table>,
        key: &Index,
        among: Option<Recent>,
        on: Option<&[SegmentId]>,
    ) -> Result<Assertion> {
        let stored = of_key(table, key, &table.columns);
        let mut columns = Columns::default();
        let (mut plan, values) = scan_of_key(catalog, table, key, None, on, &mut columns)?;
        if among.is_some() {
            let (new_rows, new_values) = scan_of_key(catalog, table, key, among, on, &mut columns)?;
            plan = plan.join(JoinKind::Semi, new_rows, conflict(key, &values, &new_values)?);
        } else {
            plan = plan.filter(can_conflict(key, &values));
        }

        let count = columns.add("count", Type::Int8);
        let mut aggregates = vec![(count, Aggregate::count_rows())];
        let mut computed = Vec::new();
        let mut groups = Vec::new();
        let mut shown = Vec::new();
        for mut value in values {
            if expr::needs_key(value.ty) {
                let group = expr::key_of(value.into());
                groups.push(columns.add("key", group.ty()));
                computed.push((groups[groups.len() - 1], group));
                let any = Aggregate::new(AggregateFunction::AnyValue, vec![value.into()], value.ty);
                value = columns.add_like(value);
                aggregates.push((value, any));
            } else {
                groups.push(value);
            }
            shown.push(value);
        }
        let is_repeated = expr::compare(CompareOp::Gt, count.into(), Expr::bigint(1))?;
        let repeated = plan.extend(computed).aggregate(groups, aggregates).filter(is_repeated);

        let message = format!("duplicate key value violates unique constraint \"{}\"", key.name);
        let error = SqlError::new(SqlState::UNIQUE_VIOLATION, message).table(&table.name.schema, &table.name.name);
        let assertion = Assertion::empty(repeated, columns, error.constraint(&key.name));
        assertion.showing(&stored, &shown, "already exists".to_owned())
    }
}

/// The rows among which a key holds, and their values in its columns.
fn scan_of_key(
    catalog: &Catalog,
    table: &Arc<Table>,
    key: &Index,
    recent: Option<Recent>,
    on: Option<&[SegmentId]>,
    names: &mut Columns,
) -> Result<(Logical, Vec<Column>)> {
    let Some(predicate) = &key.predicate else {
        return scan(table, &of_key(table, key, &table.columns), recent, on, names);
    };
    let (plan, row) = scan(table, &table.columns, recent, on, names)?;
    // A predicate is immutable and calls only built-in functions, so it needs nothing of a session.
    let environment = InMemory::for_checking(catalog.clone());
    let mut binder = Binder::new(&environment, Parameters::Values(&[]));
    binder.columns = std::mem::take(names);
    let source = binder.row_of(table, &row);
    let condition = binder.check_condition(table, predicate, source)?;
    let plan = binder.filter(plan, condition)?;
    *names = binder.columns;
    Ok((plan, of_key(table, key, &row)))
}
