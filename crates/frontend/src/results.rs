//! Spells rows for the client, as DataRow or CopyData messages.

use bytes::BufMut;
use expr::{Format, ValueWriter};
use model::batch::BATCH_BYTES;
use model::{Batch, Result, SqlError, SqlState, Type};
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use plan::{CopyFormat, CopyOptions};
use session::{ClientEncoding, Field, Fields, Rows, Session, Tag};

use crate::transcoding::Transcoding;
use crate::wire::{Outgoing, protocol_violation};

/// The format of each of `count` values, from the protocol's shorthand: none for all text, or one for all alike.
pub fn formats(codes: &[i16], count: usize) -> Result<Vec<Format>> {
    let format = |code: &i16| match code {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        _ => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unsupported format code: {code}"))),
    };
    match codes {
        [] => Ok(vec![Format::Text; count]),
        [code] => Ok(vec![format(code)?; count]),
        _ if codes.len() == count => codes.iter().map(format).collect(),
        _ => Err(protocol_violation(format!("bind message has {} formats for {count} values", codes.len()))),
    }
}

pub fn send_description(fields: &Fields, formats: &[Format], out: &mut Outgoing) -> Result<()> {
    let mut description = (fields.len() as u16).to_be_bytes().to_vec();
    for (field, &format) in fields.iter().zip(formats) {
        description.put_slice(&out.encoding.encode(&field.name)?);
        description.put_u8(0);
        crate::oids::describe(field, format, &mut description);
    }
    out.send_with(b'T', |body| body.extend(description));
    Ok(())
}

/// Sends up to `limit` rows, and returns how many there were.
pub async fn send_rows(
    session: &Session,
    rows: &mut Rows,
    formats: &[Format],
    limit: u64,
    out: &mut Outgoing,
) -> Result<u64> {
    debug_assert_eq!(formats.len(), rows.fields.len(), "each column of a result must have a format");
    let mut sent = 0;
    let at_once = rows_at_once(&rows.fields)?;
    while sent < limit
        && let Some(batch) = session.fetch(rows, at_once.min((limit - sent) as usize)).await?
    {
        write_rows(&batch, &rows.fields, formats, session.context(), out)?;
        sent += batch.rows() as u64;
        out.flush_if_full().await?;
    }
    Ok(sent)
}

/// The most rows to fetch and encode at a time. A `char(n)` is stored without its padding, so even a small batch could
/// take gigabytes once it is encoded.
fn rows_at_once(fields: &Fields) -> Result<usize> {
    const MAX_BLANKS_IN_ROW: usize = 32 << 20;
    let length = |field: &Field| if let Type::Char(Some(length)) = field.ty { length as usize } else { 0 };
    match fields.iter().map(length).sum() {
        0 => Ok(usize::MAX),
        blanks @ ..=MAX_BLANKS_IN_ROW => Ok(BATCH_BYTES.div_ceil(blanks)),
        blanks => Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .detail(format!("Each row would be padded to {blanks} bytes; the limit is {MAX_BLANKS_IN_ROW}."))
            .hint("Cast the longest columns of type character to text.")),
    }
}

fn write_rows(
    batch: &Batch,
    fields: &Fields,
    formats: &[Format],
    context: &expr::Context,
    out: &mut Outgoing,
) -> Result<()> {
    let columns = batch.columns().iter().zip(fields).zip(formats);
    let writers = columns.map(|((array, field), &format)| ValueWriter::new(array, field.ty, format, context));
    let writers = writers.collect::<Result<Vec<_>>>()?;
    let transcoding = Transcoding::To(out.encoding);
    for row in 0..batch.rows() {
        let row_start = out.buffer.len();
        out.send_with(b'D', |body| {
            body.put_u16(writers.len() as u16);
            for writer in &writers {
                let start = body.len();
                body.put_i32(-1);
                if writer.write(row, body) {
                    let length = (body.len() - start - 4) as u32;
                    body[start..start + 4].copy_from_slice(&length.to_be_bytes());
                }
            }
        });
        if transcoding.is_needed() {
            let message = out.buffer.split_off(row_start);
            let converted = transcoding.row(&message[5..], fields, formats)?;
            out.send_with(b'D', |body| body.put_slice(&converted));
        }
    }
    Ok(())
}

/// COPY TO STDOUT. Returns its command tag.
pub async fn copy_out(session: &Session, mut rows: Rows, options: &CopyOptions, out: &mut Outgoing) -> Result<String> {
    let binary = options.format == CopyFormat::Binary;
    let columns = rows.fields.len();
    let fields: Vec<_> = rows.fields.iter().map(|field| (field.name.clone(), field.ty)).collect();
    let at_once = rows_at_once(&rows.fields)?;
    let writer = copy::RowWriter::new(options, &fields, session.context());
    let transcoding = Transcoding::To(if options.names_encoding { ClientEncoding::Utf8 } else { out.encoding });
    let all_binary = vec![Format::Binary; columns];
    // As in PostgreSQL, a binary header has no message of its own. ADBC looks for a row right behind it.
    let mut prefix = writer.header().filter(|_| binary).unwrap_or_default();
    let mut emit = |out: &mut Outgoing, bytes: &[u8]| {
        out.send_with(b'd', |body| {
            body.append(&mut prefix);
            body.extend_from_slice(bytes);
        });
    };
    out.send(CopyOutResponse::new(binary.into(), columns as i16, vec![binary.into(); columns]));
    if let Some(header) = writer.header().filter(|_| !binary) {
        emit(out, &transcoding.text(&header)?);
    }
    let mut sent = 0;
    while let Some(batch) = session.fetch(&mut rows, at_once).await? {
        let mut bytes = 0;
        let mut outcome = Ok(());
        writer.write(&batch, &mut |row| {
            bytes += row.len() as u64;
            if outcome.is_ok() {
                let row = match options.format {
                    CopyFormat::Binary => transcoding.row(row, &rows.fields, &all_binary),
                    CopyFormat::Text => transcoding.escaped_text(row),
                    _ => transcoding.text(row),
                };
                outcome = row.map(|row| emit(out, &row));
            }
        })?;
        outcome?;
        session.show_copied(batch.rows() as u64, bytes);
        sent += batch.rows() as u64;
        out.flush_if_full().await?;
    }
    writer.trailer().inspect(|trailer| emit(out, trailer));
    out.send(CopyDone::new());
    Ok(Tag::Counted("COPY").spell(sent))
}
