//! Spells rows for COPY TO, so that reading them back with the same options gives the same rows.

use expr::{Context, Format, ValueWriter};
use model::{Batch, Result, Type};
use plan::{CopyFormat, CopyOptions};

use crate::{ABSENT, BYTE_ORDER_MARK, CONTROLS, SIGNATURE};

pub struct RowWriter {
    options: CopyOptions,
    columns: Vec<(String, Type)>,
    context: Context,
}

impl RowWriter {
    pub fn new(options: &CopyOptions, columns: &[(String, Type)], context: &Context) -> Self {
        Self { options: options.clone(), columns: columns.to_vec(), context: context.clone() }
    }

    pub fn header(&self) -> Option<Vec<u8>> {
        if self.options.format == CopyFormat::Binary {
            return Some([&SIGNATURE[..], &[0; 8]].concat());
        }
        let mut line = Vec::new();
        for (position, (name, _)) in self.columns.iter().enumerate() {
            line.extend((position > 0).then_some(self.options.delimiter));
            let start = line.len();
            line.extend_from_slice(name.as_bytes());
            self.protect(&mut line, start, false);
        }
        line.push(b'\n');
        self.options.header.then_some(line)
    }

    /// Calls `emit` once for each row.
    pub fn write(&self, batch: &Batch, emit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let format = if self.options.format == CopyFormat::Binary { Format::Binary } else { Format::Text };
        let columns = batch.columns().iter().zip(&self.columns);
        let writers = columns.map(|(array, &(_, ty))| ValueWriter::new(array, ty, format, &self.context));
        let writers = writers.collect::<Result<Vec<_>>>()?;
        let mut line = Vec::new();
        for row in 0..batch.rows() {
            line.clear();
            match format {
                Format::Binary => write_binary(&writers, row, &mut line),
                Format::Text => self.write_text(&writers, row, &mut line),
            }
            emit(&line);
        }
        Ok(())
    }

    pub fn trailer(&self) -> Option<Vec<u8>> {
        (self.options.format == CopyFormat::Binary).then(|| ABSENT.to_be_bytes().to_vec())
    }

    fn write_text(&self, writers: &[ValueWriter], row: usize, line: &mut Vec<u8>) {
        for (position, writer) in writers.iter().enumerate() {
            line.extend((position > 0).then_some(self.options.delimiter));
            let start = line.len();
            match writer.write(row, line) {
                true => self.protect(line, start, self.options.force_quote.contains(&position)),
                false => line.extend_from_slice(self.options.null.as_bytes()),
            }
        }
        line.push(b'\n');
    }

    /// Quotes or escapes the value at the end of the line, if it could be taken for anything else.
    fn protect(&self, line: &mut Vec<u8>, start: usize, always_quote: bool) {
        let CopyOptions { delimiter, quote, escape, ref null, .. } = self.options;
        let value = &line[start..];
        // Any line may be the first of a file, where a reader would drop that character.
        let is_like_mark = start == 0 && value.starts_with(BYTE_ORDER_MARK.as_bytes());
        if self.options.format == CopyFormat::Csv {
            let is_ambiguous = is_like_mark || value == null.as_bytes() || self.columns.len() == 1 && value == b"\\.";
            if always_quote || is_ambiguous || value.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte))
            {
                let value = line.split_off(start);
                line.push(quote);
                for byte in value {
                    line.extend((byte == quote || byte == escape).then_some(escape));
                    line.push(byte);
                }
                line.push(quote);
            }
        } else if is_like_mark || value.iter().any(|&byte| byte < b' ' || byte == b'\\' || byte == delimiter) {
            let value = line.split_off(start);
            let mut value = &value[..];
            if is_like_mark {
                line.extend_from_slice(br"\357\273\277");
                value = &value[BYTE_ORDER_MARK.len()..];
            }
            for &byte in value {
                match CONTROLS.iter().find(|&&(control, _)| control == byte) {
                    Some(&(_, letter)) => line.extend([b'\\', letter]),
                    None if byte == b'\\' || byte == delimiter => line.extend([b'\\', byte]),
                    None => line.push(byte),
                }
            }
        }
    }
}

fn write_binary(writers: &[ValueWriter], row: usize, line: &mut Vec<u8>) {
    line.extend((writers.len() as i16).to_be_bytes());
    for writer in writers {
        line.extend([0; 4]);
        let start = line.len();
        let length = if writer.write(row, line) { (line.len() - start) as i32 } else { ABSENT.into() };
        line[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}
