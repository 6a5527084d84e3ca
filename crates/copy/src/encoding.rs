//! Turns text of one byte for each character into UTF-8.

use std::borrow::Cow;

use plan::Encoding;

/// Windows-1252 from 0x80 to 0x9f. A space stands for a byte that means nothing.
const WINDOWS_1252: &str = "€ ‚ƒ„…†‡ˆ‰Š‹Œ Ž  ‘’“”•–—˜™š›œ žŸ";
const LATIN_9: [(u8, char); 8] =
    [(0xa4, '€'), (0xa6, 'Š'), (0xa8, 'š'), (0xb4, 'Ž'), (0xb8, 'ž'), (0xbc, 'Œ'), (0xbd, 'œ'), (0xbe, 'Ÿ')];

/// A byte that means nothing stays as it is, so that the parser refuses its row.
pub(crate) fn to_utf8(bytes: &[u8], encoding: Option<Encoding>) -> Cow<'_, [u8]> {
    let Some(encoding) = encoding.filter(|_| !bytes.is_ascii()) else { return Cow::Borrowed(bytes) };
    let mut text = Vec::with_capacity(bytes.len() + bytes.len() / 8);
    for &byte in bytes {
        match if byte.is_ascii() { None } else { character(byte, encoding) } {
            Some(character) => text.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
            None => text.push(byte),
        }
    }
    Cow::Owned(text)
}

fn character(byte: u8, encoding: Encoding) -> Option<char> {
    match (encoding, byte) {
        (Encoding::Windows1252, 0x80..=0x9f) => {
            WINDOWS_1252.chars().nth(usize::from(byte - 0x80)).filter(|it| *it != ' ')
        }
        (Encoding::Latin9, _) if let Some(&(_, other)) = LATIN_9.iter().find(|(known, _)| *known == byte) => {
            Some(other)
        }
        _ => Some(char::from(byte)),
    }
}
