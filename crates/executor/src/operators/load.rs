//! The operators that bring a COPY's rows into a plan. The formats themselves are the `copy` crate's.

use std::sync::atomic::Ordering::Relaxed;

use copy::{FileSplitter, LoadFolder, ParquetReader, Parser, Piece};
use futures::TryStreamExt;
use model::Result;
use plan::logical::CopyIn;
use plan::physical::Node;
use plan::{CopyOptions, LoadFile};

use crate::operators::rejects::Rejects;
use crate::operators::rowwise::usual_batches;
use crate::rowset::columns::positions;
use crate::stream::{self, Rows};
use crate::worker::site::SiteContext;

pub fn split_files(local: &SiteContext, files: &[LoadFile], options: &CopyOptions) -> Result<Rows> {
    let ((folder, files), options) = (share_of(local, files)?, options.clone());
    let bytes_read = local.file_bytes.clone();
    Ok(stream::generate(|output| async move {
        for (file, _) in files {
            let mut splitter = FileSplitter::open(&folder, &file, &options)?;
            while let Some(piece) = splitter.next_piece()? {
                bytes_read.fetch_add(Piece::unpack(&piece, 0).bytes.len() as u64, Relaxed);
                output.emit(piece).await;
            }
            output.still_working().await;
        }
        Ok(())
    }))
}

pub fn parse(local: &SiteContext, node: &Node, copy: &CopyIn, mut input: Rows) -> Result<Rows> {
    let mut parser = Parser::new(copy, &local.context)?;
    let outputs = outputs(node, copy)?;
    let mut rejects = Rejects::new(local, node, copy)?;
    Ok(stream::generate(|output| async move {
        while let Some(batch) = input.try_next().await? {
            for row in 0..batch.rows() {
                let parsed = match &mut rejects {
                    Some(rejects) => parser.sift(Piece::unpack(&batch, row), &mut |row| rejects.add(row))?,
                    None => parser.parse(Piece::unpack(&batch, row))?,
                };
                for rows in usual_batches(parsed.project(&outputs)) {
                    output.emit(rows).await;
                }
                output.still_working().await;
            }
        }
        rejects.map_or(Ok(()), Rejects::finish)
    }))
}

pub fn read_parquet(local: &SiteContext, node: &Node, files: &[LoadFile], copy: &CopyIn) -> Result<Rows> {
    let ((folder, files), outputs, copy) = (share_of(local, files)?, outputs(node, copy)?, copy.clone());
    let setup = local.setup(node, 1);
    let mut rejects = Rejects::new(local, node, &copy)?;
    let bytes_read = local.file_bytes.clone();
    Ok(stream::generate(|output| async move {
        for (file, turn) in files {
            let mut reader = ParquetReader::open(&folder, &file, turn, &copy, &setup.context, &setup.memory)?;
            while let Some(batch) = reader.next_batch(&mut |row| match &mut rejects {
                Some(rejects) => rejects.add(row),
                None => Err(row.error),
            })? {
                output.emit(batch.project(&outputs)).await;
            }
            bytes_read.fetch_add(file.version.bytes / file.readers.len() as u64, Relaxed);
            output.still_working().await;
        }
        rejects.map_or(Ok(()), Rejects::finish)
    }))
}

/// The files that this segment reads, each with its position among the file's readers.
fn share_of(local: &SiteContext, files: &[LoadFile]) -> Result<(LoadFolder, Vec<(LoadFile, usize)>)> {
    let (segment, _) = local.segment()?;
    let turn = |file: &LoadFile| file.readers.iter().position(|reader| *reader == segment);
    let files = files.iter().filter_map(|file| turn(file).map(|turn| (file.clone(), turn))).collect();
    Ok((local.load_folder.clone().ok_or_else(copy::no_load_folder)?, files))
}

fn outputs(node: &Node, copy: &CopyIn) -> Result<Vec<usize>> {
    positions(&node.columns, &copy.columns.iter().map(|(column, _)| column.id).collect::<Vec<_>>())
}
