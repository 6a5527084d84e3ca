//! The operators that bring a COPY's rows into a plan. The formats themselves are the `copy` crate's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use copy::{FileSplitter, LoadFolder, ParquetReader, Parser, Piece};
use futures::TryStreamExt;
use model::{Result, SqlError};
use plan::logical::CopyIn;
use plan::physical::Node;
use plan::{CopyOptions, LoadFile};

use crate::operator::Setup;
use crate::operators::rejects::Rejects;
use crate::operators::rowwise::usual_batches;
use crate::operators::waiting::Waiter;
use crate::rowset::columns::positions;
use crate::stream::{self, Rows};
use crate::worker::site::SiteContext;

pub fn split_files(local: &SiteContext, node: &Node, files: &[LoadFile], options: &CopyOptions) -> Result<Rows> {
    let (folder, files) = share_of(local, files)?;
    let memory = local.meter(node).memory.clone();
    let shared = Arc::new((folder, options.clone(), memory.clone()));
    let wanted = local.tasks.wanted.clone();
    let bytes_read = local.file_bytes.clone();
    let outputs = Vec::from_iter(0..node.columns.len());
    Ok(stream::generate(|output| async move {
        for (file, _) in files {
            let waiter = Waiter::for_path(&file.version.name, &memory, &wanted);
            // A compressed file has more text than bytes.
            let mut uncounted = file.version.bytes;
            let shared = shared.clone();
            let mut splitter = waiter.read(move || FileSplitter::open(&shared.0, &file, &shared.1, &shared.2)).await?;
            while let (rest, Some(piece)) = waiter.run_on(splitter, FileSplitter::next_piece).await? {
                let bytes = uncounted.min(Piece::unpack(&piece, 0).bytes.len() as u64);
                uncounted -= bytes;
                bytes_read.fetch_add(bytes, Relaxed);
                output.emit(piece.project(&outputs)).await;
                splitter = rest;
            }
            output.still_working().await;
        }
        Ok(())
    }))
}

pub fn parse(local: &SiteContext, node: &Node, copy: &CopyIn, mut input: Rows) -> Result<Rows> {
    let mut parser = Parser::new(copy, &context_for(copy, &local.context))?;
    let load = copy.clone();
    let session = local.context.clone();
    let has_lines = copy.line.is_some();
    let outputs = outputs(node, copy)?;
    let mut rejects = Rejects::new(local, node, copy)?;
    let rows = stream::generate(|output| async move {
        while let Some(batch) = input.try_next().await? {
            let pieces = batch.rows();
            for (row, batch) in std::iter::repeat_n(batch, pieces).enumerate() {
                let piece = Piece::unpack(&batch, row);
                parser.take_columns_from(piece.file, Piece::uses_folders(&batch, row));
                let parsed = match (Piece::parsed_row(&batch, row)?, &mut rejects) {
                    (Some(row), _) => row,
                    (None, Some(rejects)) => parser.sift(piece, &mut |row| rejects.add(row))?,
                    (None, None) => parser.parse(piece)?,
                };
                if let Some((rejects, path)) = rejects.as_mut().zip(piece.file) {
                    rejects.end_piece(path, parsed.rows());
                }
                if let Some(path) = piece.file {
                    copy::check_against_folders(path, &parsed, &load, &session)?;
                }
                let parsed =
                    if has_lines { copy::numbered_from(Piece::first_row(&batch, row), &parsed) } else { parsed };
                // A long row's piece must not be held beside the copies that sending the row makes.
                drop(batch);
                for rows in usual_batches(parsed.project(&outputs)) {
                    output.emit(rows).await;
                }
                output.still_working().await;
            }
        }
        rejects.map_or(Ok(()), Rejects::finish)
    });
    Ok(without_hidden_values(rows, copy))
}

pub fn read_parquet(local: &SiteContext, node: &Node, files: &[LoadFile], copy: &CopyIn) -> Result<Rows> {
    let (folder, files) = share_of(local, files)?;
    let outputs = outputs(node, copy)?;
    let Setup { context, memory, .. } = local.setup(node, 1);
    let load = copy.clone();
    let session = local.context.clone();
    let mut scan = copy::ParquetScan::new(folder, files, copy, context_for(copy, &context), &memory);
    let mut rejects = Rejects::new(local, node, copy)?;
    let wanted = local.tasks.wanted.clone();
    let bytes_read = local.file_bytes.clone();
    let rows = stream::generate(|output| async move {
        for at in 0.. {
            let Some(file) = scan.file(at) else { break };
            let waiter = Waiter::for_path(&file.version.name, &memory, &wanted);
            let path = file.version.name.clone();
            let bytes = file.version.bytes / file.readers.len() as u64;
            let mut reader;
            (reader, scan) = waiter.read(move || Ok((scan.open(at)?, scan))).await?;
            while let (rest, true) = waiter.run_on(reader, ParquetReader::decode).await? {
                reader = rest;
                let batch = reader.take_batch(&mut |row| match &mut rejects {
                    Some(rejects) => rejects.add(row),
                    None => Err(row.error),
                })?;
                if let Some((rejects, batch)) = rejects.as_mut().zip(batch.as_ref()) {
                    rejects.end_piece(&path, batch.rows());
                }
                if let Some(batch) = &batch {
                    copy::check_against_folders(&path, batch, &load, &session)?;
                }
                match batch {
                    Some(batch) => output.emit(batch.project(&outputs)).await,
                    None => output.still_working().await,
                }
            }
            bytes_read.fetch_add(bytes, Relaxed);
            output.still_working().await;
        }
        rejects.map_or(Ok(()), Rejects::finish)
    });
    Ok(without_hidden_values(rows, copy))
}

fn context_for(copy: &CopyIn, context: &expr::Context) -> expr::Context {
    expr::Context { forbids_date_order: copy.forbids_date_order, ..context.clone() }
}

/// A view may leave out the column that is at fault, and its reader can put one at fault by her `DateStyle`.
fn without_hidden_values(rows: Rows, copy: &CopyIn) -> Rows {
    if !copy.hides_values {
        return rows;
    }
    let place = format!("external table {}", copy.table_name);
    Box::pin(rows.map_err(move |error| {
        match copy::fault_of_row(error) {
            Ok(error) => SqlError::new(error.state, "a row is not valid, and is not shown since it may be hidden")
                .hint("A role that reads the external table itself is told more.")
                .context(&place),
            Err(error) => copy::without_paths(error).context(&place),
        }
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
    positions(&node.columns, &copy.outputs().iter().map(|column| column.id).collect::<Vec<_>>())
}
