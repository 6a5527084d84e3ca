//! Compiles the body of a function that only computes and reads, so that the segments can run it over batches.
//!
//! Any failure here means only that the call is left to the interpreter, which reports what is wrong if a row comes to it.
//!
//! Invariant: for each row, the program has the result or the error that the interpreter would have.

use expr::program::is_ledgerlines_own;
use expr::{Coercion, Column, CompareOp, Expr};
use model::catalog::Returns;
use model::{Result, SqlError, SqlState, Type, Value};
use sql::{Callee, Content, DeclaredType, Label, Parsed, ProgramBuilder, Strictness, Variable, Variables};

use crate::conditions::state_named;
use crate::program::*;
use crate::runtime::Runtime;
use crate::settings::Settings;

/// A loop, or a block that EXIT may name.
struct Enclosing<'p> {
    label: Option<&'p str>,
    end: Label,
    /// Only a loop has a next iteration.
    next: Option<Label>,
    /// Whether it sets FOUND when it is left.
    sets_found: bool,
}

struct Compiler<'c, 'p> {
    program: &'c mut dyn ProgramBuilder,
    callee: &'c Callee,
    settings: Settings,
    variables: Variables,
    /// The declaration of each variable that has one.
    declarations: Vec<Option<&'p Declaration>>,
    enclosing: Vec<Enclosing<'p>>,
    /// How many branches, loops and blocks with handlers the next statement is in.
    depth: usize,
    found: Column,
    output: Option<Column>,
}

fn unfit() -> SqlError {
    SqlError::unsupported("this statement in a program")
}

fn text(text: &str) -> Expr {
    Expr::Literal(Value::Text(text.to_owned()), Type::Text)
}

fn is_not_null(value: Expr) -> Expr {
    Expr::Not(Box::new(Expr::IsNull(Box::new(value))))
}

fn concat(parts: Vec<Expr>) -> Result<Expr> {
    expr::call("concat", parts)
}

/// As its type's output function spells it.
fn text_of(value: Expr) -> Result<Expr> {
    let branches = vec![(is_not_null(value.clone()), concat(vec![value])?)];
    Ok(Expr::Case { branches, otherwise: Box::new(Expr::null(Type::Text)) })
}

/// Where no cast is allowed in an assignment, PL/pgSQL goes by way of text.
fn convert(value: Expr, to: DeclaredType) -> Result<Expr> {
    match to.assign(value.clone()) {
        Err(error) if error.state == SqlState::DATATYPE_MISMATCH => {
            to.assign(expr::coerce(text_of(value)?, to.ty.unconstrained(), Coercion::Explicit)?)
        }
        converted => converted,
    }
}

impl Runtime {
    /// `arguments` are the program's variables for the input parameters.
    pub fn compile_for_batches(
        &self,
        callee: &Callee,
        arguments: &[Column],
        settings: Settings,
        program: &mut dyn ProgramBuilder,
    ) -> Result<()> {
        let routine = &callee.routine;
        if matches!(callee.columns[..], [(_, Type::Void | Type::Record(_))]) || settings.counts_targets {
            return Err(unfit());
        }
        let parsed = self.compile(routine)?;
        let on_conflict = parsed.program.on_conflict.unwrap_or(settings.on_conflict);
        let found = program.variable("found", Type::Bool);
        program.assign(found, Expr::FALSE)?;
        let mut compiler = Compiler {
            program,
            callee,
            settings,
            variables: Variables { on_conflict, numbered: routine.parameters.len(), ..Variables::default() },
            declarations: Vec::new(),
            enclosing: Vec::new(),
            depth: 0,
            found,
            output: None,
        };
        let mut arguments = arguments.iter();
        for parameter in &routine.parameters {
            let ty = parameter.ty.given(callee.element)?;
            let argument = if parameter.is_input() { arguments.next().copied() } else { None };
            let variable =
                argument.filter(|it| it.ty == ty).unwrap_or_else(|| compiler.program.variable(&parameter.name, ty));
            if let Some(argument) = argument.filter(|it| *it != variable) {
                compiler.program.assign(variable, convert(argument.into(), DeclaredType::plain(ty))?)?;
            }
            let types = vec![compiler.program.types().of_parameter(parameter.ty, ty)];
            compiler.add(&parameter.name, Some(&routine.name.name), Content::Scalar(variable.into()), types, None);
            compiler.output = compiler.output.or(parameter.is_output().then_some(variable));
        }
        compiler.name("found", Some(&routine.name.name), found);
        compiler.block(&parsed.program.block)?;
        compiler.program.scope().context = format!("PL/pgSQL function {}", routine.signature());
        compiler.return_output()
    }
}

impl<'p> Compiler<'_, 'p> {
    fn name(&mut self, name: &str, label: Option<&str>, variable: Column) {
        let types = vec![DeclaredType::plain(variable.ty)];
        self.add(name, label, Content::Scalar(variable.into()), types, None);
    }

    fn add(
        &mut self,
        name: &str,
        label: Option<&str>,
        content: Content,
        types: Vec<DeclaredType>,
        declaration: Option<&'p Declaration>,
    ) {
        self.variables.list.push(Variable::new(name, label, content, types));
        self.declarations.push(declaration);
    }

    /// Computes a value now, into a variable of its own.
    fn keep(&mut self, value: Expr) -> Result<Column> {
        let variable = self.program.variable("value", value.ty());
        self.program.assign(variable, value).map(|()| variable)
    }

    fn jump(&mut self, target: Label) -> Result<()> {
        self.program.jump_unless(Expr::FALSE, target)
    }

    fn fail(&mut self, state: SqlState, message: Expr) -> Result<()> {
        self.program.raise(state, [message, Expr::null(Type::Text), Expr::null(Type::Text)])
    }

    fn require(&mut self, condition: Expr, state: SqlState, message: &str) -> Result<()> {
        let end = self.program.label();
        self.program.jump_unless(Expr::Not(Box::new(condition)), end)?;
        self.fail(state, text(message))?;
        self.program.place(end);
        Ok(())
    }

    fn require_at_most_one(&mut self, count: Expr, state: SqlState) -> Result<()> {
        if count == Expr::bigint(1) {
            return Ok(());
        }
        self.require(expr::compare(CompareOp::LtEq, count, Expr::bigint(1))?, state, "query returned more than one row")
    }

    fn value(&mut self, expression: &Expression) -> Result<Expr> {
        let row = self.program.query(expression, &self.variables, true)?;
        let [(_, value, _)] = <[_; 1]>::try_from(row.fields).map_err(|_| unfit())?;
        self.require_at_most_one(row.count, SqlState::CARDINALITY_VIOLATION)?;
        Ok(value)
    }

    fn value_as(&mut self, expression: &Expression, ty: Type) -> Result<Expr> {
        convert(self.value(expression)?, DeclaredType::plain(ty))
    }

    fn steps(&mut self, steps: &'p [Step]) -> Result<()> {
        for step in steps {
            let place = format!("PL/pgSQL function {} line {}", self.callee.routine.signature(), step.line);
            let outer = std::mem::replace(&mut self.program.scope().context, place);
            let first_own = self.declarations.len();
            stacker::maybe_grow(256 << 10, 2 << 20, || self.statement(&step.statement))?;
            self.forget(first_own);
            self.program.scope().context = outer;
        }
        Ok(())
    }

    fn forget(&mut self, first: usize) {
        self.variables.list.truncate(first);
        self.declarations.truncate(first);
    }

    /// Steps that not every row may take.
    fn branch(&mut self, steps: &'p [Step]) -> Result<()> {
        self.depth += 1;
        self.steps(steps)?;
        self.depth -= 1;
        Ok(())
    }

    fn statement(&mut self, statement: &'p Statement) -> Result<()> {
        match statement {
            Statement::Block(block) => self.block(block),
            Statement::Assign { target, index: None, value } => {
                let value = self.value(value)?;
                self.assign(target, value)
            }
            Statement::Choose { subject, branches, otherwise } => {
                self.choose(subject.as_ref(), branches, otherwise.as_deref())
            }
            Statement::Loop { label, kind, body } => self.repeat(label.as_deref(), kind, body),
            Statement::Jump { label, continues, condition } => {
                self.leave(label.as_deref(), *continues, condition.as_ref())
            }
            Statement::Return(None) => self.return_output(),
            Statement::Return(Some(Returned { value, .. })) => {
                let mut value = self.value(value)?;
                // As in PostgreSQL, the function's own handlers do not see a failure to cast the result.
                if !self.program.scope().handlers.is_empty() {
                    value = self.keep(value)?.into();
                }
                let handlers = std::mem::take(&mut self.program.scope().handlers);
                self.program.give(convert(value, DeclaredType::plain(self.callee.columns[0].1))?)?;
                self.program.scope().handlers = handlers;
                Ok(())
            }
            Statement::Run { source: Source::Static(query), into: Some(into) } => self.select_into(query, into),
            Statement::Perform(query) => {
                let row = self.program.query(query, &self.variables, false)?;
                if row.later_rows_can_fail {
                    return Err(unfit());
                }
                row.fields.into_iter().try_for_each(|(_, value, _)| self.keep(value).map(drop))?;
                self.set_found(row.count)
            }
            Statement::Raise(raise) => self.raise(raise),
            Statement::Assert { condition, message } if self.settings.checks_asserts => {
                let end = self.program.label();
                let holds = Expr::Coalesce(vec![self.value_as(condition, Type::Bool)?, Expr::FALSE]);
                self.program.jump_unless(Expr::Not(Box::new(holds)), end)?;
                let message = message.iter().map(|message| text_of(self.value(message)?));
                let message = message.chain([Ok(text("assertion failed"))]).collect::<Result<_>>()?;
                self.fail(SqlState::ASSERT_FAILURE, Expr::Coalesce(message))?;
                self.program.place(end);
                Ok(())
            }
            Statement::Assert { .. } | Statement::Nothing => Ok(()),
            _ => Err(unfit()),
        }
    }

    fn return_output(&mut self) -> Result<()> {
        match (self.callee.routine.returns, self.output) {
            (Returns::Outputs, Some(output)) => self.program.give(output.into()),
            _ => self.fail(SqlState::NO_RETURN_STATEMENT, text("control reached end of function without RETURN")),
        }
    }

    fn set_found(&mut self, count: Expr) -> Result<()> {
        self.program.assign(self.found, expr::compare(CompareOp::Gt, count, Expr::bigint(0))?)
    }

    fn assign(&mut self, target: &[String], value: Expr) -> Result<()> {
        self.assign_as(target, value, Strictness::Full)
    }

    fn assign_as(&mut self, target: &[String], value: Expr, strictness: Strictness) -> Result<()> {
        let (position, rest) = self.variables.find_target(target)?;
        if self.declarations[position].is_some_and(|it| it.is_constant) {
            return Err(unfit());
        }
        self.store(position, rest, value, strictness)
    }

    fn store(&mut self, position: usize, rest: &[String], mut value: Expr, strictness: Strictness) -> Result<()> {
        let variable = self.variables.value(position, rest)?.as_column().ok_or_else(unfit)?;
        if let Some(declaration) = self.declarations[position].filter(|it| it.is_not_null) {
            value = self.keep(value)?.into();
            let message =
                format!("null value cannot be assigned to variable \"{}\" declared NOT NULL", declaration.name);
            self.require(is_not_null(value.clone()), SqlState::NULL_VALUE_NOT_ALLOWED, &message)?;
        }
        let field = rest.first().map_or(Ok(0), |field| self.variables.field_position(position, field))?;
        let declared = self.variables.list[position].types[field];
        let mut value = convert(value, declared)?;
        if let Some(program) = self.program.types().guard(declared, strictness)? {
            value = Expr::Program { program, args: vec![value] };
        }
        let value = convert(value, DeclaredType::plain(variable.ty))?;
        self.program.assign(variable, value)
    }

    fn fields(&mut self, columns: Vec<(String, DeclaredType)>) -> (Content, Vec<DeclaredType>) {
        let field = |(name, declared): (String, DeclaredType)| {
            let variable = self.program.variable(&name, declared.ty);
            ((name, variable.into()), declared)
        };
        let (fields, types) = columns.into_iter().map(field).unzip();
        (Content::Record(Some(fields)), types)
    }

    fn select_into(&mut self, query: &Parsed, Into { targets, is_strict }: &Into) -> Result<()> {
        let allows_one_row = *is_strict || self.settings.refuses_more_rows;
        let row = self.program.query(query, &self.variables, allows_one_row)?;
        let mut values = Vec::new();
        for (_, value, _) in &row.fields {
            values.push(Expr::from(self.keep(value.clone())?));
        }
        self.set_found(row.count.clone())?;
        if *is_strict {
            self.require(self.found.into(), SqlState::NO_DATA_FOUND, "query returned no rows")?;
        }
        if allows_one_row {
            self.require_at_most_one(row.count, SqlState::TOO_MANY_ROWS)?;
        }
        let mut targets = targets.clone();
        let mut strictness = Strictness::Full;
        if let [only] = &targets[..]
            && let (position, []) = self.variables.find_target(only)?
            && matches!(self.variables.list[position].content, Content::Record(_))
        {
            // A `record` takes the shape of its row, so it is given only one, which every later statement can rely on.
            if self.declarations[position].is_some_and(|it| matches!(it.kind, Declared::Record)) {
                if self.depth > 0 || self.variables.fields(position).is_ok() {
                    return Err(unfit());
                }
                let (content, types) = self.fields(row.fields.into_iter().map(|(name, _, ty)| (name, ty)).collect());
                self.variables.list[position].set(content);
                self.variables.list[position].types = types;
            }
            let names: Vec<_> = self.variables.fields(position)?.iter().map(|(name, _)| name.clone()).collect();
            if (1..names.len()).any(|position| names[..position].contains(&names[position])) {
                return Err(unfit());
            }
            strictness = Strictness::OfStoredRow;
            targets = names.into_iter().map(|field| [&only[..], &[field]].concat()).collect();
        }
        let values = values.into_iter().chain(std::iter::repeat(Expr::null(Type::Text)));
        targets.iter().zip(values).try_for_each(|(target, value)| self.assign_as(target, value, strictness))
    }

    /// The caller forgets its variables.
    fn block(&mut self, block: &'p Block) -> Result<()> {
        let label = block.label.as_deref();
        block.declarations.iter().try_for_each(|declaration| self.declare(declaration, label))?;
        let end = self.program.label();
        self.enclosing.push(Enclosing { label, end, next: None, sets_found: false });
        // EXIT may skip part of a block that has a label.
        if block.handlers.is_empty() && label.is_none() {
            self.steps(&block.body)?;
        } else {
            let texts = ["sqlstate", "sqlerrm"].map(|name| self.program.variable(name, Type::Text));
            let starts: Vec<_> = block.handlers.iter().map(|_| self.program.label()).collect();
            let own = block
                .handlers
                .iter()
                .zip(&starts)
                .map(|(it, start)| self.program.handler(&it.conditions, *start, texts));
            let mut all: Vec<_> = own.collect();
            all.extend_from_slice(&self.program.scope().handlers);
            let outer = std::mem::replace(&mut self.program.scope().handlers, all);
            self.branch(&block.body)?;
            self.program.scope().handlers = outer;
            self.name("sqlstate", None, texts[0]);
            self.name("sqlerrm", None, texts[1]);
            for (handler, start) in block.handlers.iter().zip(starts) {
                self.jump(end)?;
                self.program.place(start);
                self.branch(&handler.body)?;
            }
        }
        self.enclosing.pop();
        self.program.place(end);
        Ok(())
    }

    fn declare(&mut self, declaration: &'p Declaration, label: Option<&str>) -> Result<()> {
        // The default cannot name the variable itself.
        let mut default = declaration.default.as_ref().map(|default| self.value(default)).transpose()?;
        let (mut content, types) = declaration.kind.empty_variable(&self.variables, &self.program.types())?;
        // A domain may forbid NULL, and then its variable needs a default.
        if matches!(content, Content::Scalar(_)) && self.program.types().guard(types[0], Strictness::Full)?.is_some() {
            default.get_or_insert(Expr::null(types[0].ty));
        }
        let values = match &mut content {
            _ if matches!(declaration.kind, Declared::Cursor(_)) => return Err(unfit()),
            Content::Scalar(value) => vec![value],
            Content::Record(fields) => fields.iter_mut().flatten().map(|(_, value)| value).collect(),
            Content::Alias(_) => Vec::new(),
        };
        for value in values {
            *value = self.keep(value.clone())?.into();
        }
        self.add(&declaration.name, label, content, types, Some(declaration));
        default.map_or(Ok(()), |default| self.store(self.declarations.len() - 1, &[], default, Strictness::Full))
    }

    fn choose(
        &mut self,
        subject: Option<&Expression>,
        branches: &'p [(Expression, Vec<Step>)],
        otherwise: Option<&'p [Step]>,
    ) -> Result<()> {
        if let Some(subject) = subject {
            let value = self.value(subject)?;
            let variable = self.keep(value)?;
            self.name(CASE_SUBJECT, None, variable);
        }
        let end = self.program.label();
        for (condition, body) in branches {
            let next = self.program.label();
            let condition = self.value_as(condition, Type::Bool)?;
            self.program.jump_unless(condition, next)?;
            self.branch(body)?;
            self.jump(end)?;
            self.program.place(next);
        }
        match otherwise {
            Some(steps) => self.branch(steps)?,
            None => {
                let texts =
                    [text("case not found"), Expr::null(Type::Text), text("CASE statement is missing ELSE part.")];
                self.program.raise(SqlState::CASE_NOT_FOUND, texts)?;
            }
        }
        self.program.place(end);
        Ok(())
    }

    /// Computes a bound or the step of a FOR loop.
    fn bound(&mut self, expression: &Expression) -> Result<Expr> {
        let value = self.value_as(expression, Type::Int4)?;
        let value = self.keep(expr::coerce(value, Type::Int8, Coercion::Implicit)?)?;
        self.require(
            is_not_null(value.into()),
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "a bound of a FOR loop cannot be null",
        )?;
        Ok(value.into())
    }

    fn repeat(&mut self, label: Option<&'p str>, kind: &'p Iteration, body: &'p [Step]) -> Result<()> {
        let mut array = None;
        let range = match kind {
            Iteration::Forever | Iteration::While(_) => None,
            Iteration::Range { from, to, by, is_reversed, .. } => {
                let first = self.bound(from)?;
                let last = self.bound(to)?;
                let step = by.as_ref().map_or(Ok(Expr::bigint(1)), |by| self.bound(by))?;
                let advances = expr::compare(CompareOp::Gt, step.clone(), Expr::bigint(0))?;
                self.require(
                    advances,
                    SqlState::INVALID_PARAMETER_VALUE,
                    "BY value of FOR loop must be greater than zero",
                )?;
                Some((self.keep(first)?, last, step, *is_reversed))
            }
            Iteration::Elements { array: expression, .. } => {
                let value = self.value(expression)?;
                let value = Expr::from(self.keep(value)?);
                self.require(
                    is_not_null(value.clone()),
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "FOREACH expression cannot be null",
                )?;
                let last = self.keep(expr::call("cardinality", vec![value.clone()])?)?;
                array = Some(value);
                Some((self.keep(Expr::bigint(1))?, last.into(), Expr::bigint(1), false))
            }
            Iteration::Rows { .. } | Iteration::Cursor { .. } => return Err(unfit()),
        };
        let has_run = self.keep(Expr::FALSE)?;
        let [start, next, end] = [(); 3].map(|()| self.program.label());
        let was_in_loop = std::mem::replace(&mut self.program.scope().is_in_loop, true);
        self.program.place(start);
        if let Iteration::While(condition) = kind {
            let condition = self.value_as(condition, Type::Bool)?;
            self.program.jump_unless(condition, end)?;
        }
        if let Some((counter, last, _, is_reversed)) = &range {
            let op = if *is_reversed { CompareOp::GtEq } else { CompareOp::LtEq };
            self.program.jump_unless(expr::compare(op, (*counter).into(), last.clone())?, end)?;
            self.program.assign(has_run, Expr::TRUE)?;
            let number = expr::coerce((*counter).into(), Type::Int4, Coercion::Assignment)?;
            match (kind, array) {
                (Iteration::Elements { target, .. }, Some(array)) => {
                    self.assign(target, expr::call("subscript", vec![array, number])?)?
                }
                (Iteration::Range { variable, .. }, _) => {
                    let value = self.keep(number)?;
                    self.name(variable, label, value);
                }
                _ => unreachable!("only those loops have a range"),
            }
        }
        self.enclosing.push(Enclosing { label, end, next: Some(next), sets_found: range.is_some() });
        self.branch(body)?;
        self.enclosing.pop();
        self.program.place(next);
        if let Some((counter, _, step, is_reversed)) = &range {
            let moved = expr::call(if *is_reversed { "-" } else { "+" }, vec![(*counter).into(), step.clone()])?;
            self.program.assign(*counter, moved)?;
        }
        self.jump(start)?;
        self.program.scope().is_in_loop = was_in_loop;
        self.program.place(end);
        if range.is_some() {
            self.program.assign(self.found, has_run.into())?;
        }
        Ok(())
    }

    /// EXIT or CONTINUE.
    fn leave(&mut self, label: Option<&str>, continues: bool, condition: Option<&Expression>) -> Result<()> {
        let is_meant = |it: &Enclosing| if label.is_some() { it.label == label } else { it.next.is_some() };
        let position = self.enclosing.iter().rposition(is_meant).ok_or_else(unfit)?;
        let meant = &self.enclosing[position];
        let target = if continues { meant.next.ok_or_else(unfit)? } else { meant.end };
        let end = self.program.label();
        if let Some(condition) = condition {
            let condition = self.value_as(condition, Type::Bool)?;
            self.program.jump_unless(condition, end)?;
        }
        if self.enclosing[position + 1..].iter().any(|left| left.sets_found) {
            self.program.assign(self.found, Expr::TRUE)?;
        }
        self.jump(target)?;
        self.program.place(end);
        Ok(())
    }

    fn raise(&mut self, Raise { level, condition, message, options }: &Raise) -> Result<()> {
        if *level != Level::Exception {
            return Err(unfit());
        }
        let constant =
            |value: Expr| if let Expr::Literal(Value::Text(text), _) = value { Ok(text) } else { Err(unfit()) };
        let mut condition = condition.clone();
        let mut texts = [None, None, None];
        if let [format, values @ ..] = &message[..] {
            let format = constant(self.value(format)?)?;
            let mut values = values.iter();
            let mut parts = Vec::new();
            for piece in format_pieces(&format) {
                parts.push(match piece {
                    Some(piece) => text(piece),
                    None => {
                        Expr::Coalesce(vec![text_of(self.value(values.next().ok_or_else(unfit)?)?)?, text("<NULL>")])
                    }
                });
            }
            texts[0] = Some(concat(parts)?);
        }
        for (option, value) in options {
            let value = self.value(value)?;
            let was_given = if option == "errcode" {
                let code = constant(value)?;
                condition.replace((SqlState::parse(&code).map_or_else(|| state_named(&code), Ok)?, code)).is_some()
            } else {
                let value = Expr::from(self.keep(text_of(value)?)?);
                self.require(
                    is_not_null(value.clone()),
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "RAISE statement option cannot be null",
                )?;
                let position =
                    ["message", "detail", "hint"].iter().position(|name| name == option).ok_or_else(unfit)?;
                texts[position].replace(value).is_some()
            };
            if was_given {
                return Err(unfit());
            }
        }
        let usual = SqlState::RAISE_EXCEPTION;
        let (state, name) = condition.unwrap_or_else(|| (usual, usual.as_str().to_owned()));
        // Coming from a segment, such a code would be taken for the cluster's own.
        if is_ledgerlines_own(&SqlError::new(state, "")) || ["40", "42", "55", "58"].contains(&&state.as_str()[..2]) {
            return Err(unfit());
        }
        texts[0].get_or_insert_with(|| text(&name));
        self.program.raise(state, texts.map(|text| text.unwrap_or(Expr::null(Type::Text))))
    }
}
