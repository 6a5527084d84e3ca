//! Functions of `bytea` and `uuid`, encodings and digests.

use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, PAD, STANDARD as BASE64};
use md5::Md5;
use model::Type::{Bytea, Int4, Int8, Text, Uuid};
use model::{Result, SqlError};
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::call::Row;
use super::string::span;
use super::{Overload, WRITTEN, function, ok, writer};
use crate::ValueReader;
use crate::value_formats::text::{read_escaped, read_hex, write_hex};
use crate::vector::cell::{Cell, Written, append, check_size};

/// Gives the SHA-256 of a text as it is held, so that equal texts have equal digests. No client can call it.
pub const DIGEST: &str = "(digest)";

pub const FUNCTIONS: &[Overload] = &[
    function("||", &[Bytea, Bytea], Bytea, |r| {
        check_size(r.bytes(0).len() + r.bytes(1).len())?;
        ok([r.bytes(0), r.bytes(1)].concat())
    }),
    function("length octet_length", &[Bytea], Int4, |r| ok(r.bytes(0).len())).infallible(),
    function("bit_length", &[Bytea], Int4, |r| ok(r.bytes(0).len() * 8)),
    function("bit_count", &[Bytea], Int8, |r| {
        ok(r.bytes(0).iter().map(|byte| i64::from(byte.count_ones())).sum::<i64>())
    })
    .infallible(),
    function("substring substr", &[Bytea, Int4, Int4], Bytea, |r| {
        let (skip, take) = span(r.int(1), (r.count() > 2).then(|| r.int(2)))?;
        let rest = r.bytes(0).get(skip..).unwrap_or_default();
        ok(&rest[..take.min(rest.len())])
    })
    .infallible_if(super::has_valid_span)
    .optional(1),
    function("position", &[Bytea, Bytea], Int4, |r| {
        ok(memchr::memmem::find(r.bytes(0), r.bytes(1)).map_or(0, |at| at + 1))
    }),
    function("overlay", &[Bytea, Bytea, Int4, Int4], Bytea, overlay).optional(1),
    function("btrim", &[Bytea, Bytea], Bytea, |r| ok(trim_end(trim_start(r.bytes(0), r.bytes(1)), r.bytes(1)))),
    function("ltrim", &[Bytea, Bytea], Bytea, |r| ok(trim_start(r.bytes(0), r.bytes(1)))),
    function("rtrim", &[Bytea, Bytea], Bytea, |r| ok(trim_end(r.bytes(0), r.bytes(1)))),
    function("get_byte", &[Bytea, Int4], Int4, |r| ok(u32::from(r.bytes(0)[index(r)?]))),
    function("set_byte", &[Bytea, Int4, Int4], Bytea, |r| {
        let mut bytes = r.bytes(0).to_vec();
        bytes[index(r)?] = r.int(2) as u8;
        ok(bytes)
    }),
    function("encode", &[Bytea, Text], Text, encode),
    function("decode", &[Text, Text], Bytea, decode),
    function("convert_to", &[Text, Text], Bytea, |r| check_utf8(r.text(1)).and_then(|()| ok(r.bytes(0)))).stable(),
    function("convert_from", &[Bytea, Text], Text, |r| {
        check_utf8(r.text(1))?;
        ok(ValueReader::check_encoding(r.bytes(0))?)
    })
    .stable(),
    function("to_hex", &[Int4], Text, |r| ok(format!("{:x}", r.int(0) as i32))).infallible(),
    function("to_hex", &[Int8], Text, |r| ok(format!("{:x}", r.int(0)))).infallible(),
    writer("md5", &[Text], Text, md5).infallible().means(super::Meaning::Excerpt),
    writer("md5", &[Bytea], Text, md5).infallible(),
    function("sha224", &[Bytea], Bytea, |r| ok(Sha224::digest(r.bytes(0)).to_vec())).infallible(),
    function("sha256", &[Bytea], Bytea, |r| ok(Sha256::digest(r.bytes(0)).to_vec())).infallible(),
    writer(DIGEST, &[Text], Bytea, |r, out| append(out, Sha256::digest(r.bytes(0))).and(WRITTEN)).infallible(),
    function("sha384", &[Bytea], Bytea, |r| ok(Sha384::digest(r.bytes(0)).to_vec())).infallible(),
    function("sha512", &[Bytea], Bytea, |r| ok(Sha512::digest(r.bytes(0)).to_vec())).infallible(),
    function("gen_random_uuid", &[], Uuid, |_| {
        let mut bytes: [u8; 16] = rand::random();
        // Version 4, of the variant in RFC 4122.
        (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
        ok(bytes.to_vec())
    })
    .volatile(),
];

fn overlay(r: Row) -> Result<Cell> {
    let old = r.bytes(0);
    let new = r.bytes(1);
    let (_, before) = span(1, Some(r.int(2) - 1))?;
    let (after, _) = span(r.int(2) + r.int_or(3, new.len() as i64), None)?;
    check_size(old.len() + new.len())?;
    ok([&old[..before.min(old.len())], new, &old[after.min(old.len())..]].concat())
}

fn members(set: &[u8]) -> [bool; 256] {
    let mut members = [false; 256];
    set.iter().for_each(|&byte| members[usize::from(byte)] = true);
    members
}

fn trim_start<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    let members = members(set);
    &bytes[bytes.iter().take_while(|&&byte| members[usize::from(byte)]).count()..]
}

fn trim_end<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    let members = members(set);
    &bytes[..bytes.len() - bytes.iter().rev().take_while(|&&byte| members[usize::from(byte)]).count()]
}

fn index(r: Row) -> Result<usize> {
    match (r.int(1), r.bytes(0).len() as i64) {
        (index, length) if (0..length).contains(&index) => Ok(index as usize),
        (index, length) => fail!(ARRAY_SUBSCRIPT_ERROR, "index {index} out of valid range, 0..{}", length - 1),
    }
}

fn check_utf8(encoding: &str) -> Result<()> {
    match encoding.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        _ => Err(SqlError::unsupported(format_args!("the encoding \"{encoding}\""))),
    }
}

fn md5(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    write_hex(&Md5::digest(r.bytes(0)), out);
    WRITTEN
}

fn hex(bytes: &[u8]) -> String {
    let mut digits = Vec::with_capacity(bytes.len() * 2);
    write_hex(bytes, &mut digits);
    String::from_utf8(digits).expect("digits are ASCII")
}

fn encode(r: Row) -> Result<Cell> {
    /// MIME's lines of 76 characters.
    const BASE64_LINE_BYTES: usize = 57;
    let bytes = r.bytes(0);
    check_size(bytes.len() * 4)?;
    let line = |line: &[u8]| BASE64.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
    let escaped = |&byte: &u8| match byte {
        b'\\' => "\\\\".to_owned(),
        1..128 => char::from(byte).to_string(),
        _ => format!("\\{byte:03o}"),
    };
    match r.text(1).to_ascii_lowercase().as_str() {
        "hex" => ok(hex(bytes)),
        "base64" => ok(bytes.chunks(BASE64_LINE_BYTES).map(line).collect::<String>()),
        "escape" => ok(bytes.iter().map(escaped).collect::<String>()),
        _ => fail!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{}\"", r.text(1)),
    }
}

/// As in PostgreSQL, the unused bits before the padding need not be zero.
fn read_base64(text: &str) -> Result<Cell<'static>> {
    const LENIENT: GeneralPurpose =
        GeneralPurpose::new(&base64::alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true));
    let text = text.replace([' ', '\t', '\n', '\r'], "");
    let goes_on = |padding: usize| padding % 4 >= 2 && text.len().is_multiple_of(4);
    match LENIENT.decode(&text) {
        Ok(bytes) => ok(bytes),
        Err(_) if text.find('=').is_some_and(goes_on) => {
            Err(SqlError::unsupported("base64 that goes on after its padding"))
        }
        Err(_) => fail!(INVALID_PARAMETER_VALUE, "invalid base64 sequence"),
    }
}

fn decode(r: Row) -> Result<Cell> {
    match r.text(1).to_ascii_lowercase().as_str() {
        "hex" => ok(read_hex(r.text(0))?),
        "base64" => read_base64(r.text(0)),
        "escape" => ok(read_escaped(r.text(0))?),
        _ => fail!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{}\"", r.text(1)),
    }
}
