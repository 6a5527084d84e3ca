//! What a value may have been computed from.

use crate::syntax::ast::Alias;

/// How many stored rows may have had a part in a value.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Span {
    #[default]
    NoRow,
    OneRow,
    /// Several, each of which names the role that asks.
    OwnRows,
    AnyRows,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Origin {
    pub span: Span,
    /// Whether it depends on who asks.
    pub asks: bool,
    /// A bit for each stored column, by its position. Only a guard that reads one table is judged by these.
    pub columns: u64,
    /// Whether one stored value may have decided how much of another it shows.
    pub is_masked: bool,
}

impl Origin {
    pub const ASKER: Origin = Origin { span: Span::NoRow, asks: true, columns: 0, is_masked: false };
    pub const ANY_COLUMN: Origin = Origin { span: Span::OneRow, asks: false, columns: u64::MAX, is_masked: false };

    pub fn of(span: Span) -> Origin {
        Origin { span, ..Origin::default() }
    }

    /// A column beyond the bits may be any.
    pub fn column(position: usize) -> Origin {
        Origin { columns: 1u64.checked_shl(position as u32).unwrap_or(u64::MAX), ..Origin::ANY_COLUMN }
    }

    pub fn is_stored(self) -> bool {
        self.span != Span::NoRow
    }

    #[must_use]
    pub fn and(self, other: Origin) -> Origin {
        Origin {
            span: self.span.max(other.span),
            asks: self.asks || other.asks,
            columns: self.columns | other.columns,
            is_masked: self.is_masked || other.is_masked,
        }
    }
}

impl FromIterator<Origin> for Origin {
    fn from_iter<I: IntoIterator<Item = Origin>>(origins: I) -> Self {
        origins.into_iter().fold(Origin::default(), Origin::and)
    }
}

/// The origins of the columns of a query or a FROM item.
#[derive(Clone, Default)]
pub(super) struct Rows {
    pub alias: Option<String>,
    /// A column whose name is not known may be meant by any. The list is `None` if not even their order is known.
    pub columns: Option<Vec<(Option<String>, Origin)>>,
    /// That of a whole row.
    pub whole: Origin,
    /// The span of a value that is computed from all the rows.
    pub together: Span,
}

impl Rows {
    pub fn new(columns: Vec<(Option<String>, Origin)>, together: Span) -> Rows {
        let whole = columns.iter().map(|(_, origin)| *origin).collect();
        Rows { alias: None, columns: Some(columns), whole, together }
    }

    /// Rows whose columns are not told apart.
    pub fn uniform(whole: Origin) -> Rows {
        let together = if whole.span == Span::NoRow { Span::NoRow } else { Span::AnyRows };
        Rows { alias: None, columns: None, whole, together }
    }

    #[must_use]
    pub fn renamed(mut self, alias: &Alias) -> Rows {
        for ((name, _), new) in self.columns.iter_mut().flatten().zip(&alias.columns) {
            *name = Some(new.clone());
        }
        Rows { alias: Some(alias.name.clone()), ..self }
    }

    /// Those of the columns, if they are told apart.
    pub fn origins(&self) -> Vec<Origin> {
        self.columns.as_ref().map_or_else(|| vec![self.whole], |columns| columns.iter().map(|it| it.1).collect())
    }

    /// Only the first few are kept, so the others have had a part in each value.
    #[must_use]
    pub fn picked(mut self) -> Rows {
        let columns = self.columns.iter_mut().flatten().map(|(_, origin)| origin);
        for origin in columns.chain([&mut self.whole]).filter(|origin| origin.span != Span::NoRow) {
            origin.span = origin.span.max(self.together);
        }
        self
    }

    /// The origin of all that a name may mean here.
    pub fn origin_of(&self, path: &[String]) -> Origin {
        let Some(columns) = &self.columns else { return self.whole };
        let ends_in_column = path.len() > 1 && columns.iter().any(|(name, _)| name.as_ref() == path.last());
        if self.alias.as_ref().is_some_and(|alias| path.contains(alias)) && !ends_in_column {
            return self.whole;
        }
        let meant = columns.iter().filter(|(name, _)| name.as_ref().is_none_or(|name| path.contains(name)));
        meant.map(|(_, origin)| *origin).collect()
    }
}
