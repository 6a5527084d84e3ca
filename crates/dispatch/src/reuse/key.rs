//! The one definition of when two pieces of work are the same.
//!
//! A [`WorkKey`] is a hash of a bound tree and of all else that its rows depend on, but for the rows of its tables. A
//! [`Validity`] stands for those. Two results are the same if their keys are equal and their validities overlap.
//!
//! Every struct is taken apart here without `..`, and every enum without a wildcard, so a new field does not compile until
//! it has been judged. Expressions and tables are hashed in their encoding, which a new field must join in any case.

use std::collections::HashSet;

use expr::{Column, ColumnId, Context, Expr};
use model::codec::{self, Format};
use model::{CommitNumber, Rule, SegmentId, StorageId};
use plan::logical::{JoinKind, Logical, Scan, ScanColumn};
use sha2::{Digest, Sha256};

use crate::kept::{Validity, Work, WorkKey};
use crate::query::Dispatch;
use crate::read_view::ReadView;

/// A session turns these off by itself, in some transactions and under EXPLAIN. No rule changes an answer.
const RULES_OF_SESSION: [Rule; 3] = [Rule::ColumnPatches, Rule::CommonKeyWindowSplit, Rule::CommonKeyGroupSplit];

impl Dispatch {
    /// Identifies some columns of a tree, as this query would compute them. `None` if they may not be reused.
    pub(super) fn work_of(&self, root: &Logical, outputs: &[Column]) -> Option<Work> {
        let Dispatch {
            view,
            query,
            context,
            // These change no answer. But whoever sets one wants to see the query run with it.
            options,
            tuning,
            force_mirrors,
            resumption,
            terms,
            sequence_user,
            record,
            // These decide only when and how its rows arrive.
            dispatcher: _,
            slot_timeout: _,
            is_measured: _,
            is_read_on_demand: _,
            reuse: _,
            kept_plans: _,
            memory: _,
            _query_memory,
        } = self;
        let mut hasher = Hasher::new(view, context);
        hasher.tree(root)?;
        hasher.columns_read(outputs)?;
        hasher.context()?;
        hasher.view()?;
        hasher.add(&format!("{options:?} {tuning:?} {resumption:?} {force_mirrors} {:?}", terms.temp_file_limit))?;
        // The tree alone decides the rows. This keeps a role from timing what another has asked of hidden ones.
        let is_guarded = query.columns.has_hidden_rows || record.has_owners_rights;
        hasher.add(&is_guarded.then_some(sequence_user.role))?;
        // A hit takes no place in a group. So one with a limit computes its own answers, and one that admits nothing gets none.
        let places = view.leader.with_latest_roles(|roles| roles.concurrency_of(terms.tenant));
        hasher.add(&places.map(|_| terms.tenant.group)).filter(|()| places != Some(0))?;
        let validity = Validity { from: hasher.version?, through: view.snapshot.commit() };
        Some(Work { key: WorkKey(hasher.sha.finalize().into()), validity })
    }
}

/// A commit since which a scan's table has not changed in this view. `None` if the view shows it otherwise than a commit left it.
fn version_of(scan: &Scan, view: &ReadView) -> Option<CommitNumber> {
    let is_lasting = |it: StorageId| !it.is_temporary() && !it.is_scratch() && it.split_moment().is_none();
    let mut own: Vec<_> = view.work.changed_rows.keys().flatten().chain(&view.work.later_than_snapshot).collect();
    own.sort_unstable();
    scan.table.storages().try_fold(CommitNumber(0), |latest, storage| {
        let is_committed = is_lasting(storage) && own.binary_search(&&storage).is_err();
        is_committed.then(|| latest.max(view.snapshot.state().version_of(storage)))
    })
}

/// Each method gives `None` if what it is given may not be reused. All that it adds has a length that follows from its start.
struct Hasher<'a> {
    sha: Sha256,
    buffer: Vec<u8>,
    view: &'a ReadView,
    context: &'a Context,
    /// The latest version among the tables so far.
    version: Option<CommitNumber>,
    /// The most segments that any of them lies on.
    segments: u16,
    /// The columns so far that say where a row lies. A bound scan always has them, but nothing may read them.
    places: HashSet<ColumnId>,
}

impl<'a> Hasher<'a> {
    fn new(view: &'a ReadView, context: &'a Context) -> Self {
        let (sha, buffer, version, segments, places) = Default::default();
        Hasher { sha, buffer, view, context, version, segments, places }
    }

    fn columns_read(&mut self, columns: &[Column]) -> Option<()> {
        self.list(columns).filter(|()| columns.iter().all(|column| !self.places.contains(&column.id)))
    }

    fn add(&mut self, value: &impl Format) -> Option<()> {
        self.buffer.clear();
        codec::append(value, &mut self.buffer).ok()?;
        self.sha.update(&self.buffer);
        Some(())
    }

    fn list(&mut self, items: &[impl Format]) -> Option<()> {
        self.add(&items.len())?;
        items.iter().try_for_each(|item| self.add(item))
    }

    fn tag(&mut self, name: &str) {
        self.sha.update(name);
        self.sha.update([0]);
    }

    fn context(&mut self) -> Option<()> {
        let Context {
            time_zone,
            is_day_first,
            quotes_all_identifiers,
            interval_style,
            forbids_date_order,
            rules,
            tid_aliases,
            enums,
            // An expression that may read one of these has no key, or has had the value folded into it.
            transaction_start: _,
            statement_start: _,
            clock_correction: _,
            system: _,
            sleep: _,
            sequences: _,
        } = self.context;
        self.add(time_zone)?;
        self.list(&[*is_day_first, *quotes_all_identifiers, *forbids_date_order])?;
        self.add(interval_style)?;
        self.add(enums)?;
        self.add(&rules.disabled().union(RULES_OF_SESSION.into_iter().collect()))?;
        tid_aliases.is_none().then_some(())
    }

    fn view(&mut self) -> Option<()> {
        let ReadView {
            leader,
            snapshot,
            later,
            past,
            as_of,
            // `version_of` has looked at it.
            work: _,
            // Binding has put all that matters of these into the tree.
            catalog: _,
            drift: _,
            // Only external tables, system scans and system functions read these, and none of those has a key.
            iceberg_snapshots: _,
            defining_calls: _,
            spilled_calls: _,
            // These concern writes and memory.
            is_fresh: _,
            txn: _,
            statements: _,
            is_mirrored: _,
            row_naming: _,
            catalog_memory: _,
            past_memory: _,
        } = self.view;
        // An operator may have accepted the loss of commits, but not without a new term or new members.
        self.add(&(snapshot.term(), snapshot.state().epoch()))?;
        let is_of_snapshot = later.is_none() && past.is_none() && as_of.is_none();
        // Otherwise the query is run, to wait or be refused as usual.
        let is_served = (0..self.segments).all(|segment| leader.is_up(SegmentId(segment)));
        (is_of_snapshot && is_served && leader.check_is_kept(snapshot).is_ok()).then_some(())
    }

    /// Checks one of a node's expressions, which the node itself adds. A constant such as `current_date - 7` adds its value.
    fn expr(&mut self, expr: &Expr) -> Option<()> {
        let reads_place = expr.columns().iter().any(|column| self.places.contains(column));
        if reads_place || expr.is_volatile() || expr.needs_coordinator() || expr.reads_sequence() {
            return None;
        }
        if !expr.may_read_clock() {
            return Some(());
        }
        let folded = folded(expr.clone(), self.context);
        self.add(&folded).filter(|()| !folded.may_read_clock())
    }

    fn scan(&mut self, scan: &Scan) -> Option<()> {
        let Scan { table, alias: _, columns, recent } = scan;
        if recent.is_some() || table.external.is_some() {
            return None;
        }
        for (column, source) in columns {
            match source {
                ScanColumn::Stored(_) | ScanColumn::PartitionId => {}
                ScanColumn::SegmentId | ScanColumn::Tid => _ = self.places.insert(column.id),
                ScanColumn::RowId => return None,
            }
        }
        self.version = self.version.max(Some(version_of(scan, self.view)?));
        self.segments = self.segments.max(table.segments);
        self.add(table)?;
        self.add(columns)
    }

    fn tree(&mut self, node: &Logical) -> Option<()> {
        self.tag("(");
        node.inputs().into_iter().try_for_each(|input| self.tree(input))?;
        self.node(node)?;
        let computed = match node {
            Logical::Project { input: _, exprs } => {
                exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column)).map(|(_, expr)| expr).collect()
            }
            _ => node.exprs(),
        };
        computed.into_iter().try_for_each(|expr| self.expr(expr))?;
        self.tag(")");
        Some(())
    }

    /// Adds all but its inputs.
    fn node(&mut self, node: &Logical) -> Option<()> {
        match node {
            Logical::Scan(scan) => {
                self.tag("scan");
                self.scan(scan)
            }
            Logical::Values { columns, rows } => {
                self.tag("values");
                self.add(columns)?;
                self.list(rows)
            }
            Logical::Series { input: _, series } => {
                self.tag("series");
                self.add(series)
            }
            Logical::Filter { input: _, predicate } => {
                self.tag("filter");
                self.add(predicate)
            }
            Logical::Project { input: _, exprs } => {
                self.tag("project");
                self.add(exprs)
            }
            Logical::Join { kind, left: _, right: _, condition } => {
                self.join_kind(kind)?;
                self.add(condition)
            }
            Logical::Aggregate { input: _, keys, aggregates } => {
                self.tag("aggregate");
                self.columns_read(keys)?;
                self.add(aggregates)
            }
            Logical::GroupingSets { input: _, keys, sets, set_number, aggregates } => {
                self.tag("grouping sets");
                self.add(keys)?;
                self.columns_read(&keys.iter().map(|(_, source)| *source).collect::<Vec<_>>())?;
                self.add(sets)?;
                self.add(set_number)?;
                self.add(aggregates)
            }
            Logical::Window { input: _, window } => {
                self.tag("window");
                self.add(window)
            }
            Logical::Sort { input: _, keys } => {
                self.tag("sort");
                self.add(keys)
            }
            Logical::Limit { input: _, offset, limit } => {
                self.tag("limit");
                self.add(&(*offset, *limit))
            }
            Logical::Barrier { input: _ } => {
                self.tag("barrier");
                Some(())
            }
            Logical::UnionAll { columns, inputs } => {
                self.tag("union");
                self.add(columns)?;
                self.add(&inputs.len())?;
                inputs.iter().try_for_each(|(_, columns)| self.columns_read(columns))
            }
            Logical::With { cte, definition: _, body: _ } => {
                self.tag("with");
                self.add(cte)
            }
            Logical::CteScan { cte, columns } => {
                self.tag("cte scan");
                self.add(cte)?;
                self.add(columns).filter(|()| columns.iter().all(|(_, source)| !self.places.contains(source)))
            }
            Logical::Recursive { cte, columns, seed: (_, seed), step: (_, step), distinct } => {
                self.tag("recursive");
                self.add(&(*cte, *distinct))?;
                [columns, seed, step].into_iter().try_for_each(|columns| self.columns_read(columns))
            }
            Logical::SystemScan(_) | Logical::CopyIn(_) | Logical::Delete { .. } | Logical::Insert { .. } => None,
        }
    }

    fn join_kind(&mut self, kind: &JoinKind) -> Option<()> {
        match kind {
            JoinKind::Inner => self.tag("inner join"),
            JoinKind::Left => self.tag("left join"),
            JoinKind::Full => self.tag("full join"),
            JoinKind::Semi => self.tag("semi join"),
            JoinKind::Anti => self.tag("anti join"),
            JoinKind::Single => self.tag("single join"),
            JoinKind::Mark { mark, test } => {
                self.tag("mark join");
                self.add(mark)?;
                self.add(test)?;
            }
        }
        Some(())
    }
}

/// Computes an expression's constants as the planner will. It must not be volatile, nor need the coordinator.
fn folded(expr: Expr, context: &Context) -> Expr {
    expr::simplify(expr, &Context { rules: context.rules.unfired(), system: None, ..context.clone() })
}
