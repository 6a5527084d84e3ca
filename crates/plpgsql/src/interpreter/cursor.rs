//! The rows of a statement, one at a time.

use dispatch::Rows;
use model::{Result, SqlError, SqlState, Type, Value};

use crate::host::Reply;

pub(super) struct Cursor {
    pub columns: Vec<(String, Type)>,
    /// How many rows the statement gave in all.
    pub count: u64,
    pub is_of_write: bool,
    source: Source,
}

enum Source {
    /// What the evaluator has computed.
    Row(Option<Vec<Value>>),
    Rows(Box<Rows>),
}

impl Cursor {
    pub fn of_row(row: Vec<(String, Value, Type)>) -> Self {
        let (columns, values) = row.into_iter().map(|(name, value, ty)| ((name, ty), value)).unzip();
        Self { columns, count: 1, is_of_write: false, source: Source::Row(Some(values)) }
    }

    pub fn of_reply(reply: Reply) -> Result<Self> {
        let no_rows = || SqlError::new(SqlState::SYNTAX_ERROR, "a command that cannot return data was asked for rows");
        let rows = reply.rows.ok_or_else(no_rows)?;
        let columns = rows.fields.iter().map(|field| (field.name.clone(), field.ty)).collect();
        Ok(Self { columns, count: reply.count, is_of_write: reply.is_of_write, source: Source::Rows(Box::new(rows)) })
    }

    pub async fn next(&mut self) -> Result<Option<Vec<(String, Value, Type)>>> {
        let values = match &mut self.source {
            Source::Row(row) => row.take(),
            Source::Rows(rows) => rows.next(1).await?.map(|batch| batch.row(0)),
        };
        Ok(values.map(|values| self.named(values)))
    }

    /// What a target gets when there is no row.
    pub fn nulls(&self) -> Vec<(String, Value, Type)> {
        self.named(vec![Value::Null; self.columns.len()])
    }

    fn named(&self, values: Vec<Value>) -> Vec<(String, Value, Type)> {
        self.columns.iter().zip(values).map(|((name, ty), value)| (name.clone(), value, *ty)).collect()
    }
}
