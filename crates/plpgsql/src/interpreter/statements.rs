//! The statements that hold no others.

use std::sync::Arc;

use expr::{Column, ColumnId, EvaluatorList};
use grammar::syntax_error;
use model::catalog::{Language, Returns};
use model::{Batch, Notice, Result, Severity, SqlError, SqlState, Subject, Type, Value};
use sql::{DeclaredType, Parsed};

use super::cursor::{Cursor, Reader};
use super::frame::{Row, convert, literal_of};
use super::{Flow, Interpreter};
use crate::conditions::{Exception, state_named};
use crate::host::ON_OPEN;
use crate::program::*;

fn wrong_structure() -> SqlError {
    SqlError::new(SqlState::DATATYPE_MISMATCH, "structure of query does not match function result type")
}

impl Interpreter<'_> {
    pub(super) async fn simple(&mut self, statement: &Statement) -> Result<Flow<'static>> {
        match statement {
            Statement::Assign { target, index: None, value } => {
                let value = self.value(value).await?;
                match self.frame.record(target) {
                    Some(_) => return Err(SqlError::unsupported("assigning to a whole record with :=")),
                    None => self.assign(target, value).await?,
                }
            }
            Statement::Assign { target, index: Some(index), value } => {
                self.assign_element(target, index, value).await?
            }
            Statement::Return(returned) => {
                if let Some(returned) = returned {
                    let row = self.returned_row(returned).await?;
                    self.failed_return = self.return_converted(row).await.err();
                }
                return Ok(Flow::Return);
            }
            Statement::ReturnNext(Some(returned)) => {
                let row = self.returned_row(returned).await?;
                self.return_converted(row).await?;
            }
            Statement::ReturnNext(None) => self.return_outputs()?,
            Statement::ReturnQuery(source) => {
                let cursor = self.open(source, u64::MAX).await?;
                self.note_count(cursor.count)?;
                self.return_rows(cursor, usize::MAX).await?;
            }
            Statement::ReturnFirstRow(query) => {
                let cursor = self.query(query, 1).await?;
                self.return_rows(cursor, 1).await?;
            }
            Statement::Assert { condition, message }
                if self.host.settings().checks_asserts && !self.is_true(condition).await? =>
            {
                let text = if let Some(message) = message { self.text(message).await? } else { None };
                return Err(SqlError::new(SqlState::ASSERT_FAILURE, text.as_deref().unwrap_or("assertion failed")));
            }
            Statement::Perform(query) => {
                let count =
                    if self.evaluate_here(query).await?.is_some() { 1 } else { self.run(query, 0).await?.count };
                self.note_count(count)?;
            }
            Statement::Run { source, into: Some(into) } => self.run_into(source, into).await?,
            Statement::Run { source: Source::Dynamic { text, using }, into: None } => {
                self.row_count = Some(self.execute(text, using, 0).await?.count);
            }
            Statement::Run { source: Source::Static(statement), into: None } => {
                let reply = self.run(statement, 0).await?;
                if reply.rows.is_some() {
                    return Err(syntax_error("query has no destination for result data")
                        .hint("If you want to discard the results of a SELECT, use PERFORM instead."));
                }
                self.row_count = Some(reply.count);
                if statement.is_query_or_write() {
                    self.set_found(reply.count > 0)?;
                }
            }
            Statement::Call { statement, targets } => self.call_procedure(statement, targets).await?,
            Statement::Diagnostics { is_stacked, items } => self.diagnostics(*is_stacked, items).await?,
            Statement::Open { cursor, source } => {
                _ = self.open_variable(cursor, source.as_ref(), Reader::Statement).await?
            }
            Statement::Fetch { cursor, targets } => {
                let mut rows = self.open_cursor(cursor)?.take().expect("the cursor is open");
                let row = rows.fetch(self.host).await.map(|row| row.ok_or_else(|| rows.nulls()));
                let (position, _) = self.frame.find(cursor)?;
                self.frame.slots[position].cursor = Some(rows);
                let row = row?;
                self.note_count(row.is_ok().into())?;
                self.assign_row(targets, row.unwrap_or_else(|nulls| nulls)).await?;
            }
            Statement::Close(cursor) => {
                if self.open_cursor(cursor)?.take_if(|rows| rows.reader != Reader::LoopOverCursor).is_none() {
                    let message = format!("cannot drop pinned portal \"{}\"", cursor.join("."));
                    return Err(SqlError::new(state_named("invalid_cursor_state")?, message));
                }
            }
            Statement::EndTransaction { .. } if self.host.loops_over_writes() > 0 => {
                let message = "cannot perform transaction commands inside a cursor loop that is not read-only";
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
            Statement::EndTransaction { commits } => {
                self.host.end_transaction(*commits).await?;
                for slot in &mut self.frame.slots {
                    slot.cursor.take_if(|rows| rows.reader != Reader::LoopOverCursor);
                }
            }
            Statement::Assert { .. } | Statement::Nothing => {}
            Statement::Block(_) | Statement::Choose { .. } | Statement::Loop { .. } | Statement::Jump { .. } => {
                unreachable!("`step` runs the statements that steer")
            }
            Statement::Raise(_) | Statement::RaiseAgain => unreachable!("`step` runs the statements that raise"),
        }
        Ok(Flow::Next)
    }

    fn note_count(&mut self, count: u64) -> Result<()> {
        self.row_count = Some(count);
        self.set_found(count > 0)
    }

    async fn assign_element(&mut self, target: &Name, index: &Expression, value: &Expression) -> Result<()> {
        let null = || SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
        let index = self.value_as(index, Type::Int4).await?.as_int().ok_or_else(null)?;
        let (position, rest) = self.frame.find(target)?;
        let ty = self.frame.variables.value(position, rest)?.ty();
        let element = ty.element().ok_or_else(|| SqlError::unsupported(format!("assigning to a subscript of {ty}")))?;
        let value = self.value_as(value, element).await?;
        let before = self.frame.guarded_value(target)?;
        self.memory().guarded(|| self.frame.assign_element(target, index as i64, &value))?;
        let Some((before, after)) = before.zip(self.frame.guarded_value(target)?) else { return Ok(()) };
        let checked = self.assign(target, after).await;
        if checked.is_err() {
            self.assign(target, before).await?;
        }
        checked
    }

    async fn returned_row(&mut self, Returned { value, name }: &Returned) -> Result<Row> {
        let row = match name.as_ref().and_then(|name| self.frame.record(name)) {
            Some(record) => {
                let fields = self.frame.variables.fields(record)?.iter().map(|(_, field)| literal_of(field));
                let fields = fields.map(|(value, ty)| (String::new(), value, ty, DeclaredType::plain(ty)));
                self.memory().guarded(|| Ok(fields.collect()))?
            }
            None => match (self.value(value).await?, self.callee.routine.returns) {
                ((Value::Null, _), _) => self
                    .callee
                    .columns
                    .iter()
                    .map(|(_, ty)| (String::new(), Value::Null, *ty, DeclaredType::plain(*ty)))
                    .collect(),
                (_, Returns::Row(_)) => return Err(SqlError::unsupported("returning a row that is not in a variable")),
                ((value, ty), _) => vec![(String::new(), value, ty, DeclaredType::plain(ty))],
            },
        };
        Ok(row)
    }

    async fn return_rows(&mut self, mut cursor: Cursor, most: usize) -> Result<()> {
        // A SQL function casts its result, but RETURN QUERY does not.
        let columns = &self.callee.columns;
        let has_same_types = cursor.columns.iter().map(|(_, ty)| ty.oid()).eq(columns.iter().map(|(_, ty)| ty.oid()));
        if !has_same_types && self.callee.routine.language == Language::PlPgSql {
            return Err(wrong_structure());
        }
        if has_same_types && most > 1 && self.returned.takes_batches(cursor.count) && cursor.batches().is_some() {
            return self.return_batches(cursor).await;
        }
        let has_whole_rows = matches!(cursor.columns[..], [(_, Type::Record(_))]) && self.callee.returns_row();
        for _ in 0..most {
            let Some(row) = cursor.next().await? else { break };
            if has_whole_rows {
                self.return_record(row[0].1.clone(), row[0].2).await?;
            } else {
                self.return_converted(row).await?;
            }
        }
        Ok(())
    }

    /// Returns the fields of a row that is one value. If they are too many for a result of one column, it goes there whole.
    async fn return_record(&mut self, record: Value, ty: Type) -> Result<()> {
        let columns = &self.callee.columns;
        let Value::Bytes(bytes) = &record else { return self.returned.push(vec![Value::Null; columns.len()]) };
        let fields = match expr::record_values(bytes)? {
            fields if fields.len() == columns.len() => fields,
            _ if columns.len() == 1 => vec![(record, ty)],
            _ => return Err(wrong_structure()),
        };
        let evaluator = self.evaluator().await?;
        let converted =
            |(field, (_, to)): (_, &(String, Type))| convert(field, DeclaredType::plain(*to), &evaluator.context);
        self.returned.push(fields.into_iter().zip(columns).map(converted).collect::<Result<_>>()?)
    }

    /// The cursor's types differ from the function's only in their modifiers.
    async fn return_batches(&mut self, mut cursor: Cursor) -> Result<()> {
        let columns =
            Vec::from_iter((0..).zip(&cursor.columns).map(|(id, (_, ty))| Column { id: ColumnId(id), ty: *ty }));
        let ids = Vec::from_iter(columns.iter().map(|column| column.id));
        let cast = |(column, (_, to)): (&Column, &(String, Type))| DeclaredType::plain(*to).assign((*column).into());
        let casts = columns.iter().zip(&self.callee.columns).map(cast).collect::<Result<Vec<_>>>()?;
        let evaluator = self.evaluator().await?;
        let casts = evaluator.guarded(|context| EvaluatorList::new(&Vec::from_iter(&casts), &ids, context))?;
        while let Some(rows) = cursor.batches()
            && let Some(batch) = rows.next(usize::MAX).await?
        {
            let values = evaluator.guarded(|_| {
                memory::preemption_point();
                let evaluation = casts.on(&batch);
                Batch::new((0..ids.len()).map(|it| evaluation.evaluate(it)).collect::<Result<_>>()?, batch.rows())
                    .flatten()
            })?;
            self.returned.push_batch(&values)?;
        }
        Ok(())
    }

    async fn return_converted(&mut self, mut row: Row) -> Result<()> {
        if row.len() != self.callee.columns.len() {
            return Err(wrong_structure());
        }
        let evaluator = self.evaluator().await?;
        // A function's result is held to its domain by the plan that calls it. A procedure has no such plan.
        let outputs = self.callee.routine.outputs().filter(|_| self.callee.routine.is_procedure);
        for ((_, value, ty, _), output) in row.iter_mut().zip(outputs).filter(|(_, it)| it.ty.domain().is_some()) {
            let declared = sql::TypeResolver::of_session(&*evaluator).of_parameter(output.ty, *ty);
            let given = (std::mem::replace(value, Value::Null), *ty);
            let fitted = evaluator.guarded(|_| self.frame.fit(given, declared, sql::Strictness::Full, &evaluator))?;
            (*value, *ty) = literal_of(&fitted);
        }
        let converted = |((_, value, from, _), (_, to)): ((String, Value, Type, _), &(String, Type))| {
            convert((value, from), DeclaredType::plain(*to), &evaluator.context)
        };
        let row = self.memory().guarded(|| row.into_iter().zip(&self.callee.columns).map(converted).collect())?;
        self.returned.push(row)
    }

    async fn run_into(&mut self, source: &Source, Into { targets, is_strict }: &Into) -> Result<()> {
        let allows_one_row = *is_strict
            || matches!(source, Source::Static(statement) if !statement.is_query() || self.host.settings().refuses_more_rows);
        let is_dynamic = matches!(source, Source::Dynamic { .. });
        // EXECUTE runs its query to the end, and counts all of the rows.
        let max_rows = if is_dynamic { u64::MAX } else { 1 + u64::from(allows_one_row) };
        let mut cursor = self.open(source, max_rows).await?;
        self.row_count = Some(cursor.count);
        if !is_dynamic {
            self.set_found(cursor.count > 0)?;
        }
        match cursor.next().await? {
            None if *is_strict => Err(SqlError::new(SqlState::NO_DATA_FOUND, "query returned no rows")),
            Some(_) if allows_one_row && cursor.count > 1 => {
                Err(SqlError::new(SqlState::TOO_MANY_ROWS, "query returned more than one row"))
            }
            row => self.assign_row(targets, row.unwrap_or_else(|| cursor.nulls())).await,
        }
    }

    async fn call_procedure(&mut self, statement: &Parsed, arguments: &[Option<Name>]) -> Result<()> {
        let reply = self.run(statement, 1).await?;
        let target = |argument: &Option<usize>| {
            let target = argument.and_then(|argument| arguments.get(argument)?.clone());
            target.ok_or_else(|| syntax_error("the argument for an output parameter must be a variable"))
        };
        let targets = reply.output_arguments.iter().map(target).collect::<Result<Vec<_>>>()?;
        if !targets.is_empty()
            && let Some(row) = Cursor::of_reply(reply)?.next().await?
        {
            self.assign_row(&targets, row).await?;
        }
        Ok(())
    }

    async fn diagnostics(&mut self, is_stacked: bool, items: &[(Name, String)]) -> Result<()> {
        for (target, item) in items {
            let value = if is_stacked {
                let error = &self.handled()?.error;
                let text = match item.as_str() {
                    "returned_sqlstate" => Some(error.state.as_str()),
                    "message_text" => Some(error.message.as_str()),
                    "pg_exception_detail" => error.detail.as_deref(),
                    "pg_exception_hint" => error.hint.as_deref(),
                    "schema_name" => error.subject.as_ref().and_then(|it| it.schema.as_deref()),
                    "table_name" => error.subject.as_ref().and_then(|it| it.table.as_deref()),
                    "column_name" => error.subject.as_ref().and_then(|it| it.column.as_deref()),
                    "constraint_name" => error.subject.as_ref().and_then(|it| it.constraint.as_deref()),
                    _ => error.context.as_deref(),
                };
                (Value::Text(text.unwrap_or_default().to_owned()), Type::Text)
            } else {
                let unknown = || {
                    SqlError::unsupported("ROW_COUNT after a call whose overloads differ in whether they return a set")
                        .hint("Read ROW_COUNT before that call, or make the call by SELECT INTO.")
                };
                (Value::Int(self.row_count.ok_or_else(unknown)?.into()), Type::Int8)
            };
            self.assign(target, value).await?;
        }
        Ok(())
    }

    /// Returns the variable's position.
    pub(super) async fn open_variable(
        &mut self,
        cursor: &Name,
        source: Option<&Source>,
        reader: Reader,
    ) -> Result<usize> {
        let (position, _) = self.frame.find(cursor)?;
        if self.frame.slots[position].cursor.is_some() {
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, format!("cursor \"{}\" already in use", cursor[0])));
        }
        let mut rows = match source {
            Some(source) => self.open(source, ON_OPEN).await?,
            None => self.open_bound(cursor).await?,
        };
        rows.reader = reader;
        self.frame.slots[position].cursor = Some(rows);
        self.frame.slots[position].subtransactions_before = self.subtransactions_begun;
        Ok(position)
    }

    async fn open_bound(&mut self, cursor: &Name) -> Result<Cursor> {
        let (position, _) = self.frame.find(cursor)?;
        let query = self.frame.slots[position].query.clone();
        let query = query.ok_or_else(|| syntax_error(format!("\"{}\" is not a bound cursor", cursor.join("."))))?;
        // Its query sees only the variables that were declared before it.
        let all = self.frame.variables.clone();
        Arc::make_mut(&mut self.frame.variables).list.truncate(position);
        let rows = self.query(&query, ON_OPEN).await;
        self.frame.variables = all;
        rows
    }

    fn open_cursor(&mut self, name: &Name) -> Result<&mut Option<Cursor>> {
        let (position, _) = self.frame.find(name)?;
        let closed =
            || SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{}\" does not exist", name.join(".")));
        Some(&mut self.frame.slots[position].cursor).filter(|cursor| cursor.is_some()).ok_or_else(closed)
    }

    pub(super) async fn raise(&mut self, raise: &Raise) -> Result<(), Exception> {
        let report = Box::pin(self.report(raise)).await?;
        match raise.level {
            Level::Report(severity) if severity < self.host.settings().min_severity => {}
            Level::Report(severity) => self.host.notice(&Notice { severity, report }),
            Level::Exception => {
                self.host.runtime().note_raised(&report);
                return Err(Exception { error: report, is_raised: true });
            }
        }
        Ok(())
    }

    async fn report(&mut self, Raise { level, condition, message, options }: &Raise) -> Result<SqlError> {
        let mut texts = Vec::new();
        let mut memory = self.memory().reservation();
        for part in message {
            let text = self.text(part).await?.unwrap_or_else(|| "<NULL>".to_owned());
            memory.require(memory.size() + text.len())?;
            texts.push(text);
        }
        let fill = move || Ok(texts.split_first().map(|(format, values)| filled_in(format, values)));
        let mut message = self.memory().guarded(fill)?;
        let mut condition = condition.clone();
        let mut detail = None;
        let mut hint = None;
        let mut subject = Subject::default();
        for (option, value) in options {
            let null = || SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
            let text = self.text(value).await?.ok_or_else(null)?;
            memory.require(memory.size() + text.len())?;
            let was_given = match option.as_str() {
                "errcode" => {
                    condition.replace((SqlState::parse(&text).map_or_else(|| state_named(&text), Ok)?, text)).is_some()
                }
                "message" => message.replace(text).is_some(),
                "detail" => detail.replace(text).is_some(),
                "schema" => subject.schema.replace(text).is_some(),
                "table" => subject.table.replace(text).is_some(),
                "column" => subject.column.replace(text).is_some(),
                "constraint" => subject.constraint.replace(text).is_some(),
                _ => hint.replace(text).is_some(),
            };
            if was_given {
                return Err(syntax_error(format!("RAISE option already specified: {}", option.to_uppercase())));
            }
        }
        let usual = match level {
            Level::Exception => SqlState::RAISE_EXCEPTION,
            Level::Report(Severity::Warning) => SqlState::WARNING,
            Level::Report(_) => SqlState::SUCCESSFUL_COMPLETION,
        };
        let (state, name) = condition.unwrap_or_else(|| (usual, usual.as_str().to_owned()));
        let report = SqlError::new(state, message.unwrap_or(name)).about(subject);
        Ok(hint.into_iter().fold(detail.into_iter().fold(report, SqlError::detail), SqlError::hint))
    }
}

fn filled_in(format: &str, values: &[String]) -> String {
    let mut values = values.iter();
    let pieces = format_pieces(format).into_iter();
    pieces.map(|piece| piece.unwrap_or_else(|| values.next().map_or("", String::as_str))).collect()
}
