//! The rules of [`super::caches`] for a head whose names are hidden too.
//!
//! Building their readers takes longer than a whole proof, so both are stored as tables. `rules.rs` defines them, and
//! its test compares the two.

#[cfg(test)]
mod rules;

use std::{io::Read, sync::OnceLock};

use blindnotary_zk::relation::reading::Reader;
use flate2::bufread::GzDecoder;

const TABLES: [&[u8]; 2] = [include_bytes!("unstorable.gz"), include_bytes!("storable.gz")];

/// Accepts the lines of a head and its trailers, unless a cache's report among them leaves open that the page was
/// held. A folded report counts as such a one. `is_storable` is what [`super::allows_storing`] says of the head.
pub fn reader_of_misses(is_storable: bool) -> &'static Reader {
    static READERS: [OnceLock<Reader>; 2] = [const { OnceLock::new() }; 2];
    READERS[usize::from(is_storable)].get_or_init(|| {
        let mut table = Vec::new();
        GzDecoder::new(TABLES[usize::from(is_storable)]).read_to_end(&mut table).expect("the table is whole");
        Reader::from_table(&table).expect("the table is a reader's")
    })
}
