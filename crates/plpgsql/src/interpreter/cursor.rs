//! The rows of a statement, one at a time.

use dispatch::Rows;
use memory::{Account, Reservation};
use model::{Result, SqlError, SqlState, Type, Value};
use sql::DeclaredType;

use crate::evaluator::Row;
use crate::host::{Host, Postponed, Reply};

pub(super) struct Cursor {
    pub columns: Vec<(String, Type)>,
    declared: Vec<DeclaredType>,
    /// How many rows the statement gave in all.
    pub count: u64,
    pub is_of_write: bool,
    pub reader: Reader,
    source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reader {
    Statement,
    LoopOverQuery,
    /// The cursor stays open until the loop ends, whatever the body does.
    LoopOverCursor,
}

/// Where no transaction can end, PostgreSQL's loop over a query computes ten rows at first, and then fifty at a time.
const FIRST_BATCH_ROWS: u64 = 10;
const BATCH_ROWS: u64 = 50;

fn begins_batch(rows_read: u64) -> bool {
    rows_read % BATCH_ROWS == FIRST_BATCH_ROWS
}

enum Source {
    /// What the evaluator has computed.
    Row(Option<(Vec<Value>, Reservation)>),
    Rows(Box<Rows>),
    /// `None` once it has failed to start.
    Postponed(Option<Box<Postponed>>),
}

impl Cursor {
    pub fn of_row(row: Row, memory: &Account) -> Result<Self> {
        let memory = memory.require(row.iter().map(|(_, value, ..)| value.heap_bytes()).sum())?;
        let (columns, declared, values) =
            row.into_iter().map(|(name, value, ty, it)| ((name, ty), it, value)).collect();
        Ok(Self {
            columns,
            declared,
            count: 1,
            is_of_write: false,
            reader: Reader::Statement,
            source: Source::Row(Some((values, memory))),
        })
    }

    pub fn of_reply(reply: Reply) -> Result<Self> {
        if reply.postponed.is_some() {
            let source = Source::Postponed(reply.postponed);
            return Ok(Self {
                columns: Vec::new(),
                declared: Vec::new(),
                count: 0,
                is_of_write: false,
                reader: Reader::Statement,
                source,
            });
        }
        let no_rows = || SqlError::new(SqlState::SYNTAX_ERROR, "a command that cannot return data was asked for rows");
        let rows = reply.rows.ok_or_else(no_rows)?;
        let fields = &rows.fields;
        let columns = fields.iter().map(|field| (field.name.clone(), field.ty)).collect();
        let declared =
            fields.iter().map(|field| DeclaredType::of_column(field.ty, field.modifier, field.collation)).collect();
        Ok(Self {
            columns,
            declared,
            count: reply.count,
            is_of_write: reply.is_of_write,
            reader: Reader::Statement,
            source: Source::Rows(Box::new(rows)),
        })
    }

    pub async fn next(&mut self) -> Result<Option<Row>> {
        let values = match &mut self.source {
            Source::Row(row) => row.take().map(|(values, _)| values),
            Source::Rows(rows) => rows.next(1).await?.map(|batch| batch.row(0)),
            Source::Postponed(_) => {
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the cursor cannot be run"));
            }
        };
        Ok(values.map(|values| self.named(values)))
    }

    /// The rest of its rows, if a query gave them.
    pub fn batches(&mut self) -> Option<&mut Rows> {
        if let Source::Rows(rows) = &mut self.source { Some(rows) } else { None }
    }

    /// The next row of a loop or a declared cursor, whose effects happen now.
    pub async fn fetch(&mut self, host: &mut dyn Host) -> Result<Option<Row>> {
        if let Source::Postponed(query) = &mut self.source
            && let Some(query) = query.take()
        {
            *self = Self::of_reply(host.start(query).await?)?;
        }
        if let Source::Rows(rows) = &mut self.source
            && rows.reading.basis.is_some()
            && (self.reader != Reader::LoopOverQuery || host.may_end_transaction() || begins_batch(rows.reading.rows))
        {
            host.check_basis(rows).await?;
        }
        let has_effect = matches!(&self.source, Source::Rows(rows) if rows.has_effect());
        let row = self.next().await?;
        if has_effect {
            host.adopt_settings().await?;
        }
        Ok(row)
    }

    /// What a target gets when there is no row.
    pub fn nulls(&self) -> Row {
        self.named(vec![Value::Null; self.columns.len()])
    }

    fn named(&self, values: Vec<Value>) -> Row {
        let fields = self.columns.iter().zip(&self.declared).zip(values);
        fields.map(|(((name, ty), declared), value)| (name.clone(), value, *ty, *declared)).collect()
    }
}
