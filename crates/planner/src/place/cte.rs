//! Places CTEs and recursion.
//!
//! A definition's rows stay on the sites that made them, so its scans have its locus. Definitions are lifted to the
//! top of the plan and run before whatever reads them: no stage ever waits on another for a shared result.
//!
//! A recursion runs on one site, which is the coordinator if its step calls a function that only that has. Whatever its
//! step reads besides the last round is brought there once, beforehand. But if the step [follows each row](super::local_recursion)
//! by itself, every segment runs the recursion for its own rows.

use std::rc::Rc;

use expr::{Column, ColumnId, Expr};
use model::{Result, Type, Value};
use plan::logical::{CteId, Logical};
use plan::physical::{Gang, Operator};

use super::{Planner, local_recursion};
use crate::cost::{self, Volume};
use crate::estimate::Profile;
use crate::locus::{Locus, Sites};
use crate::path::{Choices, Path};
use crate::rewrite::contains;

/// A guess at how many rounds a recursion takes.
const ROUNDS: f64 = 10.0;

pub struct Spool {
    profile: Profile,
    locus: Locus,
    resident_row_ids: Vec<ColumnId>,
    /// The row ids that are known to have no value in any row.
    vacant: Vec<ColumnId>,
}

pub struct Definition {
    cte: CteId,
    sites: Gang,
    columns: Vec<Column>,
    path: Path,
}

impl Definition {
    fn before(self, body: Path) -> Path {
        let locus = body.locus;
        let rows = body.rows;
        let order = body.order.clone();
        let operator = Operator::With { cte: self.cte, sites: self.sites };
        let path = Path::new(operator, vec![Rc::new(self.path), Rc::new(body)], locus, rows, 0.0);
        Path { input_columns: vec![self.columns], order, ..path }
    }
}

impl Planner<'_> {
    pub(super) fn with(&mut self, cte: CteId, definition: Logical, body: Logical, home: Sites) -> Result<Choices> {
        let columns = definition.outputs();
        let changes = self.changes(&definition);
        let possible_row_ids = columns.iter().filter(|column| column.ty == Type::Int8);
        let vacant = possible_row_ids.map(|column| column.id).filter(|id| self.is_vacant(&definition, *id)).collect();
        self.kept_recursions.extend(local_recursion::read_to_its_end(&definition));
        let (profile, mut path) = self.plan(definition)?.into_best();
        if path.locus.sites == Sites::Anywhere {
            path = self.pin(path);
        }
        let definition = self.define(cte, columns, profile, path);
        self.spools.get_mut(&cte).expect("it has just been defined").vacant = vacant;
        if !changes {
            self.definitions.push(definition);
            return self.plan_towards(body, home);
        }
        let (profile, body) = self.plan(body)?.into_best();
        Ok(Choices::only(profile, definition.before(body)))
    }

    /// Plans each spelling of one result, and keeps the cheapest with its definitions.
    pub(super) fn plan_cheapest(&mut self, spellings: Vec<Logical>, home: Sites) -> Result<Choices> {
        let mut planned = Vec::new();
        for spelling in spellings {
            let earlier_definitions = self.definitions.len();
            let choices = self.plan_towards(spelling, home)?;
            let definitions = self.definitions.split_off(earlier_definitions);
            let cost = choices.paths[0].cost + definitions.iter().map(|it| it.path.cost).sum::<f64>();
            planned.push((cost, choices, definitions));
        }
        let (_, choices, definitions) = planned.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is one");
        self.definitions.extend(definitions);
        Ok(choices)
    }

    /// Whether it is plain that a column has no value in any row, as when rewriting has left nothing of its scan.
    pub(super) fn is_vacant(&self, plan: &Logical, id: ColumnId) -> bool {
        match plan {
            Logical::Values { rows, .. } => rows.is_empty(),
            Logical::Filter { input, .. } => self.is_vacant(input, id),
            Logical::Project { input, exprs } => exprs.iter().any(|(column, value)| {
                let is_vacant = |source: Column| self.is_vacant(input, source.id);
                column.id == id
                    && (matches!(value, Expr::Literal(Value::Null, _)) || value.as_column().is_some_and(is_vacant))
            }),
            Logical::Join { left, right, .. } => {
                let makes_it = |input: &Logical| input.outputs().iter().any(|column| column.id == id);
                [left, right].into_iter().any(|input| makes_it(input) && self.is_vacant(input, id))
            }
            Logical::CteScan { cte, columns } => {
                let vacant = self.spools.get(cte).map_or(&[][..], |spool| &spool.vacant);
                columns.iter().any(|(own, shared)| own.id == id && vacant.contains(shared))
            }
            _ => false,
        }
    }

    /// Keeps the rows of what has been planned already, and returns a scan of them with the same columns.
    pub(super) fn spooled(&mut self, planned: Choices, columns: Vec<Column>) -> Logical {
        let (cte, (profile, path)) = (self.columns.add_cte(), planned.into_best());
        let names: Vec<_> = columns.iter().map(|column| (self.columns.add_like(*column), (*column).into())).collect();
        let kept: Vec<_> = names.iter().map(|(kept, _)| *kept).collect();
        let scan = Logical::CteScan { cte, columns: columns.into_iter().zip(kept.iter().map(|it| it.id)).collect() };
        let definition = self.define(cte, kept, profile.project(&names), self.extend(self.pin(path), &names));
        self.definitions.push(definition);
        scan
    }

    /// The same for a plan, if its profile passes a test, which may also correct it. Otherwise nothing has been planned.
    pub fn spooled_if(&mut self, plan: &Logical, test: impl FnOnce(&mut Profile) -> bool) -> Result<Option<Logical>> {
        let earlier_definitions = self.definitions.len();
        let mut planned = self.plan(plan.clone())?;
        if test(&mut planned.profile) && planned.paths.iter().all(|path| path.resident_row_ids.is_empty()) {
            return Ok(Some(self.spooled(planned, plan.outputs())));
        }
        self.definitions.truncate(earlier_definitions);
        Ok(None)
    }

    fn define(&mut self, cte: CteId, columns: Vec<Column>, profile: Profile, mut path: Path) -> Definition {
        let sites = match path.locus.sites {
            Sites::Replicated => Gang::All,
            sites => sites.gang(self.environment.any_segment),
        };
        path.cost += cost::keep(self.volume(&path, profile.width()));
        self.spools.insert(
            cte,
            Spool { profile, locus: path.locus, resident_row_ids: path.resident_row_ids.clone(), vacant: Vec::new() },
        );
        Definition { cte, sites, columns, path }
    }

    pub(super) fn after_definitions(&mut self, body: Path) -> Path {
        self.definitions.drain(..).rfold(body, |body, definition| definition.before(body))
    }

    pub(super) fn cte_scan(&self, cte: CteId, columns: Vec<(Column, ColumnId)>) -> Choices {
        let spool = &self.spools[&cte];
        let names = columns.iter().map(|(own, id)| (*own, Column { id: *id, ty: own.ty }.into()));
        let mut profile = spool.profile.project(&names.collect::<Vec<_>>());
        // Two scans of one CTE are as independent as two tables.
        for column in profile.columns.values_mut() {
            column.is_scanned = false;
            let sibling = columns.iter().find(|(_, id)| {
                spool.profile.columns.get(id).is_some_and(|shared| shared.origin.id == column.origin.id)
            });
            column.origin.id = sibling.map_or(column.origin.id, |(own, _)| own.id);
        }
        let locus = spool.locus.renamed(columns.iter().map(|(own, shared)| (own.id, *shared)));
        let resident = columns.iter().filter(|(_, shared)| spool.resident_row_ids.contains(shared));
        let resident_row_ids: Vec<_> = resident.map(|(own, _)| own.id).collect();
        // Rows that are not on their way to the delete could be joined on any segment, so they need a sound copy.
        let needs_sound_copy =
            self.has_partial_copies && locus.sites == Sites::Replicated && resident_row_ids.is_empty();
        let locus = if needs_sound_copy { self.cluster.worker.into() } else { locus };
        let cost = cost::copy(Volume { rows: profile.rows * self.cluster.share(locus.sites), width: profile.width() });
        let path = Path::new(Operator::CteScan { cte, columns }, Vec::new(), locus, profile.rows, cost);
        Choices::only(profile, Path { resident_row_ids, ..path })
    }

    pub(super) fn recursive(
        &mut self,
        cte: CteId,
        columns: Vec<Column>,
        (seed, seed_columns): (Logical, Vec<Column>),
        (mut step, step_columns): (Logical, Vec<Column>),
        distinct: bool,
    ) -> Result<Choices> {
        let (seed_profile, seed) = self.plan(seed)?.into_best();
        let worker = self.cluster.worker;
        let is_local = !distinct && self.may_recur_locally(cte, &seed, &step);
        let site = match is_local {
            true => Sites::Spread,
            false if asks_coordinator_in_each_round(&step) => Sites::Coordinator,
            false => worker,
        };
        let seed = self.gather(seed, site, seed_profile.width());
        let locus = match is_local {
            true => {
                let is_kept =
                    |at: &usize| local_recursion::source_of(&step, cte, step_columns[*at].id) == Some(columns[*at].id);
                seed.locus.renamed((0..columns.len()).filter(is_kept).map(|at| (columns[at].id, seed_columns[at].id)))
            }
            false => site.into(),
        };
        let round = Profile::unknown(&columns, seed.rows * ROUNDS);
        self.spools.insert(
            cte,
            Spool { profile: round, locus: site.into(), resident_row_ids: Vec::new(), vacant: Vec::new() },
        );

        let depth = self.changing.len();
        self.changing.push(cte);
        self.lift_unchanging(&mut step, site)?;
        self.cluster.worker = if is_local { worker } else { site };
        let (_, step) = self.plan(step)?.into_best();
        let step = self.pin(step);
        self.changing.truncate(depth);
        self.cluster.worker = worker;

        let profile = Profile::unknown(&columns, seed.rows + step.rows * ROUNDS);
        let operator = Operator::Recursive { cte, columns, distinct };
        let cost = step.cost * ROUNDS;
        let path = Path::new(operator, vec![Rc::new(seed), Rc::new(step)], locus, profile.rows, cost);
        Ok(Choices::only(profile, Path { input_columns: vec![seed_columns, step_columns], ..path }))
    }

    /// Whether its rows may differ from one round of a recursion to the next.
    pub fn changes(&self, node: &Logical) -> bool {
        contains(node, &|node| matches!(node, Logical::CteScan { cte, .. } if self.changing.contains(cte)))
    }

    /// Replaces each part of a step that is the same in every round by a scan of its rows on the recursion's site.
    fn lift_unchanging(&mut self, node: &mut Logical, site: Sites) -> Result<()> {
        if matches!(node, Logical::Values { rows, .. } if !super::leaves::are_bulk(rows)) {
            return Ok(());
        }
        if self.changes(node) {
            if let Logical::With { cte, definition, body } = node {
                // An unchanging definition is planned now, since the parts that are lifted may read it.
                if !self.changes(definition) {
                    self.with(*cte, definition.take(), Logical::unit(), self.cluster.worker)?;
                    *node = body.take();
                    return self.lift_unchanging(node, site);
                }
            }
            if let Logical::With { cte, .. } | Logical::Recursive { cte, .. } = node {
                self.changing.push(*cte);
            }
            return node.inputs_mut().into_iter().try_for_each(|input| self.lift_unchanging(input, site));
        }
        // The scan keeps the columns' ids, so the part itself gets new ones.
        let (part, renamed) = node.duplicate(self.columns);
        let cte = self.columns.add_cte();
        let columns = part.outputs();
        let (profile, path) = self.plan(part)?.into_best();
        let path = match site {
            Sites::Spread if path.locus.sites.has_copies() => path.at(Sites::Replicated),
            Sites::Spread => self.broadcast(path, profile.width()),
            _ => self.gather(path, site, profile.width()),
        };
        let definition = self.define(cte, columns, profile, path);
        self.definitions.push(definition);
        let columns = node.outputs().into_iter().map(|column| (column, renamed[&column.id].id)).collect();
        *node = Logical::CteScan { cte, columns };
        Ok(())
    }

    /// Whether a recursion's step is being planned, in which no motion may appear.
    pub fn is_in_recursion(&self) -> bool {
        !self.changing.is_empty()
    }
}

/// What reads only tables is the same in every round, and is computed beforehand.
fn asks_coordinator_in_each_round(step: &Logical) -> bool {
    let may_change = |node: &Logical| matches!(node, Logical::CteScan { .. } | Logical::Values { .. });
    contains(step, &|node| node.exprs().into_iter().any(Expr::needs_coordinator) && contains(node, &may_change))
}
