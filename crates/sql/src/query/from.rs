//! The items of FROM.
//!
//! While FROM is bound, the level's sources are the items to the left, which LATERAL and function arguments can see.

use expr::Expr;
use model::{Result, SqlError};
use plan::WindowFunction;
use plan::logical::{JoinKind, Logical, Series};
use sqlparser::ast;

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
                (self.table_function(name, &args.args, *with_ordinality, alias.as_ref())?, alias)
            }
            ast::TableFactor::Function { lateral: _, name, args, with_ordinality, alias } => {
                (self.table_function(name, args, *with_ordinality, alias.as_ref())?, alias)
            }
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
            ast::TableFactor::UNNEST { .. } => return Err(SqlError::unsupported("unnest")),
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

    /// `generate_series`, or any other function as a table of one row.
    fn table_function(
        &mut self,
        name: &ast::ObjectName,
        args: &[ast::FunctionArg],
        with_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Logical, Source)> {
        let name = function_name(name)?;
        let args = self.in_clause(Clause::From, |binder| binder.scalars(positional(args)?))?;
        let (mut plan, column, order) = if name == "generate_series" {
            let series = self.series(args)?;
            let (column, order) = (series.column, with_ordinality.then(|| distance_from_start(&series)).transpose()?);
            (self.plan_series(Logical::unit(), series)?, column, order)
        } else {
            let value = self.scalar_function(&name, args)?;
            let (plan, columns) = self.project(Logical::unit(), [(name.as_str(), value)])?;
            (plan, columns[0], None)
        };
        let mut fields = vec![Field { name: alias.map_or(&name, |alias| &alias.name.value).clone(), column }];
        if with_ordinality {
            let (numbered, number) =
                self.number_rows(plan, WindowFunction::RowNumber, Vec::new(), Vec::from_iter(order));
            plan = numbered;
            fields.extend(number.as_column().map(|column| Field { name: "ordinality".to_owned(), column }));
        }
        Ok((plan, Source { name: vec![name], ..Source::anonymous(fields) }))
    }

    pub(super) fn plan_series(&mut self, input: Logical, series: Series) -> Result<Logical> {
        let input = Box::new(self.attach(input, [&series.start, &series.stop, &series.step])?);
        Ok(Logical::Series { input, series })
    }
}

/// A key that rises along a series, whichever way it steps.
fn distance_from_start(series: &Series) -> Result<expr::SortKey> {
    let difference = |a: Expr, b: Expr| expr::call("-", vec![a, b]);
    let (value, start) = (Expr::Column(series.column), series.start.clone());
    let expr = expr::call("greatest", vec![difference(value.clone(), start.clone())?, difference(start, value)?])?;
    Ok(expr::SortKey { expr, descending: false, nulls_first: false })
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
