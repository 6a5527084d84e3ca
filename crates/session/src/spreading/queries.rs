//! The plans that find a table's *strays*, the rows that are not on the segment where they belong, and move them.

use std::sync::Arc;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, SEGMENT_OF};
use model::catalog::{Distribution, Table};
use model::{ColumnNumber, Result, Type, Value};
use plan::Columns;
use plan::logical::{Logical, Query, Recent, Relocation, Scan, ScanColumn, Series};

/// The unit in which [`Strays::Share`] is given.
pub(super) const WHOLE_SHARE: u16 = 10_000;
/// The segment whose copy of a replicated table is read. Every table has had a copy there since it was made.
pub(super) const SOURCE: u16 = 0;
/// How many independent sums of 16-bit hashes a checksum has.
const CHECKSUM_PARTS: u16 = 2;

#[derive(Clone, Copy)]
pub(super) enum Strays {
    /// Those whose keys hash to another of the first so many segments.
    Misplaced(u16),
    /// Those beyond the first so many segments. In a table without a key, they may go to any of those.
    Beyond(u16),
    /// In a table without a key: this share of the rows on the first `from` segments, which go to the others up to `to`.
    Share { share: u16, from: u16, to: u16 },
}

/// A scan of all of a table's columns, with each row's address.
struct Scanned {
    table: Arc<Table>,
    plan: Logical,
    values: Vec<Column>,
    segment_id: Column,
    row_id: Column,
    columns: Columns,
}

/// Outputs a row for each segment that has any: its id, and its numbers of rows and of strays.
pub(super) fn survey(table: &Arc<Table>, strays: Strays) -> Result<Query> {
    let mut scanned = Scanned::new(table, None);
    let of_strays = Aggregate { filter: Some(scanned.is_stray(strays)?), ..Aggregate::count_rows() };
    let counts = [Aggregate::count_rows(), of_strays].map(|count| (scanned.columns.add("count", Type::Int8), count));
    Ok(scanned.grouped_by_segment(counts.into()))
}

/// Moves the strays among `rows`, and stores them in an order. Outputs a row for each segment that had any: its id, and their number.
pub(super) fn move_strays(table: &Arc<Table>, strays: Strays, rows: Recent, order: &[ColumnNumber]) -> Result<Query> {
    let scanned = Scanned::new(table, Some(rows));
    let destination = match strays {
        Strays::Misplaced(_) => None,
        Strays::Beyond(to) => Some(segment_of(to, [scanned.segment_id, scanned.row_id])?),
        Strays::Share { from, to, .. } => {
            let offset = segment_of(to - from, [scanned.segment_id, scanned.row_id])?;
            Some(expr::call("+", vec![offset, integer(from)])?)
        }
    };
    let mut moved = scanned.delete(strays)?;
    let destination = destination.map(|segment| (moved.columns.add("destination", Type::Int4), segment));
    moved.plan = moved.plan.extend(Vec::from_iter(destination.clone()));
    let relocation = Relocation { destination: destination.map(|(column, _)| column), order: moved.values_of(order) };
    Ok(moved.insert(table.clone(), relocation).counted_by_segment())
}

/// Copies a replicated table, or some of its rows, to more segments. Outputs a number, which counts each row once for each.
pub(super) fn replicate(table: &Table, rows: Option<Recent>, to: u16) -> Result<Query> {
    let mut scanned = Scanned::source_copy(table, rows)?;
    let column = scanned.columns.add("destination", Type::Int4);
    let (start, stop) = (integer(table.segments), integer(to - 1));
    let series = Series { column, start, stop, step: integer(1), elements: Vec::new() };
    scanned.plan = Logical::Series { input: Box::new(scanned.plan), series };
    let wider = Table { segments: to, ..as_separate_copies(table) };
    Ok(scanned.insert(Arc::new(wider), Relocation { destination: Some(column), order: Vec::new() }).counted())
}

/// Deletes the copies of a replicated table, whole or partial, that are beyond the first `to` segments. Outputs their number of rows.
pub(super) fn drop_copies(table: &Table, to: u16) -> Result<Query> {
    let all = Table { segments: table.held_segments(), ..as_separate_copies(table) };
    Ok(Scanned::new(&Arc::new(all), None).delete(Strays::Beyond(to))?.counted())
}

/// Outputs the number of a replicated table's rows, or of some.
pub(super) fn count(table: &Table, rows: Option<Recent>) -> Result<Query> {
    Ok(Scanned::source_copy(table, rows)?.counted())
}

/// Outputs a row for the source, and for each new copy up to `to`, that has any: its segment, its number of rows, and a
/// checksum of their values that does not depend on their order.
pub(super) fn checksums(table: &Table, to: u16) -> Result<Query> {
    let mut scanned = Scanned::with_segment_id(&Arc::new(Table { segments: to, ..as_separate_copies(table) }), None);
    let is_source = scanned.segment_is(CompareOp::Eq, integer(SOURCE))?;
    let is_new = scanned.segment_is(CompareOp::GtEq, integer(table.segments))?;
    scanned.plan = scanned.plan.filter(Expr::Or(vec![is_source, is_new]));
    let mut aggregates = vec![(scanned.columns.add("count", Type::Int8), Aggregate::count_rows())];
    for seed in 0..CHECKSUM_PARTS {
        let values = scanned.values.iter().copied().map(Expr::from);
        let hash = expr::call(SEGMENT_OF, [integer(u16::MAX), integer(seed)].into_iter().chain(values).collect())?;
        let sum = Aggregate::new(AggregateFunction::Sum, vec![hash], Type::Int8);
        aggregates.push((scanned.columns.add("sum", Type::Int8), sum));
    }
    Ok(scanned.grouped_by_segment(aggregates))
}

fn as_separate_copies(table: &Table) -> Table {
    Table { distribution: Distribution::Random, spreading: None, ..table.clone() }
}

fn integer(value: u16) -> Expr {
    Expr::Literal(Value::Int(value.into()), Type::Int4)
}

fn segment_of(segments: u16, keys: impl IntoIterator<Item = Column>) -> Result<Expr> {
    expr::call(SEGMENT_OF, [integer(segments)].into_iter().chain(keys.into_iter().map(Expr::from)).collect())
}

impl Scanned {
    fn new(table: &Arc<Table>, recent: Option<Recent>) -> Scanned {
        let mut scanned = Scanned::with_segment_id(table, recent);
        if let Logical::Scan(scan) = &mut scanned.plan {
            scan.columns.push((scanned.row_id, ScanColumn::RowId));
        }
        scanned
    }

    /// Each copy of a replicated table has files of its own, so queries that name rows by their files must read the same one.
    fn source_copy(table: &Table, recent: Option<Recent>) -> Result<Scanned> {
        let mut scanned = Scanned::with_segment_id(&Arc::new(as_separate_copies(table)), recent);
        let is_source = scanned.segment_is(CompareOp::Eq, integer(SOURCE))?;
        scanned.plan = scanned.plan.filter(is_source);
        Ok(scanned)
    }

    fn with_segment_id(table: &Arc<Table>, recent: Option<Recent>) -> Scanned {
        let mut columns = Columns::default();
        let values: Vec<_> = table.columns.iter().map(|column| columns.add(&column.name, column.ty)).collect();
        let segment_id = columns.add("gp_segment_id", Type::Int4);
        let stored = values.iter().copied().zip(table.columns.iter().cloned().map(ScanColumn::Stored));
        let read = stored.chain([(segment_id, ScanColumn::SegmentId)]).collect();
        Scanned {
            table: table.clone(),
            plan: Logical::Scan(Scan { table: table.clone(), alias: table.name.name.clone(), columns: read, recent }),
            values,
            segment_id,
            row_id: columns.add("row_id", Type::Int8),
            columns,
        }
    }

    fn segment_is(&self, operator: CompareOp, other: Expr) -> Result<Expr> {
        expr::compare(operator, self.segment_id.into(), other)
    }

    fn values_of(&self, numbers: &[ColumnNumber]) -> Vec<Column> {
        let position = |number: &_| self.table.columns.iter().position(|column| column.number == *number);
        numbers.iter().filter_map(position).map(|position| self.values[position]).collect()
    }

    fn is_stray(&self, strays: Strays) -> Result<Expr> {
        let segment_is = |operator, other| self.segment_is(operator, other);
        match strays {
            Strays::Misplaced(to) => {
                segment_is(CompareOp::NotEq, segment_of(to, self.values_of(self.table.distribution.keys()))?)
            }
            Strays::Beyond(to) => segment_is(CompareOp::GtEq, integer(to)),
            Strays::Share { share, from, .. } => {
                let lot = segment_of(WHOLE_SHARE, [self.row_id, self.segment_id])?;
                let is_chosen = expr::compare(CompareOp::Lt, lot, integer(share))?;
                Ok(Expr::all(vec![segment_is(CompareOp::Lt, integer(from))?, is_chosen]))
            }
        }
    }

    fn delete(self, strays: Strays) -> Result<Scanned> {
        let is_stray = self.is_stray(strays)?;
        let Scanned { segment_id, row_id, .. } = self;
        let input = Box::new(self.plan.filter(is_stray));
        let plan = Logical::Delete { input, table: self.table.clone(), segment_id, row_id, if_repeated: None };
        Ok(Scanned { plan, ..self })
    }

    fn insert(self, table: Arc<Table>, relocation: Relocation) -> Scanned {
        let plan = Logical::Insert {
            input: Box::new(self.plan),
            table,
            values: self.values.clone(),
            checks: Vec::new(),
            replaces: None,
            export: None,
            relocation: Some(Box::new(relocation)),
        };
        Scanned { plan, ..self }
    }

    fn counted(mut self) -> Query {
        let count = self.columns.add("count", Type::Int8);
        self.aggregated(Vec::new(), vec![(count, Aggregate::count_rows())])
    }

    fn counted_by_segment(mut self) -> Query {
        let count = self.columns.add("count", Type::Int8);
        self.grouped_by_segment(vec![(count, Aggregate::count_rows())])
    }

    fn grouped_by_segment(self, aggregates: Vec<(Column, Aggregate)>) -> Query {
        let keys = vec![self.segment_id];
        self.aggregated(keys, aggregates)
    }

    fn aggregated(self, keys: Vec<Column>, aggregates: Vec<(Column, Aggregate)>) -> Query {
        let root = self.plan.aggregate(keys, aggregates);
        let outputs = root.outputs().into_iter().map(|column| (String::new(), column)).collect();
        Query { root, outputs, columns: self.columns }
    }
}
