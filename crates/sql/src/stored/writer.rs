//! The state of turning a syntax tree, and what was recorded of it, into a [`Definition`].

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::rc::Rc;

use expr::{ColumnId, Expr};
use model::catalog::{Catalog, Definition, RangeEntry, RangeIndex, Term};
use model::{ObjectId, Result, SqlError};

use super::expression::spell_type;
use super::print::UniqueNames;
use crate::binder::Binder;
use crate::node_id::NodeId;
use crate::recorder::Recorded;
use crate::syntax::{ast, too_complex};

/// Merged columns are written out at each use. This bounds what a definition may grow to.
const MAX_TERMS: usize = 2_000_000;

pub(super) struct Writer {
    pub catalog: Catalog,
    pub recorded: Rc<Recorded>,
    pub range_table: Vec<RangeEntry>,
    pub dependencies: BTreeSet<ObjectId>,
    pub aliases: UniqueNames,
    /// How to refer to each column of the FROM items that have been written.
    pub references: HashMap<ColumnId, Vec<Term>>,
    /// How each grouping key that holds a subquery was written.
    shared_keys: HashMap<NodeId, Vec<Term>>,
    terms: Vec<Term>,
    written: usize,
}

/// What was recorded of a node, which binding must have visited.
pub(super) fn recorded<K: Eq + Hash, V>(notes: &HashMap<K, V>, node: K) -> Result<&V> {
    notes.get(&node).ok_or_else(|| SqlError::internal("a part of a definition was not bound"))
}

impl Writer {
    pub fn new(binder: &mut Binder) -> Self {
        Self {
            catalog: binder.catalog.clone(),
            recorded: binder.recorder.stop().expect("the definition was recorded").into(),
            range_table: Vec::new(),
            dependencies: BTreeSet::new(),
            aliases: UniqueNames::default(),
            references: HashMap::new(),
            shared_keys: HashMap::new(),
            terms: Vec::new(),
            written: 0,
        }
    }

    pub fn finish(self) -> Definition {
        Definition {
            range_table: self.range_table.into(),
            terms: self.terms.into(),
            dependencies: self.dependencies.into_iter().collect(),
            keyed_tables: self.recorded.keyed_tables.iter().copied().collect(),
        }
    }

    /// The entry by which the fields of a relation's rows are kept by number.
    pub fn row_type(&mut self, relation: ObjectId) -> RangeIndex {
        let entry = RangeEntry::row_type(relation);
        self.dependencies.insert(relation);
        let position = self.range_table.iter().position(|known| *known == entry).unwrap_or_else(|| {
            self.range_table.push(entry);
            self.range_table.len() - 1
        });
        RangeIndex(position as u32)
    }

    pub fn sql(&mut self, text: &str) {
        match self.terms.last_mut() {
            Some(Term::Sql(before)) => before.push_str(text),
            _ => self.terms.push(Term::Sql(text.to_owned())),
        }
    }

    pub fn sql_if(&mut self, is_wanted: bool, text: &str) {
        if is_wanted {
            self.sql(text);
        }
    }

    pub fn term(&mut self, term: Term) {
        self.terms.push(term);
    }

    pub fn append(&mut self, terms: Vec<Term>) {
        self.terms.extend(terms);
    }

    /// Returns what `write` writes, instead of adding it to the definition.
    pub fn aside(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<Vec<Term>> {
        let before = std::mem::take(&mut self.terms);
        write(self)?;
        Ok(std::mem::replace(&mut self.terms, before))
    }

    pub fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        separator: &str,
        mut write: impl FnMut(&mut Self, T) -> Result<()>,
    ) -> Result<()> {
        for (position, item) in items.into_iter().enumerate() {
            self.sql_if(position > 0, separator);
            write(self, item)?;
        }
        Ok(())
    }

    pub fn between(&mut self, open: &str, close: &str, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.sql(open);
        write(self)?;
        self.sql(close);
        Ok(())
    }

    /// Goes one level deeper into the tree.
    pub fn nested(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        const RED_ZONE_BYTES: usize = 128 << 10;
        memory::checkpoint();
        stacker::maybe_grow(RED_ZONE_BYTES, 8 * RED_ZONE_BYTES, || write(self))
    }

    pub fn reference(&mut self, column: ColumnId) -> Result<()> {
        self.repeat(recorded(&self.references, column)?.clone())
    }

    /// Writes all copies of a grouping key that holds a subquery alike, down to their aliases, since the binder
    /// recognises them by their syntax.
    pub fn sharing_keys(&mut self, node: &ast::Expr, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let Some(&key) = self.recorded.shared_keys.get(&node.id()) else { return write(self) };
        if !self.shared_keys.contains_key(&key) {
            let terms = self.aside(write)?;
            self.shared_keys.insert(key, terms);
        }
        self.repeat(self.shared_keys[&key].clone())
    }

    fn repeat(&mut self, terms: Vec<Term>) -> Result<()> {
        self.written += terms.len();
        self.append(terms);
        if self.written > MAX_TERMS { Err(too_complex()) } else { Ok(()) }
    }

    /// The value of a column that USING merges.
    pub fn merged(&mut self, value: &Expr) -> Result<()> {
        match value {
            Expr::Column(column) => self.reference(column.id),
            Expr::Cast { input, to, .. } => self.between("", &format!("::{}", spell_type(*to)?), |w| w.merged(input)),
            Expr::Coalesce(sides) => self.between("COALESCE(", ")", |w| w.list(sides, ", ", Self::merged)),
            _ => Err(SqlError::internal("USING merged two columns in an unknown way")),
        }
    }
}
