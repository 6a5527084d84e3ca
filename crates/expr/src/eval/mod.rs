//! Runs expressions on batches.
//!
//! An expression is compiled once into a tree of [`Node`]s, each of which turns whole arrays into an array. A constant
//! stays one value, and is never spread over the rows just to be an operand.
//!
//! Invariant: an error comes only from a row that SQL would have evaluated. The slot beneath a NULL holds any bits,
//! and a row that a CASE or an earlier conjunct turned away is none of a branch's business (see `branch`).

mod branch;
mod days;
mod dictionary;
mod membership;
mod program;
mod sharing;
mod system_function;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::BooleanBuffer;
use arrow::compute;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, Rule, Rules, SqlError, SqlState, Type, Value};

use self::days::PerDay;
use self::dictionary::PerValue;
use self::membership::Set;
use self::program::CompiledProgram;
use self::sharing::{Known, Repeated};
use self::system_function::SystemFunctionCall;
use crate::context::Clock;
use crate::functions::call::Call;
use crate::functions::cast;
use crate::vector::cell::check_size;
use crate::vector::{Datum, all_or_none, comparison};
use crate::{Coercion, ColumnId, CompareOp, Context, Expr, call_system_function, coerce};

/// An expression made ready for batches. It is `Send + Sync`, so workers share one.
pub struct Evaluator(EvaluatorList);

impl Evaluator {
    /// `input` names the columns of the batches to come.
    pub fn new(expr: &Expr, input: &[ColumnId], context: &Context) -> Result<Self> {
        EvaluatorList::new(&[expr], input, context).map(Self)
    }

    /// Fails with 53200 if the text that it makes is too much for one batch; fewer rows may then succeed.
    pub fn evaluate(&self, batch: &Batch) -> Result<ArrayRef> {
        self.0.on(batch).evaluate(0)
    }

    /// The rows for which a boolean expression is true.
    pub fn select(&self, batch: &Batch) -> Result<BooleanBuffer> {
        if batch.rows() == 0 {
            return Ok(BooleanBuffer::new_unset(0));
        }
        match memory::refusable(|| self.0.roots[0].test(&self.0.on(batch).input())) {
            // The limit on the text that it makes is meant for one row.
            Err(error) if error.state == SqlState::OUT_OF_MEMORY && batch.rows() > 1 && self.0.may_speculate => {
                let half = batch.rows() / 2;
                let first = self.select(&batch.slice(0, half))?;
                let second = self.select(&batch.slice(half, batch.rows() - half))?;
                Ok(first.iter().chain(&second).collect())
            }
            passed => Ok(passed?.rows_that_are(true, batch.rows())),
        }
    }
}

/// Several expressions of the same columns, which compute what they have in common once.
pub struct EvaluatorList {
    roots: Vec<Node>,
    rules: Rules,
    /// A volatile function may do something, so it is run on no rows but its own.
    may_speculate: bool,
}

impl EvaluatorList {
    pub fn new(exprs: &[&Expr], input: &[ColumnId], context: &Context) -> Result<Self> {
        let clock = &Clock::new(context)?;
        let rules = context.rules.clone();
        let roots = memory::refusable(|| {
            let repeated = &if rules.is_enabled(Rule::CommonSubexpressions) {
                Repeated::among(exprs)
            } else {
                Repeated::default()
            };
            Compiler { input, clock, repeated, per_value: true }.compile_all(exprs.iter().copied())
        })?;
        // A user's function may never return for the rows of another branch.
        let may_speculate = exprs.iter().all(|expr| expr.may_be_tried());
        Ok(Self { roots, rules, may_speculate })
    }

    pub fn on<'a>(&'a self, batch: &'a Batch) -> Evaluation<'a> {
        Evaluation { list: self, batch, known: Known::default() }
    }
}

/// A list's work on one batch.
pub struct Evaluation<'a> {
    list: &'a EvaluatorList,
    batch: &'a Batch,
    known: Known<'a>,
}

impl Evaluation<'_> {
    /// As [`Evaluator::evaluate`], for the expression at this position of the list.
    pub fn evaluate(&self, position: usize) -> Result<ArrayRef> {
        let root = &self.list.roots[position];
        match self.batch.rows() {
            0 => Ok(new_empty_array(&root.ty.layout().data_type())),
            rows => memory::refusable(|| root.evaluate(&self.input())?.into_array(rows)),
        }
    }

    fn input(&self) -> Input<'_> {
        let input = Input::new(self.batch.columns(), self.batch.rows(), &self.known, &self.list.rules);
        Input { may_speculate: self.list.may_speculate, ..input }
    }
}

/// The value of an expression without columns.
pub fn evaluate_constant(expr: &Expr, context: &Context) -> Result<Value> {
    constant_value(expr, &Clock::new(context)?)
}

pub(crate) fn constant_value(expr: &Expr, clock: &Clock) -> Result<Value> {
    if let Expr::Literal(value, _) = expr {
        return Ok(value.clone());
    }
    memory::checkpoint();
    memory::refusable(|| {
        let node = Compiler { input: &[], clock, repeated: &Repeated::default(), per_value: false }.compile(expr)?;
        Ok(Value::from_array(&node.evaluate(&Input::new(&[], 1, &Known::default(), &clock.rules))?.array(), 0))
    })
}

/// One or more rows. Only the columns that the node at hand reads are sure to be of that length.
#[derive(Clone, Copy)]
struct Input<'a> {
    columns: &'a [ArrayRef],
    rows: usize,
    known: &'a Known<'a>,
    /// Whether a branch may be tried on rows that do not reach it.
    may_speculate: bool,
    /// The bytes of operands that the nodes above have computed and still hold.
    held: usize,
    rules: &'a Rules,
}

impl<'a> Input<'a> {
    fn new(columns: &'a [ArrayRef], rows: usize, known: &'a Known<'a>, rules: &'a Rules) -> Self {
        Self { columns, rows, known, may_speculate: true, held: 0, rules }
    }

    /// Counts what a node gave, which is being kept while its siblings are evaluated.
    fn hold(&mut self, node: &Node, datum: Datum) -> Result<Datum> {
        if !matches!(node.kind, Kind::Column(_) | Kind::Literal(_)) {
            let keys = TextDictionary::of(datum.array()).map(|text| text.keys() as &dyn Array);
            self.held += model::batch::flat_bytes(keys.unwrap_or(datum.array()));
            check_size(self.held)?;
        }
        Ok(datum)
    }

    fn operand(&mut self, node: &Node) -> Result<Datum> {
        let datum = node.evaluate(self)?;
        self.hold(node, datum)
    }
}

struct Node {
    kind: Kind,
    ty: Type,
    /// The positions of the columns that it reads.
    columns: BTreeSet<usize>,
    /// Whether it takes about a nanosecond a row or less, so that skipping rows would cost more than it saves.
    is_cheap: bool,
    /// Its number, if it is one of the [`Repeated`] expressions.
    shared_as: Option<usize>,
}

enum Kind {
    Column(usize),
    Literal(ArrayRef),
    Call(Box<Call>, Vec<Node>),
    SystemFunctionCall(SystemFunctionCall, Vec<Node>),
    Program(Box<CompiledProgram>, Vec<Node>),
    Compare(CompareOp, Box<[Node; 2]>),
    And(Vec<Node>),
    Or(Vec<Node>),
    Not(Box<Node>),
    IsNull(Box<Node>),
    /// What is sought, the items that are worth hashing, and the rest.
    InList(Box<Node>, Option<Set>, Vec<Node>),
    Case(Vec<(Node, Node)>, Box<Node>),
    Coalesce(Vec<Node>),
    /// Positions among fixed texts.
    Choice(Box<Node>, DictionaryValues),
    PerValue(Box<PerValue>),
    PerDay(Box<PerDay>),
}

impl Node {
    fn evaluate(&self, input: &Input) -> Result<Datum> {
        memory::preemption_point();
        let Some(number) = self.shared_as else { return self.compute(input) };
        if let Some(datum) = input.known.get(number)? {
            return Ok(datum);
        }
        self.compute(input).inspect(|datum| input.known.keep(number, datum))
    }

    fn compute(&self, input: &Input) -> Result<Datum> {
        match &self.kind {
            Kind::Column(position) => Ok(Datum::rows(input.columns[*position].clone())),
            Kind::Literal(array) => Ok(Datum::new(array.clone(), true)),
            Kind::Call(call, args) => {
                let mut input = *input;
                let args = args.iter().map(|arg| input.operand(arg)).collect::<Result<Vec<_>>>()?;
                call.apply(&args, input.rows)
            }
            Kind::SystemFunctionCall(system_function, args) => {
                let mut input = *input;
                let args = args.iter().map(|arg| input.operand(arg)).collect::<Result<Vec<_>>>()?;
                system_function.apply(&args, input.rows, self.ty)
            }
            Kind::Program(program, args) => {
                let mut input = *input;
                let args = args.iter().map(|arg| input.operand(arg)).collect::<Result<Vec<_>>>()?;
                program.apply(args, &input)
            }
            Kind::Compare(op, sides) => {
                let mut input = *input;
                let left = input.operand(&sides[0])?;
                let right = sides[1].evaluate(&input)?;
                Ok(comparison::compare(*op, &left, &right))
            }
            Kind::And(parts) => branch::connect(parts, false, input),
            Kind::Or(parts) => branch::connect(parts, true, input),
            Kind::Not(operand) => {
                let operand = operand.evaluate(input)?;
                Ok(operand.with_array(Arc::new(compute::not(operand.array().as_boolean())?)))
            }
            Kind::IsNull(operand) => {
                let operand = operand.evaluate(input)?;
                let array = operand.array();
                let is_null = array.nulls().map_or_else(|| all_or_none(false, array.len()), |nulls| !nulls.inner());
                Ok(operand.with_array(Arc::new(BooleanArray::new(is_null, None))))
            }
            Kind::InList(sought, set, items) => membership::evaluate(sought, set.as_ref(), items, input),
            Kind::Case(branches, otherwise) => branch::case(branches, otherwise, input),
            Kind::Coalesce(args) => branch::coalesce(args, input),
            Kind::Choice(position, texts) => dictionary::choose(&position.evaluate(input)?, texts),
            Kind::PerValue(per_value) => per_value.evaluate(input),
            Kind::PerDay(per_day) => per_day.evaluate(input),
        }
    }

    /// As `evaluate`, for a caller to whom NULL and false are the same.
    fn test(&self, input: &Input) -> Result<Datum> {
        match &self.kind {
            Kind::And(parts) => branch::find(parts, false, input),
            Kind::Or(parts) => branch::find(parts, true, input),
            _ => self.evaluate(input),
        }
    }
}

impl Kind {
    fn children(&self) -> Vec<&Node> {
        match self {
            Kind::Column(_) | Kind::Literal(_) => Vec::new(),
            Kind::Call(_, nodes)
            | Kind::SystemFunctionCall(_, nodes)
            | Kind::Program(_, nodes)
            | Kind::And(nodes)
            | Kind::Or(nodes)
            | Kind::Coalesce(nodes) => nodes.iter().collect(),
            Kind::Compare(_, sides) => sides.iter().collect(),
            Kind::Not(node) | Kind::IsNull(node) | Kind::Choice(node, _) => vec![node],
            Kind::InList(sought, _, items) => items.iter().chain([&**sought]).collect(),
            Kind::Case(branches, last) => branches.iter().flat_map(|(a, b)| [a, b]).chain([&**last]).collect(),
            Kind::PerValue(per_value) => vec![&per_value.function],
            Kind::PerDay(per_day) => vec![&per_day.date],
        }
    }

    fn into_node(self, ty: Type) -> Node {
        let children = self.children();
        let mut columns: BTreeSet<usize> = children.iter().flat_map(|child| &child.columns).copied().collect();
        let is_plain = |node: &&Node| node.is_cheap && !matches!(node.ty.layout(), Layout::Text | Layout::Numeric);
        let is_cheap = match &self {
            Kind::Column(position) => columns.insert(*position),
            Kind::Call(call, _) if call.overload.kernel.is_none() => false,
            Kind::IsNull(operand) => operand.is_cheap,
            Kind::InList(_, Some(_), _) | Kind::SystemFunctionCall(..) | Kind::Program(..) => false,
            _ => children.iter().all(is_plain),
        };
        Node { kind: self, ty, columns, is_cheap, shared_as: None }
    }
}

#[derive(Clone, Copy)]
struct Compiler<'a> {
    input: &'a [ColumnId],
    clock: &'a Clock,
    repeated: &'a Repeated<'a>,
    /// Whether to look for parts that can be run on a dictionary's values, or on a calendar's days.
    per_value: bool,
}

/// The date or timestamp beneath a cast that nobody wrote.
fn widened_datetime(expr: &Expr) -> Option<&Expr> {
    let Expr::Cast { input, to, explicit: false } = expr else { return None };
    matches!((input.ty(), to), (Type::Date, Type::Timestamp) | (Type::Date | Type::Timestamp, Type::TimestampTz))
        .then_some(input)
}

/// One side of an equality, as a join computes it by itself. A date that no timestamp can hold gives what a comparison
/// takes it for, which equals no timestamp, instead of failing.
pub fn as_join_key(operand: &Expr) -> Expr {
    if widened_datetime(operand).is_none() {
        return operand.clone();
    }
    let branch = |beyond: i64| {
        let beyond = Expr::Literal(Value::Int(beyond.into()), operand.ty());
        (Expr::Compare(crate::CompareOp::Eq, Box::new(operand.clone()), Box::new(beyond.clone())), beyond)
    };
    Expr::Case {
        branches: [cast::BEFORE_RANGE, cast::AFTER_RANGE].map(branch).into(),
        otherwise: Box::new(operand.clone()),
    }
}

impl Compiler<'_> {
    /// PostgreSQL compares dates and timestamps of different types without a cast, so ours must not fail.
    fn compile_compared(&self, operand: &Expr) -> Result<Node> {
        let Some(input) = widened_datetime(operand) else { return self.compile(operand) };
        let args = std::slice::from_ref(input);
        let call = Call::new(&cast::FOR_COMPARISON, args, operand.ty(), self.clock);
        Ok(Kind::Call(call.into(), self.compile_all(args)?).into_node(operand.ty()))
    }

    fn compile(&self, expr: &Expr) -> Result<Node> {
        let mut node = self.compile_unshared(expr)?;
        if let Some(number) = self.repeated.number_of(expr) {
            self.clock.rules.record(Rule::CommonSubexpressions);
            node.shared_as = Some(number);
        }
        Ok(node)
    }

    fn compile_unshared(&self, expr: &Expr) -> Result<Node> {
        let rules = &self.clock.rules;
        if self.per_value && rules.is_enabled(Rule::DictionaryEvaluation) && dictionary::suits(expr) {
            let function = Compiler { per_value: false, ..*self }.compile(expr)?;
            return Ok(Kind::PerValue(Box::new(PerValue::new(function))).into_node(expr.ty()));
        }
        if self.per_value
            && rules.is_enabled(Rule::DateLookupTable)
            && let Some((date, function)) = days::split(expr)
        {
            let function = Compiler { input: &[days::DAY.id], per_value: false, ..*self }.compile(&function)?;
            return Ok(Kind::PerDay(Box::new(PerDay::new(self.compile(&date)?, function))).into_node(expr.ty()));
        }
        let boxed = |expr| self.compile(expr).map(Box::new);
        let kind = match expr {
            Expr::Column(column) => Kind::Column(self.position(column.id)?),
            Expr::Literal(value, ty) => Kind::Literal(value.repeat(ty.layout(), 1)),
            Expr::Parameter(number, _) => return fail!(UNDEFINED_PARAMETER, "there is no parameter ${number}"),
            Expr::Cast { input, to, .. } if cast::keeps_bits(input.ty(), *to) => {
                return Ok(Node { ty: *to, ..self.compile(input)? });
            }
            Expr::Cast { input, to: to @ Type::Reg(_), .. } if let Some(system) = &self.clock.system => {
                let name = to.to_string();
                let by = if input.ty().layout() == Layout::Text { Type::Text } else { Type::Oid };
                let input = coerce(Expr::clone(input), by, Coercion::Explicit)?;
                return self.compile(&call_system_function(&name, &system.overloads(&name), vec![input])?);
            }
            Expr::Cast { input, to, .. }
                if let (Some(element @ Type::Reg(_)), Some(system)) = (to.element(), &self.clock.system)
                    && input.ty().element() != Some(element) =>
            {
                let name = format!("({element} array)");
                let texts = coerce(Expr::clone(input), Type::TEXT_ARRAY, Coercion::Explicit)?;
                let texts = coerce(texts, Type::TEXT_ARRAY, Coercion::Assignment)?;
                let call =
                    call_system_function(&name, &system.overloads(&name), vec![crate::ignoring_subscripts(texts)?])?;
                return Ok(Node { ty: *to, ..self.compile(&call)? });
            }
            Expr::Cast { input, to, explicit } => {
                let overload = if *explicit { &cast::EXPLICIT } else { &cast::ASSIGNMENT };
                let args = std::slice::from_ref(&**input);
                Kind::Call(Call::new(overload, args, *to, self.clock).into(), self.compile_all(args)?)
            }
            Expr::Call { function, args, ty } => {
                let overload = function.overload_for(args)?;
                let call = Call::new(overload, args, *ty, self.clock).under(function.collation());
                Kind::Call(call.into(), self.compile_all(args)?)
            }
            Expr::SystemFunctionCall { function, args, .. } => {
                let elsewhere = || SqlError::unsupported(format_args!("calling {} on a segment", function.name));
                let system = function.answerer(self.clock.system.as_ref().ok_or_else(elsewhere)?);
                Kind::SystemFunctionCall(
                    SystemFunctionCall { system, function: (**function).clone() },
                    self.compile_all(args)?,
                )
            }
            Expr::Program { program, args } => {
                Kind::Program(Box::new(CompiledProgram::new(program, args, self)?), self.compile_all(args)?)
            }
            Expr::Compare(op, left, right) => {
                check_alike([&**left, right])?;
                // Only one side may be out of range, since two such values would seem equal.
                let sides = match widened_datetime(left) {
                    Some(_) => [self.compile_compared(left)?, self.compile(right)?],
                    None => [self.compile(left)?, self.compile_compared(right)?],
                };
                Kind::Compare(*op, Box::new(sides))
            }
            Expr::And(parts) => Kind::And(self.compile_all(parts)?),
            Expr::Or(parts) => Kind::Or(self.compile_all(parts)?),
            Expr::Not(operand) => Kind::Not(boxed(operand)?),
            Expr::IsNull(operand) => Kind::IsNull(boxed(operand)?),
            Expr::InList(sought, items) => {
                check_alike(items.iter().chain([&**sought]))?;
                let compiled = Box::new(self.compile_compared(sought)?);
                match Set::gather(items, sought.ty()) {
                    (Some(set), rest) if rules.try_fire(Rule::HashedInList) => {
                        Kind::InList(compiled, Some(set), self.compile_all(rest)?)
                    }
                    _ => Kind::InList(compiled, None, self.compile_all(items)?),
                }
            }
            Expr::Case { branches, otherwise } => match dictionary::as_choice(branches, otherwise) {
                Some((position, texts)) if rules.try_fire(Rule::CaseToDictionary) => {
                    Kind::Choice(Box::new(self.compile(&position)?), texts)
                }
                _ => {
                    check_alike(branches.iter().map(|(_, then)| then).chain([&**otherwise]))?;
                    let branches = branches.iter().map(|(when, then)| Ok((self.compile(when)?, self.compile(then)?)));
                    Kind::Case(branches.collect::<Result<_>>()?, boxed(otherwise)?)
                }
            },
            Expr::Coalesce(args) => {
                check_alike(args)?;
                Kind::Coalesce(self.compile_all(args)?)
            }
        };
        Ok(kind.into_node(expr.ty()))
    }

    fn compile_all<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Node>> {
        exprs.into_iter().map(|expr| self.compile(expr)).collect()
    }

    fn position(&self, column: ColumnId) -> Result<usize> {
        let position = self.input.iter().position(|&id| id == column);
        position.ok_or_else(|| SqlError::internal(format!("column {} is not among {:?}", column.0, self.input)))
    }
}

/// Catches a plan that mixes layouts or scales, which would otherwise panic or give a wrong answer.
fn check_alike<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
    let shape = |ty: Type| (ty.layout(), cast::fixed_scale_of(ty).unwrap_or(0));
    let mut types = exprs.into_iter().map(Expr::ty);
    let Some(first) = types.next() else { return Ok(()) };
    match types.find(|&ty| shape(ty) != shape(first)) {
        Some(other) => Err(SqlError::internal(format!("an expression mixes {first:?} and {other:?}"))),
        None => Ok(()),
    }
}
