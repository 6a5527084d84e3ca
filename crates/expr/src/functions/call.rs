//! Applies one function to a batch: by its kernel if that is willing, and otherwise row by row.

use std::any::Any;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use arrow::array::AsArray;
use memory::CacheRoom;
use model::{Collation, Interval, Layout, Numeric, Result, Rule, SqlError, Type};
use parking_lot::Mutex;

use super::overload::{Definition, Overload};
use super::value_index::{LastValue, ValueIndex};
use crate::Expr;
use crate::array::TEXT_GROWTH;
use crate::context::Clock;
use crate::numeric::LIMIT_HINT;
use crate::time::zone::Zone;
use crate::vector::Datum;
use crate::vector::cell::{Builder, Cell, View};

pub struct Call {
    pub overload: &'static Overload,
    pub argument_types: Vec<Type>,
    pub ty: Type,
    pub clock: Clock,
    /// Says which letters it knows. The default knows only ASCII's.
    pub collation: Collation,
    is_literal: Vec<bool>,
    compiled: OnceLock<Cache>,
    last_value: LastValue,
}

/// How long a call keeps what it has compiled from its literal arguments.
enum Cache {
    ForTheQuery {
        compiled: Arc<dyn Any + Send + Sync>,
        _room: CacheRoom,
    },
    /// There was no room. It is dropped when any worker finishes a batch, and compiled again when it is next needed.
    ForABatch(Mutex<Option<Arc<dyn Any + Send + Sync>>>),
}

/// A pattern, a format or the like, made from some of a function's arguments.
pub enum Compiled<'a, T> {
    Shared(&'a T),
    /// It is boxed, since a pattern is large, and the other variants are returned for every row.
    ForThisRow(Box<T>),
    Remembered(Arc<T>),
}

impl<T> Deref for Compiled<'_, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        match self {
            Compiled::Shared(compiled) => compiled,
            Compiled::ForThisRow(compiled) => compiled,
            Compiled::Remembered(compiled) => compiled,
        }
    }
}

impl Call {
    pub fn new(overload: &'static Overload, args: &[Expr], ty: Type, clock: &Clock) -> Self {
        let is_literal = args.iter().map(|arg| matches!(arg, Expr::Literal(..))).collect();
        let argument_types = args.iter().map(Expr::ty).collect();
        let clock = clock.clone();
        Self {
            overload,
            argument_types,
            ty,
            clock,
            collation: overload.collation,
            is_literal,
            compiled: OnceLock::new(),
            last_value: LastValue::default(),
        }
    }

    pub fn under(self, collation: Collation) -> Self {
        Self { collation, ..self }
    }

    pub fn is_cast(&self) -> bool {
        self.overload.names.is_empty()
    }

    pub fn apply(&self, args: &[Datum], rows: usize) -> Result<Datum> {
        let result = self.apply_to_batch(args, rows);
        if let Some(Cache::ForABatch(compiled)) = self.compiled.get() {
            compiled.lock().take();
        }
        result
    }

    fn apply_to_batch(&self, args: &[Datum], rows: usize) -> Result<Datum> {
        let overload = self.overload;
        if overload.is_strict && args.iter().any(Datum::is_null_scalar) {
            return Ok(Datum::null(self.ty));
        }
        let scalar = !overload.is_volatile && args.iter().all(|arg| arg.is_scalar());
        if !scalar
            && !args.iter().any(is_long_scalar)
            && self.clock.rules.is_enabled(Rule::VectorizedKernels)
            && let Some(array) = overload.kernel.and_then(|kernel| kernel(self, args))
        {
            self.clock.rules.record(Rule::VectorizedKernels);
            return Ok(Datum::rows(array));
        }

        if self.ty.layout() == Layout::Text {
            let arrays = args.iter().zip(&self.argument_types).filter(|(_, ty)| ty.element().is_some());
            let longest = |(arg, _): (&Datum, _)| arg.array().as_binary::<i32>().offsets().lengths().max();
            memory::make_room(TEXT_GROWTH * arrays.filter_map(longest).sum::<usize>())?;
        }
        let views = self.views(args);
        if let Definition::Batch(compute) = overload.definition {
            return compute(self, &views, rows).map(Datum::rows);
        }
        let rows = if scalar { 1 } else { rows };
        let checks_nulls = overload.is_strict && args.iter().any(|arg| arg.array().null_count() > 0);
        let mut results = Builder::new(self.ty, rows);
        for row in 0..rows {
            memory::preemption_point();
            if checks_nulls && views.iter().any(|view| view.is_null(row)) {
                results.push_null()?;
                continue;
            }
            let row = Row { call: self, args: &views, row };
            match overload.definition {
                Definition::Returns(compute) => {
                    results.push(&compute(row)?).map_err(|error| self.explain_misfit(error))?
                }
                Definition::Writes(write) => results.write(|out| write(row, out))?,
                Definition::Batch(_) => unreachable!("it was dealt with above"),
            }
        }
        Ok(Datum::new(results.finish(), scalar))
    }

    /// A result that does not fit its `Decimal` has too many digits for us alone, unless a cast asked for that type.
    #[cold]
    fn explain_misfit(&self, error: SqlError) -> SqlError {
        if matches!(self.ty, Type::Decimal { .. }) && !self.is_cast() { error.hint(LIMIT_HINT) } else { error }
    }

    pub fn views(&self, args: &[Datum]) -> Vec<View> {
        args.iter().zip(&self.argument_types).map(|(arg, &ty)| View::new(arg.array(), ty, arg.is_scalar())).collect()
    }

    /// An argument that was left out counts as one.
    pub fn are_literals(&self, positions: &[usize]) -> bool {
        positions.iter().all(|&position| self.is_literal.get(position) != Some(&false))
    }

    /// Compiles once for the whole query if the arguments at these positions are literals, and there is room to keep it.
    pub fn compiled<T: Any + Send + Sync>(
        &self,
        positions: &[usize],
        compile: impl FnOnce() -> Result<T>,
    ) -> Result<Compiled<'_, T>> {
        self.compiled_with_scratch(positions, 0, compile)
    }

    /// The same, for something that grows by up to `scratch_bytes` as it is used.
    pub fn compiled_with_scratch<T: Any + Send + Sync>(
        &self,
        positions: &[usize],
        scratch_bytes: usize,
        compile: impl FnOnce() -> Result<T>,
    ) -> Result<Compiled<'_, T>> {
        const ONE_KIND: &str = "a function compiles one kind of thing";
        match self.compiled.get() {
            Some(Cache::ForTheQuery { compiled, .. }) => Ok(Compiled::Shared(compiled.downcast_ref().expect(ONE_KIND))),
            Some(Cache::ForABatch(slot)) => {
                let known = slot.lock().clone();
                let compiled = match known {
                    Some(compiled) => compiled.downcast().expect(ONE_KIND),
                    None => {
                        let compiled = Arc::new(compile()?);
                        *slot.lock() = Some(compiled.clone());
                        compiled
                    }
                };
                Ok(Compiled::Remembered(compiled))
            }
            None if !self.are_literals(positions) => compile().map(|it| Compiled::ForThisRow(Box::new(it))),
            None => {
                let (compiled, bytes) = memory::measured(compile);
                let compiled = Arc::new(compiled?);
                self.compiled.get_or_init(|| match memory::room_to_cache(bytes + scratch_bytes) {
                    Some(room) => Cache::ForTheQuery { compiled: compiled.clone(), _room: room },
                    None => Cache::ForABatch(Mutex::new(Some(compiled.clone()))),
                });
                Ok(Compiled::Remembered(compiled))
            }
        }
    }
}

/// A kernel cannot be preempted, and may read such a value once for each row.
fn is_long_scalar(arg: &Datum) -> bool {
    const LONG_BYTES: usize = 16 << 10;
    arg.is_scalar() && model::batch::flat_bytes(arg.array()) > LONG_BYTES
}

/// A function's arguments for one row, by position.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub call: &'a Call,
    args: &'a [View],
    row: usize,
}

impl<'a> Row<'a> {
    pub fn count(self) -> usize {
        self.args.len()
    }

    pub fn ty(self, position: usize) -> Type {
        self.args[position].ty
    }

    /// An index of the first argument, if that is a long value which many rows share. See [`LastValue::index`].
    #[inline]
    pub(super) fn index(
        self,
        count: impl FnOnce() -> usize,
        fill: impl FnOnce(&mut Vec<u32>),
    ) -> Option<Arc<ValueIndex>> {
        self.call.last_value.index(&self.args[0], self.row, count, fill)
    }

    pub fn style(self) -> crate::context::Style<'a> {
        self.call.clock.style()
    }

    pub fn zone(self) -> &'a Zone {
        &self.call.clock.zone
    }

    #[inline]
    pub fn is_null(self, position: usize) -> bool {
        self.args[position].is_null(self.row)
    }

    pub fn cell(self, position: usize) -> Cell<'a> {
        self.args[position].cell(self.row)
    }

    #[inline]
    pub fn int(self, position: usize) -> i64 {
        self.args[position].int(self.row)
    }

    #[inline]
    pub fn int_or(self, position: usize, default: i64) -> i64 {
        self.args.get(position).map_or(default, |arg| arg.int(self.row))
    }

    #[inline]
    pub fn float(self, position: usize) -> f64 {
        self.args[position].float(self.row)
    }

    #[inline]
    pub fn numeric(self, position: usize) -> Numeric {
        self.args[position].numeric(self.row)
    }

    pub fn interval(self, position: usize) -> Interval {
        self.args[position].interval(self.row)
    }

    #[inline]
    pub fn text(self, position: usize) -> &'a str {
        self.args[position].text(self.row)
    }

    #[inline]
    pub fn text_or(self, position: usize, default: &'a str) -> &'a str {
        self.args.get(position).map_or(default, |arg| arg.text(self.row))
    }

    #[inline]
    pub fn bytes(self, position: usize) -> &'a [u8] {
        self.args[position].bytes(self.row)
    }
}
