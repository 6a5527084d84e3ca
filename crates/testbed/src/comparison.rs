//! Whether Ledgerline's answer to a statement is PostgreSQL's.
//!
//! Column names, types, command tags, SQLSTATEs and the text of values must all be the same, with two exceptions:
//! floats, whose sums depend on the order of rows, and a quotient's digits past the sixteenth.

use crate::Reply;

const FLOAT4: u32 = 700;
const FLOAT8: u32 = 701;
const NUMERIC: u32 = 1700;

/// The first way in which two answers to `sql` differ. Rows are compared in order only if `sql` orders them, or
/// holds the comment `-- ordered`.
pub fn difference(sql: &str, expected: &[Reply], got: &[Reply]) -> Option<String> {
    first_difference(sql, expected, got, same_value)
}

/// As [`difference`], with no exception for floats or quotients.
pub fn exact_difference(sql: &str, expected: &[Reply], got: &[Reply]) -> Option<String> {
    first_difference(sql, expected, got, |_, expected, got| expected == got)
}

type Value = Option<Vec<u8>>;

fn first_difference(
    sql: &str,
    expected: &[Reply],
    got: &[Reply],
    same_value: fn(u32, &Value, &Value) -> bool,
) -> Option<String> {
    let expected = canonical(sql, expected);
    let got = canonical(sql, got);
    let mut types = Vec::new();
    for position in 0..expected.len().max(got.len()) {
        let same = match (expected.get(position), got.get(position)) {
            (Some(Reply::Row(a)), Some(Reply::Row(b))) => {
                a.len() == b.len() && a.iter().zip(b).zip(&types).all(|((a, b), &ty)| same_value(ty, a, b))
            }
            (Some(Reply::Error { code: a, .. }), Some(Reply::Error { code: b, .. })) => a == b,
            (a, b) => a == b,
        };
        if !same {
            return Some(format!(
                "PostgreSQL: {}\nLedgerline: {}",
                show(expected.get(position)),
                show(got.get(position))
            ));
        }
        if let Reply::Columns(columns) = expected[position] {
            types = columns.iter().map(|(_, ty)| *ty).collect();
        }
    }
    None
}

/// A statement that fails may or may not have sent some rows first.
fn canonical<'a>(sql: &str, replies: &'a [Reply]) -> Vec<&'a Reply> {
    let failure = replies.iter().position(|reply| matches!(reply, Reply::Error { .. }));
    let mut replies: Vec<_> = replies[failure.unwrap_or(0)..].iter().collect();
    if !is_ordered(sql) && !sql.contains("-- ordered") {
        let is_row = |reply: &Reply| matches!(reply, Reply::Row(_) | Reply::Other('d', _));
        for rows in replies.chunk_by_mut(|a, b| is_row(a) && is_row(b)) {
            rows.sort_by_cached_key(|row| sort_key(row));
        }
    }
    replies
}

/// Long numbers go last and rounded, so that their last digits do not decide the order.
fn sort_key(row: &Reply) -> (Vec<Option<Vec<u8>>>, Vec<String>, String) {
    let Reply::Row(values) = row else { return (Vec::new(), Vec::new(), show(Some(&row))) };
    let rounded = |value: &Option<Vec<u8>>| Some(format!("{:.4e}", text(value)?.parse::<f64>().ok()? + 0.0));
    let exact = values.iter().map(|value| value.clone().filter(|_| rounded(value).is_none())).collect();
    (exact, values.iter().filter_map(rounded).collect(), show(Some(&row)))
}

fn is_ordered(sql: &str) -> bool {
    let mut depth = 0;
    let is_outermost = |&character: &char| {
        depth += i32::from(character == '(') - i32::from(character == ')');
        depth == 0
    };
    let outermost: String = sql.split('\'').step_by(2).flat_map(str::chars).filter(is_outermost).collect();
    let words: Vec<_> = outermost.split_whitespace().map(str::to_lowercase).collect();
    words.first().is_some_and(|word| word == "fetch") || words.windows(2).any(|pair| pair == ["order", "by"])
}

fn text(value: &Option<Vec<u8>>) -> Option<&str> {
    std::str::from_utf8(value.as_ref()?).ok()
}

fn same_value(ty: u32, expected: &Option<Vec<u8>>, got: &Option<Vec<u8>>) -> bool {
    let (Some(a), Some(b)) = (text(expected), text(got)) else { return expected == got };
    let is_close = |relative: f64, absolute: f64| match (a.parse::<f64>(), b.parse::<f64>()) {
        (Ok(a), Ok(b)) => a.is_finite() && (a - b).abs() <= absolute.max(relative * a.abs()),
        _ => false,
    };
    let is_quotient = |number: &str| number.split_once('.').is_some_and(|(_, places)| places.len() >= 12);
    a == b
        || match ty {
            FLOAT4 => is_close(1e-5, 0.0),
            FLOAT8 => is_close(1e-11, 1e-13),
            NUMERIC => is_quotient(a) && is_quotient(b) && is_close(2e-15, 1e-16),
            _ => false,
        }
}

fn show(reply: Option<&&Reply>) -> String {
    match reply {
        Some(Reply::Row(values)) => {
            let show = |value: &Option<Vec<u8>>| {
                value.as_deref().map_or("NULL".into(), |v| String::from_utf8_lossy(v).into_owned())
            };
            values.iter().map(show).collect::<Vec<String>>().join(" | ")
        }
        Some(Reply::Other(kind, body)) => format!("{kind} {}", body.escape_ascii()),
        Some(other) => format!("{other:?}"),
        None => "nothing more".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numerics(values: &[&str]) -> Vec<Reply> {
        let rows = values.iter().map(|value| Reply::Row(vec![Some(value.as_bytes().to_vec())]));
        [Reply::Columns(vec![("n".to_owned(), NUMERIC)])].into_iter().chain(rows).collect()
    }

    #[test]
    fn order_matters_only_where_the_outermost_query_asks_for_it() {
        let up = numerics(&["1", "2"]);
        let down = numerics(&["2", "1"]);
        assert!(difference("SELECT n FROM (SELECT n FROM t ORDER BY n) s", &up, &down).is_none());
        assert!(difference("SELECT n FROM t ORDER BY n", &up, &down).is_some());
    }

    #[test]
    fn a_cent_or_a_scale_is_a_difference_but_a_quotients_twentieth_digit_is_not() {
        let differ = |a, b| difference("", &numerics(&[a]), &numerics(&[b])).is_some();
        assert!(differ("12345678901234567.01", "12345678901234567.02"));
        assert!(differ("1.0", "1.00"));
        assert!(!differ("0.33333333333333333333", "0.3333333333333333"));
    }
}
