//! WITH, and WITH RECURSIVE.
//!
//! Each definition is bound once, and each use becomes a `CteScan`. When the query that they belong to is complete,
//! their uses have been counted: one used once takes the place of its scan, so that the planner can see through it.
//! A definition that writes is always run, once and in full, before the rest of the statement.

use expr::Column;
use itertools::Itertools;
use model::{Result, SqlError, SqlState, Type};
use plan::logical::{CteId, JoinKind, Logical};

use super::Rows;
use crate::binder::Binder;
use crate::earlier_writes::{unread_upserts, unread_write};
use crate::refusal::refuse;
use crate::scope::{Cte, Field, NotYet, Source, columns_of, rename_fields};
use crate::syntax::{ast, syntax_error};

fn invalid_recursion(name: &str, problem: &str) -> SqlError {
    SqlError::new(
        SqlState::INVALID_RECURSION,
        format!("recursive reference to query \"{name}\" must not appear {problem}"),
    )
}

pub(super) fn misplaced_write() -> SqlError {
    SqlError::unsupported("a data-modifying statement in any WITH but that of the whole statement")
}

impl Binder<'_> {
    pub fn with_ctes(
        &mut self,
        with: Option<&ast::With>,
        bind: impl FnOnce(&mut Self) -> Result<Rows>,
    ) -> Result<Rows> {
        let may_write = std::mem::take(&mut self.writes.are_allowed_in_with);
        let Some(ast::With { recursive, ctes }) = with else { return bind(self) };
        if let Some(repeated) = ctes.iter().duplicates_by(|cte| &cte.alias.name).next() {
            let message = format!("WITH query name \"{}\" specified more than once", repeated.alias.name);
            return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message).at(repeated.position));
        }
        let in_scope = self.ctes.len();
        for cte in ctes.iter().filter(|_| *recursive) {
            self.declare_cte(&cte.alias.name, Err(NotYet::DefinedLater));
        }
        let mut definitions = Vec::new();
        let puts_unread_last = may_write
            && !self.parameter_uses.is_in_postgres_order
            && with.into_iter().flat_map(unread_upserts).next().is_some();
        let mut last_writes = Vec::new();
        for cte @ ast::Cte { position, alias, query, materialized } in ctes {
            self.size.count_join()?;
            if let Some(write) = unread_write(cte).filter(|_| puts_unread_last) {
                last_writes.push((write, self.ctes.len()));
                self.declare_cte(&alias.name, Err(NotYet::ReturnsNothing));
                continue;
            }
            let write = if let ast::Body::Write(write) = &query.body { Some(write) } else { None };
            let earlier_calls = self.calls.declared_volatile;
            let read = |it: &mut Self| {
                if *recursive { it.recursive_definition(alias, query) } else { it.query(query) }
            };
            let (rows, denial) = match write {
                Some(write) if may_write => (self.write_in_with(write)?, None),
                Some(_) => return Err(misplaced_write()),
                None => self.setting_denial_aside(|binder| binder.beyond_row_locks(|it| it.perhaps_unneeded(read)))?,
            };
            let (plan, mut fields) = self.materialize(rows)?;
            let id = self.columns.add_cte();
            self.writes.in_with.extend(write.map(|_| id));
            self.writes.earlier.define(id, &plan, &mut fields);
            rename_fields(&mut fields, alias, "WITH query").map_err(|error| error.at(*position))?;
            plan.visit(&mut |node| {
                if let Logical::CteScan { cte: read, .. } = node
                    && let Some(cte) = self.ctes.iter_mut().rfind(|cte| matches!(cte.rows, Ok((id, _)) if id == *read))
                {
                    cte.is_read_by_cte = true;
                }
            });
            let returns_rows = write.is_none_or(|write| write.returning.is_some());
            self.declare_cte(&alias.name, returns_rows.then_some((id, fields)).ok_or(NotYet::ReturnsNothing));
            let is_volatile = plan.is_volatile() || self.calls.declared_volatile > earlier_calls;
            let declared = self.ctes.last_mut().expect("it was just declared");
            declared.denial = denial;
            declared.is_never_merged = *materialized == Some(true) || is_volatile || *recursive;
            if *materialized == Some(false) && write.is_none() && !is_volatile {
                self.columns.merged_ctes.insert(id);
            }
            definitions.push((id, plan, *materialized == Some(true), write.is_some()));
        }
        let mut rows = bind(self)?;
        rows.plan = self.attach(rows.plan, rows.outputs.iter().map(|(_, output)| output))?;
        if puts_unread_last && self.writes.earlier.has_undefined_write() {
            let (id, plan, fields) = self.define_write(rows)?;
            definitions.push((id, plan, false, true));
            let (scan, fields) = self.scan_cte(id, "written", fields);
            rows = Rows::new(scan, fields);
        }
        for (write, visible) in last_writes.into_iter().rev() {
            self.ctes.truncate(visible);
            self.writes.earlier.has_last_writes = true;
            let written = self.write_in_with(write)?;
            let (id, plan, _) = self.define_write(written)?;
            definitions.push((id, plan, false, true));
        }
        self.ctes.truncate(in_scope);
        for (id, definition, materialized, writes) in definitions.into_iter().rev() {
            let scans = count_scans(&rows.plan, id);
            let is_kept = scans > 1 || scans == 1 && (materialized || definition.is_volatile());
            if is_kept && definition.outputs().into_iter().any(|column| self.modifiers.folded(column).is_some()) {
                let outputs = rows.outputs.iter().filter_map(|(_, output)| output.as_column());
                outputs.for_each(|column| self.modifiers.set_folded(column, None, false));
            }
            match scans {
                _ if writes => rows.plan = rows.plan.after(id, definition),
                0 => {}
                1 if !materialized && !definition.is_volatile() => inline(&mut rows.plan, id, definition),
                // PostgreSQL computes such a query as it is written, whichever of its rows are wanted.
                _ if materialized || definition.runs_even_if_unused() => share(&mut rows.plan, id, definition.fenced()),
                _ => share(&mut rows.plan, id, definition),
            }
        }
        Ok(rows)
    }

    fn define_write(&mut self, rows: Rows) -> Result<(CteId, Logical, Vec<Field>)> {
        let (plan, mut fields) = self.materialize(rows)?;
        let id = self.columns.add_cte();
        self.writes.earlier.define(id, &plan, &mut fields);
        Ok((id, plan, fields))
    }

    fn declare_cte(&mut self, name: &str, rows: Result<(CteId, Vec<Field>), NotYet>) {
        self.ctes.push(Cte {
            name: name.to_owned(),
            rows,
            level: self.levels.len(),
            reads: 0,
            is_read_by_cte: false,
            is_never_merged: false,
            denial: None,
        });
    }

    pub(super) fn read_cte(&mut self, name: &str) -> Result<Option<(Logical, Source)>> {
        let Some(cte) = self.ctes.iter_mut().rfind(|cte| cte.name == name) else { return Ok(None) };
        cte.reads += 1;
        self.denial = self.denial.take().or_else(|| cte.denial.clone());
        let (id, defined) = cte.rows.clone().map_err(|reason| match reason {
            NotYet::InItsOwnSeed => invalid_recursion(name, "within its non-recursive term"),
            NotYet::DefinedLater => SqlError::unsupported("naming a later query of WITH RECURSIVE"),
            NotYet::ReturnsNothing => {
                let message = format!("WITH query \"{name}\" does not have a RETURNING clause");
                SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            }
        })?;
        self.writes.has_read_one_in_with |= self.writes.in_with.contains(&id);
        let (scan, fields) = self.scan_cte(id, name, defined);
        Ok(Some((scan, Source { name: vec![name.to_owned()], ..Source::anonymous(fields) })))
    }

    fn scan_cte(&mut self, cte: CteId, name: &str, defined: Vec<Field>) -> (Logical, Vec<Field>) {
        let mut columns = Vec::new();
        let mut fields = Vec::new();
        for field in defined {
            let column = self.column_for(format!("{name}.{}", field.name), &field.column.into());
            self.modifiers.set_folded(column, self.modifiers.folded(field.column), true);
            columns.push((column, field.column.id));
            fields.push(Field { name: field.name.clone(), column });
        }
        (Logical::CteScan { cte, columns }, fields)
    }

    /// A definition under WITH RECURSIVE, which may turn out not to use itself.
    fn recursive_definition(&mut self, alias: &ast::Alias, query: &ast::Query) -> Result<Rows> {
        let name = &alias.name;
        let id = self.columns.add_cte();
        let position = self.ctes.len();
        self.declare_cte(name, Err(NotYet::InItsOwnSeed));
        let rows = match &query.body {
            ast::Body::SetOperations(first, operations)
                if let [earlier @ .., ast::SetOperation { operator: ast::SetOperator::Union, all, right }] =
                    operations.as_slice()
                    && query.ordering.is_empty() =>
            {
                self.with_ctes(query.with.as_ref(), |binder| {
                    let seed = binder.set_operations(first, earlier, false)?;
                    let fields = binder.working_fields(&seed, alias)?;
                    binder.ctes[position].rows = Ok((id, fields.clone()));
                    let step = binder.query(right)?;
                    let distinct = !all;
                    match count_scans(&step.plan, id) {
                        0 => binder.union(vec![seed, step], distinct),
                        1 => {
                            let reference = match &right.body {
                                _ if binder.ctes[position].is_read_by_cte => Reference::InCte,
                                ast::Body::Select(select) if select.from.iter().any(|item| names(item, name)) => {
                                    Reference::InFrom
                                }
                                _ => Reference::Nested,
                            };
                            check_recursion(&step.plan, id, name, reference)?;
                            binder.recursive_union(name, id, fields, [seed, step], first, distinct)
                        }
                        _ => Err(invalid_recursion(name, "more than once")),
                    }
                })
            }
            ast::Body::SetOperations(..) if !query.ordering.is_empty() => {
                self.query(query).map_err(|error| match error.state {
                    SqlState::INVALID_RECURSION => {
                        SqlError::unsupported("ORDER BY, LIMIT or OFFSET in a recursive query")
                    }
                    _ => error,
                })
            }
            _ => self.query(query),
        };
        self.ctes.truncate(position);
        rows
    }

    /// The seed's columns, without the limits on length or scale that later rounds need not keep to.
    fn working_fields(&mut self, seed: &Rows, alias: &ast::Alias) -> Result<Vec<Field>> {
        let mut fields = Vec::new();
        for (name, output) in &seed.outputs {
            let ty = match crate::scalar::resolve_unknown(output.clone())?.ty() {
                padded @ Type::Char(_) => padded,
                other => other.unconstrained(),
            };
            let field = self.field(name.clone(), ty);
            self.collations.note(field.column, output);
            self.columns.set_modifier(field.column, self.modifier_of_column(output));
            fields.push(field);
        }
        rename_fields(&mut fields, alias, "WITH query")?;
        Ok(fields)
    }

    fn recursive_union(
        &mut self,
        name: &str,
        cte: CteId,
        fields: Vec<Field>,
        [seed, step]: [Rows; 2],
        written_seed: &ast::Query,
        distinct: bool,
    ) -> Result<Rows> {
        if step.outputs.len() != fields.len() {
            return Err(syntax_error("each UNION query must have the same number of columns"));
        }
        for (((_, output), field), number) in step.outputs.iter().zip(&fields).zip(1..) {
            let ty = field.column.ty;
            let overall = expr::common_type("UNION", &[field.column.ty, output.ty()])?;
            refuse(distinct && ty == Type::Char(None), "a recursive UNION of character values of several lengths")?;
            refuse(distinct && expr::needs_key(ty), &format!("a recursive UNION of {ty}"))?;
            if overall != ty && overall.unconstrained() != ty {
                let message = format!(
                    "recursive query \"{name}\" column {number} has type {ty} in non-recursive term but type {overall} overall"
                );
                return Err(written_seed
                    .blame_output(number - 1, SqlError::new(SqlState::DATATYPE_MISMATCH, message))
                    .hint("Cast the output of the non-recursive term to the correct type."));
            }
        }
        for (((column, first), (_, later)), field) in seed.outputs.iter().zip(&step.outputs).zip(&fields) {
            let modifiers = [first, later].map(|output| self.modifier_of_column(output));
            self.columns.set_modifier(field.column, crate::modifiers::agreed(modifiers));
            if let [Some(first @ Type::Decimal { .. }), Some(later)] = modifiers.map(|it| Some(it?.ty))
                && first != later
            {
                let message = format!("recursive query \"{name}\" changes the precision or scale of \"{column}\"");
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
        }
        let boxed = |(plan, columns): (Logical, Vec<Column>)| (Box::new(plan), columns);
        let seed = boxed(self.conform(seed, &fields)?);
        let step = boxed(self.conform(step, &fields)?);
        Ok(Rows::new(Logical::Recursive { cte, columns: columns_of(&fields), seed, step, distinct }, fields))
    }
}

/// Where a step names its own table. PostgreSQL's rules go by the text, so it allows some steps that are refused here.
#[derive(Clone, Copy, PartialEq)]
enum Reference {
    InFrom,
    /// In a subquery, or in a side of a set operation.
    Nested,
    InCte,
}

fn names(item: &ast::FromItem, table: &str) -> bool {
    match &item.source {
        ast::FromSource::Named { name, .. } => name[..] == [table],
        ast::FromSource::Join(join) => names(&join.left, table) || names(&join.right, table),
        _ => false,
    }
}

/// Refuses a step for which more rows in one round could mean fewer in the next.
fn check_recursion(step: &Logical, cte: CteId, name: &str, reference: Reference) -> Result<()> {
    let reads = |plan: &Logical| count_scans(plan, cte) > 0;
    let reject = |place: &str, is_invalid: bool| {
        refuse(!is_invalid, &format!("a recursive reference to query \"{name}\" {place}"))?;
        Err(invalid_recursion(name, place))
    };
    match step {
        Logical::Join { kind: JoinKind::Single | JoinKind::Mark { .. }, right, .. } if reads(right) => {
            reject("within a subquery", reference != Reference::InCte)
        }
        Logical::Join { kind: JoinKind::Left, right, .. } if reads(right) => {
            reject("within an outer join", reference != Reference::InCte)
        }
        Logical::Join { kind: JoinKind::Full, .. } => reject("within an outer join", reference != Reference::InCte),
        Logical::Aggregate { aggregates, .. } | Logical::GroupingSets { aggregates, .. } if !aggregates.is_empty() => {
            reject("within an aggregate, INTERSECT or EXCEPT", reference == Reference::InFrom)
        }
        _ => step
            .inputs()
            .into_iter()
            .filter(|input| reads(input))
            .try_for_each(|input| check_recursion(input, cte, name, reference)),
    }
}

fn count_scans(plan: &Logical, id: CteId) -> usize {
    let mut scans = 0;
    plan.visit(&mut |node| scans += usize::from(matches!(node, Logical::CteScan { cte, .. } if *cte == id)));
    scans
}

fn inline(body: &mut Logical, id: CteId, definition: Logical) {
    let mut definition = Some(definition);
    body.visit_mut(&mut |node| {
        if let Logical::CteScan { cte, columns } = node
            && let Some(definition) = definition.take_if(|_| *cte == id)
        {
            let renamed = columns.iter().map(|(new, old)| (*new, Column { id: *old, ty: new.ty }.into())).collect();
            *node = definition.project(renamed);
        }
    });
}

/// Puts the `With` beneath the nodes that must stay at the top of a plan, which order or write its rows.
fn share(body: &mut Logical, cte: CteId, definition: Logical) {
    match body {
        Logical::Project { input, .. }
        | Logical::Sort { input, .. }
        | Logical::Limit { input, .. }
        | Logical::Aggregate { input, .. } => share(input, cte, definition),
        writer if writer.writes() => share(writer.inputs_mut().remove(0), cte, definition),
        _ => *body = body.take().after(cte, definition),
    }
}
