//! The list of the archive's files. A file counts once its record is here.

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{
    key_index::{Index, fan_in},
    pages::size_on_disk,
    sealed::Summary,
};
use crate::store::files;

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// The next segment.
    Segment(Summary),
    /// The next merged index of this level, with the length of its rows.
    Merged(u8, u64),
}

/// The records in memory: about 110 bytes a segment, or under 2 MB for a billion entries.
#[derive(Default)]
pub(super) struct Catalog {
    pub segments: Vec<Summary>,
    /// For each segment, when the latest session in it or before it was admitted.
    latest_so_far: Vec<u64>,
    /// The length of each merged index, by level from 1 up.
    merged: Vec<Vec<u64>>,
    /// The size of all the files.
    pub bytes: u64,
}

impl Catalog {
    pub fn add(&mut self, record: Record) {
        match record {
            Record::Segment(summary) => {
                self.bytes += size_on_disk(summary.len());
                self.latest_so_far.push(summary.latest_ms.max(self.latest_so_far.last().map_or(0, |ms| *ms)));
                self.segments.push(summary);
            }
            Record::Merged(level, len) => {
                self.bytes += size_on_disk(len);
                self.merged.resize(self.merged.len().max(level.into()), Vec::new());
                self.merged[usize::from(level) - 1].push(len);
            }
        }
    }

    /// The segments that may hold a session admitted at `time_ms` or later, with their numbers.
    pub fn since(&self, time_ms: u64) -> impl Iterator<Item = (u64, &Summary)> {
        let first = self.latest_so_far.partition_point(|&latest| latest < time_ms);
        (first as u64..).zip(&self.segments[first..]).filter(move |(_, summary)| summary.latest_ms >= time_ms)
    }

    /// Every merged index, with its length.
    pub fn merged(&self) -> impl Iterator<Item = (Index, u64)> {
        (1..).zip(&self.merged).flat_map(|(level, lens)| {
            (0..).zip(lens).map(move |(number, len)| (Index { level, number }, *len))
        })
    }

    pub fn merged_len(&self, index: Index) -> u64 {
        self.merged[usize::from(index.level) - 1][index.number as usize]
    }

    /// How many indexes of `level` there are.
    pub fn count(&self, level: u8) -> u64 {
        match level.checked_sub(1) {
            None => self.segments.len() as u64,
            Some(tier) => self.merged.get(usize::from(tier)).map_or(0, |lens| lens.len() as u64),
        }
    }

    /// The lowest index that isn't there, although its sources are.
    pub fn due_merge(&self) -> Option<Index> {
        let next = (1..=self.merged.len() as u8 + 1).map(|level| Index { level, number: self.count(level) });
        next.into_iter().find(|index| (index.number + 1) * fan_in() <= self.count(index.level - 1))
    }

    /// The fewest indexes that together cover the first `segments`, oldest first.
    pub fn cover(&self, segments: u64) -> Vec<Index> {
        let mut cover = Vec::new();
        let mut covered = 0;
        for level in (0..=self.merged.len() as u8).rev() {
            let span = fan_in().pow(level.into());
            let end = self.count(level).min(segments / span);
            cover.extend((covered / span..end).map(|number| Index { level, number }));
            covered = end * span;
        }
        cover
    }
}

/// The catalog on disk.
pub(super) struct CatalogFile {
    path: PathBuf,
    /// Where its last whole record ends.
    end: u64,
}

impl CatalogFile {
    pub fn empty(path: &Path) -> (Self, Catalog) {
        (Self { path: path.into(), end: 0 }, Catalog::default())
    }

    /// Reads as far as the file is sound. The ledger knows how many segments it needs, and notices if some are lost.
    pub fn open(path: &Path) -> io::Result<(Self, Catalog)> {
        let (mut file, mut catalog) = Self::empty(path);
        for (place, record) in files::records(&files::read_durable(path)?) {
            file.end = place.end;
            catalog.add(record);
        }
        Ok((file, catalog))
    }

    /// A crash leaves the record whole, or a torn end that counts for nothing.
    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        let bytes = files::record(record);
        files::append(&mut files::open_to_write(&self.path)?, self.end, &bytes)?;
        self.end += bytes.len() as u64;
        Ok(())
    }

    /// Replaces the file with one that lists only the first `segments` of `catalog`, and what is merged from those.
    pub fn truncate(&mut self, catalog: &Catalog, segments: u64) -> io::Result<Catalog> {
        let merged = catalog.merged().filter(|(index, _)| index.end() <= segments);
        let kept = catalog.segments[..segments as usize].iter().cloned().map(Record::Segment);
        let kept = kept.chain(merged.map(|(index, len)| Record::Merged(index.level, len)));
        let bytes: Vec<_> = kept.flat_map(|record| files::record(&record)).collect();
        files::replace(&self.path, &bytes)?;
        let (file, catalog) = Self::open(&self.path)?;
        *self = file;
        Ok(catalog)
    }

    pub fn verify(&self) -> io::Result<()> {
        files::verify_records(&self.path, self.end)
    }
}
