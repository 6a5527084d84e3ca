//! The items of FROM.
//!
//! While FROM is bound, the level's sources are the items to the left, which LATERAL and function arguments can see.

use expr::{CompareOp, Expr};
use model::{Result, SqlError};
use plan::logical::{JoinKind, Logical};
use sqlparser::ast;

use super::sets::{Set, column_names, returns_set};
use crate::binder::Binder;
use crate::scalar::{function_name, positional};
use crate::scope::{Clause, Field, Source, check_distinct_names, name_parts, refuse, unqualified_fields};

pub(super) struct FromItem {
    pub plan: Logical,
    pub sources: Vec<Source>,
}

impl Binder<'_> {
    /// Cross-joins the items, after the target of an UPDATE or DELETE, and leaves them visible in the level.
    pub fn cross_join_items(&mut self, target: Option<Logical>, items: &[ast::TableWithJoins]) -> Result<Logical> {
        let mut plan = target;
        for item in items {
            let item = self.joined_tables(item)?;
            check_distinct_names(&self.level().sources, &item.sources)?;
            self.level().sources.extend(item.sources);
            plan = Some(match plan {
                Some(left) => {
                    self.count_join()?;
                    left.join(JoinKind::Inner, item.plan, Expr::TRUE)
                }
                None => item.plan,
            });
        }
        Ok(plan.unwrap_or_else(Logical::unit))
    }

    fn joined_tables(&mut self, tables: &ast::TableWithJoins) -> Result<FromItem> {
        let mut left = self.table_factor(&tables.relation)?;
        for ast::Join { relation, global, join_operator } in &tables.joins {
            refuse(*global, "GLOBAL JOIN")?;
            let visible = self.level().sources.len();
            self.level().sources.extend(left.sources);
            let right = self.table_factor(relation)?;
            left.sources = self.level().sources.split_off(visible);
            left = self.join(left, right, join_operator)?;
        }
        Ok(left)
    }

    fn table_factor(&mut self, factor: &ast::TableFactor) -> Result<FromItem> {
        let ((plan, source), alias) = match factor {
            ast::TableFactor::Table { name, alias, args: Some(args), with_ordinality, .. } => {
                check_table_clauses(factor)?;
                refuse(args.settings.is_some(), "SETTINGS")?;
                (
                    self.table_function(
                        &function_name(name)?,
                        positional(&args.args)?,
                        *with_ordinality,
                        alias.as_ref(),
                    )?,
                    alias,
                )
            }
            ast::TableFactor::Function { lateral: _, name, args, with_ordinality, alias } => (
                self.table_function(&function_name(name)?, positional(args)?, *with_ordinality, alias.as_ref())?,
                alias,
            ),
            ast::TableFactor::Table { name, alias, .. } => {
                check_table_clauses(factor)?;
                (self.read_named(&name_parts(name)?, alias.as_ref().map(|alias| alias.name.value.as_str()))?, alias)
            }
            ast::TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let rows = if *lateral {
                    self.query(subquery)
                } else {
                    self.seeing(Vec::new(), |binder| binder.query(subquery))
                }?;
                let (plan, fields) = self.materialize(rows)?;
                ((plan, Source::anonymous(fields)), alias)
            }
            ast::TableFactor::NestedJoin { table_with_joins, alias } => {
                let item = self.nested(|binder| binder.joined_tables(table_with_joins))?;
                if alias.is_none() {
                    return Ok(item);
                }
                ((item.plan, Source::anonymous(unqualified_fields(&item.sources).cloned().collect())), alias)
            }
            ast::TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: _,
                with_ordinality,
            } => {
                (self.table_function("unnest", array_exprs.iter().collect(), *with_ordinality, alias.as_ref())?, alias)
            }
            _ => return Err(SqlError::unsupported("this kind of FROM item")),
        };
        Ok(FromItem { plan, sources: vec![source.aliased(alias.as_ref())?] })
    }

    /// Reads a CTE or a relation.
    pub fn read_named(&mut self, name: &[String], alias: Option<&str>) -> Result<(Logical, Source)> {
        match name {
            [simple] if let Some(read) = self.read_cte(simple)? => Ok(read),
            _ => self.read_relation(name, alias),
        }
    }

    /// A function that returns a set, or any other as a table of one row.
    fn table_function(
        &mut self,
        name: &str,
        args: Vec<&ast::Expr>,
        with_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Logical, Source)> {
        let args = self.in_clause(Clause::From, |binder| binder.scalars(args))?;
        let (plan, columns, ordinality) = if returns_set(name) {
            let sets = self.sets(name, args)?;
            let columns = sets.iter().map(Set::column).collect();
            let (plan, ordinality) = self.plan_sets(Logical::unit(), sets, with_ordinality)?;
            (plan, columns, ordinality)
        } else {
            let value = self.scalar_function(name, args)?;
            let has_effect = value.is_volatile();
            let (mut plan, mut columns) =
                self.project(Logical::unit(), [(name, value), ("ordinality", Expr::bigint(1))])?;
            if has_effect {
                // Always true. It keeps the call in `SELECT 1 FROM pg_sleep(5)`, whose value nothing uses.
                let nulls = expr::call("num_nulls", vec![columns[0].into()])?;
                plan = plan.filter(expr::compare(CompareOp::GtEq, nulls, Expr::bigint(0))?);
            }
            let ordinality = columns.pop().filter(|_| with_ordinality);
            (plan, columns, ordinality)
        };
        let names = match alias {
            _ if let Some(names) = column_names(name) => names.to_vec(),
            Some(alias) if columns.len() == 1 => vec![alias.name.value.as_str()],
            _ => vec![name; columns.len()],
        };
        let named = names.into_iter().zip(columns).chain(ordinality.map(|column| ("ordinality", column)));
        let fields = named.map(|(name, column)| Field { name: name.to_owned(), column }).collect();
        Ok((plan, Source { name: vec![name.to_owned()], ..Source::anonymous(fields) }))
    }
}

/// Refuses what may follow a table's name, other than an alias.
pub(crate) fn check_table_clauses(factor: &ast::TableFactor) -> Result<()> {
    // No table inherits from another, so ONLY and `*` mean nothing.
    #[rustfmt::skip]
    let ast::TableFactor::Table {
        name: _, alias: _, inheritance: _, args, with_ordinality, with_hints, version, partitions, json_path, sample,
        index_directives,
    } = factor else {
        return Err(SqlError::unsupported("anything but a table here"));
    };
    refuse(sample.is_some(), "TABLESAMPLE")?;
    let lengths = [with_hints.len(), partitions.len(), index_directives.len()];
    let is_foreign =
        lengths != [0; 3] || version.is_some() || json_path.is_some() || *with_ordinality && args.is_none();
    refuse(is_foreign, "this clause after a table")
}
