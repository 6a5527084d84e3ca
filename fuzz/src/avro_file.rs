//! An Avro file, such as a manifest of an Iceberg table.

const MARKER: &[u8; 16] = b"between 2 blocks";
const SCHEMA: &str = r#"{"type": "record", "name": "entry", "fields": [
    {"name": "path", "type": "string"},
    {"name": "day", "type": ["null", {"type": "int", "logicalType": "date"}]},
    {"name": "price", "type": {"type": "fixed", "name": "d", "size": 2, "logicalType": "decimal", "precision": 4, "scale": 2}},
    {"name": "cost", "type": ["null", "d"]},
    {"name": "bounds", "type": {"type": "array", "items": {"type": "record", "name": "bound", "fields": [
        {"name": "key", "type": "int"}, {"name": "value", "type": "bytes"}]}}}]}"#;
const RECORD: &[u8] = b"\x06a/b\x02\x54\x05\x8c\x00\x04\x02\x02x\x04\x00\x00";

pub fn run(input: &[u8]) -> bool {
    copy::is_avro_file(input)
}

/// The bytes after their length, in zigzag encoding.
fn counted(bytes: &[u8]) -> Vec<u8> {
    let mut length = Vec::new();
    let mut rest = 2 * bytes.len();
    while rest >= 128 {
        length.push(rest as u8 | 128);
        rest >>= 7;
    }
    [&length, &[rest as u8][..], bytes].concat()
}

/// One with this schema and codec, and two blocks that each have one record.
pub fn file(schema: &str, codec: &str, block: &[u8]) -> Vec<u8> {
    let header = ["avro.schema", schema, "avro.codec", codec].map(|text| counted(text.as_bytes())).concat();
    let block = [&[2], &counted(block)[..], MARKER].concat();
    [&b"Obj\x01\x04"[..], &header, &[0], MARKER, &block, &block].concat()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let length = RECORD.len() as u8;
    // Both codecs can hold bytes as they are.
    let deflated = [&[1, length, 0, !length, 255], RECORD].concat();
    let framed = [&[0x28, 0xb5, 0x2f, 0xfd, 0x20, length, length << 3 | 1, 0, 0], RECORD].concat();
    vec![file(SCHEMA, "null", RECORD), file(SCHEMA, "deflate", &deflated), file(SCHEMA, "zstandard", &framed)]
}
