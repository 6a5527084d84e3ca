//! Which errors a function's handler catches.

use model::{Retry, SqlError, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Condition {
    Others,
    /// One that ends in `000` stands for its whole class.
    State(SqlState),
}

impl Condition {
    /// `is_raised` says that a RAISE is known to have made the error.
    pub fn catches(self, error: &SqlError, is_raised: bool) -> bool {
        let state = error.state;
        match self {
            _ if !is_raised && (is_ledgerlines_own(error) || may_be_a_limit(error)) => false,
            Condition::Others => !matches!(state, SqlState::ASSERT_FAILURE | SqlState::QUERY_CANCELED),
            Condition::State(wanted) => {
                let class = wanted.as_str().strip_suffix("000");
                state == wanted || class.is_some_and(|class| state.as_str().starts_with(class))
            }
        }
    }
}

/// Whether PostgreSQL might have had no error at all. A handler that turns errors into NULL would give wrong answers if it
/// caught these, wherever Ledgerline lacks a feature, a host or memory.
pub fn is_ledgerlines_own(error: &SqlError) -> bool {
    let state = error.state.as_str();
    let is_of_own_class = ["08", "0A", "53", "54", "57", "XX"].contains(&&state[..2]);
    is_of_own_class || error.retry != Retry::Never || matches!(state, "40001" | "58030")
}

/// The same for the codes that PostgreSQL raises too: a numeric of over 38 digits, or a function, a catalog or a column
/// that is missing though it has one of the system's names.
fn may_be_a_limit(error: &SqlError) -> bool {
    let names_the_system = |lead: &str| {
        let is_systems = |name: &str| name.starts_with("pg_") || name.starts_with("information_schema.");
        error.message.strip_prefix(lead).is_some_and(|name| is_systems(name) && !name.starts_with("pg_temp"))
    };
    match error.state {
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE => error.hint.as_deref() == Some(crate::numeric::LIMIT_HINT),
        SqlState::UNDEFINED_FUNCTION => names_the_system("function "),
        SqlState::UNDEFINED_TABLE => names_the_system("relation \""),
        SqlState::UNDEFINED_COLUMN => {
            let spelling = error.message.strip_prefix("column ").and_then(|it| it.strip_suffix(" does not exist"));
            let name = spelling.and_then(|it| it.trim_matches('"').rsplit('.').next());
            matches!(name, Some("xmin" | "xmax" | "cmin" | "cmax"))
        }
        _ => false,
    }
}
