//! Files that are written once, and whose every read is checked.
//!
//! Such a file is a row of 4 KiB pages, each ending in a checksum. That also covers the page's number and a seed that
//! names the file's contents, so a page in the wrong place, or a file of another log, fails as a flipped bit does.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::PathBuf,
};

use blindnotary_net::disk;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store::files::{check_sum, remove, unreadable};

const PAGE: usize = 4096;
const CONTENT: usize = PAGE - 8;
/// How many pages are synced at a time. A sync of Raft's log on the same disk may have to wait for that many.
const SYNCED: u64 = 600;
/// How many rows of a table are read at once.
const ROWS: u64 = 128;

/// Which file, and what it must hold.
#[derive(Clone)]
pub(super) struct Paged {
    pub path: PathBuf,
    pub seed: u64,
}

impl Paged {
    pub fn open(self) -> io::Result<Reader> {
        Ok(Reader { file: File::open(&self.path).map_err(|error| unreadable(&self.path, error))?, of: self })
    }

    /// Replaces whatever is there. A link is not written through.
    pub fn create(self) -> io::Result<Writer> {
        if self.path.is_symlink() || cfg!(not(unix)) {
            remove(&self.path)?;
        }
        let file = BufWriter::with_capacity(64 * PAGE, File::create(&self.path)?);
        Ok(Writer { file, of: self, page: Vec::with_capacity(PAGE), pages: 0 })
    }

    /// Has `write` make and finish a draft, and puts that in this file's place.
    pub fn replace(&self, write: impl FnOnce(Self) -> io::Result<()>) -> io::Result<()> {
        let folder = disk::parent(&self.path);
        disk::create_folder(folder)?;
        let draft = self.path.with_extension("new");
        write(Self { path: draft.clone(), seed: self.seed })?;
        std::fs::rename(draft, &self.path)?;
        disk::sync_folder(folder)
    }

    fn checksum(&self, number: u64, content: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(content, self.seed.wrapping_add(number)).to_le_bytes()
    }
}

/// The content of a file's pages, with no regard to their checksums.
pub(super) fn unchecked_content(file: &[u8]) -> Vec<u8> {
    Vec::from_iter(file.chunks(PAGE).map(|page| &page[..page.len().min(CONTENT)])).concat()
}

/// The size of a file that holds `len` bytes.
pub(super) fn size_on_disk(len: u64) -> u64 {
    len.div_ceil(CONTENT as u64) * PAGE as u64
}

pub(super) struct Writer {
    file: BufWriter<File>,
    of: Paged,
    page: Vec<u8>,
    pages: u64,
}

impl Writer {
    pub fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some((head, rest)) = bytes.split_at_checked(CONTENT - self.page.len()) {
            self.page.extend(head);
            self.file.write_all(&self.page)?;
            self.file.write_all(&self.of.checksum(self.pages, &self.page))?;
            self.page.clear();
            self.pages += 1;
            if self.pages.is_multiple_of(SYNCED) {
                self.sync()?;
            }
            bytes = rest;
        }
        self.page.extend(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.flush()?;
        self.file.get_ref().sync_data()
    }

    /// Fills the last page, and makes the file and its name durable.
    pub fn finish(mut self) -> io::Result<()> {
        self.write(&vec![0; (CONTENT - self.page.len()) % CONTENT])?;
        self.sync()?;
        disk::sync_folder(disk::parent(&self.of.path))
    }
}

pub struct Reader {
    file: File,
    of: Paged,
}

impl Reader {
    /// The content in `range`. Offsets don't count checksums.
    pub fn read(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut content = Vec::with_capacity((range.end - range.start) as usize);
        self.visit(range, |bytes| content.extend(bytes))?;
        Ok(content)
    }

    /// Checks the pages that hold `range`, and shows `visit` its content piece by piece.
    pub fn visit(&mut self, range: Range<u64>, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        let pages = range.start / CONTENT as u64..range.end.div_ceil(CONTENT as u64);
        let mut buffer = vec![0; (pages.end - pages.start).min(256) as usize * PAGE];
        self.file.seek(SeekFrom::Start(pages.start * PAGE as u64))?;
        for first in pages.clone().step_by(256) {
            let buffer = &mut buffer[..(pages.end - first).min(256) as usize * PAGE];
            self.file.read_exact(buffer).map_err(|error| unreadable(&self.of.path, error))?;
            for (number, page) in (first..).zip(buffer.chunks(PAGE)) {
                let (content, sum) = page.split_at(CONTENT);
                check_sum(&self.of.path, self.of.checksum(number, content) == sum)?;
                let within = |offset: u64| offset.saturating_sub(number * CONTENT as u64).min(CONTENT as u64);
                visit(&content[within(range.start) as usize..within(range.end) as usize]);
            }
        }
        Ok(())
    }

    pub fn array<const N: usize>(&mut self, offset: u64) -> io::Result<[u8; N]> {
        let bytes = self.read(offset..offset + N as u64)?;
        Ok(std::array::from_fn(|at| bytes[at]))
    }

    /// The rows from `first` on, in the table of sorted rows that fills `place`.
    pub fn rows<const N: usize>(mut self, place: Range<u64>, first: &[u8]) -> io::Result<Rows<N>> {
        let offset = |row: u64| place.start + row * N as u64;
        let (mut low, mut high) = (0, (place.end - place.start) / N as u64);
        while high - low > ROWS / 2 {
            let middle = low.midpoint(high);
            if self.array::<N>(offset(middle))?[..] < *first { low = middle + 1 } else { high = middle }
        }
        let mut rows = Rows { reader: self, unread: offset(low)..place.end, read: Vec::new().into_iter() };
        rows.read_more()?;
        let before = rows.read.as_slice().partition_point(|row| row[..] < *first);
        rows.read.by_ref().take(before).for_each(drop);
        Ok(rows)
    }
}

/// Rows of `N` bytes, in order.
pub(super) struct Rows<const N: usize> {
    reader: Reader,
    unread: Range<u64>,
    read: std::vec::IntoIter<[u8; N]>,
}

impl<const N: usize> Rows<N> {
    pub fn next_row(&mut self) -> io::Result<Option<[u8; N]>> {
        if self.read.len() == 0 {
            self.read_more()?;
        }
        Ok(self.read.next())
    }

    fn read_more(&mut self) -> io::Result<()> {
        if !self.unread.is_empty() {
            let end = self.unread.end.min(self.unread.start + ROWS * N as u64);
            let rows = self.reader.read(self.unread.start..end)?.as_chunks().0.to_vec();
            self.read = rows.into_iter();
            self.unread.start = end;
        }
        Ok(())
    }
}
