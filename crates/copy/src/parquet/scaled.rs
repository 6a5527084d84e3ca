//! Integers, decimals, dates and times as a file has them: each is a count of some power of ten.

/// `mantissa / 10^scale`.
#[derive(Clone, Copy)]
pub struct Scaled {
    pub mantissa: i128,
    pub scale: u8,
}

impl Scaled {
    pub fn new(mantissa: i128, scale: u8) -> Self {
        Self { mantissa, scale }
    }
}
