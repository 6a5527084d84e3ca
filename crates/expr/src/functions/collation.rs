//! ICU's collations: the order that Unicode gives to the words of one language, or of none in particular.
//!
//! Texts are compared and sorted by their *keys*, which are bytes. A key is ICU's, a zero, and the text itself. So texts
//! that ICU ranks alike are ordered by their bytes, as in PostgreSQL, and the least key gives the least text.

use icu_collator::CollatorBorrowed;
use icu_collator::options::CollatorOptions;
use icu_locale_core::LanguageIdentifier;
use icu_locale_core::subtags::{Language, Region};
use model::Type::{Bytea, Text};
use model::{IcuLocale, Result, SqlError};

use super::Meaning;
use super::call::Row;
use super::overload::{Overload, WRITTEN, function, ok, writer};
use crate::Collation;
use crate::vector::cell::Written;

const ROOT: Collation = Collation::Icu(IcuLocale::ROOT);

pub const FUNCTIONS: &[Overload] = &[
    writer("(icu_key)", &[Text], Bytea, write_key).infallible().means(Meaning::CollationKey).under(ROOT),
    // The second argument is a locale's tag.
    writer("(icu_key)", &[Text, Text], Bytea, write_key).infallible().means(Meaning::CollationKey).under(ROOT),
    function("(icu_text)", &[Bytea], Text, |r| {
        let text = r.bytes(0).rsplit(|byte| *byte == 0).next().unwrap_or_default();
        ok(String::from_utf8_lossy(text).into_owned())
    })
    .infallible(),
];

fn collator(tag: &str) -> Option<CollatorBorrowed<'static>> {
    let mut parts = tag.split('-');
    let language = Language::try_from_str(parts.next()?).ok()?;
    let region = parts.next().map(Region::try_from_str).transpose().ok()?;
    let locale = LanguageIdentifier::from((language, None, region));
    CollatorBorrowed::try_new(locale.into(), CollatorOptions::default()).ok()
}

fn write_key(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let make = || collator(r.text_or(1, IcuLocale::ROOT.tag())).ok_or_else(|| SqlError::unsupported("this locale"));
    let Ok(()) = r.call.compiled(&[1], make)?.write_sort_key_to(r.text(0), out);
    out.push(0);
    out.extend_from_slice(r.text(0).as_bytes());
    WRITTEN
}
