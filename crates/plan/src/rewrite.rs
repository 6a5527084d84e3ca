//! Walking, renaming and copying logical plans.
//!
//! Invariant: each column is made by exactly one node of a plan. So a subtree is never simply cloned into a second
//! place; [`Logical::duplicate`] gives the copy columns of its own.

use std::collections::{BTreeMap, HashMap, HashSet};

use expr::{Column, ColumnId, Expr};

use crate::Columns;
use crate::logical::{CteId, JoinKind, Logical};

impl Logical {
    /// Moves the plan out, and leaves a stand-in.
    #[must_use]
    pub fn take(&mut self) -> Logical {
        std::mem::replace(self, Logical::Values { columns: Vec::new(), rows: Vec::new() })
    }

    /// Outputs only these columns.
    #[must_use]
    pub fn keep(self, columns: impl IntoIterator<Item = Column>) -> Logical {
        self.project(columns.into_iter().map(|column| (column, column.into())).collect())
    }

    /// Visits every node, parents first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Logical)) {
        visitor(self);
        self.inputs().into_iter().for_each(|input| input.visit(visitor));
    }

    /// Visits every node, inputs first.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Logical)) {
        self.inputs_mut().into_iter().for_each(|input| input.visit_mut(visitor));
        visitor(self);
    }

    pub fn is_volatile(&self) -> bool {
        self.exprs().into_iter().any(Expr::is_volatile) || self.inputs().into_iter().any(Logical::is_volatile)
    }

    /// Whether it has an effect or moves a sequence, so that it shows how often it is run.
    pub fn runs_even_if_unused(&self) -> bool {
        self.exprs().into_iter().any(Expr::runs_even_if_unused)
            || self.inputs().into_iter().any(Logical::runs_even_if_unused)
    }

    /// Whether it calls `currval` or `lastval`.
    pub fn reads_sequence(&self) -> bool {
        self.exprs().into_iter().any(Expr::reads_sequence) || self.inputs().into_iter().any(Logical::reads_sequence)
    }

    /// The same rows, behind a *fence*: a node that no condition from above passes, written or derived. It is SQL's
    /// `OFFSET 0`. The planner's census checks it, and it costs nothing at run time.
    #[must_use]
    pub fn fenced(self) -> Logical {
        Logical::Limit { input: Box::new(self), offset: 0, limit: None }
    }

    pub fn is_fence(&self) -> bool {
        matches!(self, Logical::Limit { offset: 0, limit: None, .. })
    }

    /// Whether this node itself changes a table.
    pub fn writes(&self) -> bool {
        self.properties().writes
    }

    /// Whether its shape alone shows that it outputs one row or none.
    pub fn has_at_most_one_row(&self) -> bool {
        self.has_at_most_one_row_given(&|_| false)
    }

    /// The same, where `is_known` says so of a node whose shape does not.
    pub(crate) fn has_at_most_one_row_given(&self, is_known: &impl Fn(&Logical) -> bool) -> bool {
        use Logical::*;
        let is_single = |node: &Logical| node.has_at_most_one_row_given(is_known);
        match self {
            Values { rows, .. } => rows.len() <= 1,
            Aggregate { keys, input, .. } => keys.is_empty() || is_single(input),
            Limit { limit, input, .. } => limit.is_some_and(|limit| limit <= 1) || is_single(input),
            Join { kind: JoinKind::Full, .. } => false,
            Join { kind: JoinKind::Inner | JoinKind::Left, left, right, .. } => is_single(left) && is_single(right),
            Join { left: input, .. }
            | With { body: input, .. }
            | Filter { input, .. }
            | Project { input, .. }
            | Window { input, .. }
            | Barrier { input }
            | Sort { input, .. } => is_single(input),
            _ => is_known(self),
        }
    }

    /// The columns that the plan uses and does not make: its references to enclosing queries.
    pub fn free_columns(&self) -> Vec<Column> {
        let mut used = BTreeMap::new();
        let mut made = HashSet::new();
        self.visit(&mut |node| {
            made.extend(node.new_columns().into_iter().map(|column| column.id));
            for expr in node.exprs() {
                expr.visit(&mut |part| used.extend(part.as_column().map(|column| (column.id, column))));
            }
        });
        used.into_values().filter(|column| !made.contains(&column.id)).collect()
    }

    /// A copy that can stand in the same plan as the original, and what each of the original's columns became.
    pub fn duplicate(&self, columns: &mut Columns) -> (Logical, HashMap<ColumnId, Column>) {
        let mut renamed = HashMap::new();
        let mut ctes = HashMap::<CteId, CteId>::new();
        self.visit(&mut |node| {
            renamed.extend(node.new_columns().into_iter().map(|column| (column.id, columns.add_like(column))));
            if let Logical::With { cte, .. } | Logical::Recursive { cte, .. } = node {
                ctes.insert(*cte, columns.add_cte());
            }
        });
        let mut copy = self.clone();
        copy.visit_mut(&mut |node| {
            for id in node.bare_columns_mut() {
                *id = renamed.get(id).map_or(*id, |column| column.id);
            }
            for expr in node.exprs_mut() {
                expr.replace(&mut |part| Some(Expr::Column(*renamed.get(&part.as_column()?.id)?)));
            }
            if let Logical::With { cte, .. } | Logical::Recursive { cte, .. } | Logical::CteScan { cte, .. } = node {
                *cte = ctes.get(cte).copied().unwrap_or(*cte);
            }
        });
        (copy, renamed)
    }

    /// Becomes a scan, with the same columns, of a new WITH query, which it returns.
    pub fn store(&mut self, columns: &mut Columns) -> (CteId, Logical) {
        let (definition, renamed) = self.duplicate(columns);
        let cte = columns.add_cte();
        let columns = self.outputs().into_iter().map(|column| (column, renamed[&column.id].id)).collect();
        *self = Logical::CteScan { cte, columns };
        (cte, definition)
    }

    /// The columns that this node makes, rather than passes on.
    pub fn new_columns(&self) -> Vec<Column> {
        use Logical::*;
        match self {
            Scan(_) | SystemScan(_) | Values { .. } | CopyIn(_) | CteScan { .. } => self.outputs(),
            UnionAll { .. } | Recursive { .. } | GroupingSets { .. } => self.outputs(),
            Project { exprs, .. } => {
                exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column)).map(|pair| pair.0).collect()
            }
            Series { series, .. } => series.columns(),
            Window { window, .. } => window.calls.iter().map(|call| call.0).collect(),
            Aggregate { aggregates, .. } => aggregates.iter().map(|aggregate| aggregate.0).collect(),
            Join { kind: JoinKind::Mark { mark, .. }, .. } => vec![*mark],
            Join { .. } | Filter { .. } | Sort { .. } | Limit { .. } | Barrier { .. } | With { .. } => Vec::new(),
            Delete { .. } | Insert { .. } => Vec::new(),
        }
    }

    /// Every column that this node makes or names outside an expression.
    fn bare_columns_mut(&mut self) -> Vec<&mut ColumnId> {
        fn firsts<T>(pairs: &mut [(Column, T)]) -> impl Iterator<Item = &mut Column> {
            pairs.iter_mut().map(|(column, _)| column)
        }
        use Logical::*;
        let columns: Vec<&mut Column> = match self {
            Scan(scan) => firsts(&mut scan.columns).collect(),
            Values { columns, .. } => columns.iter_mut().collect(),
            Insert { values, replaces, .. } => {
                let ids = replaces.iter_mut().flat_map(|old| [&mut old.segment_id, &mut old.row_id]);
                values.iter_mut().chain(ids).collect()
            }
            SystemScan(scan) => firsts(&mut scan.columns).collect(),
            CopyIn(copy) => firsts(&mut copy.columns).chain(&mut copy.line).collect(),
            Series { series, .. } => firsts(&mut series.elements).chain([&mut series.column]).collect(),
            Project { exprs, .. } => firsts(exprs).collect(),
            Join { kind: JoinKind::Mark { mark, .. }, .. } => vec![mark],
            Aggregate { keys, aggregates, .. } => keys.iter_mut().chain(firsts(aggregates)).collect(),
            GroupingSets { keys, set_number, aggregates, .. } => keys
                .iter_mut()
                .flat_map(|(new, old)| [new, old])
                .chain([set_number])
                .chain(firsts(aggregates))
                .collect(),
            Window { window, .. } => firsts(&mut window.calls).collect(),
            UnionAll { columns, inputs } => {
                columns.iter_mut().chain(inputs.iter_mut().flat_map(|(_, columns)| columns)).collect()
            }
            CteScan { columns, .. } => return columns.iter_mut().flat_map(|(new, old)| [&mut new.id, old]).collect(),
            Recursive { columns, seed, step, .. } => columns.iter_mut().chain(&mut seed.1).chain(&mut step.1).collect(),
            Delete { segment_id, row_id, .. } => vec![segment_id, row_id],
            Join { .. } | Filter { .. } | Sort { .. } | Limit { .. } | Barrier { .. } | With { .. } => Vec::new(),
        };
        columns.into_iter().map(|column| &mut column.id).collect()
    }
}
