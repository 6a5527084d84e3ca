//! Prints a view's query so that its outputs have the names of the view's columns.
//!
//! A dump has no other place for those names. The stored labels may not do: VALUES has none, and a materialized view's
//! column may have been renamed since.

use expr::quote_identifier;
use itertools::Itertools;
use model::Result;
use model::catalog::{Definition, Relation, TableColumn, Term};

use super::{Printer, exact_sql};
use crate::syntax::ast::{self, Body};
use crate::syntax::parse_query;

/// The SELECT that names a query's outputs. There is none if it begins with VALUES.
fn first_select(mut query: &ast::Query) -> Option<&ast::Select> {
    loop {
        match &query.body {
            Body::Select(select) => return Some(select),
            Body::SetOperations(first, _) => query = first,
            Body::Values(_) | Body::Write(_) => return None,
        }
    }
}

impl Printer<'_> {
    /// `query` is that of `view`, which may be materialized.
    pub fn print_query(&self, view: &Relation, query: &Definition) -> Result<String> {
        let columns = view.columns();
        let has_values = query.terms.iter().any(|term| matches!(term, Term::Sql(text) if text.contains("VALUES ")));
        if !has_values && !view.is_materialized_view() {
            return self.print(query, &[]);
        }
        let Some(positions) = self.label_positions(query)? else { return self.print_as_subquery(query, columns) };
        let mut terms = query.terms.to_vec();
        for (position, column) in positions.into_iter().zip(columns) {
            terms[position] = Term::Label(column.name.clone());
        }
        self.print(&Definition { terms: terms.into(), ..query.clone() }, &[])
    }

    /// Which terms label the outputs. The parser tells, from a copy in which each label is its own position.
    fn label_positions(&self, query: &Definition) -> Result<Option<Vec<usize>>> {
        let numbered = |(position, term): (usize, &Term)| match term {
            Term::Label(_) => Term::Label(position.to_string()),
            other => other.clone(),
        };
        let numbered = Definition { terms: query.terms.iter().enumerate().map(numbered).collect(), ..query.clone() };
        let parsed = parse_query(&exact_sql(self.catalog, &numbered, &[])?)?;
        let position = |output: &ast::Output| {
            let position = output.alias.as_ref()?.parse().ok()?;
            matches!(query.terms.get(position), Some(Term::Label(_))).then_some(position)
        };
        Ok(first_select(&parsed).and_then(|select| select.outputs.iter().map(position).collect()))
    }

    fn print_as_subquery(&self, query: &Definition, columns: &[TableColumn]) -> Result<String> {
        const ALIAS: &str = "\"*VALUES*\"";
        let sql = self.print(query, &[])?;
        if columns.iter().zip(1..).all(|(column, number)| column.name == format!("column{number}")) {
            return Ok(sql);
        }
        let names = columns.iter().map(|column| quote_identifier(&column.name)).collect_vec();
        let outputs = names.iter().map(|name| format!("{ALIAS}.{name}")).join(",\n    ");
        Ok(format!("SELECT {outputs}\n   FROM ({sql}) {ALIAS}({})", names.join(", ")))
    }
}
