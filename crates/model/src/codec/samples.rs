//! Makes the samples whose bytes the golden tests compare.
//!
//! Samples are generated from the declarations, so no type, variant or field can lack one.

use std::fmt;

use super::{Format, from_bytes, to_bytes};

/// Gives each part of a sample a different value, so that the bytes show which part went where.
#[derive(Default)]
pub struct Sampler {
    last_number: u8,
    depth: usize,
    variant: u32,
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

    pub(super) fn nested<T: Format>(&mut self) -> Option<T> {
        self.depth += 1;
        let sample = (self.depth <= Self::MAX_DEPTH).then(|| T::sample(self));
        self.depth -= 1;
        sample
    }
}

/// The text of a golden file. Each line has a name, the numbers of its fields, and the bytes of a sample.
#[derive(Default)]
pub struct Samples(Vec<String>);

impl Samples {
    /// Also checks that the sample is read back as it was written, and that no damage to it causes a panic.
    pub fn add<T: Format>(&mut self, name: &str, declaration: &str, variant: u32) {
        let sample = T::sample(&mut Sampler { variant, ..Sampler::default() });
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
        self.0.push(format!("{name}({}) {hex}", numbered_names(declaration).join(" ")));
    }
}

/// Finds each `0 => name` in a declaration. If two fields of one type swapped their numbers, only this would show it.
fn numbered_names(declaration: &str) -> Vec<String> {
    let is_separator = |character: char| !character.is_alphanumeric() && !"_=".contains(character);
    let words: Vec<&str> = declaration.split(is_separator).filter(|word| !word.is_empty()).collect();
    words.windows(3).filter(|words| words[1] == "=").map(|words| format!("{}:{}", words[0], words[2])).collect()
}

impl fmt::Display for Samples {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}
