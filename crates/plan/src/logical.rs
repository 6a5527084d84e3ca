//! What a statement computes, with no thought of where.
//!
//! Expressions hold no subqueries. The binder turns each into a [`JoinKind::Single`] or [`JoinKind::Mark`] join
//! whose right side may use the left side's columns, as a LATERAL item may. Such a join is *dependent*. The
//! planner's first step removes every dependency.

use std::sync::Arc;

use expr::{Aggregate, Column, ColumnId, Expr, SortKey};
use model::catalog::{Table, TableColumn};
use model::{ColumnNumber, ObjectId, Since, SqlError};

use crate::{Columns, CopyOptions, CopyOrigin, Export, RejectPolicy, Window};

/// A plan, and which of its columns the client gets, under which names.
#[derive(Clone, Debug)]
pub struct Query {
    /// The client gets the rows in its [`Logical::row_order`], if that is a written one.
    pub root: Logical,
    pub outputs: Vec<(String, Column)>,
    pub columns: Columns,
}

/// Each column is made by exactly one node of a plan.
#[derive(Clone, Debug, PartialEq)]
pub enum Logical {
    Scan(Scan),
    SystemScan(SystemScan),
    /// `SELECT` without `FROM` reads one row of no columns.
    Values {
        columns: Vec<Column>,
        rows: Vec<Vec<Expr>>,
    },
    /// The rows that a COPY loads, or an external table's.
    CopyIn(CopyIn),
    /// Repeats each input row for each value of a series.
    Series {
        input: Box<Logical>,
        series: Series,
    },
    Filter {
        input: Box<Logical>,
        predicate: Expr,
    },
    /// Outputs only these columns. One that is passed through keeps its id, and is its own expression.
    Project {
        input: Box<Logical>,
        exprs: Vec<(Column, Expr)>,
    },
    Join {
        kind: JoinKind,
        left: Box<Logical>,
        right: Box<Logical>,
        condition: Expr,
    },
    /// Outputs the keys, then the aggregates. Without keys it outputs one row, even for no input.
    Aggregate {
        input: Box<Logical>,
        keys: Vec<Column>,
        aggregates: Vec<(Column, Aggregate)>,
    },
    /// Several groupings of one input. Outputs `keys`' new columns, then `set_number`, then the aggregates.
    GroupingSets {
        input: Box<Logical>,
        /// Each new column is its input column, or NULL in a set that leaves it out.
        keys: Vec<(Column, Column)>,
        /// Positions in `keys`. An empty set outputs one row, even for no input.
        sets: Vec<Vec<usize>>,
        /// The `Int4` position in `sets`, from which `GROUPING()` is computed.
        set_number: Column,
        aggregates: Vec<(Column, Aggregate)>,
    },
    Window {
        input: Box<Logical>,
        window: Window,
    },
    /// Without keys, it makes the order of a series or VALUES list beneath it count as written. See [`crate::RowOrder`].
    Sort {
        input: Box<Logical>,
        keys: Vec<SortKey>,
    },
    /// Takes rows in their order. The planner first puts a sort beneath it for that, with nothing but projections between.
    Limit {
        input: Box<Logical>,
        offset: u64,
        limit: Option<u64>,
    },
    /// Passes its input on. No expression from above that could tell of a row, by failing or by a call, is evaluated beneath it.
    Barrier {
        input: Box<Logical>,
    },
    /// Each input names its columns that become `columns`. The other set operations are built on this and grouping.
    UnionAll {
        columns: Vec<Column>,
        inputs: Vec<(Logical, Vec<Column>)>,
    },
    /// Computes `definition` once, for the [`Logical::CteScan`]s in `body`, whose rows it outputs.
    With {
        cte: CteId,
        definition: Box<Logical>,
        body: Box<Logical>,
    },
    /// Pairs each new column with a column of the definition, or of the enclosing [`Logical::Recursive`].
    CteScan {
        cte: CteId,
        columns: Vec<(Column, ColumnId)>,
    },
    /// Outputs `seed`, then `step` over the previous round's rows (its scan of `cte`) until a round is empty.
    Recursive {
        cte: CteId,
        columns: Vec<Column>,
        seed: (Box<Logical>, Vec<Column>),
        step: (Box<Logical>, Vec<Column>),
        distinct: bool,
    },
    /// Deletes the rows that a [`Scan`] below named, and passes on one input row for each row deleted.
    /// An UPDATE is an `Insert` over a `Project` over a `Delete`.
    Delete {
        input: Box<Logical>,
        table: Arc<Table>,
        segment_id: Column,
        row_id: Column,
        /// Raised by a row that the statement has deleted already. Without it, such a row is left out.
        if_repeated: Option<SqlError>,
    },
    /// Stores `values`, one for each of the table's columns unless it `replaces` rows, and passes its input on.
    Insert {
        input: Box<Logical>,
        table: Arc<Table>,
        values: Vec<Column>,
        checks: Vec<Check>,
        replaces: Option<Box<OldRows>>,
        /// Where the rows go, if not into the table.
        export: Option<Box<Export>>,
        relocation: Option<Box<Relocation>>,
    },
}

/// For an insert of rows that come from other segments of the same table.
#[derive(Clone, Debug, PartialEq)]
pub struct Relocation {
    /// An `Int4` that names the segment for each row, in a table without a distribution key.
    pub destination: Option<Column>,
    /// Each segment stores its rows in the order of these, however their senders' messages were interleaved.
    pub order: Vec<Column>,
}

/// The stored rows from which an insert takes the columns that it is not given. A `Delete` beneath it deletes them.
#[derive(Clone, Debug, PartialEq)]
pub struct OldRows {
    pub segment_id: Column,
    pub row_id: Column,
    /// The columns that the insert's values are for, in the table's order. None decides where a row is stored.
    pub changed: Vec<ColumnNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CteId(pub u32);

#[derive(Clone, Debug, PartialEq)]
pub struct Scan {
    pub table: Arc<Table>,
    /// The name that the query gave it.
    pub alias: String,
    pub columns: Vec<(Column, ScanColumn)>,
    /// Present if it reads only the table's newest rows.
    pub recent: Option<Recent>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recent {
    pub since: Since,
    pub estimated_rows: u64,
}

/// Reads a relation such as `pg_class`, whose rows the coordinator computes.
#[derive(Clone, Debug, PartialEq)]
pub struct SystemScan {
    pub relation: ObjectId,
    pub name: String,
    /// With their positions in the relation.
    pub columns: Vec<(Column, usize)>,
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly all are stored")]
pub enum ScanColumn {
    Stored(TableColumn),
    /// `gp_segment_id`, an `Int4`.
    SegmentId,
    /// An `Int8` that names a row on its segment, for the length of one statement.
    RowId,
    /// `tableoid`: the `Oid` of the partition that holds the row.
    PartitionId,
    /// `ctid`. Unlike a row id, it means the same row to later statements.
    Tid,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyIn {
    pub table_name: String,
    /// With their names, for error messages.
    pub columns: Vec<(Column, String)>,
    /// The positions of those that are NOT NULL. The insert checks that too, but no longer knows a row's line.
    pub not_null: Vec<usize>,
    /// For each column, the number of fractional digits of a second that it keeps, if it is declared to keep fewer than
    /// all.
    pub second_digits: Vec<Option<u8>>,
    pub options: CopyOptions,
    pub origin: CopyOrigin,
    pub rejects: Option<RejectPolicy>,
    /// Set if each row's partition can be found as it is read. The insert finds it too, but no longer knows its line.
    pub partitions: Option<Box<LoadedPartitions>>,
    /// Whether the files are read by another role's right, so that no error may quote them.
    pub hides_values: bool,
    /// Whether its reader could otherwise have rows left out by her `DateStyle`, and so learn of their dates.
    pub forbids_date_order: bool,
    /// One more output, which numbers the rows of a client's stream from 0. A row counts once, however many lines it has.
    pub line: Option<Column>,
}

impl CopyIn {
    pub fn outputs(&self) -> Vec<Column> {
        self.columns.iter().map(|(column, _)| *column).chain(self.line).collect()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct LoadedPartitions {
    pub partitioning: model::catalog::Partitioning,
    /// The positions of the key's columns among those that are read.
    pub key: Vec<usize>,
}

/// `generate_series` of integers, decimals or timestamps. `start` and `stop` have the column's type.
#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    pub column: Column,
    pub start: Expr,
    pub stop: Expr,
    /// Of the column's type too, or an interval.
    pub step: Expr,
    /// For `unnest`, the further output columns, each with the array that it comes from. The series counts from 1, and
    /// each column gets its array's element at that index.
    pub elements: Vec<(Column, Expr)>,
}

impl Series {
    /// The numbers from 1.
    pub fn counting(column: Column, stop: Expr) -> Self {
        Self { column, start: Expr::bigint(1), stop, step: Expr::bigint(1), elements: Vec::new() }
    }

    pub fn columns(&self) -> Vec<Column> {
        [self.column].into_iter().chain(self.elements.iter().map(|(column, _)| *column)).collect()
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> + Clone {
        [&self.start, &self.stop, &self.step].into_iter().chain(self.elements.iter().map(|(_, array)| array))
    }
}

/// NOT NULL or CHECK: a row for which `violated` is true fails the statement.
#[derive(Clone, Debug, PartialEq)]
pub struct Check {
    pub violated: Expr,
    pub error: SqlError,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
    /// A left join that fails with 21000 if a left row has two matches: a scalar subquery.
    Single,
    /// Each left row, with `test` ORed over its matches in three-valued logic, or false if it has none.
    /// `test` is true for EXISTS, and the comparison for IN and ANY.
    Mark {
        mark: Column,
        test: Expr,
    },
}

impl Logical {
    /// One row of no columns.
    pub fn unit() -> Logical {
        Logical::Values { columns: Vec::new(), rows: vec![Vec::new()] }
    }

    #[must_use]
    pub fn filter(self, predicate: Expr) -> Logical {
        if predicate == Expr::TRUE { self } else { Logical::Filter { input: Box::new(self), predicate } }
    }

    #[must_use]
    pub fn project(self, exprs: Vec<(Column, Expr)>) -> Logical {
        Logical::Project { input: Box::new(self), exprs }
    }

    /// Keeps every column, and adds these.
    #[must_use]
    pub fn extend(self, exprs: Vec<(Column, Expr)>) -> Logical {
        if exprs.is_empty() {
            return self;
        }
        let all = self.outputs().into_iter().map(|column| (column, column.into())).chain(exprs).collect();
        self.project(all)
    }

    #[must_use]
    pub fn join(self, kind: JoinKind, right: Logical, condition: Expr) -> Logical {
        Logical::Join { kind, left: Box::new(self), right: Box::new(right), condition }
    }

    #[must_use]
    pub fn aggregate(self, keys: Vec<Column>, aggregates: Vec<(Column, Aggregate)>) -> Logical {
        Logical::Aggregate { input: Box::new(self), keys, aggregates }
    }

    /// Has a definition computed first, for this plan's scans of it.
    #[must_use]
    pub fn after(self, cte: CteId, definition: Logical) -> Logical {
        Logical::With { cte, definition: Box::new(definition), body: Box::new(self) }
    }

    /// Whether it calls a function that has an effect, and so must not be run twice.
    pub fn has_effect(&self) -> bool {
        self.exprs().into_iter().any(|expr| expr.has_effect() || expr.sets_sequence())
            || self.inputs().into_iter().any(Logical::has_effect)
    }

    /// Whether it has parts that PostgreSQL starts one after another, so that a write may store the rows of one
    /// before the next is computed: the rows of a VALUES, or the branches of a UNION ALL.
    pub fn has_successive_parts(&self) -> bool {
        match self {
            Logical::Values { rows, .. } => rows.len() > 1,
            Logical::UnionAll { .. } => true,
            other => other.inputs().into_iter().any(Logical::has_successive_parts),
        }
    }

    /// Whatever it reads from files or from its client.
    pub fn loads(&self) -> Vec<&CopyIn> {
        match self {
            Logical::CopyIn(copy) => vec![copy],
            _ => self.inputs().into_iter().flat_map(Logical::loads).collect(),
        }
    }

    /// The files that it writes, if any.
    pub fn export(&self) -> Option<&Export> {
        match self {
            Logical::Insert { export, .. } => export.as_deref(),
            _ => self.inputs().into_iter().find_map(Logical::export),
        }
    }

    pub fn outputs(&self) -> Vec<Column> {
        fn firsts<T>(pairs: &[(Column, T)]) -> Vec<Column> {
            pairs.iter().map(|(column, _)| *column).collect()
        }
        use Logical::*;
        memory::checkpoint();
        match self {
            Scan(scan) => firsts(&scan.columns),
            SystemScan(scan) => firsts(&scan.columns),
            CopyIn(copy) => copy.outputs(),
            CteScan { columns, .. } => firsts(columns),
            Project { exprs, .. } => firsts(exprs),
            Values { columns, .. } | UnionAll { columns, .. } | Recursive { columns, .. } => columns.clone(),
            Series { input, series } => [input.outputs(), series.columns()].concat(),
            Window { input, window } => [input.outputs(), firsts(&window.calls)].concat(),
            Aggregate { keys, aggregates, .. } => [keys.clone(), firsts(aggregates)].concat(),
            GroupingSets { keys, set_number, aggregates, .. } => {
                [firsts(keys), vec![*set_number], firsts(aggregates)].concat()
            }
            Join { kind: JoinKind::Semi | JoinKind::Anti, left, .. } => left.outputs(),
            Join { kind: JoinKind::Mark { mark, .. }, left, .. } => [left.outputs(), vec![*mark]].concat(),
            Join { left, right, .. } => [left.outputs(), right.outputs()].concat(),
            With { body: input, .. }
            | Filter { input, .. }
            | Sort { input, .. }
            | Limit { input, .. }
            | Barrier { input }
            | Delete { input, .. }
            | Insert { input, .. } => input.outputs(),
        }
    }
}

/// Defines `inputs` and `inputs_mut`, which differ only in their borrows.
macro_rules! inputs {
    ($name:ident $(, $mut:tt)?) => {
        pub fn $name(&$($mut)? self) -> Vec<&$($mut)? Logical> {
            use Logical::*;
            memory::checkpoint();
            match self {
                Scan(_) | SystemScan(_) | Values { .. } | CopyIn(_) | CteScan { .. } => Vec::new(),
                Join { left, right, .. } => vec![left, right],
                With { definition, body, .. } => vec![definition, body],
                Recursive { seed: (seed, _), step: (step, _), .. } => vec![seed, step],
                UnionAll { inputs, .. } => inputs.into_iter().map(|(input, _)| input).collect(),
                Series { input, .. } | Filter { input, .. } | Project { input, .. } | Aggregate { input, .. }
                | GroupingSets { input, .. } | Window { input, .. } | Sort { input, .. } | Limit { input, .. }
                | Barrier { input } | Delete { input, .. } | Insert { input, .. } => vec![input],
            }
        }
    };
}

/// Defines `exprs` and `exprs_mut`, which differ only in their borrows.
macro_rules! exprs {
    ($exprs:ident, $iter:ident $(, $mut:tt)?) => {
        /// This node's own expressions. Columns that it names bare, such as grouping keys, are not among them.
        pub fn $exprs(&$($mut)? self) -> Vec<&$($mut)? Expr> {
            use Logical::*;
            match self {
                Values { rows, .. } => rows.$iter().flatten().collect(),
                Series { series, .. } => [&$($mut)? series.start, &$($mut)? series.stop, &$($mut)? series.step]
                    .into_iter().chain(series.elements.$iter().map(|(_, array)| array)).collect(),
                Filter { predicate, .. } => vec![predicate],
                Project { exprs, .. } => exprs.$iter().map(|(_, expr)| expr).collect(),
                Join { kind: JoinKind::Mark { test, .. }, condition, .. } => vec![condition, test],
                Join { condition, .. } => vec![condition],
                Aggregate { aggregates, .. } | GroupingSets { aggregates, .. } => {
                    aggregates.$iter().flat_map(|(_, aggregate)| aggregate.$exprs()).collect()
                }
                Window { window, .. } => window.$exprs(),
                Sort { keys, .. } => keys.$iter().map(|key| &$($mut)? key.expr).collect(),
                Insert { checks, .. } => checks.$iter().map(|check| &$($mut)? check.violated).collect(),
                Scan(_)
                | SystemScan(_)
                | CopyIn(_)
                | Limit { .. }
                | Barrier { .. }
                | UnionAll { .. }
                | With { .. }
                | CteScan { .. }
                | Recursive { .. }
                | Delete { .. } => Vec::new(),
            }
        }
    };
}

impl Logical {
    inputs!(inputs);
    inputs!(inputs_mut, mut);
    exprs!(exprs, iter);
    exprs!(exprs_mut, iter_mut, mut);
}
