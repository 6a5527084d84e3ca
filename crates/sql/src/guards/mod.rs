//! Tells the gate of the past how a view or a function chooses what it shows.
//!
//! An old row may be shown for what it says itself, as under a policy. It must not be shown for what another old row
//! says, since that may be an entitlement which has been withdrawn. Two rows meet only where something is read twice,
//! or where a value is computed from several rows. So this counts the reads, and follows each value's [`Origin`]
//! through queries, views, calls and variables. A value of several rows may be shown, and go through arithmetic
//! that no other column has a part in. Any other use of it is taken for a choice.
//!
//! In a routine's body names are not resolved: each stands for all that have it, in any schema.
//!
//! Invariant: whatever cannot be followed is taken for a choice too.

mod expressions;
mod origin;
mod queries;

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::{Catalog, Choices, Relation, Routine};
use model::{ObjectId, Result, SqlState};

use self::origin::{Origin, Rows, Span};
use crate::binder::Binder;
use crate::environment::{BodyPart, Repetition, Survey};
use crate::stored::exact_sql;
use crate::syntax::{Command, parse_expr, parse_query};
use crate::{Parsed, Statement};

/// The system relations that show every role the same.
const PUBLIC_RELATIONS: [&str; 13] = [
    "pg_roles",
    "pg_user",
    "pg_group",
    "pg_auth_members",
    "pg_class",
    "pg_namespace",
    "pg_attribute",
    "pg_type",
    "pg_description",
    "pg_tables",
    "pg_views",
    "pg_timezone_names",
    "pg_timezone_abbrevs",
];

/// Those that tell only who asks.
const IDENTITY_RELATIONS: [&str; 2] = ["enabled_roles", "applicable_roles"];

type Surveyor<'a> = &'a dyn Fn(&Arc<Routine>) -> Result<Survey>;

/// `object` is a view or a routine.
pub fn choices_of(catalog: &Catalog, object: ObjectId, survey: Surveyor) -> Result<Choices> {
    let mut tracer = Tracer {
        catalog,
        survey,
        found: Choices::default(),
        frame: Frame::default(),
        has_sorted: false,
        entered: Vec::new(),
        known: HashMap::new(),
    };
    if let Some(view) = catalog.get(object) {
        tracer.relation(view)?;
    } else if let Some(routine) = catalog.routine(object) {
        tracer.routine(routine, Origin::default())?;
    }
    Ok(tracer.found)
}

impl Binder<'_> {
    /// Fails if an old view may not lend its owner's rights to the user.
    pub fn check_old_view(&self, view: ObjectId) -> Result<()> {
        let Some(drift) = self.environment.drift() else { return Ok(()) };
        drift.check_owner(self.user(), view, || choices_of(&drift.then, view, &|it| self.environment.survey(it)))
    }
}

struct Tracer<'a> {
    catalog: &'a Catalog,
    survey: Surveyor<'a>,
    found: Choices,
    frame: Frame,
    /// Whether any query so far has an ORDER BY. Its order may hold for whatever reads it.
    has_sorted: bool,
    /// The views and routines that are being followed, each with whether it has come to itself again.
    entered: Vec<(ObjectId, bool)>,
    /// What each gave and how many reads it made, by its arguments and by whether it had an owner's rights.
    known: HashMap<(ObjectId, Origin, bool), (Rows, usize)>,
}

/// The names within one view or routine.
#[derive(Default)]
struct Frame {
    sources: Vec<Rows>,
    with_queries: Vec<WithQuery>,
    variables: HashMap<String, Origin>,
    arguments: Origin,
    is_in_definer: bool,
    /// Whether this is a routine that returns only the first row of a query.
    returns_first_row: bool,
    /// The span of all the rows of the innermost SELECT.
    together: Span,
    /// The origin of that SELECT's named windows.
    windows: Origin,
    /// How often a WITH query has read itself.
    recursions: usize,
}

struct WithQuery {
    rows: Rows,
    /// `None` while it is being defined.
    is_read: Option<bool>,
}

impl Tracer<'_> {
    fn deeper<T>(&mut self, follow: impl FnOnce(&mut Self) -> T) -> T {
        const RED_ZONE_BYTES: usize = 512 << 10;
        stacker::maybe_grow(RED_ZONE_BYTES, 8 * RED_ZONE_BYTES, || follow(self))
    }

    /// Notes that a value decides which rows or values are shown.
    fn choose_by(&mut self, condition: Origin) {
        self.found.goes_by_other_rows |= condition.span == Span::AnyRows;
    }

    /// Keeps only some of the rows, for what the others say. A mask that each row has put on itself then goes by them all.
    fn pick(&mut self, rows: Rows) -> Rows {
        for origin in rows.origins().into_iter().filter(|origin| origin.span == Span::OneRow) {
            self.take_one_of(origin.and(Origin::of(rows.together)));
        }
        rows.picked()
    }

    /// Notes that one of several rows' values is shown in place of the others.
    fn take_one_of(&mut self, values: Origin) {
        self.checked(values);
        if values.is_masked {
            self.choose_by(values);
        }
    }

    fn add_reads(&mut self, reads: usize) {
        self.found.reads = self.found.reads.saturating_add(reads);
    }

    /// Notes that all but the first so many reads may be made again.
    fn repeat_reads_after(&mut self, earlier: usize) {
        self.add_reads(self.found.reads - earlier);
    }

    fn cannot_follow(&mut self) -> Rows {
        self.found.asks_who = true;
        self.found.goes_by_other_rows = true;
        self.add_reads(1);
        Rows::uniform(Origin::of(Span::AnyRows))
    }

    fn relations_named(&mut self, path: &[String]) -> Result<Rows> {
        let Some((name, qualifiers)) = path.split_last() else { return Ok(self.cannot_follow()) };
        let has_the_name = |relation: &&Relation| {
            let own = relation.name();
            own.name == *name && qualifiers.last().is_none_or(|schema| own.schema == *schema)
        };
        let catalog = self.catalog;
        let mut meanings =
            catalog.relations().filter(has_the_name).map(|it| self.relation(it)).collect::<Result<Vec<_>>>()?;
        if meanings.is_empty() || qualifiers.is_empty() && is_system_name(name) {
            let asks = !PUBLIC_RELATIONS.contains(&name.as_str());
            self.found.asks_who |= asks;
            self.found.lends_system |= asks && self.frame.is_in_definer && !IDENTITY_RELATIONS.contains(&name.as_str());
            meanings.push(Rows::uniform(Origin { asks, ..Origin::default() }));
        }
        let rows = match meanings.len() {
            1 => meanings.remove(0),
            _ => Rows::uniform(meanings.iter().map(|rows| rows.whole).collect()),
        };
        Ok(Rows { alias: Some(name.clone()), ..rows })
    }

    fn relation(&mut self, relation: &Relation) -> Result<Rows> {
        let name = relation.name().name.clone();
        let columns: Vec<_> = relation.own_columns().iter().map(|column| column.name.clone()).collect();
        let rows = match relation {
            Relation::View(view) => self.enter(view.id, Origin::default(), false, |tracer| {
                tracer.query(&*parse_query(&exact_sql(tracer.catalog, &view.query, &[])?)?)
            })?,
            _ => {
                self.add_reads(1);
                Rows::new((0..columns.len()).map(|position| (None, Origin::column(position))).collect(), Span::AnyRows)
            }
        };
        Ok(rows.renamed(&crate::syntax::ast::Alias { name, columns }))
    }

    /// Follows the text of a view or a routine, among its own names.
    fn enter(
        &mut self,
        object: ObjectId,
        arguments: Origin,
        is_definer: bool,
        follow: impl FnOnce(&mut Self) -> Result<Rows>,
    ) -> Result<Rows> {
        let is_in_definer = is_definer || self.frame.is_in_definer;
        let key = (object, arguments, is_in_definer);
        if let Some((rows, reads)) = self.known.get(&key).cloned() {
            self.add_reads(reads);
            return Ok(rows);
        }
        if let Some((_, recurs)) = self.entered.iter_mut().find(|(entered, _)| *entered == object) {
            *recurs = true;
            return Ok(Rows::uniform(arguments));
        }
        let earlier_reads = self.found.reads;
        let outer = std::mem::replace(&mut self.frame, Frame { arguments, is_in_definer, ..Frame::default() });
        self.entered.push((object, false));
        let rows = self.deeper(follow)?;
        if self.entered.pop().is_some_and(|(_, recurs)| recurs) {
            self.repeat_reads_after(earlier_reads);
        }
        self.frame = outer;
        self.known.insert(key, (rows.clone(), self.found.reads - earlier_reads));
        Ok(rows)
    }

    fn routine(&mut self, routine: &Arc<Routine>, mut arguments: Origin) -> Result<Origin> {
        let rows = self.enter(routine.id, arguments, routine.is_security_definer, |tracer| {
            let parts = match (tracer.survey)(routine) {
                Ok(survey) => survey.parts,
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => return Err(error),
                // A bad body is an error only if it is called.
                Err(_) => return Ok(tracer.cannot_follow()),
            };
            for default in routine.parameters.iter().filter_map(|parameter| parameter.default.as_ref()) {
                arguments = arguments.and(tracer.expr(&parse_expr(&exact_sql(tracer.catalog, default, &[])?)?)?);
            }
            tracer.frame.arguments = arguments;
            tracer.frame.returns_first_row = !routine.returns_set;
            tracer.frame.variables.extend(routine.inputs().map(|input| (input.name.clone(), arguments)));
            let result = tracer.body(&parts)?;
            let outputs = routine.outputs().filter_map(|output| tracer.frame.variables.get(&output.name));
            Ok(Rows::uniform(outputs.copied().chain([result]).collect()))
        })?;
        Ok(rows.whole)
    }

    /// Parts may run in any order, so they are followed until no variable's origin grows.
    fn body(&mut self, parts: &[BodyPart]) -> Result<Origin> {
        let earlier_reads = self.found.reads;
        let mut together = Span::NoRow;
        loop {
            self.found.reads = earlier_reads;
            let before = (self.frame.variables.clone(), together);
            let result = parts.iter().map(|part| self.part(part, &mut together)).collect::<Result<Origin>>()?;
            if before.0 == self.frame.variables && before.1 == together {
                // How many rows it returns can depend on those that it reads.
                return Ok(result.and(Origin::of(together.min(Span::OneRow))));
            }
        }
    }

    /// Returns what it adds to the routine's result. `together` is the span of all the rows that the routine reads.
    fn part(&mut self, part: &BodyPart, together: &mut Span) -> Result<Origin> {
        let earlier_reads = self.found.reads;
        let rows = match part.source.as_ref().map(Parsed::command) {
            None => Rows::uniform(self.frame.variables.values().copied().chain([Origin::of(*together)]).collect()),
            Some(Command::Query(query)) => {
                let rows = self.query(query)?;
                let takes_first = !part.targets.is_empty() || self.frame.returns_first_row;
                if takes_first && self.has_sorted { self.pick(rows) } else { rows }
            }
            Some(Command::Call(call)) => Rows::uniform(self.call(call)?),
            Some(Command::Session(statement)) if matches!(**statement, Statement::Set { .. }) => Rows::default(),
            Some(_) => self.cannot_follow(),
        };
        *together = rows.together.max(*together);
        if part.repetition != Repetition::Once {
            self.repeat_reads_after(earlier_reads);
        }
        let outlasts_row = part.repetition == Repetition::ForEachRow && (part.is_condition || !part.targets.is_empty());
        let mut origin = rows.whole;
        if outlasts_row && origin.span != Span::NoRow {
            origin = self.checked(origin.and(Origin::of(*together)));
        }
        if part.is_condition {
            self.choose_by(origin);
            origin.is_masked |= origin.is_stored();
        }
        for target in &part.targets {
            let known = self.frame.variables.entry(target.clone()).or_default();
            *known = known.and(origin);
        }
        Ok(if part.targets.is_empty() { origin } else { Origin::default() })
    }
}

fn is_system_name(name: &str) -> bool {
    ["pg_", "gp_", "ledgerline."].iter().any(|prefix| name.starts_with(prefix))
}
