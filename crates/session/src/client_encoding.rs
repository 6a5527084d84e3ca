//! The encodings in which a client may speak. Within the server, all text is UTF-8.
//!
//! Invariant: no character is replaced or dropped. One that the other side lacks fails its statement.

use std::borrow::Cow;

use encoding_rs::{Decoder, DecoderResult, Encoding, mem};
use model::{Result, SqlError, SqlState};

/// PostgreSQL's name for each, and its label in the Encoding Standard. That standard has no true LATIN1.
#[rustfmt::skip]
const LABELS: [(&str, &str); 32] = [
    ("LATIN2", "iso-8859-2"), ("LATIN3", "iso-8859-3"), ("LATIN4", "iso-8859-4"), ("LATIN6", "iso-8859-10"),
    ("LATIN7", "iso-8859-13"), ("LATIN8", "iso-8859-14"), ("LATIN9", "iso-8859-15"), ("LATIN10", "iso-8859-16"),
    ("ISO_8859_5", "iso-8859-5"), ("ISO_8859_6", "iso-8859-6"), ("ISO_8859_7", "iso-8859-7"), ("ISO_8859_8", "iso-8859-8"),
    ("WIN866", "ibm866"), ("WIN874", "windows-874"), ("WIN1250", "windows-1250"), ("WIN1251", "windows-1251"),
    ("WIN1252", "windows-1252"), ("WIN1253", "windows-1253"), ("WIN1254", "windows-1254"), ("WIN1255", "windows-1255"),
    ("WIN1256", "windows-1256"), ("WIN1257", "windows-1257"), ("WIN1258", "windows-1258"), ("KOI8R", "koi8-r"),
    ("KOI8U", "koi8-u"), ("SJIS", "shift_jis"), ("EUC_JP", "euc-jp"), ("UHC", "windows-949"), ("GBK", "gbk"),
    ("GB18030", "gb18030"), ("BIG5", "big5"), ("KOI8R", "koi8"),
];

#[derive(Clone, Copy, Default, PartialEq)]
pub enum ClientEncoding {
    #[default]
    Utf8,
    Latin1,
    Other(&'static str, &'static Encoding),
}

impl ClientEncoding {
    /// Case and punctuation do not count. SQL_ASCII asks for no conversion.
    pub(crate) fn named(given: &str) -> Option<Self> {
        fn letters(name: &str) -> impl Iterator<Item = u8> {
            name.bytes().filter(u8::is_ascii_alphanumeric).map(|letter| letter.to_ascii_lowercase())
        }
        let is_any = |names: &[&str]| names.iter().any(|name| letters(name).eq(letters(given)));
        if is_any(&["utf8", "unicode", "sql_ascii"]) {
            return Some(Self::Utf8);
        }
        if is_any(&["latin1", "iso-8859-1"]) {
            return Some(Self::Latin1);
        }
        let (name, label) = LABELS.into_iter().find(|(name, label)| is_any(&[name, label]))?;
        Some(Self::Other(name, Encoding::for_label(label.as_bytes())?))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Utf8 => "UTF8",
            Self::Latin1 => "LATIN1",
            Self::Other(name, _) => name,
        }
    }

    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        let text = match self {
            Self::Utf8 => std::str::from_utf8(bytes).ok().map(Cow::Borrowed),
            Self::Latin1 => Some(mem::decode_latin1(bytes)),
            Self::Other(_, encoding) => encoding.decode_without_bom_handling_and_without_replacement(bytes),
        };
        let text = text.ok_or_else(|| self.invalid_bytes())?;
        self.check_is_undisputed(&text).map(|()| text)
    }

    /// Whether PostgreSQL's table has another character, or none, at the code that the Encoding Standard has for this one.
    fn is_disputed(self, character: char) -> bool {
        match self {
            Self::Other("KOI8U", _) => matches!(character, 'ў' | 'Ў'),
            // These are the vendors' additions, from C6A1 to C7FC.
            Self::Other("BIG5", _) => {
                matches!(character, 'Ё'..='ё' | 'ⅰ'..='ⅹ' | '①'..='⑽' | '々'..='〇' | 'ぁ'..='ヾ')
                    || "¨ˆ✽⼳〃［］丶丿亅亠仝冂冖冫勹匸卩厶夊宀巛广廴彐彡攴无疒癶辵隶".contains(character)
            }
            _ => false,
        }
    }

    fn check_is_undisputed(self, text: &str) -> Result<()> {
        let Some(character) = text.chars().find(|it| !it.is_ascii() && self.is_disputed(*it)) else { return Ok(()) };
        let message =
            format!("the bytes of \"{character}\" have more than one meaning in encoding \"{}\"", self.name());
        Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message).hint("Set client_encoding to UTF8."))
    }

    /// Whether a yen sign is sent as a backslash, as PostgreSQL sends it.
    pub fn has_yen_as_backslash(self) -> bool {
        self.try_encode("¥").is_some_and(|bytes| *bytes == *b"\\")
    }

    pub fn encode(self, text: &str) -> Result<Cow<'_, [u8]>> {
        self.try_encode(text).ok_or_else(|| {
            let lacking = text.chars().find(|it| !self.has(*it)).unwrap_or_default().to_string();
            let bytes: Vec<_> = lacking.bytes().map(|byte| format!("{byte:#04x}")).collect();
            let message = format!(
                "character with byte sequence {} in encoding \"UTF8\" has no equivalent in encoding \"{}\"",
                bytes.join(" "),
                self.name()
            );
            SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
        })
    }

    /// For an error or a notice, which must get through. A question mark stands for each character that it lacks.
    pub fn encode_message(self, text: &str) -> Vec<u8> {
        let plain: String = text.chars().map(|it| if self.has(it) { it } else { '?' }).collect();
        self.try_encode(&plain).unwrap_or_default().into_owned()
    }

    fn has(self, character: char) -> bool {
        self.try_encode(character.encode_utf8(&mut [0; 4])).is_some()
    }

    fn try_encode(self, text: &str) -> Option<Cow<'_, [u8]>> {
        match self {
            Self::Utf8 => Some(text.as_bytes().into()),
            Self::Latin1 => mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text)),
            Self::Other(name, encoding) => {
                self.check_is_undisputed(text).ok()?;
                let (bytes, _, lacks_some) = encoding.encode(text);
                // Only browsers read these rows of EUC-JP as IBM's additions.
                let mut first_bytes = bytes.iter().filter(|byte| !byte.is_ascii()).step_by(2);
                let is_unreadable = name == "EUC_JP" && first_bytes.any(|byte| *byte >= 0xf9);
                (!lacks_some && !is_unreadable).then_some(bytes)
            }
        }
    }

    fn invalid_bytes(self) -> SqlError {
        let message = format!("invalid byte sequence for encoding \"{}\"", self.name());
        SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
    }

    /// `None` if there is nothing to convert.
    pub fn stream_decoder(self) -> Option<StreamDecoder> {
        let state =
            if let Self::Other(_, encoding) = self { Some(encoding.new_decoder_without_bom_handling()) } else { None };
        (self != Self::Utf8).then_some(StreamDecoder { encoding: self, state })
    }
}

/// Decodes text that comes in pieces, which may end within a character.
pub struct StreamDecoder {
    encoding: ClientEncoding,
    state: Option<Decoder>,
}

impl StreamDecoder {
    pub fn decode(&mut self, piece: &[u8], is_last: bool) -> Result<String> {
        let Some(decoder) = &mut self.state else { return self.encoding.decode(piece).map(Cow::into_owned) };
        let mut text =
            String::with_capacity(decoder.max_utf8_buffer_length_without_replacement(piece.len()).unwrap_or(0));
        match decoder.decode_to_string_without_replacement(piece, &mut text, is_last) {
            (DecoderResult::InputEmpty, _) => self.encoding.check_is_undisputed(&text).map(|()| text),
            _ => Err(self.encoding.invalid_bytes()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_that_postgresql_reads_otherwise_is_refused() {
        let named = |name| ClientEncoding::named(name).unwrap();
        let additions = (0xc6a1..=0xc7fc_u16).map(|code| ("big5", code.to_be_bytes()));
        for (name, bytes) in additions.chain([("koi8u", *b"a\xae")]) {
            assert!(named(name).decode(&bytes).is_err(), "{bytes:x?}");
            assert!(named(name).stream_decoder().unwrap().decode(&bytes, true).is_err());
        }
        assert!(named("big5").encode("あ").is_err() && named("euc_jp").encode("あ髙").is_err());
        assert_eq!(*named("euc_jp").encode("ｱ熙").unwrap(), *b"\x8e\xb1\xf4\xa6");
    }
}
