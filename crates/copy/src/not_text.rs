//! Refuses data that is not text, before it is cut into lines.
//!
//! Taken for text, a whole file of rows would be a header or a few bad lines, which a reject limit would let pass.
//! Signatures only name the cause. What has none is refused for its content, so a new format needs no entry here.

use std::collections::BTreeSet;
use std::io::{self, Read};

use expr::ValueReader;
use model::{Result, SqlError};
use plan::CopyOptions;

use crate::encoding::to_utf8;
use crate::source::{GZIP, ZSTD};

/// Binary data has at least so many kinds of control character. Damaged text has one or two.
const MIN_KINDS_OF_CONTROL: usize = 5;
const MAX_INFLATED_BYTES: u64 = 4096;
/// Of compressions that have no signature.
const EXTENSIONS: [(&str, &str); 5] =
    [(".snappy", "Snappy"), (".lz4", "LZ4"), (".lzo_deflate", "LZO"), (".deflate", "deflate"), (".br", "Brotli")];

/// `start` is the first piece's worth of a file or a stream, after any decompression.
pub(crate) fn check_is_text(start: &[u8], file: Option<&str>, options: &CopyOptions) -> Result<()> {
    if let Some(name) = signed_compression(start) {
        return Err(compressed_by(name, file));
    }
    // The last line may have been cut within a character.
    let lines = &start[..memchr::memrchr(b'\n', start).map_or(start.len(), |line_feed| line_feed + 1)];
    let lines = if start.len() < crate::PIECE_BYTES { start } else { lines };
    if ValueReader::check_encoding(&to_utf8(lines, options.encoding)).is_ok() {
        return Ok(());
    }
    if let Some((name, hint)) = other_format(start) {
        return Err(SqlError::unsupported(format!("reading {name} as text")).hint(hint));
    }
    if let Some(name) = unsigned_compression(start, file) {
        return Err(compressed_by(name, file));
    }
    if is_binary(lines, options) {
        return Err(SqlError::unsupported("reading binary data as text")
            .detail("Most of its first lines have control characters.")
            .hint("If it is compressed or encrypted, undo that. Of compressions, only gzip and zstd are read."));
    }
    Ok(())
}

fn compressed_by(name: &str, file: Option<&str>) -> SqlError {
    if file.is_none() {
        return SqlError::unsupported(format!("a stream that is compressed by {name}")).hint("Decompress it.");
    }
    let again = if matches!(name, "gzip" | "zstd") { " and then again" } else { "" };
    SqlError::unsupported(format!("a file that is compressed by {name}{again}"))
        .hint("Decompress it, or compress it once, by gzip or zstd.")
}

fn signed_compression(start: &[u8]) -> Option<&'static str> {
    match start {
        [b'B', b'Z', b'h', b'1'..=b'9', block @ ..] if block.starts_with(b"1AY&SY") => Some("bzip2"),
        _ if start.starts_with(b"\xfd7zXZ\0") => Some("xz"),
        _ if start.starts_with(b"PK\x03\x04") => Some("zip"),
        _ if start.starts_with(b"7z\xbc\xaf\x27\x1c") => Some("7z"),
        _ if start.starts_with(b"\x04\x22\x4d\x18") || start.starts_with(b"\x02\x21\x4c\x18") => Some("LZ4"),
        _ if start.starts_with(b"\xff\x06\0\0sNaPpY") || start.starts_with(b"\x82SNAPPY\0") => Some("Snappy"),
        _ if start.starts_with(b"\x1f\x9d") => Some("compress"),
        _ if start.starts_with(b"\x89LZO\0") => Some("lzop"),
        _ if start.starts_with(b"\x5d\0\0") => Some("LZMA"),
        _ if start.starts_with(GZIP) => Some("gzip"),
        _ if start.starts_with(ZSTD) => Some("zstd"),
        _ => None,
    }
}

/// Text may begin as these do, so they count only in data that is not valid text.
fn other_format(start: &[u8]) -> Option<(&'static str, &'static str)> {
    const RECODE: &str = "Save it as UTF-8.";
    const CONVERT: &str = "Convert it to Parquet, CSV or JSON lines.";
    match start {
        [0xff, 0xfe, 0, 0, ..] | [0, 0, 0xfe, 0xff, ..] => Some(("UTF-32", RECODE)),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] if start.contains(&0) => Some(("UTF-16", RECODE)),
        [1..=255, 0, 1..=255, 0, 1..=255, 0, ..] | [0, 1..=255, 0, 1..=255, 0, 1..=255, 0, ..] => {
            Some(("UTF-16", RECODE))
        }
        _ if start.starts_with(b"PAR1\x15") => Some(("Parquet", "Name its format: FORMAT parquet.")),
        _ if start.starts_with(crate::SIGNATURE) => Some(("COPY's binary format", "Name its format: FORMAT binary.")),
        _ if start.starts_with(b"Obj\x01") && start.contains(&0) => Some(("Avro", CONVERT)),
        _ if start.starts_with(b"ARROW1\0") => Some(("an Arrow file", CONVERT)),
        _ if start.starts_with(b"\xd0\xcf\x11\xe0") => Some(("an Excel workbook", CONVERT)),
        _ if matches!(start.get(256..262), Some(b"\0ustar")) => Some(("a tar archive", "Unpack it.")),
        _ => None,
    }
}

fn unsigned_compression(start: &[u8], file: Option<&str>) -> Option<&'static str> {
    let by_name = EXTENSIONS.iter().find(|(extension, _)| file.is_some_and(|file| file.ends_with(extension)));
    let inflates = || {
        let mut text = flate2::bufread::ZlibDecoder::new(start).take(MAX_INFLATED_BYTES);
        io::copy(&mut text, &mut io::sink()).is_ok_and(|bytes| bytes > 0)
    };
    match start {
        _ if let Some((_, name)) = by_name => Some(name),
        [b'x', ..] if inflates() => Some("zlib"),
        // The length of a block, and that of its first compressed chunk.
        [0, a, b, c, 0, d, e, f, ..] if a | b | c != 0 && d | e | f != 0 => Some("one of Hadoop's block codecs"),
        _ => None,
    }
}

/// One line of rubbish among good ones does not make it so. That line can be rejected by itself.
fn is_binary(lines: &[u8], options: &CopyOptions) -> bool {
    let meant = [b'\t', b'\n', b'\r', options.delimiter, options.quote, options.escape];
    let is_control = |byte: &u8| *byte == 0 || byte.is_ascii_control() && !meant.contains(byte);
    let kinds: BTreeSet<_> = lines.iter().copied().filter(is_control).collect();
    let lines = || lines.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    let binary_lines = lines().filter(|line| line.iter().any(is_control)).count();
    kinds.len() >= MIN_KINDS_OF_CONTROL && 2 * binary_lines > lines().count()
}
