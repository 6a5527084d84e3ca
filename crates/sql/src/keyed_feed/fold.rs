//! Runs a feed in which keys repeat, and writes each row once.
//!
//! A recursion takes each row through the chain of statements that have its key, one statement a round, and outputs every
//! *version*. The versions give the statements' counts, and only the last of each row is stored.
//!
//! Invariant: a version that is never stored passes the checks that storing it would have made, or the feed fails.

use std::collections::BTreeSet;

use expr::{Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::Distribution;
use model::{Result, Type};
use plan::WindowFunction;
use plan::logical::{CteId, JoinKind, Logical};

use super::statements::{Chains, Statements};
use super::step::{Effect, Net, NetRows, Step, renamed};
use crate::Reference;
use crate::binder::Binder;
use crate::branches::first_of;
use crate::feed::needs_fewer_statements;
use crate::fixed_columns::includes_a_key;
use crate::orphans::{pick, same_key};
use crate::refusal::{after_checks, refuse_rows};
use crate::scalar::{is_null, not};
use crate::scope::columns_of;
use crate::write::RowAddress;

/// Where a key may have many rows, one site follows them all through its statements. Beyond this, separate writes are quicker.
const MAX_VERSIONS: usize = 1 << 20;

/// The columns of a version, or their values.
struct Version<T> {
    /// The first statement of its chain, and the address of the stored row if a key may have several. Otherwise the key
    /// comes first, by which the planner knows that a version is on its row's segment.
    origin: Vec<T>,
    /// The statement that is still to come, or NULL.
    next: T,
    /// The statement that has made it by changing the last one, or NULL.
    counts_for: T,
    exists: T,
    /// Whether it descends from the stored row, with no delete between.
    is_stored: T,
    is_changed: T,
    /// Only the columns that the statements read or write.
    row: Vec<T>,
}

impl<T> Version<T> {
    fn map<U>(&self, mut convert: impl FnMut(&T) -> U) -> Version<U> {
        Version {
            origin: self.origin.iter().map(&mut convert).collect(),
            next: convert(&self.next),
            counts_for: convert(&self.counts_for),
            exists: convert(&self.exists),
            is_stored: convert(&self.is_stored),
            is_changed: convert(&self.is_changed),
            row: self.row.iter().map(&mut convert).collect(),
        }
    }

    fn all(&self) -> impl Iterator<Item = &T> {
        let flags = [&self.next, &self.counts_for, &self.exists, &self.is_stored, &self.is_changed];
        self.origin.iter().chain(flags).chain(&self.row)
    }
}

impl Version<Column> {
    fn list(&self) -> Vec<Column> {
        self.all().copied().collect()
    }

    fn read(&self, cte: CteId, made: &Self) -> Logical {
        Logical::CteScan { cte, columns: self.all().copied().zip(made.all().map(|column| column.id)).collect() }
    }
}

fn exprs(columns: &[Column]) -> Vec<Expr> {
    columns.iter().copied().map_into().collect()
}

fn only_if(condition: Expr, value: Column) -> Expr {
    Expr::Case { branches: vec![(condition, value.into())], otherwise: Box::new(Expr::null(value.ty)) }
}

impl Step {
    /// Takes a new row's key from the columns by which it was searched for, so that the row is known to be on its segment.
    fn with_given_key(&self, mut row: Vec<Column>, given: &[Column]) -> Vec<Column> {
        for (part, given) in self.key.iter().zip(given) {
            let equals_are_alike = matches!(given.ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Text | Type::Uuid);
            let position = self.old.iter().position(|old| part.stored.as_column() == Some(*old) && old.ty == given.ty);
            if let Some(position) = position.filter(|_| equals_are_alike) {
                row[position] = *given;
            }
        }
        row
    }

    /// The positions of the columns that these or the change read, or that it writes.
    fn carried(&self, others: BTreeSet<ColumnId>) -> Vec<usize> {
        let values = self.change.effects.iter().flat_map(|(_, values)| values.values());
        let own = [&self.change.search, &self.change.action].into_iter().chain(values);
        let own = own.chain(self.key.iter().map(|part| &part.stored)).chain(&self.memberships);
        let read: BTreeSet<_> = own.flat_map(Expr::columns).chain(others).collect();
        self.old.iter().zip(&self.new).positions(|(old, new)| old != new || read.contains(&old.id)).collect()
    }
}

impl Binder<'_> {
    pub(super) fn fold(
        &mut self,
        step: &Step,
        mut statements: Statements,
        proposed: Option<Logical>,
        chains: Chains,
    ) -> Result<(Logical, Column)> {
        let table = &step.table;
        let is_unique = includes_a_key(table, &step.fixed);
        self.check_may_fold(step, is_unique)?;
        let references = self.unstored_references(step);
        let passes = self.version_passes(step)?;
        let referring = references.iter().flat_map(|it| pick(table, &step.old, &it.foreign.columns));
        let carried = step.carried(passes.columns().into_iter().chain(referring.map(|column| column.id)).collect());
        let carry = |row: &[Column]| carried.iter().map(|position| row[*position]).collect_vec();
        let in_row = |row: &[Column], version: &Version<Column>| {
            let mut row = row.to_vec();
            carried.iter().zip(&version.row).for_each(|(position, column)| row[*position] = *column);
            row
        };

        let wanted = [statements.ordinal].into_iter().chain(step.key.iter().map(|part| part.given)).collect_vec();
        let (heads, head) = statements.select(&chains.heads, &wanted, &mut self.columns);
        let (scan, stored, address) = self.scan_to_change(&step.searched, None)?;
        let stored = columns_of(&stored.fields);
        let found = step.find(heads, &head[1..], scan, &stored)?;
        let found_cte = self.columns.add_cte();
        let key = if is_unique { &head[1..] } else { &[] };
        let shared = [key, &[head[0], address.segment_id, address.row_id], &stored[..]].concat();
        let origin_width = key.len() + if is_unique { 1 } else { 3 };

        let (mut seed, keyed_first) = self.read_shared(found_cte, &shared);
        let first = &keyed_first[key.len()..];
        if !is_unique {
            let most = statements.count().max(MAX_VERSIONS / chains.longest);
            let number;
            (seed, number) = self.number_rows(seed, WindowFunction::RowNumber, Vec::new(), Vec::new());
            let is_beyond = expr::compare(CompareOp::Gt, number, Expr::bigint(most as i64))?;
            seed = refuse_rows(seed, is_beyond, &needs_fewer_statements())?;
        }
        let exists = not(is_null(first[2].into()));
        let values = Version {
            origin: exprs(&keyed_first[..origin_width]),
            next: first[0].into(),
            counts_for: Expr::null(Type::Int8),
            exists: exists.clone(),
            is_stored: exists,
            is_changed: Expr::FALSE,
            row: exprs(&carry(&first[3..])),
        };
        let (seed, first) = self.make_versions(seed, &values);

        let versions = first.map(|column| self.columns.add_like(*column));
        let before = Version { row: carry(&step.old), ..first.map(|column| self.columns.add_like(*column)) };
        let next = statements.add(Type::Int8, chains.next, &mut self.columns);
        let ordinal = statements.ordinal;
        let mut statements = statements.into_plan(proposed);
        let (statements_cte, definition) = statements.store(&mut self.columns);
        let recursion_cte = self.columns.add_cte();
        let is_next = expr::compare(CompareOp::Eq, before.next.into(), ordinal.into())?;
        let pairs = before.read(recursion_cte, &versions).join(JoinKind::Inner, statements, is_next);
        let round = step.apply(pairs, before.exists.into())?.filter(passes);
        let acts = step.does(&[Effect::Delete, Effect::Update, Effect::Insert]);
        let survives = |flag: Column| Expr::And(vec![flag.into(), not(step.does(&[Effect::Delete]))]);
        let values = Version {
            origin: exprs(&before.origin),
            next: if step.has(Effect::Insert) { next.into() } else { only_if(survives(before.exists), next) },
            counts_for: only_if(acts.clone(), ordinal),
            exists: Expr::Or(vec![survives(before.exists), step.does(&[Effect::Insert])]),
            is_stored: survives(before.is_stored),
            is_changed: Expr::Or(vec![before.is_changed.into(), acts]),
            row: exprs(&carry(&step.new)),
        };
        let (round, after) = self.make_versions(round, &values);
        let recursion = Logical::Recursive {
            cte: recursion_cte,
            columns: versions.list(),
            seed: (Box::new(seed), first.list()),
            step: (Box::new(round), after.list()),
            distinct: false,
        };
        let versions_cte = self.columns.add_cte();

        let last = versions.map(|column| self.columns.add_like(*column));
        let lasts = last.read(versions_cte, &versions);
        let lasts = lasts.filter(Expr::And(vec![is_null(last.next.into()), last.is_changed.into()]));
        let (originals, keyed_original) = self.read_shared(found_cte, &shared);
        let (given, original) = keyed_original.split_at(key.len());
        let same = |(a, b): (&Column, &Column)| expr::compare(CompareOp::NotDistinct, (*a).into(), (*b).into());
        let is_same = Expr::all(keyed_original.iter().zip(&last.origin).map(same).try_collect()?);
        let uncounted = self.columns.add_like(ordinal);
        let was_found = not(is_null(original[2].into()));
        let mut new = original[3..].to_vec();
        for (position, column) in carried.iter().zip(&last.row).filter(|(at, _)| step.old[**at] != step.new[**at]) {
            new[*position] = *column;
        }
        let net_rows = NetRows {
            plan: originals.join(JoinKind::Inner, lasts, is_same).extend(vec![(uncounted, Expr::null(Type::Int8))]),
            action: first_of(vec![
                (last.is_stored.into(), Net::Update.number()),
                (Expr::And(vec![was_found.clone(), last.exists.into()]), Net::Replace.number()),
                (was_found, Net::Delete.number()),
                (last.exists.into(), Net::Insert.number()),
            ]),
            address: RowAddress { segment_id: original[1], row_id: original[2] },
            old: original[3..].to_vec(),
            inserted: step.with_given_key(new.clone(), given),
            new,
            ordinal: uncounted,
        };
        let (writes, uncounted) = self.write_net_rows(step, net_rows)?;

        let counted = versions.map(|column| self.columns.add_like(*column));
        let mut counts = counted.read(versions_cte, &versions).filter(not(is_null(counted.counts_for.into())));
        for reference in references {
            let values = pick(table, &in_row(&step.old, &counted), &reference.foreign.columns);
            counts = self.refuse_orphans(counts, counted.exists, &values, &reference)?;
        }
        let ordinal = self.columns.add_like(ordinal);
        let inputs = vec![(writes, vec![uncounted]), (counts, vec![counted.counts_for])];
        let all = Logical::UnionAll { columns: vec![ordinal], inputs };
        Ok((all.after(versions_cte, recursion).after(found_cte, found).after(statements_cte, definition), ordinal))
    }

    fn check_may_fold(&mut self, step: &Step, is_unique: bool) -> Result<()> {
        let table = &step.table;
        // A row's address means nothing in another copy.
        let lacks_origin = !is_unique && table.distribution == Distribution::Replicated;
        // A row that comes and goes would meet no partition, and one that goes and comes no referential action.
        let may_come_and_go =
            is_unique && !table.partitioning.is_declared() && self.catalog.foreign_keys_to(table.id).next().is_none();
        let comes_and_goes = step.has(Effect::Delete) && step.has(Effect::Insert);
        // Such a hint refuses each change of the values that it refers to, even one that a later statement takes back.
        let mut hints = self.catalog.foreign_keys_to(table.id).filter(|(_, foreign)| !foreign.is_enforced);
        let is_watched = hints.any(|(_, foreign)| foreign.options.on_update.changes_rows());
        drop(hints);
        match lacks_origin || comes_and_goes && !may_come_and_go || is_watched || self.guarded(table.id).is_some() {
            true => Err(needs_fewer_statements()),
            false => Ok(()),
        }
    }

    /// A condition that is true, or fails for a version that could not have been stored.
    fn version_passes(&mut self, step: &Step) -> Result<Expr> {
        let table = &step.table;
        let mut checks = self.row_checks(table, &step.new, &[])?;
        checks.extend(self.partition_checks(table, &step.new)?);
        // The others give each version the verdict that they give the last, if that is stored.
        checks.retain(|check| {
            step.has(Effect::Delete) || renamed(&check.violated, &step.new, &step.old) != check.violated
        });
        let partition_key = table.partitioning.key_columns();
        let moving = step.assigned().into_iter().filter(|at| partition_key.contains(&table.columns[*at].number));
        checks.push(plan::logical::Check { violated: step.changes(moving)?, error: needs_fewer_statements() });
        if checks.iter().any(|check| check.violated.is_volatile() || self.deferred.any_in(&check.violated)) {
            return Err(needs_fewer_statements());
        }
        let branches = vec![(step.does(&[Effect::Update, Effect::Insert]), after_checks(checks, Expr::TRUE)?)];
        Ok(Expr::Case { branches, otherwise: Box::new(Expr::TRUE) })
    }

    /// The foreign keys in which a version may differ from the last.
    fn unstored_references(&self, step: &Step) -> Vec<Reference> {
        let table = &step.table;
        let root = self.catalog.root_table(table.id).map_or(table.id, |root| root.id);
        let assigned = step.assigned().into_iter().map(|position| table.columns[position].number).collect_vec();
        let may_differ = |foreign: &&model::catalog::ForeignKey| {
            foreign.columns.iter().any(|number| assigned.contains(number))
                || step.has(Effect::Delete) && step.has(Effect::Insert)
        };
        let differing = table.foreign_keys.iter().filter(may_differ);
        differing.filter_map(|foreign| Reference::find(&self.catalog, (root, foreign.id))).collect()
    }

    fn refuse_orphans(&mut self, rows: Logical, exists: Column, values: &[Column], to: &Reference) -> Result<Logical> {
        let (parents, keys) = self.read_columns(&to.parent, &to.foreign.referenced);
        let (rows, has_parent) = self.mark_matches(rows, parents, same_key(&to.parent, &to.foreign, &keys, values)?);
        let nulls = exprs(values).into_iter().map(is_null).collect();
        let is_excused = if to.foreign.options.is_match_full { Expr::And(nulls) } else { Expr::Or(nulls) };
        let is_orphan = Expr::And(vec![exists.into(), not(has_parent.into()), not(is_excused)]);
        refuse_rows(rows, is_orphan, &needs_fewer_statements())
    }

    fn read_shared(&mut self, cte: CteId, shared: &[Column]) -> (Logical, Vec<Column>) {
        let own = shared.iter().map(|column| self.columns.add_like(*column)).collect_vec();
        (Logical::CteScan { cte, columns: own.iter().copied().zip(shared.iter().map(|it| it.id)).collect() }, own)
    }

    fn make_versions(&mut self, plan: Logical, values: &Version<Expr>) -> (Logical, Version<Column>) {
        let columns = values.map(|value| self.columns.add("version", value.ty()));
        (plan.project(columns.all().copied().zip(values.all().cloned()).collect()), columns)
    }
}
