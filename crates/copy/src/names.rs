//! Matches the names that files give to values, in keys, footers, headers and folders, with those of columns.

use model::MAX_NAME_BYTES;
use unicode_normalization::UnicodeNormalization;

/// How alike two names are. The closest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    Same,
    /// The candidate is the name in lower case.
    Lowered,
    /// They differ only in case, or in whether accents are characters of their own, as in the names of files on macOS.
    Caseless,
}

/// The name as SQL keeps it.
fn truncated(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

/// The positions of the candidates that match a name most closely. Several are an ambiguity.
pub(crate) fn best_matches<'a>(name: &str, candidates: impl Iterator<Item = &'a String>) -> Vec<usize> {
    let ranked: Vec<_> =
        candidates.zip(0..).filter_map(|(it, position)| Some((likeness(name, it)?, position))).collect();
    let best = ranked.iter().map(|&(likeness, _)| likeness).min();
    ranked.into_iter().filter(|&(likeness, _)| Some(likeness) == best).map(|(_, position)| position).collect()
}

pub(crate) fn is_same_name(one: &str, other: &str) -> bool {
    likeness(one, other).is_some()
}

/// Whether a name means this column, and none of the table's `columns` more closely.
pub(crate) fn names_column(name: &str, column: &str, columns: &[String]) -> bool {
    likeness(name, column).is_some_and(|own| columns.iter().filter_map(|it| likeness(name, it)).all(|it| own <= it))
}

/// With whether they are alike only once they are truncated, which ranks after any other likeness.
fn likeness(name: &str, candidate: &str) -> Option<(bool, Likeness)> {
    let is_long = name.len().max(candidate.len()) > MAX_NAME_BYTES;
    match likeness_in_full(name, candidate) {
        Some(likeness) => Some((false, likeness)),
        None if is_long => Some((true, likeness_in_full(truncated(name), truncated(candidate))?)),
        None => None,
    }
}

fn likeness_in_full(name: &str, candidate: &str) -> Option<Likeness> {
    if name == candidate {
        return Some(Likeness::Same);
    }
    let is_alike = match name.is_ascii() && candidate.is_ascii() {
        true => name.eq_ignore_ascii_case(candidate),
        false => differ_only_in_case(name, candidate),
    };
    // SQL lowers only the ASCII letters of a name that is not quoted.
    let is_lowered = || name.to_ascii_lowercase() == candidate || name.to_lowercase() == candidate;
    is_alike.then(|| if is_lowered() { Likeness::Lowered } else { Likeness::Caseless })
}

/// `MASSE` is `maße` and `SIRA` is `sıra`, but `masse` and `sira` are other words, so the names are not simply folded.
fn differ_only_in_case(one: &str, other: &str) -> bool {
    let composed = |name: &str| name.nfc().collect::<String>().replace('İ', "I");
    let [one, other] = [one, other].map(composed);
    one.to_lowercase() == other.to_lowercase() || one.to_uppercase() == other || one == other.to_uppercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_match_in_any_case_of_any_alphabet() {
        let alike = [
            ("BELØP", "beløp"),
            ("beløp", "belØp"),
            ("Имя", "имя"),
            ("GRÖSSE", "größe"),
            ("ΟΔΟΣ", "οδος"),
            ("İl", "il"),
            ("SIRA", "sıra"),
            ("A\u{30a}r", "år"),
        ];
        for (one, other) in alike {
            assert!(is_same_name(one, other) && is_same_name(other, one), "{one}");
        }
        for (one, other) in [("masse", "maße"), ("sira", "sıra"), ("Ar", "år")] {
            assert!(!is_same_name(one, other), "{one}");
        }
    }

    #[test]
    fn the_closest_name_wins() {
        let columns = ["ÉTAT", "état", "Nom", "NOM"].map(str::to_owned);
        let found = ["ÉTAT", "État", "nom", "etat"].map(|name| best_matches(name, columns.iter()));
        assert_eq!(found, [vec![0], vec![1], vec![2, 3], vec![]]);
    }
}
