//! Reads the values of a Bind.

use expr::{Context, Format, ValueReader};
use model::{Result, Type, Value};
use session::Session;

use crate::transcoding::Transcoding;

/// So long a text is copied without the memory guard.
const SHORT_TEXT_BYTES: usize = 1 << 10;

/// Reads one Bind's parameters.
pub struct ParameterReader {
    transcoding: Transcoding,
    /// It is made for the first value that needs it.
    context: Option<Context>,
}

impl ParameterReader {
    pub fn new(session: &Session) -> Self {
        Self { transcoding: Transcoding::From(session.client_encoding()), context: None }
    }

    pub async fn read(
        &mut self,
        session: &mut Session,
        bytes: Option<&[u8]>,
        ty: Type,
        format: Format,
    ) -> Result<Value> {
        let is_utf8 = !self.transcoding.is_needed();
        if let Some(value) = bytes.filter(|_| is_utf8).and_then(|bytes| plain_value(bytes, ty, format)) {
            return Ok(value);
        }
        let transcoding = self.transcoding;
        let read = |session: &Session, context: &Context| {
            session.memory().guarded(|| {
                let bytes = bytes.map(|bytes| transcoding.value(bytes, ty, format)).transpose()?;
                any_value(bytes.as_deref(), ty, format, context)
            })
        };
        if ty.enum_id().is_some() {
            return Box::pin(session.read_enum(read)).await;
        }
        read(session, self.context.get_or_insert_with(|| session.next_context()))
    }
}

fn any_value(bytes: Option<&[u8]>, ty: Type, format: Format, context: &Context) -> Result<Value> {
    let mut reader = ValueReader::new(ty, format, context)?;
    reader.push(bytes)?;
    Ok(Value::from_array(&reader.finish(), 0))
}

/// A valid integer or short text. To make a column for each, as [`any_value`] does, was most of a batch's Bind.
fn plain_value(bytes: &[u8], ty: Type, format: Format) -> Option<Value> {
    let text = || ValueReader::check_encoding(bytes).ok();
    Some(match (ty, format) {
        (Type::Int2, Format::Binary) => Value::Int(i16::from_be_bytes(bytes.try_into().ok()?).into()),
        (Type::Int4, Format::Binary) => Value::Int(i32::from_be_bytes(bytes.try_into().ok()?).into()),
        (Type::Int8, Format::Binary) => Value::Int(i64::from_be_bytes(bytes.try_into().ok()?).into()),
        (Type::Int2, Format::Text) => Value::Int(text()?.parse::<i16>().ok()?.into()),
        (Type::Int4, Format::Text) => Value::Int(text()?.parse::<i32>().ok()?.into()),
        (Type::Int8, Format::Text) => Value::Int(text()?.parse::<i64>().ok()?.into()),
        (Type::Text | Type::Varchar(None), _) if bytes.len() <= SHORT_TEXT_BYTES => Value::Text(text()?.to_owned()),
        _ => return None,
    })
}

#[test]
fn a_plain_value_is_what_the_general_reader_gives() {
    let texts = ["", "0", "-0", "+7", " 7", "32768", "-32768", "2147483648", "9223372036854775808", "é ", "a\0", "1_0"];
    let others: [&[u8]; 4] = [b"\xff\xfe", b"\x80\0\0\0", b"\xff\xff\xff\xff\xff\xff\xff\x01", b"\xc3"];
    let mut plain = 0;
    for bytes in texts.map(str::as_bytes).into_iter().chain(others) {
        for ty in [Type::Int2, Type::Int4, Type::Int8, Type::Text, Type::Varchar(None)] {
            for format in [Format::Text, Format::Binary] {
                if let Some(value) = plain_value(bytes, ty, format) {
                    assert_eq!(any_value(Some(bytes), ty, format, &Context::default()), Ok(value), "{bytes:?} {ty}");
                    plain += 1;
                }
            }
        }
    }
    assert!(plain > 50);
}
