//! Pictures such as `FM9,999.00`, and writing and reading numbers by them.

use std::iter::Peekable;
use std::str::Chars;

use model::{Numeric, Result, SqlError, Type};

use super::{check_length, ordinal_suffix, roman, take_keyword, take_literal};
use crate::errors::out_of_range;
use crate::numeric::transcendental::power;
use crate::numeric::{self, MAX_DIGITS, Rounding, digits, pow10};
use crate::vector::cell::Cell;

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Nine,
    Zero,
    Point,
    Comma,
    Currency,
    /// `S`: a plus or minus that clings to the digits.
    Sign,
    Minus,
    Plus,
    FixedSign,
    Brackets,
    FillMode,
    Ordinal {
        is_upper: bool,
    },
    Roman {
        is_upper: bool,
    },
    /// `V`: an implied point.
    Shift,
    Exponent,
    /// `B`, `C` and `SP`, which PostgreSQL accepts for Oracle's sake.
    Ignored,
    Literal(char),
}

pub struct Picture {
    marks: Vec<Mark>,
    whole_digits: usize,
    places: usize,
    shift: u32,
    /// The marks that stand for digits.
    slots: Vec<Mark>,
    /// The [`Mark::bit`]s of its marks.
    present: u32,
    /// Whether `S` comes after the digits.
    sign_trails: bool,
}

fn take_mark(rest: &mut &str) -> Option<Mark> {
    use Mark::*;
    #[rustfmt::skip]
    const KEYWORDS: &[(&str, Mark)] = &[
        ("9", Nine), ("0", Zero), (".", Point), ("D", Point), (",", Comma), ("G", Comma), ("L", Currency),
        ("SG", FixedSign), ("SP", Ignored), ("S", Sign), ("MI", Minus), ("PL", Plus), ("PR", Brackets),
        ("FM", FillMode), ("V", Shift), ("EEEE", Exponent), ("B", Ignored), ("C", Ignored),
    ];
    let plain = KEYWORDS.iter().find_map(|&(keyword, mark)| take_keyword(rest, keyword).map(|_| mark));
    plain
        .or_else(|| take_keyword(rest, "TH").map(|is_upper| Ordinal { is_upper }))
        .or_else(|| take_keyword(rest, "RN").map(|is_upper| Roman { is_upper }))
}

impl Mark {
    fn is_digit(self) -> bool {
        matches!(self, Mark::Nine | Mark::Zero)
    }

    /// A bit of its own for each mark that a picture is asked about, and none for the others.
    #[inline]
    fn bit(self) -> u32 {
        use Mark::*;
        let asked = [Point, Sign, Minus, Plus, FixedSign, Brackets, FillMode, Exponent];
        asked.iter().position(|&mark| mark == self).map_or(0, |position| 1 << position)
    }
}

impl Picture {
    pub fn new(mut rest: &str) -> Result<Self> {
        check_length(rest)?;
        let mut marks = Vec::new();
        while !rest.is_empty() {
            match take_mark(&mut rest) {
                Some(mark) => marks.push(mark),
                None => marks.extend(take_literal(&mut rest).chars().map(Mark::Literal)),
            }
        }
        let count = |wanted: &[Mark]| marks.iter().filter(|mark| wanted.contains(mark)).count();
        if count(&[Mark::Point, Mark::Shift]) > 1 {
            return fail!(SYNTAX_ERROR, "multiple decimal points");
        }
        let anchored = count(&[Mark::Sign, Mark::Brackets]);
        if anchored > 0 && anchored + count(&[Mark::Minus, Mark::Plus, Mark::FixedSign]) > 1 {
            return fail!(SYNTAX_ERROR, "cannot use \"S\" or \"PR\" together with another sign");
        }
        let digits_after =
            |start| marks.iter().skip_while(|&&mark| mark != start).filter(|mark| mark.is_digit()).count();
        if digits_after(Mark::Brackets) > 0 {
            return fail!(SYNTAX_ERROR, "digits must be ahead of \"PR\"");
        }
        let places = digits_after(Mark::Point);
        // Only the nines after `V` shift. A zero there is one more whole digit, and comes before them.
        let shift_at = marks.iter().position(|&mark| mark == Mark::Shift).unwrap_or(marks.len());
        let shift = marks[shift_at..].iter().filter(|&&mark| mark == Mark::Nine).count() as u32;
        if shift >= MAX_DIGITS {
            return Err(numeric::overflow());
        }
        let mut slots: Vec<Mark> = marks.iter().copied().filter(|mark| mark.is_digit()).collect();
        let unshifted = slots.len() - digits_after(Mark::Shift);
        slots[unshifted..].sort_by_key(|&slot| slot == Mark::Nine);
        let present = marks.iter().fold(0, |present, mark| present | mark.bit());
        let from_sign = marks.iter().skip_while(|&&mark| mark != Mark::Sign);
        let mut before_sign = marks.iter().take_while(|&&mark| mark != Mark::Sign);
        let sign_trails = before_sign.any(|&mark| mark == Mark::Point)
            || shift == 0 && !from_sign.take_while(|&&mark| mark != Mark::Point).any(|mark| mark.is_digit());
        Ok(Self { whole_digits: slots.len() - places, places, shift, slots, present, sign_trails, marks })
    }

    #[inline]
    fn has(&self, mark: Mark) -> bool {
        assert_ne!(mark.bit(), 0, "the mark has no bit");
        self.present & mark.bit() != 0
    }

    fn has_fixed_sign(&self) -> bool {
        [Mark::Minus, Mark::Plus, Mark::FixedSign].into_iter().any(|mark| self.has(mark))
    }

    /// Refuses the cases in which PostgreSQL's text ends early, by accident, at a place that it does not write.
    fn check_writable(&self, places: usize) -> Result<()> {
        let is_silent = |mark: &Mark| mark.is_digit() || matches!(mark, Mark::FillMode | Mark::Ordinal { .. });
        let after_point = self.marks.iter().skip_while(|&&mark| mark != Mark::Point).skip(1);
        let mut after_point = after_point.filter(|mark| !is_silent(mark));
        let is_cut_short = match places {
            0 => after_point.next().is_some(),
            _ if places < self.places => after_point.any(|mark| !matches!(mark, Mark::Sign | Mark::Brackets)),
            _ => self.has(Mark::FillMode) && after_point.any(|&mark| mark == Mark::Comma),
        };
        let has_ordinal = self.marks.iter().any(|mark| matches!(mark, Mark::Ordinal { .. }));
        if is_cut_short && !self.has(Mark::Exponent) || has_ordinal && self.whole_digits == 0 {
            return Err(SqlError::unsupported("to_char of this number by such a picture"));
        }
        Ok(())
    }

    pub fn write_exact(&self, value: &Numeric) -> Result<String> {
        self.check_writable(self.places)?;
        if self.has(Mark::Exponent) {
            let exponent = |value: &Numeric| if value.is_zero() { 0 } else { i64::from(numeric::exponent(value)) };
            let places = (self.places as i64 - exponent(value)).min(value.scale().into());
            let rounded = numeric::round(value, places, Rounding::Nearest)?;
            // As in PostgreSQL, a carry gives `10.0e+04` and not `1.0e+05`.
            let whole_digits = 1 + usize::from(exponent(&rounded) > exponent(value));
            let figures = rounded.long().units.magnitude().to_string();
            return Ok(self.scientific(value.signum() < 0, figures.split_at(whole_digits), exponent(value)));
        }
        let shifted = numeric::multiply(value, &Numeric::new(pow10(self.shift), 0))?;
        let rounded = numeric::round(&shifted, self.places.min(shifted.scale() as usize) as i64, Rounding::Nearest)?;
        if self.marks.iter().any(|mark| matches!(mark, Mark::Roman { .. }))
            && i32::try_from(&rounded.long().units).is_err()
        {
            return Err(out_of_range(Type::Int4));
        }
        Ok(self.lay_out(&digits::to_string(&rounded), self.places))
    }

    /// PostgreSQL shifts an integer's digits in its own type.
    pub fn write_integer(&self, value: i64, ty: Type) -> Result<String> {
        let shifted = i128::from(value).checked_mul(pow10(self.shift)).and_then(|shifted| i64::try_from(shifted).ok());
        Cell::Int(shifted.ok_or_else(|| out_of_range(ty))?).into_value(ty)?;
        self.write_exact(&numeric::from_int(value))
    }

    /// Digits beyond those that the float is good for are left out.
    pub fn write_float(&self, value: f64, significant: usize) -> Result<String> {
        if !value.is_finite() {
            return Err(SqlError::unsupported("to_char of an infinity or NaN"));
        }
        if self.has(Mark::Exponent) {
            let spelled = format!("{:.*e}", self.places, value.abs()).replace('.', "");
            let (figures, exponent) = spelled.split_once('e').expect("the format has an exponent");
            return Ok(self.scientific(
                value < 0.0,
                figures.split_at(1),
                exponent.parse().expect("an exponent is an integer"),
            ));
        }
        let value = (value * 10_f64.powi(self.shift as i32)).clamp(f64::MIN, f64::MAX);
        let places = self.places.min(significant.saturating_sub(format!("{:.0}", value.abs()).len()));
        self.check_writable(places)?;
        let text = self.lay_out(&format!("{value:.places$}"), places);
        // PostgreSQL's text ends, by accident, at the first place that it left out.
        if places < self.places && text.contains('#') && self.marks.last().is_some_and(|mark| !mark.is_digit()) {
            return Err(SqlError::unsupported("to_char of a float that overflows such a picture"));
        }
        Ok(text)
    }

    fn scientific(&self, is_negative: bool, (whole, fraction): (&str, &str), exponent: i64) -> String {
        let fraction: String = fraction.chars().chain(std::iter::repeat('0')).take(self.places).collect();
        let sign = if is_negative { '-' } else { ' ' };
        let point = if self.places > 0 { "." } else { "" };
        format!("{sign}{whole}{point}{fraction}e{exponent:+03}")
    }

    /// Lays out a number that has been rounded to these places.
    fn lay_out(&self, number: &str, places: usize) -> String {
        let is_negative = number.starts_with('-');
        let is_filled = !self.has(Mark::FillMode);
        let unsigned = number.trim_start_matches('-');
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut figures = self.figures(whole, fraction, places).into_iter();
        let overflows = whole.len() > self.whole_digits;
        let blank = is_filled.then_some(' ');
        let plus_or_minus = Some(if is_negative { '-' } else { '+' });
        let is_figure = |mark: &Mark| mark.is_digit() || *mark == Mark::Point;
        let last_figure = self.marks.iter().rposition(is_figure);
        let (mut opening, closing) = match is_negative {
            _ if self.has(Mark::Sign) && self.sign_trails => (None, plus_or_minus),
            _ if self.has(Mark::Sign) => (plus_or_minus, None),
            _ if self.has(Mark::Minus) || self.has(Mark::FixedSign) => (None, None),
            true if self.has(Mark::Brackets) => (Some('<'), Some('>')),
            true => (Some('-'), None),
            false => (blank, blank.filter(|_| self.has(Mark::Brackets))),
        };

        let mut out = String::with_capacity(self.marks.len() + 2);
        let mut has_begun = false;
        for (position, &mark) in self.marks.iter().enumerate() {
            match mark {
                Mark::Nine | Mark::Zero | Mark::Point => match figures.next() {
                    Some(b' ') => out.extend(blank),
                    Some(figure) => {
                        out.extend(opening.take());
                        out.push(figure.into());
                        has_begun = true;
                    }
                    None => {}
                },
                Mark::Comma => out.extend(if has_begun { Some(',') } else { blank }),
                Mark::Currency => out.push(' '),
                Mark::Minus => out.extend(if is_negative { Some('-') } else { blank }),
                Mark::Plus => out.extend(if is_negative { blank } else { Some('+') }),
                Mark::FixedSign => out.extend(plus_or_minus),
                Mark::Ordinal { is_upper } if !is_negative && !self.has(Mark::Point) && !overflows => {
                    out += &ordinal_suffix(whole, is_upper);
                }
                Mark::Roman { is_upper } => {
                    let value = number.parse().ok().filter(|value| (1..4000).contains(value));
                    let numeral = value.map_or_else(|| "#".repeat(15), roman);
                    let numeral = if is_upper { numeral } else { numeral.to_ascii_lowercase() };
                    out += &format!("{numeral:>width$}", width = if is_filled { 15 } else { 0 });
                }
                Mark::Literal(c) => out.push(c),
                _ => {}
            }
            if Some(position) == last_figure {
                out.extend(closing);
            }
        }
        out
    }

    /// A character for each digit and for the point, a blank for a leading zero, and none for a trailing one.
    fn figures(&self, whole: &str, fraction: &str, places: usize) -> Vec<u8> {
        let (whole_slots, fraction_slots) = self.slots.split_at(self.whole_digits);
        let digit_at = |place: usize| fraction.as_bytes().get(place).copied().unwrap_or(b'0');
        let is_dropped =
            |&place: &usize| self.has(Mark::FillMode) && digit_at(place) == b'0' && fraction_slots[place] == Mark::Nine;
        let shown_places = places - (0..places).rev().take_while(is_dropped).count();
        let whole = if whole == "0" && shown_places > 0 && !whole_slots.is_empty() { "" } else { whole };
        let point = self.has(Mark::Point).then_some(b'.');
        let Some(missing) = whole_slots.len().checked_sub(whole.len()) else {
            return whole_slots.iter().map(|_| b'#').chain(point).chain(std::iter::repeat_n(b'#', places)).collect();
        };
        let first_zero = whole_slots.iter().position(|&slot| slot == Mark::Zero).unwrap_or(missing);
        let mut figures = Vec::with_capacity(self.slots.len() + 1);
        figures.extend((0..missing).map(|position| if position < first_zero { b' ' } else { b'0' }));
        figures.extend_from_slice(whole.as_bytes());
        figures.extend(point.filter(|_| places > 0));
        figures.extend((0..shown_places).map(digit_at));
        figures
    }

    /// Each mark takes at most one character, as in PostgreSQL, so a picture that is too short reads only a part.
    pub fn read(&self, text: &str) -> Result<Numeric> {
        if self.marks.iter().any(|mark| matches!(mark, Mark::Exponent | Mark::Roman { .. })) {
            return Err(SqlError::unsupported("reading \"EEEE\" or \"RN\""));
        }
        let mut reader = Reader { picture: self, chars: text.chars().peekable(), number: String::new(), sign: None };
        self.marks.iter().for_each(|&mark| reader.read(mark));
        let number = format!("{}{}", reader.sign.unwrap_or(' '), reader.number);
        let value = digits::parse(&number, None)?;
        // The integer part must fit the picture's.
        if !value.is_zero() && numeric::exponent(&value) >= self.whole_digits as i32 {
            return Err(numeric::field_overflow(self.whole_digits as u32 + value.scale(), value.scale()));
        }
        if !self.marks.contains(&Mark::Shift) {
            return Ok(value);
        }
        numeric::multiply(&value, &power(&numeric::from_int(10), &numeric::from_int(-i64::from(self.shift)))?)
    }
}

struct Reader<'a> {
    picture: &'a Picture,
    chars: Peekable<Chars<'a>>,
    /// The digits and the point so far.
    number: String,
    sign: Option<char>,
}

impl Reader<'_> {
    fn read(&mut self, mark: Mark) {
        match mark {
            Mark::Nine | Mark::Zero | Mark::Point => self.read_figure(mark),
            Mark::Comma if !self.picture.has(Mark::FillMode) => _ = self.chars.next_if_eq(&','),
            Mark::Literal(_) => _ = self.chars.next(),
            Mark::Ordinal { .. } if !self.picture.has(Mark::Point) => (0..2).for_each(|_| self.skip_filler()),
            Mark::Currency => self.skip_filler(),
            Mark::Minus => self.read_fixed_sign("-"),
            Mark::Plus => self.read_fixed_sign("+"),
            Mark::FixedSign => self.read_fixed_sign("+-"),
            _ => {}
        }
    }

    fn read_fixed_sign(&mut self, signs: &str) {
        match self.chars.next_if(|&c| signs.contains(c)) {
            Some(sign) => self.sign = Some(sign),
            None => self.skip_filler(),
        }
    }

    /// Skips a character that cannot be a part of a number.
    fn skip_filler(&mut self) {
        self.chars.next_if(|c| !c.is_ascii_digit() && !"+-.,".contains(*c));
    }

    /// Takes one character, with a blank or a sign before it. An `S` takes the sign that follows any figure at once.
    fn read_figure(&mut self, mark: Mark) {
        let picture = self.picture;
        let has_digits = |number: &str| number.contains(|c: char| c.is_ascii_digit());
        self.chars.next_if_eq(&' ');
        if self.sign.is_none() && mark.is_digit() && !has_digits(&self.number) {
            let sign = self.chars.next_if(|&c| "+-".contains(c) || c == '<' && picture.has(Mark::Brackets));
            self.sign = sign.map(|sign| if sign == '+' { '+' } else { '-' });
        }
        let places = self.number.split_once('.').map(|(_, fraction)| fraction.len());
        match self.chars.next() {
            Some(digit @ '0'..='9') if places != Some(picture.places) => self.number.push(digit),
            Some('.') if places.is_none() && picture.has(Mark::Point) => self.number.push('.'),
            Some(sign @ ('+' | '-')) if picture.has_fixed_sign() && has_digits(&self.number) => {
                self.sign.get_or_insert(sign);
                return;
            }
            _ => return,
        }
        if self.sign.is_none() && picture.has(Mark::Sign) && has_digits(&self.number) {
            self.sign = self.chars.next_if(|&c| "+-".contains(c));
        }
    }
}
