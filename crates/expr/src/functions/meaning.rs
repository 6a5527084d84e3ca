//! How a rule recognises a function without knowing its name.

/// What rules and estimates may assume of a function, beyond its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// Casts its first argument, or gives NULL if that value cannot be cast.
    TryCast,
    /// Takes a unit and a timestamp, and gives the start of the timestamp's period of that unit.
    PeriodStart,
    /// Takes a unit and a timestamp, and gives that field of the timestamp.
    CalendarField,
    /// Takes a timestamp without a zone and a template, and spells the one by the other.
    TimestampText,
    /// Takes a unit and an interval, or a timestamp with a zone of its own, and drops all smaller units.
    OtherTruncation,
    /// Takes a unit and a time of day or an interval, and gives that field of it.
    DurationField,
    /// Gives the time at which the statement began.
    StatementStart,
    /// Adds two integers.
    IntegerSum,
    /// Subtracts its second integer from its first.
    IntegerDifference,
    /// Divides one integer by another, and drops the fraction.
    IntegerQuotient,
    /// Gives what is left of its first argument after dividing it by its second.
    Remainder,
    /// Gives the same result for each run of 64 integers.
    BitmapWord,
    /// Tests whether a text matches a LIKE pattern.
    Like,
    /// The same, without regard to the case of ASCII's letters.
    ILike,
    /// The negation of [`Self::ILike`].
    NotILike,
    /// Counts the bytes of a text.
    ByteLength,
    /// Tests whether its first argument starts with its second.
    StartsWith,
    /// Tests whether a text fails to match a LIKE pattern or a regular expression.
    Mismatch,
    /// Divides a sum by the number of its terms.
    Average,
    /// Gives its first argument, or NULL.
    FirstOrNull,
    /// Gives the greatest of its arguments.
    Greatest,
    /// Gives the least of its arguments.
    Least,
    /// Adds or subtracts two numerics. The result has the larger of their scales.
    NumericSum,
    /// Multiplies two numerics. The result has the sum of their scales.
    NumericProduct,
    /// Gives its one numeric argument, perhaps with the other sign.
    NumericWithSign,
    /// Gives the array of its arguments.
    ArrayOfArguments,
    /// Tests whether its first array has all the elements of its second.
    Contains,
    /// Tests whether all the elements of its first array are in its second.
    ContainedIn,
    /// Tests whether two arrays have an element in common.
    Overlaps,
    /// Tests whether a value equals any element of an array.
    EqualsAny,
    /// Takes a text and a count, and gives a prefix of the text.
    Left,
    /// Takes a text, a position and perhaps a length, and gives that part of the text.
    Substring,
    /// Joins the text forms of its arguments, and skips NULLs.
    Concat,
    /// Changes the case of a text's letters. Which letters have cases depends on the call's collation.
    ChangeOfCase(Case),
    /// Gives its first argument, and marks it with the call's collation.
    Collate,
    /// Gives bytes whose order is that of a text under the call's collation.
    CollationKey,
    /// Gives some other part, or a digest, of a text, which is usually much shorter.
    Excerpt,
    /// Rounds a numeric to the nearest value that has so many places.
    Rounding,
    /// Gives the element of an array at a subscript, or NULL.
    Subscript,
    /// Takes a heading and fields, and gives a record.
    Row,
    /// Takes a record and a position, and gives that field.
    Field,
    /// Takes a value and a scale, and shows the one with the other.
    WithScale,
    /// Takes a sequence, and gives its next value, as `nextval` does.
    NextValue,
    /// The same, for an identity column.
    NextIdentity,
    /// Moves a sequence to a given value.
    SetValue,
    /// Gives the last value that the session took from a sequence, as `currval` and `lastval` do.
    CurrentValue,
    /// Gives the count of a LIMIT that is not a constant, after checking it.
    Limit,
    /// The same, for an OFFSET.
    Offset,
    /// Raises the error of a check. It is volatile only so that the planner leaves it in its place.
    Fail,
    /// Makes the statement wait.
    Sleep,
    /// Reads a date by a template.
    DateFromText,
    /// Makes an instant from numbers, or reads one by a template.
    Instant,
    /// Converts between an instant and the time in a given zone.
    AtTimeZone,
    /// Fills in a template, and may quote identifiers.
    Format,
    /// Quotes an identifier, if it needs that or the session quotes all.
    QuotedIdentifier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    Lower,
    Upper,
    /// Upper for the first letter of each word, and lower for the rest.
    Title,
}

/// An operator that many types share. It covers every overload and synonym, so a rule must still look at the types.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    /// `a + b`, or `+a`.
    Plus,
    /// `a - b`, or `-a`.
    Minus,
    Times,
    Divide,
    Modulo,
    Abs,
    SquareRoot,
    Concatenate,
}

impl Operator {
    pub(super) fn named(name: &str) -> Option<Operator> {
        Some(match name {
            "+" => Operator::Plus,
            "-" => Operator::Minus,
            "*" => Operator::Times,
            "/" => Operator::Divide,
            "%" | "mod" => Operator::Modulo,
            "@" | "abs" => Operator::Abs,
            "|/" | "sqrt" => Operator::SquareRoot,
            "||" | "textcat" => Operator::Concatenate,
            _ => return None,
        })
    }
}
