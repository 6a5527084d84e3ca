//! Rows on their way through a pipeline, whose columns may still be references to values that lie elsewhere.
//!
//! A filter or a join decides which rows go on. Copying each column for each such decision would write a value many
//! times, and often for a row that a later decision drops. So a [`BatchView`] keeps, for a *deferred* column, a
//! [`Source`] and a [`Selection`] of its rows. Selecting from a view composes selections, once for all the columns that
//! share one, and copies no value. A column is gathered when something first reads it, and never again.
//!
//! Invariant: a view is dropped before its holder asks for the next. It keeps its sources alive, which may be a whole
//! join table, and nobody has reserved memory for that. Whatever keeps, spills or sends rows takes a [`Batch`], which
//! only [`BatchView::gather`] can make of a view.

mod selection;
mod source;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;

pub use self::selection::Selection;
pub use self::source::{Gather, Source};
use crate::copying::positions_of;
use crate::{Batch, Result};

#[derive(Clone)]
pub struct BatchView {
    columns: Vec<ColumnView>,
    rows: usize,
}

/// One column of a view. Its clones share the work of gathering it.
#[derive(Clone)]
pub struct ColumnView(Form);

#[derive(Clone)]
enum Form {
    Dense(ArrayRef),
    Deferred(Arc<Deferred>),
}

struct Deferred {
    source: Source,
    selection: Selection,
    gathered: OnceLock<ArrayRef>,
}

impl From<ArrayRef> for ColumnView {
    fn from(array: ArrayRef) -> Self {
        Self(Form::Dense(array))
    }
}

impl ColumnView {
    /// The selected rows of `source`. A position that is out of range causes a panic when the column is gathered.
    pub fn deferred(source: Source, selection: Selection) -> Self {
        Self(Form::Deferred(Arc::new(Deferred { source, selection, gathered: OnceLock::new() })))
    }

    pub fn rows(&self) -> usize {
        match &self.0 {
            Form::Dense(array) => array.len(),
            Form::Deferred(deferred) => deferred.selection.rows(),
        }
    }

    /// The column's values, if they need no gathering.
    pub fn as_dense(&self) -> Option<&ArrayRef> {
        match &self.0 {
            Form::Dense(array) => Some(array),
            Form::Deferred(deferred) => deferred.gathered.get(),
        }
    }

    pub fn gather(&self) -> Result<&ArrayRef> {
        match &self.0 {
            Form::Dense(array) => Ok(array),
            Form::Deferred(deferred) if let Some(array) = deferred.gathered.get() => Ok(array),
            Form::Deferred(deferred) => {
                let array = deferred.source.gather(&deferred.selection)?;
                Ok(deferred.gathered.get_or_init(|| array))
            }
        }
    }

    /// Where the values lie, unless the column is dense.
    pub fn parts(&self) -> Option<(&Source, &Selection)> {
        self.as_deferred().map(|deferred| (&deferred.source, &deferred.selection))
    }

    /// No less than the bytes that [`Self::gather`] has yet to write.
    pub fn deferred_bytes(&self) -> usize {
        self.as_deferred().map_or(0, |deferred| deferred.source.width() * deferred.selection.rows())
    }

    /// A column that has been gathered counts as dense: its copy is in the cache, and needs no selection composed.
    fn as_deferred(&self) -> Option<&Deferred> {
        match &self.0 {
            Form::Deferred(deferred) if deferred.gathered.get().is_none() => Some(deferred),
            _ => None,
        }
    }
}

impl From<Batch> for BatchView {
    fn from(batch: Batch) -> Self {
        let rows = batch.rows();
        Self { columns: batch.into_columns().into_iter().map(ColumnView::from).collect(), rows }
    }
}

impl BatchView {
    pub fn new(columns: Vec<ColumnView>, rows: usize) -> Self {
        assert!(columns.iter().all(|column| column.rows() == rows), "a view's columns differ in length");
        Self { columns, rows }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn columns(&self) -> &[ColumnView] {
        &self.columns
    }

    pub fn column(&self, position: usize) -> &ColumnView {
        &self.columns[position]
    }

    pub fn gather(&self) -> Result<Batch> {
        self.gather_columns(0..self.columns.len())
    }

    /// A batch of the columns at these positions. The others stay as they are.
    pub fn gather_columns(&self, positions: impl IntoIterator<Item = usize>) -> Result<Batch> {
        let columns = positions.into_iter().map(|position| self.columns[position].gather().cloned());
        Ok(Batch::new(columns.collect::<Result<_>>()?, self.rows))
    }

    #[must_use]
    pub fn project(&self, positions: impl IntoIterator<Item = usize>) -> Self {
        Self {
            columns: positions.into_iter().map(|position| self.columns[position].clone()).collect(),
            rows: self.rows,
        }
    }

    #[must_use]
    pub fn slice(&self, offset: usize, rows: usize) -> Self {
        if (offset, rows) == (0, self.rows) {
            return self.clone();
        }
        self.map_rows(rows, |array| array.slice(offset, rows).into(), |selection| selection.slice(offset, rows))
    }

    /// Keeps the rows whose bit is set.
    #[must_use]
    pub fn filter(&self, keep: &BooleanBuffer) -> Self {
        assert_eq!(keep.len(), self.rows, "a filter must have one bit for each row");
        match keep.count_set_bits() {
            0 => self.slice(0, 0),
            all if all == self.rows => self.clone(),
            _ => self.select(&Selection::new(positions_of(keep).into())),
        }
    }

    /// The selected rows of this view.
    #[must_use]
    pub fn select(&self, selection: &Selection) -> Self {
        let defer = |array: &ArrayRef| ColumnView::deferred(Source::of_array(array.clone()), selection.clone());
        self.map_rows(selection.rows(), defer, |inner| inner.select(selection))
    }

    /// Calls `reselect` once for each distinct selection, so that the columns which share one still do.
    fn map_rows(
        &self,
        rows: usize,
        of_dense: impl Fn(&ArrayRef) -> ColumnView,
        reselect: impl Fn(&Selection) -> Selection,
    ) -> Self {
        let mut done: Vec<(&Selection, Selection)> = Vec::new();
        let mut columns = Vec::with_capacity(self.columns.len());
        for column in &self.columns {
            let Some(Deferred { source, selection, .. }) = column.as_deferred() else {
                columns.push(of_dense(column.as_dense().expect("a column that is not deferred is dense")));
                continue;
            };
            let known = done.iter().position(|(old, _)| old.is_same(selection)).unwrap_or_else(|| {
                done.push((selection, reselect(selection)));
                done.len() - 1
            });
            columns.push(ColumnView::deferred(source.clone(), done[known].1.clone()));
        }
        Self { columns, rows }
    }
}
