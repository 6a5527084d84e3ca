//! The digits by which PostgreSQL shows a float: the fewest that lie strictly nearer to it than to its neighbours.
//!
//! Rust's shortest form differs in two ways. It may lie exactly halfway to a neighbour, as `1e23` does. And of two
//! forms that are equally near it takes the greater, where PostgreSQL takes the even one.

/// The digits of a finite float that is not negative, and the power of ten of the first.
pub fn shortest_digits(value: f64, is_real: bool) -> (String, i32) {
    let shortest = split(&if is_real { format!("{:e}", value as f32) } else { format!("{value:e}") });
    let bits = if is_real { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
    // Two forms can be equally near only if the float's own decimal expansion ends just after them.
    let may_tie = shortest.0.len() >= if is_real { 6 } else { 15 } && (value * f64::from(1 << 30)).fract() == 0.0;
    if !may_tie && !is_halfway(&shortest, bits) {
        return shortest;
    }
    let reads_back = |text: &String| if is_real { text.parse() == Ok(value as f32) } else { text.parse() == Ok(value) };
    let nearest = (shortest.0.len() - 1..).map(|places| format!("{value:.places$e}"));
    let mut candidates = nearest.filter(reads_back).map(|text| split(&text));
    match candidates.find(|candidate| !is_halfway(candidate, bits)).expect("enough digits spell any float") {
        // Beside a power of two, the nearest form of a length may not read back though another does.
        longer if longer.0.len() > shortest.0.len() && !is_halfway(&shortest, bits) => shortest,
        found => found,
    }
}

fn split(scientific: &str) -> (String, i32) {
    let (mantissa, exponent) = scientific.split_once('e').expect("the format has an exponent");
    (mantissa.replace('.', ""), exponent.parse().expect("an exponent is an integer"))
}

/// Whether the number is an integer that needs exactly one bit more than a float has.
fn is_halfway((digits, exponent): &(String, i32), bits: u32) -> bool {
    let odd_part = || {
        let zeros = u32::try_from(exponent + 1 - digits.len() as i32).ok()?;
        let digits = digits.parse::<u64>().ok()?;
        digits.checked_shr(digits.trailing_zeros())?.checked_mul(5_u64.checked_pow(zeros)?)
    };
    odd_part().is_some_and(|odd| odd.ilog2() == bits)
}
