//! Gives each expression that an operator needs a position in a batch, so that the rest knows only positions.

use std::sync::OnceLock;

use expr::{Column, ColumnId, Context, EvaluatorList, Expr};
use model::{Batch, Result, Type};

use crate::rowset::oversize::{self, BatchSizeCheck};

/// Computes each distinct expression once.
pub struct Projection {
    input: Vec<ColumnId>,
    context: Context,
    outputs: Vec<(Expr, ProjectedColumn)>,
    computed_count: usize,
    /// Compiled at the first batch, when all of the expressions are known.
    computed: OnceLock<Result<EvaluatorList>>,
}

enum ProjectedColumn {
    Input(usize),
    /// A position in the list of those that are computed.
    Computed(usize),
}

impl Projection {
    pub fn new(input: Vec<ColumnId>, context: &Context) -> Self {
        Self { input, context: context.clone(), outputs: Vec::new(), computed_count: 0, computed: OnceLock::new() }
    }

    /// One whose output starts with these columns, even if some are there twice.
    pub fn of_columns(columns: &[Column], input: Vec<ColumnId>, context: &Context) -> Result<Self> {
        let mut projection = Self::new(input, context);
        columns.iter().try_for_each(|&column| projection.append(&column.into()).map(drop))?;
        Ok(projection)
    }

    /// Returns where the expression will be in the output.
    pub fn add(&mut self, expr: &Expr) -> Result<usize> {
        memory::pause()?;
        let known = self.outputs.iter().position(|(other, _)| other == expr);
        known.filter(|_| expr.as_column().is_some() || !expr.is_volatile()).map_or_else(|| self.append(expr), Ok)
    }

    pub fn types(&self) -> impl Iterator<Item = Type> {
        self.outputs.iter().map(|(expr, _)| expr.ty())
    }

    fn append(&mut self, expr: &Expr) -> Result<usize> {
        let source = match expr.as_column().and_then(|column| self.input.iter().position(|&id| id == column.id)) {
            Some(position) => ProjectedColumn::Input(position),
            None => {
                self.computed.take();
                self.computed_count += 1;
                ProjectedColumn::Computed(self.computed_count - 1)
            }
        };
        self.outputs.push((expr.clone(), source));
        Ok(self.outputs.len() - 1)
    }

    /// Applies it to as many of the first rows that are `pending`, a stack, as make a batch.
    pub fn apply_to_next(&self, pending: &mut Vec<Batch>) -> Result<Option<Batch>> {
        oversize::apply_to_next(pending, |batch| self.apply_if_small(batch))
    }

    /// Fails with 53200 if the result is too large for one batch. Fewer rows may then succeed.
    pub fn apply_if_small(&self, batch: &Batch) -> Result<Batch> {
        self.apply_within(batch, BatchSizeCheck::default())
    }

    pub fn apply_in_pieces(&self, batch: Batch, mut take: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        let mut pending = vec![batch];
        while let Some(piece) = self.apply_to_next(&mut pending)? {
            take(piece)?;
        }
        Ok(())
    }

    pub fn apply(&self, batch: &Batch) -> Result<Batch> {
        self.apply_within(batch, None)
    }

    fn compile(&self) -> Result<EvaluatorList> {
        let computed = self.outputs.iter().filter(|(_, source)| matches!(source, ProjectedColumn::Computed(_)));
        let exprs: Vec<_> = computed.map(|(expr, _)| expr).collect();
        EvaluatorList::new(&exprs, &self.input, &self.context)
    }

    fn apply_within(&self, batch: &Batch, size_check: impl Into<Option<BatchSizeCheck>>) -> Result<Batch> {
        let mut size_check = size_check.into();
        // It is compiled outside the lock, at which other workers could not be preempted.
        let computed = self.computed.get().unwrap_or_else(|| {
            let compiled = self.compile();
            self.computed.get_or_init(|| compiled)
        });
        let evaluation = computed.as_ref().map_err(Clone::clone)?.on(batch);
        let columns = self.outputs.iter().map(|(_, source)| match source {
            ProjectedColumn::Input(position) => Ok(batch.column(*position).clone()),
            ProjectedColumn::Computed(position) => match (evaluation.evaluate(*position)?, &mut size_check) {
                (column, Some(size_check)) => size_check.add(column),
                (column, None) => Ok(column),
            },
        });
        Ok(Batch::new(columns.collect::<Result<_>>()?, batch.rows()))
    }
}
