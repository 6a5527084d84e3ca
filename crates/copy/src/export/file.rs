//! One exported file, in any format.

use std::io::{self, Write};

use expr::Context;
use flate2::write::GzEncoder;
use memory::{Account, Reservation};
use model::{Batch, Result};
use plan::{Compression, Export};

use super::destination::{Sink, write_failure};
use super::to_parquet::ParquetWriter;
use crate::RowWriter;

/// For the state of either compressor.
const COMPRESSOR_BYTES: usize = 2 << 20;

pub struct FileWriter {
    format: Format,
    _buffers: Reservation,
}

enum Format {
    Parquet(Box<ParquetWriter>),
    Rows { rows: Box<RowWriter>, output: Box<Output>, bytes: u64 },
}

enum Output {
    Plain(Sink),
    Gzip(GzEncoder<Sink>),
    Zstd(zstd::Encoder<'static, Sink>),
}

impl FileWriter {
    pub fn new(sink: Sink, export: &Export, context: &Context, memory: &Account) -> Result<Self> {
        let _buffers = memory.require(sink.buffer_bytes() + export.compression.map_or(0, |_| COMPRESSOR_BYTES))?;
        let Some(options) = &export.options else {
            let writer = ParquetWriter::new(sink, export, context, memory)?;
            return Ok(Self { format: Format::Parquet(Box::new(writer)), _buffers });
        };
        let rows = Box::new(RowWriter::new(options, &export.columns, context));
        let mut output = Box::new(Output::new(sink, export.compression).map_err(write_failure)?);
        output.write(&rows.header().unwrap_or_default())?;
        Ok(Self { format: Format::Rows { rows, output, bytes: 0 }, _buffers })
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        match &mut self.format {
            Format::Parquet(writer) => writer.write(batch),
            Format::Rows { rows, output, bytes } => {
                let mut lines = Vec::new();
                rows.write(batch, &mut |line| lines.extend_from_slice(line))?;
                *bytes += lines.len() as u64;
                output.write(&lines)
            }
        }
    }

    /// For text, before any compression.
    pub fn bytes(&self) -> u64 {
        match &self.format {
            Format::Parquet(writer) => writer.bytes(),
            Format::Rows { bytes, .. } => *bytes,
        }
    }

    pub fn finish(self) -> Result<()> {
        match self.format {
            Format::Parquet(writer) => writer.finish()?.finish(),
            Format::Rows { rows, mut output, .. } => {
                output.write(&rows.trailer().unwrap_or_default())?;
                output.finish().map_err(write_failure)?.finish()
            }
        }
    }
}

impl Output {
    fn new(sink: Sink, compression: Option<Compression>) -> io::Result<Self> {
        Ok(match compression {
            None => Output::Plain(sink),
            Some(Compression::Gzip) => Output::Gzip(GzEncoder::new(sink, flate2::Compression::fast())),
            Some(Compression::Zstd) => {
                let mut encoder = zstd::Encoder::new(sink, 1)?;
                encoder.include_checksum(true)?;
                Output::Zstd(encoder)
            }
        })
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let output: &mut dyn Write = match self {
            Output::Plain(sink) => sink,
            Output::Gzip(encoder) => encoder,
            Output::Zstd(encoder) => encoder,
        };
        output.write_all(bytes).map_err(write_failure)
    }

    fn finish(self) -> io::Result<Sink> {
        match self {
            Output::Plain(sink) => Ok(sink),
            Output::Gzip(encoder) => encoder.finish(),
            Output::Zstd(encoder) => encoder.finish(),
        }
    }
}
