//! The syntax that Ledgerline borrows from Snowflake, Redshift and DuckDB.
//!
//! Each construct is respelt in words that PostgreSQL's grammar takes, around a *marker*: a quoted name in parentheses,
//! which [`super::lower`] recognises. `QUALIFY c` becomes `WINDOW "(qualify)" AS (PARTITION BY c)`, for example.
//!
//! Invariant: a translation is used only for a statement that PostgreSQL would refuse. One that reads both ways is refused.

use std::ops::Range;

use grammar::TokenKind;
use model::{SqlError, SqlState};

use super::text::Text;

pub(super) const QUALIFY: &str = "(qualify)";
pub(super) const TRY: &str = "(try)";
pub(super) const IGNORE_NULLS: &str = "(ignore nulls)";
pub(super) const ALL: &str = "(all)";
pub(super) const EXCLUDE: &str = "(exclude)";
pub(super) const AS_OF: &str = "(asof)";

/// What may follow a query's last condition or key.
const CLAUSE_STARTS: [&str; 20] = [
    "having",
    "window",
    "order by",
    "limit",
    "offset",
    "fetch",
    "for",
    "union",
    "intersect",
    "except",
    "on conflict",
    "returning",
    "into",
    "with data",
    "with no data",
    "with check",
    "with local",
    "distributed by",
    "distributed randomly",
    "distributed replicated",
];
/// After one of these, a word is a name.
const BEFORE_NAMES: &str =
    "select distinct from join where and or not by on having case when then else as , ( = < > + - /";

pub(super) struct Translation {
    pub sql: String,
    /// Whether PostgreSQL would refuse the statement even if its grammar took it.
    pub is_certain: bool,
    /// Whether it has a whole ASOF JOIN, and nothing shows that the word is meant as an alias.
    pub may_mean_as_of: bool,
}

/// Tokens, and the text that takes their place. With no tokens, it goes before the one at that position.
type Edit = (Range<usize>, String);

/// `None` if the statement shows no sign of borrowed syntax.
pub(super) fn translate(text: &Text) -> Option<Translation> {
    let mut edits = Vec::new();
    let mut is_certain = false;
    let mut may_mean_as_of = false;
    for (at, token) in text.tokens.iter().enumerate().skip(1) {
        let found = match token.kind {
            TokenKind::Ident if text.has_words(at, "qualify") => qualify(text, at),
            TokenKind::Ident if text.has_words(at, "try_cast (") => try_cast(text, at),
            TokenKind::Ident if text.has_words(at, "asof") => as_of_join(text, at).map(|(edits, condition)| {
                is_certain |= hides_a_table_that_is_used(text, at);
                may_mean_as_of |= may_have_inequality(text, condition) && !is_qualifier(text, "asof");
                edits
            }),
            TokenKind::Ident if text.has_words(at, "listagg ( distinct") => distinct_within_group(text, at),
            TokenKind::NullsP => null_treatment(text, at - 1),
            TokenKind::GroupP if text.has_words(at, "group by all") => group_by_all(text, at + 2),
            TokenKind::Exclude => exclude(text, at),
            // The grammar keeps these two words for another use.
            TokenKind::Format if text.has_words(0, "copy") && text.has_words(at, "format json") => {
                Some(vec![(at + 1..at + 2, "'json'".to_owned())])
            }
            _ => None,
        };
        edits.extend(found.into_iter().flatten());
    }
    edits.first()?;
    edits.sort_by_key(|(tokens, _)| (tokens.start, tokens.end));
    let mut sql = String::new();
    let mut copied = 0;
    for (tokens, replacement) in edits {
        let start = text.tokens.get(tokens.start).map_or(text.sql.len(), |token| token.range().start);
        sql += text.sql.get(copied..start)?;
        sql += &format!(" {replacement} ");
        copied = if tokens.is_empty() { start } else { text.bytes(tokens).end };
    }
    Some(Translation { sql: sql + &text.sql[copied..], is_certain, may_mean_as_of })
}

/// The position after the last token of the clause that `start` is in.
fn clause_end(text: &Text, start: usize) -> usize {
    memory::checkpoint();
    let is_inside = |at: &usize| !CLAUSE_STARTS.iter().any(|words| text.has_words(*at, words));
    text.siblings(start).take_while(is_inside).last().map_or(start, |last| last + 1)
}

/// The position after the parentheses that open at `at`.
fn after_parentheses(text: &Text, at: usize) -> Option<usize> {
    text.has_words(at, "(").then(|| text.siblings(at).nth(1))?.map(|closing| closing + 1)
}

fn qualify(text: &Text, at: usize) -> Option<Vec<Edit>> {
    let is_name = BEFORE_NAMES.split(' ').any(|word| text.has_words(at - 1, word))
        || [",", ".", "from", "where", "join", "on", "as"].iter().any(|word| text.has_words(at + 1, word));
    let end = (!is_name).then(|| clause_end(text, at + 1)).filter(|end| *end > at + 1)?;
    let mut depth = 0;
    let earlier = text.tokens[..at].iter().rev().find(|token| {
        depth += token.nesting();
        depth > 0 || depth == 0 && matches!(token.kind, TokenKind::Select | TokenKind::Window)
    });
    let opening = if earlier?.kind == TokenKind::Window { "," } else { "WINDOW" };
    let closing = if text.has_words(end, "window") { (end..end + 1, "),") } else { (end..end, ")") };
    Some(vec![(at..at + 1, format!("{opening} \"{QUALIFY}\" AS (PARTITION BY")), (closing.0, closing.1.to_owned())])
}

fn try_cast(text: &Text, at: usize) -> Option<Vec<Edit>> {
    text.find(at + 2, "as")?;
    let end = after_parentheses(text, at + 1)?;
    Some(vec![(at..at + 1, format!("\"{TRY}\"(CAST")), (end - 1..end, "))".to_owned())])
}

/// The grammar takes DISTINCT only with an ORDER BY that is among the arguments.
fn distinct_within_group(text: &Text, at: usize) -> Option<Vec<Edit>> {
    let end = after_parentheses(text, at + 1)?;
    text.has_words(end, "within group (").then(|| vec![(end - 1..end + 3, String::new())])
}

/// IGNORE NULLS or RESPECT NULLS, on either side of a call's closing parenthesis.
fn null_treatment(text: &Text, at: usize) -> Option<Vec<Edit>> {
    let ignores = text.has_words(at, "ignore");
    if !ignores && !text.has_words(at, "respect") {
        return None;
    }
    let is_outside = at > 0 && text.has_words(at - 1, ")") && text.has_words(at + 2, "over");
    let start = if is_outside { at - 1 } else { text.has_words(at + 2, ")").then_some(at)? };
    Some(vec![(start..start + 3, if ignores { format!(", \"{IGNORE_NULLS}\")") } else { ")".to_owned() })])
}

fn group_by_all(text: &Text, all: usize) -> Option<Vec<Edit>> {
    let is_alone = clause_end(text, all + 1) == all + 1 || text.has_words(all + 1, "qualify");
    is_alone.then(|| vec![(all..all + 1, format!("\"{ALL}\""))])
}

fn exclude(text: &Text, at: usize) -> Option<Vec<Edit>> {
    if text.tokens[at - 1].kind != TokenKind::Ascii42 {
        return None;
    }
    if text.has_words(at + 1, "(") {
        return Some(vec![(at..at + 1, format!(", \"{EXCLUDE}\""))]);
    }
    text.tokens.get(at + 1)?;
    Some(vec![(at..at + 2, format!(", \"{EXCLUDE}\"({})", text.between(at + 1..at + 2)))])
}

/// DuckDB's `ASOF [LEFT] JOIN` with ON or USING, and Snowflake's with MATCH_CONDITION, which is a left join.
/// Also returns the position of its condition's first word.
fn as_of_join(text: &Text, at: usize) -> Option<(Vec<Edit>, usize)> {
    let has_side = ["inner", "left", "right", "full"].iter().any(|side| text.has_words(at + 1, side));
    ["join", "outer join"].iter().find(|words| text.has_words(at + 1 + usize::from(has_side), words))?;
    let starts_condition = |at: &usize| ["on", "using (", "match_condition ("].iter().any(|it| text.has_words(*at, it));
    let condition = text.siblings(at + 1).find(starts_condition)?;
    if text.has_words(condition, "on") {
        return Some((
            vec![(at..at + 1, String::new()), (condition..condition + 1, format!("ON \"{AS_OF}\" AND"))],
            condition,
        ));
    }
    if text.has_words(condition, "using") {
        return Some((
            vec![(at..at + 1, String::new()), (condition..condition + 2, format!("USING (\"{AS_OF}\","))],
            condition,
        ));
    }
    let end = after_parentheses(text, condition + 1)?;
    let kind = if text.has_words(at + 1, "join") && !text.has_words(at - 1, "left") { "LEFT" } else { "" };
    let mut edits = vec![(at..at + 1, kind.to_owned()), (condition..condition + 1, format!("ON \"{AS_OF}\" AND"))];
    edits.extend(text.has_words(end, "on").then(|| (end..end + 1, "AND".to_owned())));
    Some((edits, condition))
}

/// Whether the join's condition that begins here could be that of an ASOF JOIN.
fn may_have_inequality(text: &Text, condition: usize) -> bool {
    let ends_join = |at: &usize| ["join", "where", "group by", "qualify", ","].iter().any(|it| text.has_words(*at, it));
    let end = text.siblings(condition).find(ends_join).unwrap_or(usize::MAX).min(clause_end(text, condition));
    let is_inequality = |at| ["<", "<=", ">", ">=", "between"].iter().any(|it| text.has_words(at, it));
    text.has_words(condition, "using") || (condition..end).any(is_inequality)
}

fn is_qualifier(text: &Text, name: &str) -> bool {
    let has_name = |at: usize| text.between(at - 1..at).trim_matches('"').eq_ignore_ascii_case(name);
    (1..text.tokens.len()).any(|at| text.tokens[at].is_period() && has_name(at))
}

pub(super) fn ambiguous_as_of() -> SqlError {
    SqlError::new(SqlState::AMBIGUOUS_ALIAS, "ASOF could begin an ASOF JOIN, or be the alias of the table before it").hint(
        "For the nearest match, give that table an alias: sale s ASOF JOIN rate. For a plain join, write sale AS asof JOIN rate.",
    )
}

/// To PostgreSQL, the `asof` of `FROM sale ASOF JOIN rate ON sale.at >= rate.at` is an alias, and so `sale.at` an error.
fn hides_a_table_that_is_used(text: &Text, asof: usize) -> bool {
    memory::checkpoint();
    let word = |at: usize| text.between(at..at + 1).trim_matches('"');
    let precedes_period = |at: &usize| text.tokens.get(at + 1).is_some_and(|next| next.is_period());
    let uses = |name| (0..text.tokens.len()).filter(move |at| word(*at).eq_ignore_ascii_case(name));
    let (qualifiers, others): (Vec<_>, Vec<_>) = uses(word(asof - 1)).partition(precedes_period);
    let qualifies_column =
        |at: &usize| *at > asof && !["from", "join", ","].iter().any(|it| text.has_words(at - 1, it));
    others.len() == 1 && qualifiers.iter().any(qualifies_column) && !is_qualifier(text, "asof")
}
