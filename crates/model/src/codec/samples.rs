//! Makes the samples whose bytes the golden tests compare.
//!
//! Samples are generated from the declarations, so no type, variant or field can lack one.

use super::{Format, from_bytes, to_bytes};
use crate::version::FormatVersion;

/// Gives each part of a sample a different value, so that the bytes show which part went where.
#[derive(Default)]
pub struct Sampler {
    last_number: u8,
    depth: usize,
    variant: u32,
    /// Fields that were added after this version are left unset.
    version: FormatVersion,
}

impl Sampler {
    /// Lists and options below this depth are empty. Every type has a sample of its own, so nothing is missed.
    const MAX_DEPTH: usize = 2;

    pub fn number(&mut self) -> u8 {
        self.last_number = self.last_number.wrapping_add(1);
        self.last_number
    }

    /// The outermost enum takes the variant that is being sampled, and those inside it take variant 0.
    pub fn variant(&mut self) -> u32 {
        std::mem::take(&mut self.variant)
    }

    /// An unset field uses up no numbers, so adding a field changes no sample of an earlier version.
    pub fn field<T: Format>(&mut self, since: FormatVersion) -> T {
        if since <= self.version {
            return T::sample(self);
        }
        T::unset()
            .unwrap_or_else(|| panic!("an added field of type {} must be in an Option", std::any::type_name::<T>()))
    }

    pub(super) fn nested<T: Format>(&mut self) -> Option<T> {
        self.depth += 1;
        let sample = (self.depth <= Self::MAX_DEPTH).then(|| T::sample(self));
        self.depth -= 1;
        sample
    }
}

/// A module's formats as they are in one version.
pub struct Samples {
    version: FormatVersion,
    pub(super) entries: Vec<Sample>,
}

pub(super) struct Sample {
    pub name: &'static str,
    /// Lines of a golden file. Each has a name, the numbers of its fields, and the bytes. A call's second is its reply's.
    pub lines: Vec<String>,
    /// The version that introduced it, if it is a call.
    pub call_since: Option<FormatVersion>,
}

impl Samples {
    pub fn at(version: FormatVersion) -> Samples {
        Samples { version, entries: Vec::new() }
    }

    pub fn add<T: Format>(&mut self, name: &'static str, declaration: &str) {
        self.add_variant::<T>(name, declaration, 0, FormatVersion::FIRST);
    }

    pub fn add_variant<T: Format>(
        &mut self,
        name: &'static str,
        declaration: &str,
        variant: u32,
        since: FormatVersion,
    ) {
        if since <= self.version {
            self.entries.push(Sample {
                name,
                lines: vec![self.line::<T>(name, declaration, variant)],
                call_since: None,
            });
        }
    }

    pub(crate) fn add_with_reply<C: super::Message, Reply: Format>(
        &mut self,
        name: &'static str,
        declaration: &str,
        wire_name: &str,
    ) {
        if C::SINCE <= self.version {
            let reply = self.line::<Reply>(&format!("reply to \"{wire_name}\""), "", 0);
            let lines = vec![self.line::<C>(name, declaration, 0), reply];
            self.entries.push(Sample { name, lines, call_since: Some(C::SINCE) });
        }
    }

    /// Also checks that the sample is read back as it was written, and that no damage to it causes a panic.
    fn line<T: Format>(&self, name: &str, declaration: &str, variant: u32) -> String {
        let sample = T::sample(&mut Sampler { variant, version: self.version, ..Sampler::default() });
        let bytes = to_bytes(&sample).expect("a sample encodes");
        let decoded: T = from_bytes(&bytes).unwrap_or_else(|error| panic!("{name} does not decode: {error}"));
        assert_eq!(to_bytes(&decoded).expect("a sample encodes"), bytes, "{name} changed on the way");
        for position in 0..bytes.len() {
            assert!(from_bytes::<T>(&bytes[..position]).is_err(), "{name} decodes though it is cut short");
            for byte in [0x00, 0x1b, 0x5b, 0x80, 0x9b, 0x9f, 0xf6, 0xff] {
                let mut damaged = bytes.clone();
                damaged[position] = byte;
                let _ = from_bytes::<T>(&damaged);
            }
        }
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("{name}({}) {hex}", numbered_names(declaration, self.version).join(" "))
    }
}

/// Finds each `0 => name` in a declaration. If two fields of one type swapped their numbers, only this would show it.
fn numbered_names(declaration: &str, version: FormatVersion) -> Vec<String> {
    let is_separator = |character: char| !character.is_alphanumeric() && !"_=".contains(character);
    let words: Vec<&str> = declaration.split(is_separator).filter(|word| !word.is_empty()).collect();
    let is_added_later = |before: &[&str]| match before {
        [.., "since" | "advisory" | "skippable", since] => {
            since[1..].parse().is_ok_and(|since| FormatVersion(since) > version)
        }
        _ => false,
    };
    let fields = words.windows(3).enumerate().filter(|(at, field)| field[1] == "=" && !is_added_later(&words[..*at]));
    fields.map(|(_, field)| format!("{}:{}", field[0], field[2])).collect()
}
