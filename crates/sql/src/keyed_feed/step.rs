//! Binds what one statement does to one row, for all the statements at once, and writes the rows that result.

use std::collections::BTreeMap;
use std::sync::Arc;

use expr::{Aggregate, Column, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::{Index, PolicyCommand, ReferentialAction, Table};
use model::{ColumnNumber, ObjectId, Result, SqlError, Type};
use plan::logical::{JoinKind, Logical};

use super::statements::{KeyPart, Statements};
use crate::binder::Binder;
use crate::branches::{action_number, first_of};
use crate::feed::{FeedRow, needs_fewer_statements};
use crate::fixed_columns::{identifies, includes_a_key};
use crate::foreign_keys::key_has_changed;
use crate::refusal::{refuse, refuse_rows};
use crate::scalar::{is_null, not};
use crate::scope::{Clause, Source, columns_of};
use crate::syntax::ast;
use crate::write::{Found, RowAddress};
use crate::{MatchedBy, Parameters};

/// What one statement does about one row.
pub(crate) struct Change {
    /// Whether the row is matched.
    pub search: Expr,
    /// The [`action_number`] of one of the effects, or NULL. It reads [`Keyed::matched`].
    pub action: Expr,
    /// Each with its values, by the positions of their columns.
    pub effects: Vec<(Effect, BTreeMap<usize, Expr>)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effect {
    Nothing,
    Delete,
    Update,
    Insert,
}

/// The row that a [`Change`] is bound for.
pub(crate) struct Keyed {
    pub table: Arc<Table>,
    pub target: Source,
    /// NULL unless there is a row, and it is matched.
    pub matched: Column,
    scan: Logical,
    address: RowAddress,
}

/// The rows of an upsert, and their values in the columns of its key.
pub(crate) struct Proposed {
    pub plan: Logical,
    pub operator: CompareOp,
    pub key: Vec<(Column, Vec<Expr>)>,
}

/// A change that reads the [`Statements`] instead of parameters.
pub(super) struct Step {
    pub table: Arc<Table>,
    /// The same, with only the partitions in which a statement may find a row.
    pub searched: Arc<Table>,
    pub key: Vec<KeyPart>,
    /// The columns that parts of the key stand for.
    pub fixed: Vec<ColumnNumber>,
    /// Its search has only what is not of the key.
    pub change: Change,
    pub matched: Column,
    pub action: Column,
    pub old: Vec<Column>,
    /// The row afterwards. A column that no effect writes is the old one.
    pub new: Vec<Column>,
    /// Whether the old row is in each of the table's partial keys. None is ever NULL.
    pub memberships: Vec<Expr>,
}

/// The rows to be written, with at most one action for each stored row.
pub(super) struct NetRows {
    pub plan: Logical,
    /// A [`Net`] action, or NULL.
    pub action: Expr,
    pub address: RowAddress,
    pub old: Vec<Column>,
    pub new: Vec<Column>,
    /// The same values, if the row is inserted.
    pub inserted: Vec<Column>,
    /// The statement for which each counts, or NULL.
    pub ordinal: Column,
}

#[derive(Clone, Copy)]
pub(super) enum Net {
    Delete,
    Update,
    Insert,
    /// Both a delete and an insert.
    Replace,
}

impl Net {
    pub fn number(self) -> Expr {
        action_number(self as usize)
    }
}

pub(super) fn renamed(expr: &Expr, from: &[Column], to: &[Column]) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |part| Some(to[from.iter().position(|column| Some(*column) == part.as_column())?].into()));
    expr
}

impl Step {
    pub fn has(&self, wanted: Effect) -> bool {
        self.change.effects.iter().any(|(effect, _)| *effect == wanted)
    }

    /// Whether a statement's effect on a row is one of these. It is never NULL.
    pub fn does(&self, wanted: &[Effect]) -> Expr {
        let numbers = self.change.effects.iter().positions(|(effect, _)| wanted.contains(effect));
        match numbers.map(action_number).collect_vec() {
            numbers if numbers.is_empty() => Expr::FALSE,
            numbers => Expr::Coalesce(vec![Expr::InList(Box::new(self.action.into()), numbers), Expr::FALSE]),
        }
    }

    /// The positions of the columns that an update may assign to.
    pub fn assigned(&self) -> Vec<usize> {
        let updates = self.change.effects.iter().filter(|(effect, _)| *effect == Effect::Update);
        updates.flat_map(|(_, values)| values.keys().copied()).sorted().dedup().collect()
    }

    /// Like `new`, for a row that is inserted, but with the statement's own columns where those are stored as they are.
    fn inserted(&self) -> Vec<Column> {
        let inserts = self.change.effects.iter().filter(|(effect, _)| *effect == Effect::Insert);
        let mut row = self.new.clone();
        for (position, value) in inserts.exactly_one().iter().flat_map(|(_, values)| values) {
            let own = value.as_column().filter(|column| column.ty == row[*position].ty && !row.contains(column));
            row[*position] = own.unwrap_or(row[*position]);
        }
        row
    }

    /// Whether rows that are equal in these columns have the same statements.
    fn is_within_chain(&self, columns: &[ColumnNumber]) -> bool {
        self.fixed.len() == self.key.len() && self.fixed.iter().all(|number| columns.contains(number))
    }

    pub fn is_of_unique_key(&self, position: usize) -> bool {
        self.table.enforced_keys().any(|key| key.columns.contains(&self.table.columns[position].number))
    }

    /// Whether an update changes the column at any of these positions.
    pub fn changes(&self, positions: impl Iterator<Item = usize>) -> Result<Expr> {
        let (old, new): (Vec<_>, Vec<_>) = positions.map(|at| (self.old[at], self.new[at])).unzip();
        if old.is_empty() {
            return Ok(Expr::FALSE);
        }
        Ok(Expr::And(vec![self.does(&[Effect::Update]), key_has_changed(&old, &new)?]))
    }

    /// Joins statements that have the key in `given` to a scan whose columns are `row`.
    pub fn find(&self, statements: Logical, given: &[Column], scan: Logical, row: &[Column]) -> Result<Logical> {
        let equal = |(part, given): (&KeyPart, &Column)| {
            expr::compare(part.operator, (*given).into(), renamed(&part.stored, &self.old, row))
        };
        let condition = Expr::all(self.key.iter().zip(given).map(equal).try_collect()?);
        Ok(statements.join(if self.has(Effect::Insert) { JoinKind::Left } else { JoinKind::Inner }, scan, condition))
    }

    /// Takes pairs of a statement and a row, and adds `action` and `new`.
    pub fn apply(&self, pairs: Logical, exists: Expr) -> Result<Logical> {
        let when = |condition, value: Expr| Expr::Case {
            otherwise: Box::new(Expr::null(value.ty())),
            branches: vec![(condition, value)],
        };
        let matched = when(exists.clone(), when(self.change.search.clone(), Expr::bigint(1)));
        let mut values = Vec::new();
        for (position, (old, new)) in self.old.iter().zip(&self.new).enumerate().filter(|(_, (old, new))| old != new) {
            let of_effect = |(number, (_, values)): (usize, &(Effect, BTreeMap<usize, Expr>))| {
                let is_chosen = Expr::InList(Box::new(self.action.into()), vec![action_number(number)]);
                Some((is_chosen, values.get(&position)?.clone()))
            };
            let branches = self.change.effects.iter().enumerate().filter_map(of_effect).collect();
            values.push((*new, Expr::Case { branches, otherwise: Box::new((*old).into()) }));
        }
        let changed = pairs
            .extend(vec![(self.matched, matched)])
            .extend(vec![(self.action, self.change.action.clone())])
            .extend(values);

        let mut faults = vec![self.changes(self.assigned().into_iter().filter(|at| self.is_of_unique_key(*at)))?];
        faults.push(Expr::And(vec![self.does(&[Effect::Insert]), exists]));
        // A row that enters a partial key takes a value, and one that leaves it frees a value that an insert could take.
        let moves = if self.has(Effect::Insert) { CompareOp::NotEq } else { CompareOp::Lt };
        for before in &self.memberships {
            let after = renamed(before, &self.old, &self.new);
            if after != *before {
                faults.push(when(self.does(&[Effect::Update]), expr::compare(moves, before.clone(), after)?));
            }
        }
        for part in &self.key {
            let stored = renamed(&part.stored, &self.old, &self.new);
            if stored != part.stored {
                let stays = expr::compare(CompareOp::NotDistinct, stored, part.given.into())?;
                faults.push(when(self.does(&[Effect::Update, Effect::Insert]), not(stays)));
            }
        }
        refuse_rows(changed, Expr::Or(faults), &SqlError::unsupported("changing a key in a feed"))
    }
}

/// The two sides of `stored = given`, if a condition is such.
fn as_key_part<'e>(condition: &'e Expr, old: &[Column], gives: impl Fn(&Expr) -> bool) -> Option<(&'e Expr, &'e Expr)> {
    let Expr::Compare(CompareOp::Eq, left, right) = condition else { return None };
    let is_stored = |side: &Expr| {
        let columns = side.columns();
        !columns.is_empty() && columns.iter().all(|id| old.iter().any(|column| column.id == *id))
    };
    [(&**left, &**right), (&**right, &**left)].into_iter().find(|(stored, given)| is_stored(stored) && gives(given))
}

impl Change {
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let values = self.effects.iter_mut().flat_map(|(_, values)| values.values_mut());
        [&mut self.search, &mut self.action].into_iter().chain(values)
    }
}

impl Binder<'_> {
    pub fn keyed_target(&mut self, table: &Arc<Table>, alias: Option<&ast::Alias>) -> Result<Keyed> {
        let (scan, target, address) = self.scan_to_change(table, alias)?;
        Ok(Keyed { table: table.clone(), target, matched: self.columns.add("matched", Type::Int8), scan, address })
    }

    /// A feed of UPDATEs, DELETEs or MERGEs. Its columns are those of [`Self::keyed_feed`].
    pub fn feed_of_changes(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        action: &ast::WriteAction,
    ) -> Result<(Logical, Vec<Column>)> {
        let keyed = self.keyed_target(table, alias)?;
        let (search, assignments, command) = match action {
            ast::WriteAction::Update { assignments, search } => (search, Some(assignments), PolicyCommand::Update),
            ast::WriteAction::Delete(search) => (search, None, PolicyCommand::Delete),
            ast::WriteAction::Merge(merge) => {
                self.writes.search = Some((keyed.address.row_id, None));
                return self.keyed_feed(&keyed, None, |binder| binder.merge_as_change(&keyed, merge));
            }
            ast::WriteAction::Insert { .. } => return Err(SqlError::internal("an INSERT has no search")),
        };
        self.writes.search = Some((keyed.address.row_id, Some(command)));
        self.level().sources = vec![keyed.target.clone()];
        self.keyed_feed(&keyed, None, |binder| {
            let search = search.condition.as_ref().map_or(Ok(Expr::TRUE), |it| binder.condition(Clause::Where, it))?;
            binder.require_select_if_target_is_read(table);
            let effect = match assignments {
                Some(assignments) => (Effect::Update, binder.assignments(table, assignments)?),
                None => (Effect::Delete, BTreeMap::new()),
            };
            let action = first_of(vec![(not(is_null(keyed.matched.into())), action_number(0))]);
            Ok(Change { search, action, effects: vec![effect] })
        })
    }

    /// `bind` is called for each signature. The columns are a statement's ordinal, and how many rows it counts unless that is one.
    pub fn keyed_feed(
        &mut self,
        keyed: &Keyed,
        mut proposed: Option<Proposed>,
        mut bind: impl FnMut(&mut Self) -> Result<Change>,
    ) -> Result<(Logical, Vec<Column>)> {
        let (Parameters::Values(all), Some(feed)) = (self.parameters, &self.writes.feed) else {
            return Err(SqlError::internal("a feed has no values"));
        };
        let mut statements = Statements::new(all, feed.rows, &mut self.columns)?;
        let mut changes = Vec::new();
        for signature in &statements.signatures {
            self.set_feed_row(|| FeedRow::In(signature.parameters.clone()));
            changes.push(bind(self)?);
        }
        let old = columns_of(&keyed.target.fields);
        // Later statements and the checks of each version read generated columns, so these cannot wait until the row is stored.
        for (_, values) in changes.iter_mut().flat_map(|change| &mut change.effects) {
            self.spell_out_generated(&keyed.table, &old, values)?;
        }
        // A row's hidden columns change when it is written, and a volatile call would be made out of turn.
        let is_unfit = |expr: &mut Expr| {
            let reads_hidden = keyed.target.hidden.iter().any(|field| expr.columns().contains(&field.column.id));
            reads_hidden || expr.is_volatile() || self.deferred.any_in(expr)
        };
        refuse(changes.iter_mut().flat_map(Change::exprs_mut).any(is_unfit), "this expression in a feed")?;
        let key = match &mut proposed {
            Some(proposed) => self.proposed_key(proposed, &mut statements)?,
            None => self.take_key(&mut changes, &old, &mut statements)?,
        };
        let step = self.step(keyed, key, changes, &mut statements)?;
        self.check_keys_are_independent(&step)?;
        let is_by_key = proposed.is_some() || includes_a_key(&step.table, &step.fixed);
        if step.has(Effect::Insert) && proposed.is_none() {
            let matched_by = if is_by_key { MatchedBy::Key } else { MatchedBy::Columns(step.fixed.clone()) };
            self.target_of(&step.table).matched_by = Some(matched_by);
            self.target_of(&step.table).searched_keys = self.searched_keys(&step);
        }
        let proposed = proposed.map(|proposed| proposed.plan);
        let chains = statements.chains(&step.key);
        let (plan, ordinal) = match chains.longest {
            1 => self.join_and_write(keyed, &step, statements, proposed)?,
            _ => self.fold(&step, statements, proposed, chains)?,
        };
        if is_by_key {
            return Ok((plan, vec![ordinal]));
        }
        // One statement may change any number of rows, so the segments count them.
        let count = self.columns.add("count", Type::Int8);
        Ok((plan.aggregate(vec![ordinal], vec![(count, Aggregate::count_rows())]), vec![ordinal, count]))
    }

    /// The keys that a new row cannot break, since it is inserted only where the search has found no row with its values.
    fn searched_keys(&mut self, step: &Step) -> Vec<ObjectId> {
        let table = &step.table;
        let is_whole = self.catalog.root_table(table.id).is_none_or(|root| root.id == table.id);
        let sees_all_rows = is_whole && self.guarded(table.id).is_none();
        let nulls_differ = |index: &Index| index.key.as_ref().is_some_and(|key| !key.nulls_are_equal);
        let is_searched = |key: &&Index| sees_all_rows && nulls_differ(key) && step.is_within_chain(&key.columns);
        table.enforced_keys().filter(is_searched).map(|key| key.id).collect()
    }

    /// For statements that all have different keys.
    fn join_and_write(
        &mut self,
        keyed: &Keyed,
        step: &Step,
        statements: Statements,
        proposed: Option<Logical>,
    ) -> Result<(Logical, Column)> {
        let old = step.old.clone();
        let ordinal = statements.ordinal;
        let inserted = step.inserted();
        // If the join is by the very column that is inserted, the planner knows that new rows are on their segments.
        let to_join = |part: &KeyPart| {
            let twin = old.iter().position(|column| part.stored.as_column() == Some(*column)).map(|at| inserted[at]);
            twin.filter(|twin| {
                proposed.is_some() && !step.new.contains(twin) || statements.are_alike(*twin, part.given)
            })
        };
        let given = step.key.iter().map(|part| to_join(part).unwrap_or(part.given)).collect_vec();
        let mut scan = keyed.scan.clone();
        if let Logical::Scan(scan) = &mut scan {
            scan.table = step.searched.clone();
        }
        let pairs = step.find(statements.into_plan(proposed), &given, scan, &old)?;
        let plan = step.apply(pairs, not(is_null(keyed.address.row_id.into())))?;
        let kinds = [(Effect::Delete, Net::Delete), (Effect::Update, Net::Update), (Effect::Insert, Net::Insert)];
        let action = first_of(kinds.map(|(effect, net)| (step.does(&[effect]), net.number())).into());
        self.write_net_rows(
            step,
            NetRows { plan, action, address: keyed.address, old, new: step.new.clone(), inserted, ordinal },
        )
    }

    fn proposed_key(&mut self, proposed: &mut Proposed, statements: &mut Statements) -> Result<Vec<KeyPart>> {
        let mut key = Vec::new();
        for (column, values) in std::mem::take(&mut proposed.key) {
            let stored = expr::key_of(column.into());
            let evaluate = |value| expr::evaluate_constant(&expr::key_of(value), self.environment.context());
            let values = values.into_iter().map(evaluate).try_collect()?;
            let given = statements.add(stored.ty(), values, &mut self.columns);
            key.push(KeyPart { operator: proposed.operator, stored, given });
        }
        Ok(key)
    }

    /// Takes out of the searches the equalities that every signature has alike.
    fn take_key(
        &mut self,
        changes: &mut [Change],
        old: &[Column],
        statements: &mut Statements,
    ) -> Result<Vec<KeyPart>> {
        let mut searches = changes.iter().map(|change| change.search.clone().into_conjuncts()).collect_vec();
        let mut key = Vec::new();
        let mut has_equality = false;
        for position in (0..searches.iter().map(Vec::len).min().unwrap_or(0)).rev() {
            let conditions = searches.iter().map(|search| &search[position]).zip(&statements.signatures);
            let parts = conditions.map(|(condition, signature)| as_key_part(condition, old, |it| signature.gives(it)));
            let Some(parts) = parts.collect::<Option<Vec<_>>>() else { continue };
            has_equality = true;
            if parts.iter().map(|(stored, given)| (stored, given.ty())).all_equal() {
                let forms = parts.iter().map(|(_, given)| *given).collect_vec();
                let given = statements.add_given(&forms, self.environment.context(), &mut self.columns)?;
                key.push(KeyPart { operator: CompareOp::Eq, stored: parts[0].0.clone(), given });
                searches.iter_mut().for_each(|search| drop(search.remove(position)));
            }
        }
        refuse(!has_equality, "a feed whose statements find their rows by no key")?;
        if key.is_empty() {
            return Err(needs_fewer_statements());
        }
        changes.iter_mut().zip(searches).for_each(|(change, search)| change.search = Expr::all(search));
        Ok(key)
    }

    fn step(
        &mut self,
        keyed: &Keyed,
        key: Vec<KeyPart>,
        mut changes: Vec<Change>,
        statements: &mut Statements,
    ) -> Result<Step> {
        let mut forms =
            changes.iter_mut().map(|it| it.exprs_mut().map(|it| it.clone()).collect_vec().into_iter()).collect_vec();
        let mut change = changes.swap_remove(0);
        for expr in change.exprs_mut() {
            let forms = forms.iter_mut().filter_map(Iterator::next).collect();
            *expr = statements.unite(forms, self.environment.context(), &mut self.columns)?;
        }
        let old = columns_of(&keyed.target.fields);
        let mut new = old.clone();
        for position in change.effects.iter().flat_map(|(_, values)| values.keys()).unique() {
            new[*position] = self.columns.add_like(old[*position]);
        }
        let is_fixed = |column: &Column| key.iter().any(|part| identifies(&part.stored, *column));
        let fixed =
            old.iter().positions(is_fixed).map(|position| keyed.table.columns[position].number).sorted().collect();
        let action = self.columns.add("action", Type::Int4);
        let inserts = change.effects.iter().any(|(effect, _)| *effect == Effect::Insert);
        let searched = self.lock_partitions_of_keys(keyed, if inserts { &[] } else { &key }, statements)?;
        let table = keyed.table.clone();
        let mut memberships = Vec::new();
        for predicate in table.enforced_keys().flat_map(|key| &key.predicate) {
            let row = self.row_of(&table, &old);
            memberships.push(Expr::Coalesce(vec![self.check_condition(&table, predicate, row)?, Expr::FALSE]));
        }
        Ok(Step { table, searched, key, fixed, change, matched: keyed.matched, action, old, new, memberships })
    }

    /// Returns the table with only the partitions that may have some statement's key. Without a key, that is all of them.
    fn lock_partitions_of_keys(
        &mut self,
        keyed: &Keyed,
        key: &[KeyPart],
        statements: &Statements,
    ) -> Result<Arc<Table>> {
        let is_given = |part: &KeyPart| {
            let values = statements.values(part.given).iter().unique();
            expr::in_list(part.stored.clone(), values.map(|it| Expr::Literal(it.clone(), part.given.ty)).collect())
        };
        let mut search = keyed.scan.clone();
        for part in key.iter().filter(|_| keyed.table.partitioning.is_declared()) {
            search = search.filter(is_given(part)?);
        }
        Ok(self.lock_searched_partitions(&mut search, &keyed.table, keyed.address.row_id))
    }

    /// Fails if the order of two deletes, or of a delete and an insert, could decide whether one of them is allowed.
    fn check_keys_are_independent(&self, step: &Step) -> Result<()> {
        if !step.has(Effect::Delete) {
            return Ok(());
        }
        let may_take_freed_key =
            step.table.enforced_keys().any(|key| key.predicate.is_some() || !step.is_within_chain(&key.columns));
        refuse(step.has(Effect::Insert) && may_take_freed_key, "freeing and taking keys in a feed")?;

        let root = |id: ObjectId| self.catalog.root_table(id).map_or(id, |root| root.id);
        let mut reached = vec![root(step.table.id)];
        let mut actions = Vec::new();
        let mut visited = 0;
        while let Some(&table) = reached.get(visited) {
            visited += 1;
            for (child, foreign) in self.catalog.foreign_keys_to(table) {
                let action = foreign.options.on_delete;
                actions.extend((foreign.is_enforced || action.changes_rows()).then_some((action, foreign.is_enforced)));
                if action.changes_rows() {
                    refuse(root(child.id) == reached[0], "a feed whose deletes cascade to its own table")?;
                    reached.extend((!reached.contains(&root(child.id))).then_some(root(child.id)));
                }
            }
        }
        let all_forbid = actions.iter().all(|(action, _)| !action.changes_rows());
        let all_cascade = actions.iter().all(|it| *it == (ReferentialAction::Cascade, true));
        refuse(!all_forbid && !all_cascade, "a feed whose deletes have several kinds of referential action")
    }

    pub(super) fn write_net_rows(&mut self, step: &Step, rows: NetRows) -> Result<(Logical, Column)> {
        let NetRows { plan, action, address, old, new, inserted, ordinal } = rows;
        let table = &step.table;
        let mut split = self.split(plan, action)?;
        for (effect, actions) in [
            (Effect::Delete, &[Net::Delete as usize, Net::Replace as usize][..]),
            (Effect::Update, &[Net::Update as usize]),
            (Effect::Insert, &[Net::Insert as usize, Net::Replace as usize]),
        ] {
            if !step.has(effect) {
                continue;
            }
            let (plan, branch) = self.branch(&split, actions);
            let (old, new) = (branch.columns(&old), branch.columns(&new));
            let found = |plan| Found {
                plan,
                table: step.searched.clone(),
                address: address.in_branch(&branch),
                if_repeated: None,
            };
            let write = match effect {
                Effect::Delete => {
                    let deleted = self.delete_rows(found(plan));
                    self.track_removed_keys(deleted, &step.searched, &old, None)?
                }
                Effect::Update => {
                    // The unique keys have kept their values, and need no check.
                    let mut assigned = step.assigned();
                    if assigned.iter().any(|position| !step.is_of_unique_key(*position)) {
                        assigned.retain(|position| !step.is_of_unique_key(*position));
                    }
                    let values = assigned.into_iter().map(|position| (position, new[position].into())).collect();
                    self.replace_rows(found(plan), table, old, values)?.0
                }
                Effect::Insert | Effect::Nothing => self.store(plan, table, branch.columns(&inserted))?.0,
            };
            split.add(write, vec![branch.column(ordinal)]);
        }
        let (plan, ordinals) = self.rejoin(split);
        Ok((plan, ordinals[0]))
    }
}
