//! Runs a [`Program`] for all the rows of a batch together.
//!
//! Rows wait at steps, each with its variables. The earliest step at which any wait is run next, for all of them. So
//! rows that a branch has parted meet again after it, and those that leave a loop wait for the rest.
//!
//! Invariant: a step is evaluated for exactly the rows that reach it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullArray, StringArray, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::UInt32Type;
use model::batch::{concat, flat_bytes};
use model::copying::take;
use model::dictionary::TextDictionary;
use model::{Result, Rule, SqlError, Value};

use super::sharing::{Known, Repeated};
use super::{Compiler, Input, Node};
use crate::program::{Action, Program};
use crate::vector::Datum;
use crate::vector::cell::check_size;
use crate::{ColumnId, Expr};

pub(super) struct CompiledProgram {
    program: Arc<Program>,
    /// The expressions of each step.
    nodes: Vec<Vec<Node>>,
    live: Vec<BTreeSet<ColumnId>>,
    /// What a variable holds where it is not live.
    dead: ArrayRef,
}

/// Some of a batch's rows. They have values only for the variables that are live where they wait.
#[derive(Clone)]
struct Rows {
    /// Their positions in the batch.
    positions: ArrayRef,
    variables: Vec<ArrayRef>,
}

impl Rows {
    fn len(&self) -> usize {
        self.positions.len()
    }

    fn map(&self, live: &BTreeSet<ColumnId>, change: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<Rows> {
        let mut variables = self.variables.clone();
        for variable in live {
            let values = &mut variables[variable.0 as usize];
            *values = change(values)?;
        }
        Ok(Rows { positions: change(&self.positions)?, variables })
    }

    /// Fails if the variables together are too large for one batch, which is then tried in smaller pieces.
    fn check_size(&self, live: &BTreeSet<ColumnId>) -> Result<()> {
        let values = live.iter().map(|variable| &self.variables[variable.0 as usize]);
        let bytes = values.filter(|values| TextDictionary::of(values).is_none()).map(|values| flat_bytes(values));
        if self.len() > 1 { check_size(bytes.sum()) } else { Ok(()) }
    }

    fn concat(mut parts: Vec<Rows>, live: &BTreeSet<ColumnId>) -> Result<Rows> {
        if parts.len() == 1 {
            return Ok(parts.remove(0));
        }
        let joined = |array_of: &dyn Fn(&Rows) -> &ArrayRef| {
            concat(&parts.iter().map(|part| array_of(part).clone()).collect::<Vec<_>>())
        };
        let mut variables = parts[0].variables.clone();
        for variable in live.iter().map(|variable| variable.0 as usize) {
            variables[variable] = joined(&|part| &part.variables[variable])?;
        }
        Ok(Rows { positions: joined(&|part| &part.positions)?, variables })
    }
}

/// The work on one batch.
struct Run<'a> {
    compiled: &'a CompiledProgram,
    caller: &'a Input<'a>,
    waiting: BTreeMap<usize, Vec<Rows>>,
    /// The positions of the rows that have returned, and their results, in pieces.
    returned: Vec<ArrayRef>,
    results: Vec<ArrayRef>,
    result_bytes: usize,
}

impl CompiledProgram {
    pub fn new(program: &Arc<Program>, args: &[Expr], compiler: &Compiler) -> Result<Self> {
        if !program.is_well_formed(args) {
            return Err(SqlError::internal(format!("the program of {} is ill-formed", program.name)));
        }
        if compiler.clock.rules.is_enabled(Rule::CompiledFunctions) {
            compiler.clock.rules.record(Rule::CompiledFunctions);
        }
        let input: Vec<_> = (0..program.variables.len() as u32).map(ColumnId).collect();
        let compile = |action: &Action| {
            let exprs = action.exprs();
            let per_value = compiler.per_value && !exprs.iter().any(|expr| expr.may_never_end());
            Compiler { input: &input, repeated: &Repeated::default(), per_value, ..*compiler }.compile_all(exprs)
        };
        let nodes = program.steps.iter().map(|step| compile(&step.action)).collect::<Result<_>>()?;
        Ok(Self { program: program.clone(), nodes, live: program.live_variables(), dead: Arc::new(NullArray::new(0)) })
    }

    pub fn apply(&self, args: Vec<Datum>, input: &Input) -> Result<Datum> {
        let are_constant = args.iter().all(Datum::is_scalar);
        let rows = if are_constant { 1 } else { input.rows };
        let positions: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..rows as u32));
        let mut variables = vec![self.dead.clone(); self.program.variables.len()];
        for variable in self.live[0].iter().map(|variable| variable.0 as usize) {
            variables[variable] = match self.program.inputs.iter().position(|input| input.0 as usize == variable) {
                Some(argument) => args[argument].clone().into_array(rows)?,
                None => new_null_array(&self.program.variables[variable].layout().data_type(), rows),
            };
        }
        let waiting = BTreeMap::from([(0, vec![Rows { positions, variables }])]);
        let mut run =
            Run { compiled: self, caller: input, waiting, returned: Vec::new(), results: Vec::new(), result_bytes: 0 };
        while let Some((position, parts)) = run.waiting.pop_first() {
            memory::preemption_point();
            run.attempt(position, &Rows::concat(parts, &self.live[position])?)?;
        }
        let mut sources = vec![0; rows];
        let returned = run.returned.iter().flat_map(|piece| piece.as_primitive::<UInt32Type>().values());
        for (source, row) in (0..).zip(returned) {
            sources[*row as usize] = source;
        }
        let results = take(&concat(&run.results)?, &UInt32Array::from(sources))?;
        Ok(if are_constant { Datum::new(model::batch::flatten(&results)?, true) } else { Datum::rows(results) })
    }
}

impl Run<'_> {
    /// Runs a step. If a handler may want its error, the rows are halved until those that fail are alone.
    fn attempt(&mut self, position: usize, rows: &Rows) -> Result<()> {
        let Err(error) = self.act(position, rows) else { return Ok(()) };
        let step = &self.compiled.program.steps[position];
        let catches = |conditions: &[crate::program::Condition]| conditions.iter().any(|it| it.catches(&error, false));
        let Some(handler) = step.handlers.iter().find(|handler| catches(&handler.conditions)) else {
            return Err(if error.context.is_some() { error } else { error.context(&step.context) });
        };
        if rows.len() > 1 {
            let half = rows.len() / 2;
            for (offset, length) in [(0, half), (half, rows.len() - half)] {
                let part = rows.map(&self.compiled.live[position], |array| Ok(array.slice(offset, length)))?;
                self.attempt(position, &part)?;
            }
            return Ok(());
        }
        // A slice would keep the other rows' values too, for as long as it waits.
        let mut row = rows.map(&self.compiled.live[position], |array| take(array, &UInt32Array::from(vec![0])))?;
        for (variable, text) in [(handler.state, error.state.as_str()), (handler.message, &error.message)] {
            row.variables[variable.0 as usize] = Arc::new(StringArray::from(vec![text]));
        }
        self.send(handler.target as usize, row);
        Ok(())
    }

    /// Moves the rows on, or fails and moves none.
    fn act(&mut self, position: usize, rows: &Rows) -> Result<()> {
        let CompiledProgram { program, nodes, live, .. } = self.compiled;
        let known = Known::default();
        let input = Input { columns: &rows.variables, rows: rows.len(), known: &known, ..*self.caller };
        let nodes = &nodes[position];
        match &program.steps[position].action {
            action @ Action::Assign { variable, .. } => {
                let mut after = rows.clone();
                if !action.is_needless(&live[position + 1]) {
                    after.variables[variable.0 as usize] = nodes[0].evaluate(&input)?.into_array(rows.len())?;
                    if after.variables[variable.0 as usize].data_type().primitive_width().is_none() {
                        after.check_size(&live[position + 1])?;
                    }
                }
                self.send(position + 1, after);
            }
            Action::JumpUnless { target, .. } => {
                let passed = nodes[0].test(&input)?.rows_that_are(true, rows.len());
                let parts = [(*target as usize, !&passed), (position + 1, passed)];
                let parts = parts.iter().filter(|(_, taken)| taken.count_set_bits() > 0);
                let parts = parts.map(|(target, taken)| Ok((*target, Self::select(rows, taken, &live[*target])?)));
                for (target, part) in parts.collect::<Result<Vec<_>>>()? {
                    self.send(target, part);
                }
            }
            Action::Return(_) => {
                let results = nodes[0].evaluate(&input)?.into_array(rows.len())?;
                self.result_bytes += flat_bytes(&results);
                check_size(self.result_bytes)?;
                self.results.push(results);
                self.returned.push(rows.positions.clone());
            }
            Action::Raise { state, .. } => {
                let mut texts = Vec::new();
                for node in nodes {
                    let first = Value::from_array(node.evaluate(&input)?.array(), 0);
                    texts.push(if let Value::Text(text) = first { Some(text) } else { None });
                }
                let error = SqlError::new(*state, texts[0].take().unwrap_or_default());
                let error = texts[1].iter().fold(error, SqlError::detail);
                return Err(texts[2].iter().fold(error, SqlError::hint));
            }
        }
        Ok(())
    }

    fn select(rows: &Rows, taken: &BooleanBuffer, live: &BTreeSet<ColumnId>) -> Result<Rows> {
        if taken.count_set_bits() == rows.len() {
            return Ok(rows.clone());
        }
        let indices = UInt32Array::from_iter_values(taken.set_indices_u32());
        rows.map(live, |array| take(array, &indices))
    }

    /// The rows let go of what they will not read again, which may be the values of many other rows.
    fn send(&mut self, target: usize, mut rows: Rows) {
        let mut live = self.compiled.live[target].iter().peekable();
        for (variable, values) in (0..).map(ColumnId).zip(&mut rows.variables) {
            if live.next_if_eq(&&variable).is_none() && !Arc::ptr_eq(values, &self.compiled.dead) {
                values.clone_from(&self.compiled.dead);
            }
        }
        self.waiting.entry(target).or_default().push(rows);
    }
}
