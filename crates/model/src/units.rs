//! PostgreSQL's spellings of a setting that is a time or a size.

/// Each unit's name and its size in the base unit, the largest first.
pub struct Units(&'static [(&'static str, u64)]);

pub const MILLISECONDS: Units = Units(&[("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)]);
pub const KILOBYTES: Units = Units(&[("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)]);

impl Units {
    /// A number without a unit is in the base unit, as the result is.
    pub fn parse(&self, text: &str) -> Option<u64> {
        let text = text.trim();
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let factor = if unit.is_empty() { 1 } else { self.0.iter().find(|(name, _)| *name == unit)?.1 };
        let amount = (number.trim().parse::<f64>().ok()? * factor as f64).round();
        (0.0..=f64::from(i32::MAX)).contains(&amount).then_some(amount as u64)
    }

    /// Uses the largest unit of which the amount is a whole number.
    pub fn spell(&self, amount: u64) -> String {
        let unit = self.0.iter().find(|(_, factor)| amount > 0 && amount.is_multiple_of(*factor));
        unit.map_or("0".to_owned(), |(name, factor)| format!("{}{name}", amount / factor))
    }
}
