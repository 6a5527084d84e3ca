//! Writes a query so that no rename can change what a name in it means.
//!
//! Every FROM item gets an alias that no other has, and every column is qualified by one. That leaves no need for the
//! aliases of joins. `*`, USING and NATURAL are expanded, and an item of ORDER BY that means an output is its number.

use std::collections::HashSet;

use expr::Column;
use itertools::Itertools;
use model::Result;
use model::catalog::{QualifiedName, RangeEntry, RangeIndex, Relation, Term};

use super::expression::spell_type_name;
use super::print::UniqueNames;
use super::writer::{Writer, recorded};
use crate::node_id::NodeId;
use crate::scope::{Source, columns_of};
use crate::syntax::ast::{self, Body, FromSource, GroupingItem, JoinConstraint, Preserved, SetOperator};

impl Writer {
    pub fn query(&mut self, query: &ast::Query) -> Result<()> {
        self.labelled_query(query, &[])
    }

    /// The first outputs get these names in place of their own.
    pub fn labelled_query(&mut self, query: &ast::Query, names: &[String]) -> Result<()> {
        let ast::Query { identity: _, with, body, ordering } = query;
        self.nested(|w| {
            if let Some(ast::With { recursive, ctes }) = with {
                w.sql(if *recursive { "WITH RECURSIVE " } else { "WITH " });
                w.list(ctes, ", ", Self::cte)?;
                w.sql("\n ");
            }
            match body {
                Body::Select(select) => w.select(select, names)?,
                Body::Values(rows) => {
                    w.sql("VALUES ");
                    w.list(rows, ", ", |w, row| w.between("(", ")", |w| w.exprs(row)))?;
                }
                Body::SetOperations(first, operations) => w.set_operations(first, operations, names)?,
                Body::Write(_) => return Err(model::SqlError::internal("a write was bound as part of a view")),
            }
            w.ordering(ordering)
        })
    }

    fn cte(&mut self, ast::Cte { position: _, alias, query, materialized }: &ast::Cte) -> Result<()> {
        self.term(Term::Alias(alias.name.clone()));
        self.column_names(&alias.columns)?;
        let opening = match materialized {
            Some(true) => " AS MATERIALIZED (",
            Some(false) => " AS NOT MATERIALIZED (",
            None => " AS (",
        };
        self.between(opening, ")", |w| w.query(query))
    }

    fn column_names(&mut self, names: &[String]) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        self.between("(", ")", |w| {
            w.list(names, ", ", |w, name| {
                w.term(Term::Name(name.clone()));
                Ok(())
            })
        })
    }

    fn set_operations(&mut self, first: &ast::Query, operations: &[ast::SetOperation], names: &[String]) -> Result<()> {
        // The list applies from left to right, and INTERSECT binds more tightly than the operators before it.
        let is_intersect = |position: usize| operations[position].operator == SetOperator::Intersect;
        let closes = |position: usize| position > 0 && is_intersect(position) && !is_intersect(position - 1);
        self.sql(&"(".repeat((0..operations.len()).filter(|position| closes(*position)).count()));
        self.arm(first, names)?;
        for (position, ast::SetOperation { operator, all, right }) in operations.iter().enumerate() {
            self.sql_if(closes(position), ")");
            self.sql(match operator {
                SetOperator::Union => "\nUNION",
                SetOperator::Intersect => "\nINTERSECT",
                SetOperator::Except => "\nEXCEPT",
            });
            self.sql(if *all { " ALL\n " } else { "\n " });
            self.arm(right, &[])?;
        }
        Ok(())
    }

    fn arm(&mut self, arm: &ast::Query, names: &[String]) -> Result<()> {
        if arm.with.is_none() && arm.ordering.is_empty() && !matches!(arm.body, Body::SetOperations(..)) {
            return self.labelled_query(arm, names);
        }
        self.between("(", ")", |w| w.labelled_query(arm, names))
    }

    fn ordering(&mut self, ast::Ordering { order_by, offset, limit, with_ties }: &ast::Ordering) -> Result<()> {
        self.sql_if(!order_by.is_empty(), "\n  ORDER BY ");
        self.order_keys(order_by)?;
        self.clause("\n OFFSET ", offset.as_ref())?;
        match limit {
            Some(limit) if *with_ties => self.between("\n FETCH FIRST (", ") ROWS WITH TIES", |w| w.expr(limit)),
            _ => self.clause("\n LIMIT ", limit.as_ref()),
        }
    }

    pub fn clause(&mut self, keyword: &str, expr: Option<&ast::Expr>) -> Result<()> {
        self.sql_if(expr.is_some(), keyword);
        expr.map_or(Ok(()), |expr| self.expr(expr))
    }

    pub fn order_keys(&mut self, keys: &[ast::OrderKey]) -> Result<()> {
        self.list(keys, ", ", |w, ast::OrderKey { expr, descending, nulls_first }| {
            w.key(expr)?;
            w.sql_if(*descending, " DESC");
            w.sql_if(nulls_first != descending, if *nulls_first { " NULLS FIRST" } else { " NULLS LAST" });
            Ok(())
        })
    }

    fn key(&mut self, key: &ast::Expr) -> Result<()> {
        let Some(position) = self.recorded.outputs.get(&key.id()).copied() else { return self.expr(key) };
        self.sql(&(position + 1).to_string());
        Ok(())
    }

    fn select(&mut self, select: &ast::Select, names: &[String]) -> Result<()> {
        let ast::Select {
            identity: _,
            distinct,
            outputs,
            from,
            condition,
            group_by,
            distinct_sets,
            groups_by_all: _,
            having,
            qualify,
            windows: _,
            locks_rows,
        } = select;
        crate::refusal::refuse(*locks_rows, "FOR UPDATE or FOR SHARE in a view")?;
        let items = self.aside(|w| w.list(from, ",\n    ", Self::table_reference))?;
        self.sql("SELECT ");
        match distinct {
            None => {}
            Some(ast::Distinct::Rows) => self.sql("DISTINCT "),
            Some(ast::Distinct::On(keys)) => self.between("DISTINCT ON (", ") ", |w| w.list(keys, ", ", Self::key))?,
        }
        self.outputs(outputs, names)?;
        self.sql_if(!from.is_empty(), "\n   FROM ");
        self.append(items);
        self.clause("\n  WHERE ", condition.as_ref())?;
        self.sql_if(!group_by.is_empty(), if *distinct_sets { "\n  GROUP BY DISTINCT " } else { "\n  GROUP BY " });
        self.list(group_by, ", ", Self::grouping_item)?;
        if let Some(keys) = self.recorded.clone().all_keys.get(&select.id()).filter(|keys| !keys.is_empty()) {
            self.sql(&format!("\n  GROUP BY {}", keys.iter().map(|position| position + 1).format(", ")));
        }
        self.clause("\n HAVING ", having.as_ref())?;
        self.window_clause(select)?;
        self.clause("\n QUALIFY ", qualify.as_ref())
    }

    /// A window that no call uses, even through another, is left out unless its keys change the rows.
    fn window_clause(&mut self, select: &ast::Select) -> Result<()> {
        let notes = self.recorded.clone();
        let mut used: HashSet<&String> = recorded(&notes.used_windows, select.id())?.iter().collect();
        for (name, window) in select.windows.iter().rev() {
            if used.contains(name) {
                used.extend(&window.base);
            }
        }
        self.sql_if(!used.is_empty(), "\n  WINDOW ");
        let windows: Vec<_> = select.windows.iter().filter(|(name, _)| used.contains(name)).collect();
        self.list(&windows, ", ", |w, (name, window)| {
            w.term(Term::Name(name.clone()));
            w.between(" AS (", ")", |w| w.window(window))
        })
    }

    fn outputs(&mut self, outputs: &[ast::Output], names: &[String]) -> Result<()> {
        let notes = self.recorded.clone();
        let mut position = 0;
        let mut output = |w: &mut Self, own_name: &String, write: &dyn Fn(&mut Self) -> Result<()>| {
            w.sql_if(position > 0, ",\n    ");
            write(w)?;
            w.term(Term::Label(names.get(position).unwrap_or(own_name).clone()));
            position += 1;
            Ok(())
        };
        outputs.iter().try_for_each(|ast::Output { expr, .. }| match &expr.kind {
            ast::ExprKind::Star(_) => (recorded(&notes.stars, expr.id())?.iter())
                .try_for_each(|field| output(self, &field.name, &|w| w.reference(field.column.id))),
            ast::ExprKind::Access(root, path) if let Some(fields) = notes.expansions.get(&expr.id()) => {
                fields.iter().try_for_each(|name| output(self, name, &|w| w.expanded_field(root, path, name)))
            }
            _ => output(self, recorded(&notes.labels, expr.id())?, &|w| w.expr(expr)),
        })
    }

    fn grouping_item(&mut self, item: &GroupingItem) -> Result<()> {
        self.nested(|w| match item {
            GroupingItem::Keys(keys) => w.grouping_keys(keys),
            GroupingItem::Rollup(items) => w.between("ROLLUP(", ")", |w| w.list(items, ", ", Self::grouping_keys)),
            GroupingItem::Cube(items) => w.between("CUBE(", ")", |w| w.list(items, ", ", Self::grouping_keys)),
            GroupingItem::Sets(items) => {
                w.between("GROUPING SETS (", ")", |w| w.list(items, ", ", Self::grouping_item))
            }
        })
    }

    fn grouping_keys(&mut self, keys: &ast::Expr) -> Result<()> {
        let ast::ExprKind::Row(keys) = &keys.kind else { return self.key(keys) };
        self.nested(|w| w.between("(", ")", |w| w.list(keys, ", ", Self::grouping_keys)))
    }

    fn table_reference(&mut self, item: &ast::FromItem) -> Result<()> {
        let notes = self.recorded.clone();
        let source = || recorded(&notes.sources, item.id());
        let alias = item.alias.as_ref();
        match &item.source {
            FromSource::Join(join) => self.nested(|w| w.join(join)),
            FromSource::Named { only, .. } => {
                self.sql_if(*only, "ONLY ");
                self.named_item(source()?, alias)
            }
            FromSource::Past(_) => Err(model::SqlError::unsupported("FOR SYSTEM_TIME in a view or a default")),
            FromSource::Subquery { query, lateral } => {
                self.between(if *lateral { "LATERAL (" } else { "(" }, ")", |w| w.query(query))?;
                self.alias(source()?, alias, false)
            }
            FromSource::Sample(sample) => {
                self.table_reference(&sample.table)?;
                self.between(&format!(" TABLESAMPLE {} (", sample.method), ")", |w| w.expr(&sample.percentage))?;
                sample.seed.iter().try_for_each(|seed| self.between(" REPEATABLE (", ")", |w| w.expr(seed)))
            }
            FromSource::Function(ast::TableFunction { identity, name, args, definitions, .. })
                if !definitions.is_empty() =>
            {
                self.function(identity.id(), name, args)?;
                self.alias(source()?, alias, false)?;
                self.between("(", ")", |w| {
                    w.list(definitions, ", ", |w, (name, ty)| {
                        w.term(Term::Name(name.clone()));
                        w.sql(&format!(" {}", spell_type_name(ty)));
                        Ok(())
                    })
                })
            }
            FromSource::Function(ast::TableFunction { identity, name, args, with_ordinality, .. }) => {
                self.function(identity.id(), name, args)?;
                self.sql_if(*with_ordinality, " WITH ORDINALITY");
                let routine = notes.routines.get(&identity.id()).and_then(|(id, _)| self.catalog.routine(*id));
                let relation = routine.and_then(|routine| self.catalog.get(routine.row_type()?)).cloned();
                let source = source()?;
                // A whole row has the names that the alias gives it.
                let is_this = |row: &Source| columns_of(&row.fields) == columns_of(&source.fields);
                let renames = |alias: &ast::Alias| {
                    let columns = relation.as_ref().map(Relation::own_columns).unwrap_or_default();
                    alias.columns.iter().zip(columns.iter()).any(|(name, column)| *name != column.name)
                };
                let needs_names = alias.is_some_and(renames) && notes.whole_rows.values().any(is_this);
                match relation.filter(|_| !needs_names && source.fields.iter().map(|it| &it.name).all_unique()) {
                    Some(relation) => {
                        self.rows_of(&relation, source, alias);
                        Ok(())
                    }
                    // A function's column may be named after its alias.
                    None => self.alias(source, alias, true),
                }
            }
        }
    }

    /// Names a call of a function that returns a relation's rows. Its outputs are kept as that relation's columns are.
    fn rows_of(&mut self, relation: &Relation, source: &Source, written: Option<&ast::Alias>) {
        let alias = self.aliases.take(written.map_or(&source.name[0], |written| &written.name));
        self.sql(" ");
        self.term(Term::Alias(alias.clone()));
        let index = self.row_type(relation.id());
        let columns = relation.own_columns();
        for (position, field) in source.fields.iter().enumerate() {
            let stored = columns.get(position).map(|column| Term::Column(Some(index), column.number));
            let name = stored.unwrap_or_else(|| Term::Name(field.name.clone()));
            self.references.insert(field.column.id, vec![Term::Name(alias.clone()), Term::Sql(".".to_owned()), name]);
        }
    }

    fn named_item(&mut self, source: &Source, alias: Option<&ast::Alias>) -> Result<()> {
        if let [schema, name] = source.name.as_slice() {
            if let Some(relation) = self.catalog.find(&QualifiedName { schema: schema.clone(), name: name.clone() }) {
                self.relation(&relation.clone(), source, alias);
                return Ok(());
            }
            // The names of the system's relations and of their columns never change.
            self.term(Term::Name(schema.clone()));
            self.sql(".");
        }
        self.append(source.name.last().cloned().map(Term::Name).into_iter().collect());
        self.alias(source, alias, false)
    }

    fn relation(&mut self, relation: &Relation, source: &Source, alias: Option<&ast::Alias>) {
        let index = RangeIndex(self.range_table.len() as u32);
        let alias = alias.map(|alias| self.aliases.take(&alias.name));
        self.range_table.push(RangeEntry { relation: relation.id(), alias });
        self.dependencies.insert(relation.id());
        self.term(Term::Relation(index));
        let columns = relation.own_columns();
        let stored = columns.iter().map(|column| Term::Column(Some(index), column.number));
        // A sequence's columns are not in the catalog either.
        let unstored = source.fields.iter().skip(columns.len()).chain(&source.hidden);
        let hidden = unstored.map(|field| (field, Term::Name(field.name.clone())));
        for (field, name) in source.fields.iter().zip(stored).chain(hidden) {
            self.references.insert(field.column.id, vec![Term::Qualifier(index), name]);
        }
    }

    /// As in PostgreSQL, the columns of the policy's own table are qualified only if a subquery could hide them.
    pub fn policy(&mut self, table: &Relation, row: &Source, condition: &ast::Expr) -> Result<()> {
        self.aliases.reserve(&table.name().name);
        self.aside(|w| {
            w.relation(table, row, None);
            Ok(())
        })?;
        self.dependencies.clear();
        if self.recorded.sources.is_empty() {
            self.references.values_mut().for_each(|terms| {
                terms.retain(|term| !self.recorded.whole_rows.is_empty() || !matches!(term, Term::Qualifier(_)))
            });
        }
        self.expr(condition)
    }

    /// Names a FROM item that is not in the range table, and its columns if their own names will not do.
    fn alias(&mut self, source: &Source, written: Option<&ast::Alias>, names_columns: bool) -> Result<()> {
        let renamed = source.clone().aliased(written)?;
        let alias = self.aliases.take(renamed.name.last().map_or("subquery", String::as_str));
        let mut unique = UniqueNames::default();
        renamed.hidden.iter().for_each(|field| unique.reserve(&field.name));
        let names: Vec<_> = renamed.fields.iter().map(|field| unique.take(&field.name)).collect();
        self.sql(" ");
        self.term(Term::Alias(alias.clone()));
        if names_columns || !names.iter().eq(source.fields.iter().map(|field| &field.name)) {
            self.column_names(&names)?;
        }
        let hidden = source.hidden.iter().map(|field| (field, field.name.clone()));
        for (field, name) in source.fields.iter().zip(names).chain(hidden) {
            let reference = vec![Term::Name(alias.clone()), Term::Sql(".".to_owned()), Term::Name(name)];
            self.references.insert(field.column.id, reference);
        }
        Ok(())
    }

    fn join(&mut self, ast::Join { identity, left, right, preserved, constraint, is_as_of }: &ast::Join) -> Result<()> {
        self.table_reference(left)?;
        self.sql(match preserved {
            _ if *constraint == JoinConstraint::Cross => "\n     CROSS JOIN ",
            // Straight after a table's name, ASOF would be its alias.
            Preserved::Neither if *is_as_of => "\n     INNER ASOF JOIN ",
            Preserved::Left if *is_as_of => "\n     LEFT ASOF JOIN ",
            Preserved::Neither => "\n     JOIN ",
            Preserved::Left => "\n     LEFT JOIN ",
            Preserved::Right => "\n     RIGHT JOIN ",
            Preserved::Both => "\n     FULL JOIN ",
        });
        match right.source {
            FromSource::Join(_) => self.between("(", ")", |w| w.table_reference(right))?,
            _ => self.table_reference(right)?,
        }
        match constraint {
            JoinConstraint::Cross => Ok(()),
            JoinConstraint::On(condition) => self.clause(" ON ", Some(condition)),
            JoinConstraint::Using { .. } | JoinConstraint::Natural => self.using(identity.id(), *is_as_of),
        }
    }

    fn using(&mut self, join: NodeId, is_as_of: bool) -> Result<()> {
        let notes = self.recorded.clone();
        let using = recorded(&notes.usings, join)?;
        self.sql(if using.equal.is_empty() { " ON true" } else { " ON " });
        // With the parentheses that it will have when it has been dumped and restored.
        let equal = |w: &mut Self, (left, right): &(Column, Column)| {
            let operator = if is_as_of && using.equal.last() == Some(&(*left, *right)) { " >= " } else { " = " };
            w.parenthesized_if(true, |w| w.list([left.id, right.id], operator, Self::reference))
        };
        self.parenthesized_if(using.equal.len() > 1, |w| w.list(&using.equal, " AND ", equal))?;
        for (column, value) in &using.computed {
            let terms = self.aside(|w| w.merged(value))?;
            self.references.insert(column.id, terms);
        }
        Ok(())
    }
}
