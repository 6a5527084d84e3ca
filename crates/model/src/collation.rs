//! Collations: how texts are ordered, and which letters have cases.
//!
//! Under each of them two texts are equal only if their bytes are. So keys, hashes, joins and files know nothing of them.

use std::borrow::Cow;

/// The collation of a text, of a column or of a database, or the one under which a call runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Collation {
    /// The database's. It gives way to any other that it meets.
    #[default]
    Default,
    /// "C" and its synonyms: bytes decide the order, and only ASCII's letters have cases.
    C,
    /// "C.utf8": bytes decide the order, and all of Unicode's letters have cases.
    CUtf8,
    /// Two collations have met, or the text's is not known. Whatever needs one is refused.
    Indeterminate,
    /// Such as "de-x-icu": the order of one language's dictionaries, and Unicode's cases.
    Icu(IcuLocale),
}

/// A language, perhaps with a region. It is stored and sent by its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IcuLocale(u8);

/// The languages that have rules of their own for upper and lower case are left out: Azeri, Greek, Lithuanian and Turkish.
/// A position gives an oid, so add to the end.
const ICU_TAGS: &str = "und bg cs cs-CZ da da-DK de de-AT de-CH de-DE en en-AU en-CA en-GB en-US es es-ES es-MX et fi fi-FI \
    fr fr-BE fr-CA fr-FR hr hu is it it-IT lv nb nb-NO nl nl-BE nl-NL pl pl-PL pt pt-BR pt-PT ro ru sk sl sv sv-SE uk vi";
const ICU_SUFFIX: &str = "-x-icu";

impl IcuLocale {
    /// The order of no language in particular.
    pub const ROOT: IcuLocale = IcuLocale(0);

    pub fn all() -> impl Iterator<Item = IcuLocale> {
        (0..).zip(ICU_TAGS.split(' ')).map(|(position, _)| IcuLocale(position))
    }

    pub fn tagged(tag: &str) -> Option<IcuLocale> {
        (0..).zip(ICU_TAGS.split(' ')).find(|(_, it)| *it == tag).map(|(position, _)| IcuLocale(position))
    }

    pub fn tag(self) -> &'static str {
        ICU_TAGS.split(' ').nth(self.0.into()).expect("it was found in this list")
    }

    pub fn position(self) -> u8 {
        self.0
    }
}

impl Collation {
    /// The collation that COLLATE means by a name, if Ledgerline has it. `pg_c_utf8` is PostgreSQL 17's name.
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "default" => Some(Self::Default),
            "C" | "POSIX" | "ucs_basic" => Some(Self::C),
            "C.utf8" | "C.UTF-8" | "pg_c_utf8" => Some(Self::CUtf8),
            _ => IcuLocale::tagged(name.strip_suffix(ICU_SUFFIX)?).map(Self::Icu),
        }
    }

    /// [`Self::named`] finds it again, unless it is indeterminate.
    pub fn name(self) -> Cow<'static, str> {
        match self {
            Self::Default => "default".into(),
            Self::C => "C".into(),
            Self::CUtf8 => "C.utf8".into(),
            Self::Indeterminate => "".into(),
            Self::Icu(locale) => format!("{}{ICU_SUFFIX}", locale.tag()).into(),
        }
    }

    /// What it stands for in a database of this locale.
    #[must_use]
    pub fn or(self, locale: Self) -> Self {
        if self == Self::Default { locale } else { self }
    }

    /// Whether letters beyond ASCII have cases and classes under it.
    pub fn knows_unicode(self) -> bool {
        matches!(self, Self::CUtf8 | Self::Icu(_))
    }

    /// Its order, unless that is by bytes.
    pub fn icu_locale(self) -> Option<IcuLocale> {
        if let Self::Icu(locale) = self { Some(locale) } else { None }
    }

    /// The collation of a text that is made of two, neither of which takes precedence.
    #[must_use]
    pub fn combine(self, other: Self) -> Self {
        match (self, other) {
            (Self::Default, only) | (only, Self::Default) => only,
            _ if self == other => self,
            _ => Self::Indeterminate,
        }
    }
}
