//! The collation "und-x-icu": the order that Unicode gives to the words of no language in particular.
//!
//! Texts are compared and sorted by their *keys*, which are bytes. A key is ICU's, a zero, and the text itself. So texts
//! that ICU ranks alike are ordered by their bytes, as in PostgreSQL, and the least key gives the least text.

use icu_collator::CollatorBorrowed;
use icu_collator::options::CollatorOptions;
use memory::Global;
use model::Type::{Bytea, Text};

use super::overload::{ANY, Overload, WRITTEN, function, ok, writer};
use super::{Case, Meaning};
use crate::{Collation, Expr};

static ROOT: Global<CollatorBorrowed<'static>> = Global::new(|| {
    CollatorBorrowed::try_new(Default::default(), CollatorOptions::default()).expect("the root collation is built in")
});

pub const FUNCTIONS: &[Overload] = &[
    // It marks a value for the binder.
    function("(collate_icu)", &[ANY], ANY, |r| Ok(r.cell(0)))
        .refined(|args| args.first().map(Expr::ty))
        .infallible()
        .means(Meaning::Collate)
        .under(Collation::Icu),
    writer("(icu_key)", &[Text], Bytea, |r, out| {
        let Ok(()) = ROOT.write_sort_key_to(r.text(0), out);
        out.push(0);
        out.extend_from_slice(r.text(0).as_bytes());
        WRITTEN
    })
    .infallible()
    .means(Meaning::CollationKey)
    .under(Collation::Icu),
    function("(icu_text)", &[Bytea], Text, |r| {
        let text = r.bytes(0).rsplit(|byte| *byte == 0).next().unwrap_or_default();
        ok(String::from_utf8_lossy(text).into_owned())
    })
    .infallible(),
    function("(icu_lower)", &[Text], Text, |r| ok(r.text(0).to_lowercase()))
        .infallible()
        .means(Meaning::ChangeOfCase(Case::Lower))
        .under(Collation::Icu),
    function("(icu_upper)", &[Text], Text, |r| ok(r.text(0).to_uppercase()))
        .infallible()
        .means(Meaning::ChangeOfCase(Case::Upper))
        .under(Collation::Icu),
];
