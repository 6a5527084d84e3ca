//! Reads an Avro file's blocks, and has the library decode their records.
//!
//! The library's own reader takes a file that is cut within a block for a shorter one, and never returns from a block
//! that has more bytes than its records.

use std::collections::HashSet;
use std::error::Error;
use std::io::{BufRead, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow::array::StructArray;
use arrow_avro::compression::CompressionCodec;
use arrow_avro::reader::{Decoder, DecoderMode, HeaderInfo, ReaderBuilder, read_header_info};
use arrow_avro::schema::{Fingerprint, FingerprintAlgorithm, SchemaStore};
use serde_json::Value as Json;

/// A record has bounds and counts for up to hundreds of columns.
const RECORDS_AT_ONCE: usize = 256;
/// Writers end a block at about 64 KB, or else write one for the whole file.
const MAX_BLOCK_BYTES: u64 = 256 << 20;

pub(super) type Outcome<T> = Result<T, Box<dyn Error>>;

pub(super) struct AvroFile<'a> {
    bytes: &'a mut dyn BufRead,
    header: HeaderInfo,
    decoder: Decoder,
    block: Vec<u8>,
    position: usize,
    /// Of the block.
    records_left: u64,
}

/// The library panics at some kinds of damage, which are the file's fault and not ours.
fn despite_panics<T>(step: impl FnOnce() -> Outcome<T>) -> Outcome<T> {
    catch_unwind(AssertUnwindSafe(step)).unwrap_or_else(|_| Err("It is damaged.".into()))
}

fn read_block(bytes: impl Read) -> Outcome<Vec<u8>> {
    let mut block = Vec::new();
    bytes.take(MAX_BLOCK_BYTES).read_to_end(&mut block)?;
    if (block.len() as u64) < MAX_BLOCK_BYTES { Ok(block) } else { Err("A block is too long.".into()) }
}

fn decompress(stored: Vec<u8>, codec: Option<CompressionCodec>) -> Outcome<Vec<u8>> {
    match codec {
        None => Ok(stored),
        Some(CompressionCodec::Deflate) => read_block(flate2::bufread::DeflateDecoder::new(&stored[..])),
        Some(CompressionCodec::ZStandard) => read_block(zstd::Decoder::with_buffer(&stored[..])?),
        Some(CompressionCodec::Snappy) => {
            let (packed, checksum) = stored.split_last_chunk().ok_or("A block has no checksum.")?;
            if snap::raw::decompress_len(packed)? as u64 >= MAX_BLOCK_BYTES {
                return Err("A block is too long.".into());
            }
            let block = snap::raw::Decoder::new().decompress_vec(packed)?;
            if crc32fast::hash(&block) == u32::from_be_bytes(*checksum) {
                Ok(block)
            } else {
                Err("A checksum is wrong.".into())
            }
        }
        Some(other) => Err(format!("Its codec is {other:?}.").into()),
    }
}

/// Whether a value of this type, or of this field, is written as nothing.
fn takes_no_bytes(ty: &Json) -> bool {
    match ty {
        Json::Object(_) if ty["type"] == "record" => ty["fields"].as_array().into_iter().flatten().all(takes_no_bytes),
        Json::Object(_) => takes_no_bytes(&ty["type"]),
        _ => ty == "null",
    }
}

/// Fails if a type refers to a record by its name, or has an array of values that take no bytes, as none of Iceberg's does.
/// A short chain of the first can fill the memory, and six bytes can hold billions of the second.
fn check_is_tree<'a>(ty: &'a Json, records: &mut HashSet<&'a str>) -> Outcome<()> {
    let last_part = |name: &'a str| name.rsplit('.').next().unwrap_or(name);
    match ty {
        Json::String(name) if records.contains(last_part(name)) => Err("Its schema uses a record twice.".into()),
        Json::Array(types) => types.iter().try_for_each(|ty| check_is_tree(ty, records)),
        Json::Object(parts) if parts.get("items").is_some_and(takes_no_bytes) || ty["size"] == 0 => {
            Err("Its schema has an array of values that take no room.".into())
        }
        Json::Object(parts) => {
            let mut inner = ["type", "fields", "items", "values"].into_iter().filter_map(|key| parts.get(key));
            inner.try_for_each(|ty| check_is_tree(ty, records))?;
            records.extend(ty["name"].as_str().filter(|_| ty["fields"].is_array()).map(last_part));
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Whether the bytes are a whole Avro file, for the target in `fuzz/`.
pub fn is_avro_file(mut bytes: &[u8]) -> bool {
    super::manifests::read_records("", &mut bytes, |_| Ok(())).is_ok()
}

impl<'a> AvroFile<'a> {
    pub fn open(bytes: &'a mut dyn BufRead) -> Outcome<Self> {
        let (header, decoder) = despite_panics(|| {
            let header = read_header_info(&mut *bytes)?;
            let schema = header.writer_schema()?;
            check_is_tree(&serde_json::from_str(&schema.json_string)?, &mut HashSet::new())?;
            let mut schemas = SchemaStore::new_with_type(FingerprintAlgorithm::Id);
            schemas.set(Fingerprint::Id(0), schema)?;
            let builder = ReaderBuilder::new().with_batch_size(RECORDS_AT_ONCE).with_writer_schema_store(schemas);
            Ok((header, builder.with_decoder_mode(DecoderMode::UnframedDatum).build_decoder()?))
        })?;
        Ok(Self { bytes, header, decoder, block: Vec::new(), position: 0, records_left: 0 })
    }

    pub fn next_records(&mut self) -> Outcome<Option<StructArray>> {
        despite_panics(|| {
            while !self.decoder.batch_is_full() && (self.records_left > 0 || self.next_block()?) {
                self.position += self.decoder.decode(&self.block[self.position..])?;
                self.records_left -= 1;
            }
            Ok(self.decoder.flush()?.map(StructArray::from))
        })
    }

    /// Goes on to one that has records. Returns false at the end of the file.
    fn next_block(&mut self) -> Outcome<bool> {
        while self.records_left == 0 {
            if self.position != self.block.len() {
                return Err("A block has more bytes than its records.".into());
            }
            if self.bytes.fill_buf()?.is_empty() {
                return Ok(false);
            }
            self.records_left = self.count()?;
            let length = self.count()?;
            let stored = read_block((&mut *self.bytes).take(length))?;
            let mut marker = [0; 16];
            self.bytes.read_exact(&mut marker)?;
            self.block = decompress(stored, self.header.compression()?)?;
            self.position = 0;
            if marker != self.header.sync() || self.records_left > self.block.len() as u64 {
                return Err("A block does not end where it should.".into());
            }
        }
        Ok(true)
    }

    /// A number in zigzag encoding, which must not be negative.
    fn count(&mut self) -> Outcome<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let mut byte = [0];
            self.bytes.read_exact(&mut byte)?;
            number |= u64::from(byte[0] & 127) << shift;
            if byte[0] < 128 {
                return if number & 1 == 0 { Ok(number >> 1) } else { Err("A count is negative.".into()) };
            }
        }
        Err("A count is too long.".into())
    }
}

#[test]
fn an_array_is_refused_if_its_length_is_not_bounded_by_its_bytes() {
    let is_allowed = |items: &str| {
        let array = format!(r#"{{"type": "array", "items": {items}}}"#);
        let schema =
            format!(r#"{{"type": "record", "name": "r", "fields": [{{"name": "a", "type": ["null", {array}]}}]}}"#);
        check_is_tree(&serde_json::from_str(&schema).unwrap(), &mut HashSet::new()).is_ok()
    };
    let record = |ty: &str| format!(r#"{{"type": "record", "name": "i", "fields": [{{"name": "f", "type": {ty}}}]}}"#);
    let empty = r#"{"type": "record", "name": "e", "fields": []}"#;
    let fixed = r#"{"type": "fixed", "name": "z", "size": 0}"#;
    for items in [r#""null""#, r#"{"type": "null"}"#, empty, fixed, &record(r#""null""#), &record(empty)] {
        assert!(!is_allowed(items), "{items}");
    }
    for items in [r#""int""#, r#"["null"]"#, &record(r#""long""#)] {
        assert!(is_allowed(items), "{items}");
    }
}
