//! The options of COPY, which external tables take too.

use itertools::Itertools;
use model::{Result, SqlError, SqlState};
use plan::{CopyFormat, CopyOptions, Encoding};

use crate::column_names::check_distinct_columns;
use crate::syntax::{OptionValue, syntax_error};

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

pub(crate) fn not_available(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}

pub(crate) fn options(given: &[(String, OptionValue)], columns: &[String], is_in: bool) -> Result<CopyOptions> {
    if !given.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax_error("conflicting or redundant options"));
    }
    let find = |wanted: &str| given.iter().find(|(name, _)| name == wanted).map(|(_, value)| value);
    let format = match find("format").map(|value| text("format", value)).transpose()? {
        None | Some("text") => CopyFormat::Text,
        Some("csv") => CopyFormat::Csv,
        Some("binary") => CopyFormat::Binary,
        Some("json" | "jsonl" | "ndjson") if is_in => CopyFormat::Json,
        Some("parquet") => return Err(not_available("COPY format \"parquet\" is only available for files")),
        Some(other) => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
    };
    let mut options = CopyOptions::new(format);
    if is_in {
        options.column_names = columns.to_vec();
    }
    for (name, value) in given {
        let spoken = name.replace('_', " ");
        match name.as_str() {
            "delimiter" | "null" | "header" | "fill_missing_fields" if format == CopyFormat::Binary => {
                return Err(syntax_error(format!("cannot specify {} in BINARY mode", name.to_uppercase())));
            }
            "delimiter" | "null" | "header" if format == CopyFormat::Json => {
                return Err(syntax_error(format!("cannot specify {} in JSON mode", name.to_uppercase())));
            }
            "quote" | "escape" | "force_quote" | "force_not_null" | "force_null" if format != CopyFormat::Csv => {
                return Err(not_available(format!("COPY {spoken} available only in CSV mode")));
            }
            "force_quote" if is_in => return Err(not_available("COPY force quote only available using COPY TO")),
            "force_not_null" | "force_null" | "fill_missing_fields" if !is_in => {
                return Err(not_available(format!("COPY {spoken} only available using COPY FROM")));
            }
            "format" => {}
            // It changes nothing in how rows are read or stored.
            "freeze" => drop(value.boolean(name)?),
            "header" if matches!(value, OptionValue::One(value) if value.eq_ignore_ascii_case("match")) => {
                if !is_in {
                    return Err(not_available("cannot use \"match\" with HEADER in COPY TO"));
                }
                options.header = true;
                options.matches_header = true;
            }
            "header" => options.header = value.boolean(name)?,
            "null" => options.null = text(name, value)?.to_owned(),
            "delimiter" => options.delimiter = byte(name, value)?,
            "quote" => options.quote = byte(name, value)?,
            "escape" => options.escape = byte(name, value)?,
            "force_quote" => options.force_quote = positions(name, value, columns)?,
            "force_not_null" => options.force_not_null = positions(name, value, columns)?,
            "force_null" => options.force_null = positions(name, value, columns)?,
            "fill_missing_fields" => options.fills_missing_fields = value.boolean(name)?,
            "encoding" => options.encoding = encoding(text(name, value)?, is_in && format != CopyFormat::Binary)?,
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        }
    }
    if find("escape").is_none() {
        options.escape = options.quote;
    }
    options.names_encoding = find("encoding").is_some();
    check_unambiguous(&options)?;
    Ok(options)
}

/// Parquet takes no option but FILL MISSING FIELDS, and that only for reading.
pub(crate) fn parquet_options(given: &[(String, OptionValue)], columns: &[String], is_in: bool) -> Result<CopyOptions> {
    let mut options = CopyOptions::new(CopyFormat::Text);
    // A scan keeps only the columns that it uses, but must still know which of two alike names a folder means.
    if is_in && !columns.iter().map(|name| name.to_lowercase()).all_unique() {
        options.column_names = columns.to_vec();
    }
    for (name, value) in given {
        match name.as_str() {
            "format" if text(name, value)?.eq_ignore_ascii_case("parquet") => {}
            "encoding" if text(name, value)?.eq_ignore_ascii_case("utf8") => {}
            "fill_missing_fields" if is_in => {
                options.fills_missing_fields = value.boolean(name)?;
            }
            _ => return Err(syntax_error("cannot specify other options in PARQUET mode")),
        }
    }
    Ok(options)
}

fn encoding(name: &str, is_text_in: bool) -> Result<Option<Encoding>> {
    let letters: String = name.chars().filter(char::is_ascii_alphanumeric).collect();
    match letters.to_ascii_lowercase().as_str() {
        "utf8" | "unicode" => Ok(None),
        "latin1" | "iso88591" if is_text_in => Ok(Some(Encoding::Latin1)),
        "latin9" | "iso885915" if is_text_in => Ok(Some(Encoding::Latin9)),
        "win1252" | "windows1252" if is_text_in => Ok(Some(Encoding::Windows1252)),
        _ => Err(SqlError::unsupported(format!("the encoding \"{name}\" here"))
            .hint("Text can be read as UTF8, LATIN1, LATIN9 or WIN1252, and is written as UTF8.")),
    }
}

fn check_unambiguous(options: &CopyOptions) -> Result<()> {
    let delimiter = options.delimiter;
    let null = options.null.as_bytes();
    let is_csv = options.format == CopyFormat::Csv;
    if b"\r\n".contains(&delimiter) {
        Err(invalid("COPY delimiter cannot be newline or carriage return"))
    } else if options.null.contains(['\r', '\n']) {
        Err(invalid("COPY null representation cannot use newline or carriage return"))
    } else if !is_csv && (b"\\.".contains(&delimiter) || delimiter.is_ascii_lowercase() || delimiter.is_ascii_digit()) {
        Err(invalid(format!("COPY delimiter cannot be \"{}\"", char::from(delimiter))))
    } else if is_csv && delimiter == options.quote {
        Err(invalid("COPY delimiter and quote must be different"))
    } else if null.contains(&delimiter) {
        Err(not_available("COPY delimiter must not appear in the NULL specification"))
    } else if is_csv && null.contains(&options.quote) {
        Err(not_available("CSV quote character must not appear in the NULL specification"))
    } else {
        Ok(())
    }
}

fn text<'v>(name: &str, value: &'v OptionValue) -> Result<&'v str> {
    if let OptionValue::One(text) = value {
        Ok(text)
    } else {
        Err(syntax_error(format!("{name} requires a parameter")))
    }
}

fn byte(name: &str, value: &OptionValue) -> Result<u8> {
    match text(name, value)?.as_bytes() {
        [byte] => Ok(*byte),
        _ => Err(not_available(format!("COPY {name} must be a single one-byte character"))),
    }
}

pub(crate) fn positions(option: &str, value: &OptionValue, columns: &[String]) -> Result<Vec<usize>> {
    let position = |name: &String| {
        columns.iter().position(|column| column == name).ok_or_else(|| {
            let message = format!("{} column \"{name}\" not referenced by COPY", option.to_uppercase());
            SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
        })
    };
    match value {
        OptionValue::Star => Ok((0..columns.len()).collect()),
        OptionValue::Names(names) => check_distinct_columns(names).and_then(|()| names.iter().map(position).collect()),
        _ => Err(invalid(format!("argument to option \"{option}\" must be a list of column names"))),
    }
}
