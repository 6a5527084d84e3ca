//! Tells apart the keys of grouping sets that binding has made equal.
//!
//! A parameter is bound to its value, and a SQL function to its body. So `date_trunc($1, at)` and `date_trunc($2, at)` may
//! become one expression, though they are two keys, and a set may hold one without the other. A query that has grouping sets
//! therefore notes which parameters, variables, functions and short CASEs each expression *mentions*.
//!
//! As in PostgreSQL, that decides the key of a whole output, sort key, window key or argument of GROUPING. A part of a larger
//! expression means the first key that equals it. That must not confuse a call that PostgreSQL does not inline with its
//! body, so such a call is [`sealed`].

use std::collections::HashMap;

use expr::{ColumnId, Expr};
use model::{ObjectId, Result, Type, Value};

use crate::binder::Binder;
use crate::deferred::Deferred;

#[derive(Clone, PartialEq)]
pub(crate) enum Mention {
    Parameter(usize),
    /// Its position, and the field if it is a record.
    Variable(usize, Vec<String>),
    Function(ObjectId),
    /// `CASE x WHEN 1`, which is bound as `CASE WHEN x = 1` is. A subquery is left out, as each copy has its own column.
    CaseOperand(Option<Expr>),
}

/// In the order of binding.
pub(crate) type Mentions = Vec<Mention>;

/// Those of one query.
#[derive(Default)]
pub(crate) struct MentionLog {
    /// Set if the query has grouping sets. Otherwise no expression has any mentions.
    pub is_kept: bool,
    all: Mentions,
    pub of_targets: HashMap<usize, Mentions>,
    /// Those of each argument, by the result of the call.
    pub of_groupings: HashMap<ColumnId, Vec<Mentions>>,
    pub window_keys: Vec<WindowKey>,
    pub closed_calls: Vec<ClosedCall>,
}

/// An inlined call that PostgreSQL does not inline. No key can stand for a part of its body.
pub(crate) struct ClosedCall {
    pub value: Expr,
    pub arguments: Vec<Expr>,
    /// Going by the function's declaration and its arguments, whatever its body does.
    pub is_immutable: bool,
}

pub(crate) struct WindowKey {
    pub value: Expr,
    pub mentions: Mentions,
    /// What the windows hold: the value, or a column for it if an earlier key has the same value.
    pub stand_in: Expr,
}

/// The same value, in a form that equals only another call of that function. The planner folds the seal away.
pub(crate) fn sealed(function: ObjectId, value: Expr) -> Expr {
    // A function that only passes on such a call is inlined to it.
    let is_seal = |test: &Expr| matches!(test, Expr::IsNull(id) if matches!(**id, Expr::Literal(_, Type::Oid)));
    if value.columns().is_empty()
        || matches!(&value, Expr::Case { branches, .. } if branches.iter().any(|it| is_seal(&it.0)))
    {
        return value;
    }
    let never = Expr::IsNull(Box::new(Expr::Literal(Value::Int(function.0.into()), Type::Oid)));
    Expr::Case { branches: vec![(never, Expr::null(value.ty()))], otherwise: Box::new(value) }
}

impl MentionLog {
    pub fn is_of_target(&self, target: usize, mentions: &Mentions) -> bool {
        self.of_targets.get(&target).map_or(mentions.is_empty(), |own| own == mentions)
    }
}

impl Binder<'_> {
    pub fn mention(&mut self, mention: impl FnOnce() -> Mention) {
        if let Some(level) = self.levels.last_mut().filter(|level| level.mentions.is_kept) {
            level.mentions.all.push(mention());
        }
    }

    /// Binds something, and also returns what it mentions.
    pub fn with_mentions<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Mentions)> {
        let earlier = self.level().mentions.all.len();
        let bound = bind(self)?;
        Ok((bound, self.level().mentions.all[earlier..].to_vec()))
    }

    /// What is to stand for a window's key. Keys that differ in their mentions get different expressions.
    pub fn distinct_window_key(&mut self, value: Expr, mentions: Mentions) -> Expr {
        let log = &self.level().mentions;
        if !log.is_kept {
            return value;
        }
        if let Some(same) = log.window_keys.iter().find(|it| it.value == value && it.mentions == mentions) {
            return same.stand_in.clone();
        }
        let mut stand_in = value.clone();
        if log.window_keys.iter().any(|it| it.value == value) && !self.deferred.any_in(&value) {
            let column = self.columns.add("key", value.ty());
            self.collations.note(column, &value);
            self.deferred.insert(column.id, Deferred::Computed(column, value.clone()));
            stand_in = column.into();
        }
        self.level().mentions.window_keys.push(WindowKey { value, mentions, stand_in: stand_in.clone() });
        stand_in
    }
}
