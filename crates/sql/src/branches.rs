//! Sends each row of a join to one of several writes, for MERGE and ON CONFLICT DO UPDATE.
//!
//! The rows are given the number of their action, and are kept as a WITH query would be. Each *branch* then reads the
//! rows of its own actions and writes them. So the join is made once, and the planner and the executor need to know
//! nothing but INSERT, UPDATE and DELETE.

use std::collections::HashMap;

use expr::{Column, ColumnId, Expr};
use model::{Result, Type, Value};
use plan::logical::{CteId, Logical};

use crate::binder::Binder;
use crate::scope::Source;

pub(crate) struct Split {
    cte: CteId,
    rows: Logical,
    action: Column,
    /// In the order in which they run, each with the columns that it returns.
    writes: Vec<(Logical, Vec<Column>)>,
}

/// The names that one branch has for the columns of the join.
pub(crate) struct Branch {
    names: HashMap<ColumnId, Column>,
    action: Column,
}

pub(crate) fn action_number(number: usize) -> Expr {
    Expr::Literal(Value::Int(number as i128), Type::Int4)
}

/// The value of the first case whose condition holds, or NULL.
pub(crate) fn first_of(cases: Vec<(Expr, Expr)>) -> Expr {
    let otherwise = Expr::null(Type::Int4);
    if cases.is_empty() { otherwise } else { Expr::Case { branches: cases, otherwise: Box::new(otherwise) } }
}

impl Split {
    pub fn rows(&self) -> &Logical {
        &self.rows
    }

    pub fn add(&mut self, write: Logical, returned: Vec<Column>) {
        self.writes.push((write, returned));
    }
}

impl Branch {
    pub fn column(&self, column: Column) -> Column {
        self.names[&column.id]
    }

    pub fn columns(&self, columns: &[Column]) -> Vec<Column> {
        columns.iter().map(|column| self.column(*column)).collect()
    }

    pub fn sources(&self, sources: &[Source]) -> Vec<Source> {
        let mut sources = sources.to_vec();
        for field in sources.iter_mut().flat_map(|source| source.fields.iter_mut().chain(&mut source.hidden)) {
            field.column = self.column(field.column);
        }
        sources
    }

    fn is_action(&self, numbers: &[usize]) -> Expr {
        Expr::InList(Box::new(self.action.into()), numbers.iter().copied().map(action_number).collect())
    }

    /// One expression for the values that each of the branch's actions gives a column.
    pub fn by_action(&self, binder: &mut Binder, mut values: Vec<(usize, Expr)>) -> Expr {
        let (_, last) = values.pop().expect("a branch has an action");
        values.retain(|(_, value)| *value != last);
        if values.is_empty() {
            return last;
        }
        let branches = values.into_iter().map(|(number, value)| (self.is_action(&[number]), value)).collect();
        binder.guard_branches(Expr::Case { branches, otherwise: Box::new(last) })
    }
}

impl Binder<'_> {
    /// `action` gives each row an [`action_number`], or NULL.
    pub fn split(&mut self, rows: Logical, action: Expr) -> Result<Split> {
        let column = self.columns.add("action", Type::Int4);
        let action = self.guard_branches(action);
        let rows = self.attach(rows, [&action])?.extend(vec![(column, action)]);
        Ok(Split { cte: self.columns.add_cte(), rows, action: column, writes: Vec::new() })
    }

    /// Reads the rows that have one of these actions.
    pub fn branch(&mut self, split: &Split, actions: &[usize]) -> (Logical, Branch) {
        let rename = |column: Column| (self.column_like(column), column.id);
        let columns: Vec<_> = split.rows.outputs().into_iter().map(rename).collect();
        let names: HashMap<_, _> = columns.iter().map(|(own, shared)| (*shared, *own)).collect();
        for (own, shared) in &columns {
            let relation = self.usage.forbidden.get(shared).copied();
            self.usage.forbidden.extend(relation.map(|relation| (own.id, relation)));
        }
        let branch = Branch { action: names[&split.action.id], names };
        (Logical::CteScan { cte: split.cte, columns }.filter(branch.is_action(actions)), branch)
    }

    /// Runs the writes one after another, and then outputs what they all returned. There is at least one.
    pub fn rejoin(&mut self, split: Split) -> (Logical, Vec<Column>) {
        let columns: Vec<_> = split.writes[0].1.iter().map(|column| self.column_like(*column)).collect();
        let mut definitions = vec![(split.cte, split.rows)];
        let mut inputs = Vec::new();
        for (write, returned) in split.writes {
            let cte = self.columns.add_cte();
            let names: Vec<_> = returned.iter().map(|column| (self.column_like(*column), column.id)).collect();
            let own = names.iter().map(|(own, _)| *own).collect();
            inputs.push((Logical::CteScan { cte, columns: names }, own));
            definitions.push((cte, write));
        }
        let all = Logical::UnionAll { columns: columns.clone(), inputs };
        (definitions.into_iter().rfold(all, |body, (cte, definition)| body.after(cte, definition)), columns)
    }
}
