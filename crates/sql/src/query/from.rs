//! The items of FROM.
//!
//! While FROM is bound, the level's sources are the items to the left, which LATERAL and function arguments can see.

use expr::{CompareOp, Expr};
use model::{Result, SqlState};
use plan::logical::{JoinKind, Logical};

use crate::binder::Binder;
use crate::refusal::refuse;
use crate::relation::{scan_of, without_partitions};
use crate::scope::{Clause, Field, Source, WholeRow, check_distinct_names, unqualified_fields};
use crate::set_functions::{column_names, has_defined_columns, returns_set};
use crate::syntax::ast;

pub(super) struct FromItem {
    pub plan: Logical,
    pub sources: Vec<Source>,
}

impl Binder<'_> {
    /// Cross-joins the items, after the target of an UPDATE or DELETE, and leaves them visible in the level.
    pub fn cross_join_items(&mut self, target: Option<Logical>, items: &[ast::FromItem]) -> Result<Logical> {
        let targets = usize::from(target.is_some());
        self.level().sources[..targets].iter_mut().for_each(|source| source.is_off_limits = true);
        let mut plan = target;
        for item in items {
            let item = self.table_reference(item)?;
            check_distinct_names(&self.level().sources, &item.sources)?;
            self.level().sources.extend(item.sources);
            plan = Some(match plan {
                Some(left) => {
                    self.size.count_join()?;
                    self.answer_lateral_tests(left)?.join(JoinKind::Inner, item.plan, Expr::TRUE)
                }
                None => item.plan,
            });
        }
        self.level().sources[..targets].iter_mut().for_each(|source| source.is_off_limits = false);
        Ok(plan.unwrap_or_else(Logical::unit))
    }

    fn joined_tables(&mut self, join: &ast::Join) -> Result<FromItem> {
        let left = self.table_reference(&join.left)?;
        let visible = self.level().sources.len();
        let is_off_limits = matches!(join.preserved, ast::Preserved::Right | ast::Preserved::Both);
        self.level().sources.extend(left.sources.iter().map(|source| Source { is_off_limits, ..source.clone() }));
        let right = self.table_reference(&join.right)?;
        self.level().sources.truncate(visible);
        self.join(left, right, join)
    }

    pub(super) fn table_reference(&mut self, item: &ast::FromItem) -> Result<FromItem> {
        let item = self.bind_item(item).map_err(|error| match error.state {
            SqlState::UNDEFINED_TABLE
            | SqlState::UNDEFINED_FUNCTION
            | SqlState::INVALID_RECURSION
            | SqlState::FEATURE_NOT_SUPPORTED => error.at(item.identity.position()),
            _ => error,
        })?;
        if let Logical::CteScan { columns, .. } = &item.plan {
            columns.iter().for_each(|(own, id)| self.note_if_constant(*own, &expr::Column { id: *id, ..*own }.into()));
        }
        if self.levels.len() > 1 && item.plan.is_volatile() && item.plan.free_columns().is_empty() {
            self.level().uncorrelated_volatile_items.push(item.plan.clone());
        }
        Ok(item)
    }

    fn bind_item(&mut self, item: &ast::FromItem) -> Result<FromItem> {
        let alias = item.alias.as_ref();
        let start = self.recorder.mark();
        let (mut plan, source) = match &item.source {
            ast::FromSource::Named { name, only } => {
                let (mut plan, source) = self.read_named(name, alias.map(|alias| alias.name.as_str()))?;
                if *only
                    && let Some(scan) = scan_of(&mut plan)
                    && source.name.iter().eq([&scan.table.name.schema, &scan.table.name.name])
                {
                    scan.table = without_partitions(&scan.table);
                }
                (plan, source)
            }
            ast::FromSource::Past(read) => self.read_past(read, alias.map(|alias| alias.name.as_str()))?,
            ast::FromSource::Function(function) => self.table_function(function, alias)?,
            ast::FromSource::Sample(sample) => return self.sample(sample),
            ast::FromSource::Subquery { query, lateral } => {
                let around = std::mem::take(&mut self.calls.has_count_drawn_once);
                let rows =
                    if *lateral { self.query(query) } else { self.seeing(Vec::new(), |binder| binder.query(query)) }?;
                let (plan, fields) = self.materialize(rows)?;
                self.check_counts_are_redrawn(&plan)?;
                self.calls.has_count_drawn_once |= around;
                if !lateral {
                    self.note_constants(query, &fields);
                }
                (plan, Source::anonymous(fields))
            }
            ast::FromSource::Join(join) => {
                let joined = self.nested(|binder| binder.joined_tables(join))?;
                if alias.is_none() {
                    return Ok(joined);
                }
                let fields = unqualified_fields(&joined.sources).cloned().collect();
                (joined.plan, Source { row: WholeRow::OfJoin, ..Source::anonymous(fields) })
            }
        };
        self.record_source(start, item, &mut plan, &source)?;
        Ok(FromItem { plan, sources: vec![source.aliased(alias)?] })
    }

    /// Has each volatile FROM item that mentions no outer column computed once, so that all outer rows meet the same rows.
    pub(super) fn store_items(&mut self, plan: &mut Logical, items: &[Logical]) {
        if items.contains(plan) {
            let (cte, definition) = plan.store(&mut self.columns);
            *plan = plan.take().after(cte, definition);
        } else {
            plan.inputs_mut().into_iter().for_each(|input| self.store_items(input, items));
        }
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
        function: &ast::TableFunction,
        alias: Option<&ast::Alias>,
    ) -> Result<(Logical, Source)> {
        let &ast::TableFunction { ref identity, ref name, is_built_in, ref args, with_ordinality, ref definitions } =
            function;
        let name = name.as_str();
        if !definitions.is_empty() || has_defined_columns(name) {
            return self.json_records(name, args, with_ordinality, definitions);
        }
        if !returns_set(name)
            && !is_built_in
            && let Some(read) = self.user_table_function(identity.id(), name, args, with_ordinality, alias)?
        {
            return Ok(read);
        }
        let args = self.in_clause(Clause::From, |binder| binder.arguments(name, args))?;
        // In FROM, `unnest` of several arrays is syntax.
        if returns_set(name)
            && !is_built_in
            && (name != "unnest" || args.len() == 1)
            && let Some(read) = self.replacing_table_function(identity.id(), name, &args, with_ordinality, alias)?
        {
            return Ok(read);
        }
        if name == "pg_show_all_settings" && args.is_empty() && !with_ordinality {
            let (plan, settings) = self.read_relation(&["pg_catalog".to_owned(), "pg_settings".to_owned()], None)?;
            return Ok((plan, Source { name: vec![name.to_owned()], ..Source::anonymous(settings.fields) }));
        }
        if name == "gp_read_error_log" && !with_ordinality {
            return self.read_error_log(&args);
        }
        let (plan, columns, ordinality) = if returns_set(name) {
            let (sets, values) = self.set_call(name, args)?;
            let (plan, ordinality) = self.plan_sets(Logical::unit(), sets, with_ordinality)?;
            let mut computed = Vec::new();
            let mut as_column = |value: Expr| {
                value.as_column().unwrap_or_else(|| {
                    let column = self.column_for(name, &value);
                    computed.push((column, value));
                    column
                })
            };
            let columns = values.into_iter().map(&mut as_column).collect();
            (plan.extend(computed), columns, ordinality)
        } else {
            let value = self.scalar_function(name, args)?;
            refuse(matches!(value.ty(), model::Type::Record(_)), "a function in FROM that gives a row")?;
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
        let row = if columns.len() == 1 && !with_ordinality { WholeRow::Scalar } else { WholeRow::Anonymous };
        let names = match alias {
            _ if let Some(names) = column_names(name) => names.to_vec(),
            Some(alias) if columns.len() == 1 => vec![alias.name.as_str()],
            _ => vec![name; columns.len()],
        };
        let named = names.into_iter().zip(columns).chain(ordinality.map(|column| ("ordinality", column)));
        let fields = named.map(|(name, column)| Field { name: name.to_owned(), column }).collect();
        Ok((plan, Source { name: vec![name.to_owned()], row, ..Source::anonymous(fields) }))
    }
}
