//! JOIN, with ON, USING or NATURAL. A right join is a left join with its sides swapped.

use expr::{Coercion, Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::{Result, SqlError, SqlState};
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, WindowFunction};

use super::conditions::{Role, effect_beside_join, is_lateral};
use super::from::FromItem;
use crate::binder::Binder;
use crate::modifiers::agreed;
use crate::scope::{Clause, Field, Presence, Source, WholeRow, check_distinct_names, unqualified_fields};
use crate::syntax::ast::{self, JoinConstraint, Preserved};

/// What a USING list gives.
struct Using {
    condition: Expr,
    /// The columns that the condition compares.
    equal: Vec<(Column, Column)>,
    merged: Vec<Field>,
    /// The merged columns that are not simply one side's.
    computed: Vec<(Column, Expr)>,
    /// The other columns of both sides.
    rest: Vec<Field>,
}

impl Binder<'_> {
    pub(super) fn join(&mut self, left: FromItem, right: FromItem, join: &ast::Join) -> Result<FromItem> {
        let preserved = join.preserved;
        let constraint = &join.constraint;
        let plan_join = if join.is_as_of { Self::plan_as_of_join } else { Self::plan_join };
        self.size.count_join()?;
        check_distinct_names(&left.sources, &right.sources)?;
        let mut sources = [left.sources.as_slice(), &right.sources].concat();
        let names: Vec<String> = match constraint {
            JoinConstraint::Cross => Vec::new(),
            JoinConstraint::On(on) => {
                let condition = self.seeing(sources.clone(), |binder| binder.condition(Clause::On, on))?;
                self.count_outer_join(&mut sources, [&left, &right], preserved);
                return Ok(FromItem { plan: plan_join(self, left.plan, right.plan, preserved, condition)?, sources });
            }
            JoinConstraint::Using { columns, .. } => columns.clone(),
            JoinConstraint::Natural => unqualified_fields(&left.sources)
                .map(|field| field.name.clone())
                .filter(|name| unqualified_fields(&right.sources).any(|field| field.name == *name))
                .unique()
                .collect(),
        };
        let Using { condition, equal, merged, computed, rest } =
            self.using(&names, &left.sources, &right.sources, join)?;
        self.recorder.note_using(join, &equal, &computed);
        self.count_outer_join(&mut sources, [&left, &right], preserved);
        if !names.is_empty() {
            sources.retain(|source| !source.name.is_empty());
            sources.iter_mut().for_each(|source| source.needs_qualifier = true);
            if let JoinConstraint::Using { alias: Some(alias), .. } = constraint {
                let named = Source {
                    name: vec![alias.clone()],
                    needs_qualifier: true,
                    row: WholeRow::OfJoin,
                    ..Source::anonymous(merged.clone())
                };
                check_distinct_names(&sources, std::slice::from_ref(&named))?;
                sources.push(named);
            }
            sources.push(Source::anonymous([merged, rest].concat()));
        }
        Ok(FromItem { plan: plan_join(self, left.plan, right.plan, preserved, condition)?.extend(computed), sources })
    }

    /// Tells the items that this join may replace by NULLs, and the markers that have already been asked of them.
    fn count_outer_join(&mut self, sources: &mut [Source], [left, right]: [&FromItem; 2], preserved: Preserved) {
        let (own, others) = sources.split_at_mut(left.sources.len());
        for (side, sources, other_side) in [(left, own, Preserved::Right), (right, others, Preserved::Left)] {
            if preserved == other_side || preserved == Preserved::Both {
                sources.iter_mut().for_each(|source| source.outer_joins += 1);
                for field in sources.iter().flat_map(|source| &source.fields) {
                    self.level().constants.remove(&field.column.id);
                }
                for presence in &mut self.level().presences {
                    presence.outer_joins += usize::from(side.plan.outputs().contains(&presence.anchor));
                }
            }
        }
    }

    fn using(&mut self, names: &[String], left: &[Source], right: &[Source], join: &ast::Join) -> Result<Using> {
        if let Some(name) = names.iter().duplicates().next() {
            let message = format!("column name \"{name}\" appears more than once in USING clause");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let mut equalities = Vec::new();
        let mut merged = Vec::new();
        let mut computed = Vec::new();
        let mut equal = Vec::new();
        for name in names {
            let left = using_column(name, left, "left")?;
            let right = using_column(name, right, "right")?;
            self.use_columns([left, right]);
            equal.push((left, right));
            let ty = expr::common_type("JOIN/USING", &[left.ty, right.ty])?;
            let op = if join.is_as_of && equal.len() == names.len() { CompareOp::GtEq } else { CompareOp::Eq };
            equalities.push(self.collations.compare(op, left.into(), right.into())?);
            let coerced = |column: Column| expr::coerce(column.into(), ty, Coercion::Implicit);
            let value = match join.preserved {
                Preserved::Neither if op == CompareOp::Eq && left.ty != ty && right.ty == ty => right.into(),
                Preserved::Neither | Preserved::Left => coerced(left)?,
                Preserved::Right => coerced(right)?,
                Preserved::Both => Expr::Coalesce(vec![coerced(left)?, coerced(right)?]),
            };
            let modifier = agreed([left, right].map(|side| self.columns.modifier(side)));
            let column =
                value.as_column().filter(|side| self.columns.modifier(*side) == modifier).unwrap_or_else(|| {
                    let column = self.columns.add(name, value.ty());
                    self.collations.note(column, &value);
                    self.columns.set_modifier(column, modifier);
                    self.level().merged_columns.insert(column.id, value.clone());
                    computed.push((column, value));
                    column
                });
            merged.push(Field { name: name.clone(), column });
        }
        let rest =
            unqualified_fields(left).chain(unqualified_fields(right)).filter(|field| !names.contains(&field.name));
        Ok(Using { condition: Expr::all(equalities), equal, merged, computed, rest: rest.cloned().collect() })
    }

    pub fn plan_join(
        &mut self,
        left: Logical,
        right: Logical,
        preserved: Preserved,
        condition: Expr,
    ) -> Result<Logical> {
        if self.deferred.changes_state(&condition) {
            return Err(effect_beside_join());
        }
        let left = self.answer_lateral_tests(left)?;
        let (kind, mut left, mut right) = match preserved {
            Preserved::Neither => (JoinKind::Inner, left, right),
            Preserved::Left => (JoinKind::Left, left, right),
            Preserved::Right => (JoinKind::Left, right, left),
            Preserved::Both => (JoinKind::Full, left, right),
        };
        let mut conjuncts = condition.into_conjuncts();
        let role = Role { drops_rows: kind == JoinKind::Inner, repeats: !right.has_at_most_one_row() };
        self.test_on_items(&mut left, &mut conjuncts, role)?;
        if !is_lateral(&left, &right) {
            let role = Role { drops_rows: kind != JoinKind::Full, repeats: !left.has_at_most_one_row() };
            self.test_on_items(&mut right, &mut conjuncts, role)?;
        }
        let (with_subqueries, mut plain): (Vec<_>, Vec<_>) =
            conjuncts.into_iter().partition(|part| self.deferred.any_in(part));
        if kind == JoinKind::Inner {
            return self.filter(left.join(kind, right, Expr::all(plain)), Expr::all(with_subqueries));
        }
        // An outer join cannot be filtered afterwards, so each subquery is computed beside the side that it asks about.
        let mut about_both = Vec::new();
        for conjunct in with_subqueries {
            // A volatile value may be the guard of a subquery, which must then come after it.
            let is_of_pairs = |id: &ColumnId| {
                let needed = self.deferred[id]
                    .exprs()
                    .into_iter()
                    .flat_map(|it| self.deferred.columns_needed_by(it))
                    .collect_vec();
                [&left, &right].iter().all(|side| side.outputs().iter().any(|output| needed.contains(&output.id)))
            };
            let operands = self.deferred.operands_of(&conjunct);
            if operands.iter().any(is_of_pairs) || !operands.is_empty() && self.varies(&conjunct) {
                about_both.push(conjunct);
                continue;
            }
            let mut is_placed = true;
            for column in self.deferred.all_in(&conjunct) {
                let needed = self.deferred.columns_needed_by(&column);
                let asks_about = |side: &Logical| side.outputs().iter().any(|output| needed.contains(&output.id));
                match (asks_about(&left), asks_about(&right)) {
                    (true, true) => is_placed = false,
                    (true, false) => left = self.attach(left, [&column])?,
                    (false, _) => right = self.attach(right, [&column])?,
                }
            }
            if is_placed { plain.push(conjunct) } else { about_both.push(conjunct) }
        }
        // A subquery calls `nextval` for its outer rows in their order, which only the filter of an inner join can keep.
        let is_in_subquery = self.levels.len() > 1;
        if kind == JoinKind::Full && is_in_subquery {
            about_both.extend(plain.extract_if(.., |part| part.moves_sequence()));
        }
        if about_both.is_empty() {
            Ok(left.join(kind, right, Expr::all(plain)))
        } else if kind == JoinKind::Left {
            let lateral = self.filter(right, Expr::all([plain, about_both].concat()))?;
            Ok(left.join(kind, lateral, Expr::TRUE))
        } else {
            self.full_join_by_pairs(left, right, Expr::all([plain, about_both].concat()))
        }
    }

    /// A join's condition cannot hold a value that is computed once for each pair of rows. So both sides are numbered and
    /// stored, an inner join finds the numbers of the pairs that match, and the full join is made on those.
    fn full_join_by_pairs(&mut self, left: Logical, right: Logical, condition: Expr) -> Result<Logical> {
        let mut definitions = Vec::new();
        let [(left, left_number), (right, right_number)] = [left, right].map(|side| {
            let (mut side, number) = self.number_rows(side, WindowFunction::RowNumber, Vec::new(), Vec::new());
            definitions.push(side.store(&mut self.columns));
            (side, number)
        });
        let pairs = self.filter(left.clone().join(JoinKind::Inner, right.clone(), Expr::TRUE), condition)?;
        let (pairs, numbers) = self.project(pairs, [("left", left_number.clone()), ("right", right_number.clone())])?;
        let (pairs, renamed) = pairs.duplicate(&mut self.columns);
        let is_pair_of = |side: usize, number| expr::compare(CompareOp::Eq, renamed[&numbers[side].id].into(), number);
        let left = left.join(JoinKind::Left, pairs, is_pair_of(0, left_number)?);
        let joined = left.join(JoinKind::Full, right, is_pair_of(1, right_number)?);
        Ok(definitions.into_iter().rfold(joined, |body, (cte, definition)| body.after(cte, definition)))
    }
}

fn using_column(name: &str, sources: &[Source], side: &str) -> Result<Column> {
    match unqualified_fields(sources).filter(|field| field.name == name).at_most_one() {
        Ok(Some(field)) => Ok(field.column),
        Ok(None) => {
            let message = format!("column \"{name}\" specified in USING clause does not exist in {side} table");
            Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
        }
        Err(_) => {
            let message = format!("common column name \"{name}\" appears more than once in {side} table");
            Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message))
        }
    }
}

impl Presence {
    /// Makes the marker beneath the lowest of the outer joins that may put NULLs in the place of its FROM item.
    pub(super) fn add_to(&self, plan: &mut Logical, columns: &mut Columns) -> Result<()> {
        self.add_beneath(plan, self.outer_joins, columns).map(drop)
    }

    /// If the item is in a stored side of a full join, returns the marker that the side's definition has yet to make.
    fn add_beneath(
        &self,
        plan: &mut Logical,
        outer_joins: usize,
        columns: &mut Columns,
    ) -> Result<Option<(CteId, Presence)>> {
        match plan {
            _ if outer_joins == 0 => {
                *plan = std::mem::replace(plan, Logical::unit()).extend(vec![(self.marker, Expr::TRUE)]);
                Ok(None)
            }
            Logical::Join { kind, left, .. } if left.outputs().contains(&self.anchor) => {
                self.add_beneath(left, outer_joins - usize::from(*kind == JoinKind::Full), columns)
            }
            Logical::Join { kind, right, .. } => {
                let is_outer = matches!(kind, JoinKind::Left | JoinKind::Full);
                self.add_beneath(right, outer_joins - usize::from(is_outer), columns)
            }
            Logical::Filter { input, .. } | Logical::Window { input, .. } => {
                self.add_beneath(input, outer_joins, columns)
            }
            Logical::With { cte, definition, body } => match self.add_beneath(body, outer_joins, columns)? {
                Some((side, stored)) if side == *cte => stored.add_beneath(definition, stored.outer_joins, columns),
                other => Ok(other),
            },
            Logical::CteScan { cte, columns: read }
                if let Some(&(_, id)) = read.iter().find(|(own, _)| *own == self.anchor) =>
            {
                let marker = columns.add_like(self.marker);
                read.push((self.marker, marker.id));
                Ok(Some((*cte, Presence { marker, anchor: Column { id, ..self.anchor }, outer_joins })))
            }
            Logical::Project { input, exprs } => {
                exprs.push((self.marker, self.marker.into()));
                self.add_beneath(input, outer_joins, columns)
            }
            _ => Err(SqlError::internal("a FROM item is under fewer outer joins than were counted")),
        }
    }
}
