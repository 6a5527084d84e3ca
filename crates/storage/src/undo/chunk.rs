//! One folder of the undo log: what a range of commits made obsolete.
//!
//! ```text
//! history/AFTER-THROUGH-SERIAL/
//!     index        frames, by storage and then by first snapshot; where each storage's begin; a footer
//!     FILE_ID      a hard link to each data file that a frame names
//!     partial      present if some of those files are missing
//! ```
//!
//! A frame says which snapshots need it, so a reader stops at the first that begins after its own, and pruning decodes
//! nothing that it drops. The file system counts the links, so a file that several chunks name goes with the last.
//!
//! Invariant: a chunk is flushed before it gets its name, and its index never changes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use columnar::RowSet;
use model::{CommitNumber, Result, SqlError, StorageId, codec};
use parking_lot::Mutex;
use protocol::Retention;

use crate::{Disk, FileId, FileRecord};

pub(crate) const INDEX: &str = "index";
const PARTIAL: &str = "partial";
/// The extension of a folder that is being made or removed.
pub(crate) const UNFINISHED: &str = "tmp";
const WORD_BYTES: u64 = 8;
/// The storage, the two ends of the range of snapshots, the length, and two checksums in one word.
const FRAME_HEADER_BYTES: u64 = 5 * WORD_BYTES;
/// A storage, an offset and a checksum.
const SECTION_BYTES: u64 = 3 * WORD_BYTES;
/// Marks the length of a frame that names a data file.
const HAS_FILES: u64 = 1 << 63;

/// What a snapshot must put back.
#[derive(Clone, Debug)]
pub(crate) enum Undo {
    /// A file that was removed, and all the rows that had been deleted from it before.
    File { record: Arc<FileRecord>, deleted: Arc<RowSet> },
    /// The rows that one commit deleted.
    Rows { file: FileId, rows: Arc<RowSet> },
}

pub(crate) struct Frame {
    pub storage: StorageId,
    /// The snapshots that need it.
    pub snapshots: Range<CommitNumber>,
    has_files: bool,
    payload: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Footer {
    /// The snapshots for which it is complete.
    pub retention: Retention,
    pub frame_bytes: u64,
    pub sections: u64,
    pub files: u64,
    pub file_bytes: u64,
}

/// Names a chunk on one copy. It has all that the commits later than `after`, up to `through`, made obsolete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkId {
    pub after: CommitNumber,
    pub through: CommitNumber,
    pub(crate) serial: u64,
}

pub struct Chunk {
    pub(crate) id: ChunkId,
    pub(crate) footer: Footer,
    folder: PathBuf,
    is_partial: AtomicBool,
    is_damaged: AtomicBool,
    /// The data files that failed their checksums.
    pub(crate) damaged_files: Mutex<HashSet<FileId>>,
    /// The retention under which it was last found to hold nothing needless.
    pub(crate) checked_for: Mutex<Option<u64>>,
    /// Its folder then goes when the last reader has finished.
    is_obsolete: AtomicBool,
}

impl Undo {
    fn data_files(&self) -> Vec<Arc<FileRecord>> {
        let Undo::File { record, .. } = self else { return Vec::new() };
        record.parts().filter(|part| part.inline.is_none()).cloned().collect()
    }
}

impl Frame {
    pub fn new(storage: StorageId, snapshots: Range<CommitNumber>, undo: &Undo) -> Result<Frame> {
        let payload = codec::to_bytes(undo).map_err(|error| error.into_sql_error("cannot encode history"))?;
        Ok(Frame { storage, snapshots, has_files: !undo.data_files().is_empty(), payload })
    }

    pub fn undo(&self) -> Result<Undo> {
        codec::from_own_bytes(&self.payload).map_err(|error| error.into_sql_error("cannot decode history"))
    }

    pub fn data_files(&self) -> Result<Vec<Arc<FileRecord>>> {
        if self.has_files { Ok(self.undo()?.data_files()) } else { Ok(Vec::new()) }
    }

    pub fn bytes(&self) -> u64 {
        FRAME_HEADER_BYTES + self.payload.len() as u64
    }
}

impl ChunkId {
    pub(crate) fn name(self) -> String {
        format!("{}-{}-{}", self.after, self.through, self.serial)
    }

    pub(crate) fn from_name(name: &str) -> Option<ChunkId> {
        let parts: Vec<u64> = name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let [after, through, serial] = parts[..] else { return None };
        Some(ChunkId { after: CommitNumber(after), through: CommitNumber(through), serial })
    }
}

fn to_bytes(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn read_words<const N: usize>(read: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<[u64; N]> {
    let mut bytes = [[0; WORD_BYTES as usize]; N];
    read(bytes.as_flattened_mut())?;
    Ok(bytes.map(u64::from_le_bytes))
}

fn checksum(bytes: &[u8]) -> u64 {
    crc32fast::hash(bytes).into()
}

fn require(is_sound: bool) -> io::Result<()> {
    if is_sound { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}

fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
}

fn read_footer(index: &Path) -> io::Result<Footer> {
    let file = File::open(index)?;
    let end = file.metadata()?.len().checked_sub(2 * WORD_BYTES).ok_or(ErrorKind::InvalidData)?;
    let [length, expected] = read_words(|bytes| file.read_exact_at(bytes, end))?;
    require(length <= end.min(32 << 20))?;
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, end - length)?;
    require(checksum(&bytes) == expected)?;
    codec::from_own_bytes(&bytes).map_err(|_| ErrorKind::InvalidData.into())
}

impl Chunk {
    /// One whose footer is damaged opens all the same, so that it is kept until another replaces it.
    pub(crate) fn open(folder: PathBuf, id: ChunkId) -> io::Result<Arc<Chunk>> {
        let footer = match read_footer(&folder.join(INDEX)) {
            Err(error) if is_damage(&error) => None,
            footer => Some(footer?),
        };
        Ok(Arc::new(Chunk {
            id,
            is_damaged: footer.is_none().into(),
            footer: footer.unwrap_or_default(),
            is_partial: folder.join(PARTIAL).try_exists()?.into(),
            folder,
            damaged_files: Mutex::default(),
            checked_for: Mutex::default(),
            is_obsolete: false.into(),
        }))
    }

    pub(crate) fn path_of(&self, name: impl ToString) -> PathBuf {
        self.folder.join(name.to_string())
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.footer.frame_bytes + self.footer.file_bytes
    }

    pub(crate) fn is_partial(&self) -> bool {
        self.is_partial.load(Relaxed)
    }

    pub(crate) fn note_partial(&self) {
        self.is_partial.store(true, Relaxed);
    }

    pub(crate) fn note_whole(&self, disk: &Disk) -> io::Result<()> {
        // Otherwise a power cut could remove the mark and also lose the files that have just come.
        disk.flush_folder(&self.folder)?;
        fs::remove_file(self.path_of(PARTIAL)).or_else(|error| ignore(ErrorKind::NotFound, error))?;
        self.is_partial.store(false, Relaxed);
        Ok(())
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Whether it has all that the unnamed snapshots from `floor` on need of its range.
    pub(crate) fn is_complete_from(&self, floor: CommitNumber) -> bool {
        !self.is_damaged() && self.footer.retention.floor <= floor
    }

    /// Checks the whole index, and gives `visit` each frame.
    pub(crate) fn verify(&self, mut visit: impl FnMut(Frame) -> Result<()>) -> Result<()> {
        self.frames()?.try_for_each(|frame| visit(frame?))?;
        self.noting_damage(|| {
            require(read_footer(&self.path_of(INDEX))? == self.footer)?;
            let index = File::open(self.path_of(INDEX))?;
            (0..self.footer.sections).try_for_each(|position| self.section(&index, position).map(drop))
        })
    }

    /// A storage, and the offset of its first frame.
    fn section(&self, index: &File, position: u64) -> io::Result<(StorageId, u64)> {
        let place = self.footer.frame_bytes + position * SECTION_BYTES;
        let [storage, offset, expected] = read_words(|bytes| index.read_exact_at(bytes, place))?;
        require(checksum(&to_bytes(&[storage, offset])) == expected).map(|()| (StorageId(storage), offset))
    }

    pub fn is_obsolete(&self) -> bool {
        self.is_obsolete.load(Relaxed)
    }

    pub(crate) fn discard(&self) {
        self.is_obsolete.store(true, Relaxed);
    }

    /// Reads all the frames.
    pub(crate) fn frames(&self) -> Result<Frames<'_>> {
        self.frames_at(|_| Ok(0))
    }

    /// Reads the frames from the first of a storage, or of a later one.
    pub(crate) fn frames_from(&self, storage: StorageId) -> Result<Frames<'_>> {
        self.frames_at(|index| {
            let mut unknown = 0..self.footer.sections;
            let mut start = self.footer.frame_bytes;
            while !unknown.is_empty() {
                let middle = unknown.start.midpoint(unknown.end - 1);
                let (found, offset) = self.section(index, middle)?;
                if found < storage {
                    unknown.start = middle + 1;
                } else {
                    unknown.end = middle;
                    start = offset;
                }
            }
            Ok(start)
        })
    }

    fn frames_at(&self, find: impl FnOnce(&File) -> io::Result<u64>) -> Result<Frames<'_>> {
        self.noting_damage(|| {
            let mut index = File::open(self.path_of(INDEX))?;
            let offset = find(&index)?;
            index.seek(SeekFrom::Start(offset))?;
            Ok(Frames { chunk: self, input: BufReader::new(index), offset })
        })
    }

    fn noting_damage<T>(&self, read: impl FnOnce() -> io::Result<T>) -> Result<T> {
        read().map_err(|error| {
            if !is_damage(&error) {
                return error.into();
            }
            self.is_damaged.store(true, Relaxed);
            tracing::warn!(chunk = %self.id.name(), "history is damaged, and will be fetched from another copy");
            // The next attempt waits until it has been fetched, or is known to be lost.
            SqlError::corrupted(format!("history {} is damaged", self.id.name()))
                .hint("It is being fetched from the other copy. Try again.")
                .retry(model::Retry::AfterInterruption)
        })
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let doomed = self.folder.with_extension(UNFINISHED);
        if *self.is_obsolete.get_mut()
            && let Err(error) = fs::rename(&self.folder, &doomed).and_then(|()| fs::remove_dir_all(&doomed))
        {
            tracing::warn!(chunk = %self.id.name(), %error, "could not remove history");
        }
    }
}

pub(crate) struct Frames<'a> {
    chunk: &'a Chunk,
    input: BufReader<File>,
    offset: u64,
}

impl Frames<'_> {
    fn read(&mut self) -> io::Result<Frame> {
        let header: [u64; 5] = read_words(|bytes| self.input.read_exact(bytes))?;
        let [storage, from, until, length, checksums] = header;
        require(checksum(&to_bytes(&header[..4])) == checksums >> 32)?;
        let mut payload = vec![0; (length & !HAS_FILES) as usize];
        self.input.read_exact(&mut payload)?;
        require(checksum(&payload) == checksums & u64::from(u32::MAX))?;
        let snapshots = CommitNumber(from)..CommitNumber(until);
        let frame = Frame { storage: StorageId(storage), snapshots, has_files: length & HAS_FILES != 0, payload };
        self.offset += frame.bytes();
        Ok(frame)
    }
}

impl Iterator for Frames<'_> {
    type Item = Result<Frame>;

    fn next(&mut self) -> Option<Result<Frame>> {
        let chunk = self.chunk;
        (self.offset < chunk.footer.frame_bytes).then(|| chunk.noting_damage(|| self.read()))
    }
}

fn ignore(kind: ErrorKind, error: io::Error) -> io::Result<()> {
    if error.kind() == kind { Ok(()) } else { Err(error) }
}

/// A chunk's folder before it has its name. It is removed if it is dropped unpublished.
pub(crate) struct DraftFolder {
    id: ChunkId,
    path: PathBuf,
}

impl DraftFolder {
    pub fn new(history: &Path, id: ChunkId) -> io::Result<DraftFolder> {
        let path = history.join(id.name()).with_extension(UNFINISHED);
        fs::create_dir_all(&path)?;
        Ok(DraftFolder { id, path })
    }

    pub fn index(&self) -> PathBuf {
        self.path.join(INDEX)
    }

    pub fn publish(self, is_partial: bool, disk: &Disk) -> io::Result<Arc<Chunk>> {
        if is_partial {
            File::create(self.path.join(PARTIAL))?;
        }
        // The manifest forgets these files next. A power cut must not then find their links or the index missing.
        disk.flush(&File::open(self.index())?)?;
        disk.flush_folder(&self.path)?;
        let folder = self.path.with_extension("");
        fs::rename(&self.path, &folder)?;
        disk.flush_folder(folder.parent().unwrap_or(&folder))?;
        Chunk::open(folder, self.id)
    }
}

impl Drop for DraftFolder {
    fn drop(&mut self) {
        // After `publish` there is nothing to remove. Whatever else is left goes at the next start.
        let _ = fs::remove_dir_all(&self.path);
    }
}

pub(crate) struct ChunkWriter {
    folder: DraftFolder,
    output: BufWriter<File>,
    footer: Footer,
    sections: Vec<(StorageId, u64)>,
    linked: HashSet<FileId>,
    is_partial: bool,
}

impl ChunkWriter {
    pub fn new(history: &Path, id: ChunkId) -> io::Result<ChunkWriter> {
        let folder = DraftFolder::new(history, id)?;
        let output = BufWriter::with_capacity(64 << 10, File::create(folder.index())?);
        let (footer, sections, linked) = Default::default();
        Ok(ChunkWriter { folder, output, footer, sections, linked, is_partial: false })
    }

    /// Frames must come in order. `link` gives a data file a further name.
    pub fn push(&mut self, frame: &Frame, link: impl Fn(FileId, &Path) -> io::Result<()>) -> Result<()> {
        if self.sections.last().is_none_or(|(storage, _)| *storage != frame.storage) {
            self.sections.push((frame.storage, self.footer.frame_bytes));
        }
        let length = frame.payload.len() as u64 | if frame.has_files { HAS_FILES } else { 0 };
        let header = to_bytes(&[frame.storage.0, frame.snapshots.start.0, frame.snapshots.end.0, length]);
        let checksums = checksum(&header) << 32 | checksum(&frame.payload);
        for bytes in [&header[..], &checksums.to_le_bytes(), &frame.payload] {
            self.output.write_all(bytes)?;
        }
        self.footer.frame_bytes += frame.bytes();
        for file in frame.data_files()?.into_iter().filter(|file| self.linked.insert(file.id)) {
            self.footer.files += 1;
            self.footer.file_bytes += file.length;
            match link(file.id, &self.folder.path.join(file.id.to_string())) {
                Err(error) if error.kind() == ErrorKind::StorageFull => return Err(error.into()),
                // Whatever else keeps it from being linked, it can be fetched from the other copy.
                linked => self.is_partial |= linked.is_err(),
            }
        }
        Ok(())
    }

    pub fn finish(mut self, retention: Retention, disk: &Disk) -> Result<Arc<Chunk>> {
        for &(storage, offset) in &self.sections {
            self.output.write_all(&to_bytes(&[storage.0, offset, checksum(&to_bytes(&[storage.0, offset]))]))?;
        }
        let footer = Footer { retention, sections: self.sections.len() as u64, ..self.footer };
        let footer = codec::to_bytes(&footer).map_err(|error| error.into_sql_error("cannot encode history"))?;
        self.output.write_all(&footer)?;
        self.output.write_all(&to_bytes(&[footer.len() as u64, checksum(&footer)]))?;
        self.output.flush()?;
        Ok(self.folder.publish(self.is_partial, disk)?)
    }
}
