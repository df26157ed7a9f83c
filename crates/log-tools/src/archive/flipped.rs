//! Finds a flipped bit in the first piece after an archive's segments.
//!
//! Release 0.6.0 stored no seals, so that piece's entries are all that ties its segments to a signature. Trying every bit
//! against the checksum takes time by the square of the size. So the place is narrowed down first, at worst by trying each
//! bit of each entry against the signed hash, along that entry's audit path. What is mended is then checked as any piece is.

use std::{io, ops::Range};

use blindnotary_log::store::{
    files::HEADER,
    leaves::{Leaves, MAX_LEAF},
};
use blindnotary_log_client::platform::blocking;
use blindnotary_trust::Checkpoint;
use rayon::prelude::*;
use tlog_tiles::{Hash, check_record, record_hash};

use super::{
    layout::{Piece, PieceName, short},
    prefix::Prefix,
};

/// The record's header, and the two numbers before the entries.
const HEAD: usize = HEADER + 2 * 10;
/// The most bytes that are hashed for the checksum, which takes about half a minute.
const EFFORT: usize = 1 << 39;

/// `bytes` with the bit put right, or as they are if no one bit would do. `segments` gives those that a `base` names.
pub(super) async fn mend(
    mut bytes: Vec<u8>,
    name: PieceName,
    segments: impl AsyncFnOnce(u64) -> Option<Prefix>,
) -> io::Result<Vec<u8>> {
    let Some(body) = bytes.get(HEADER..) else { return Ok(bytes) };
    let before = match postcard::from_bytes(body) {
        Ok(base) => segments(base).await,
        Err(_) => None,
    };
    blocking(move || {
        let tries = EFFORT / (8 * bytes.len());
        let mend_within = |place: Range<usize>, bytes: &mut [u8]| {
            flip_until(bytes, place.start..place.end.min(place.start + tries), |it| {
                Piece::decode(it).is_some()
            })
        };
        if mend_within(0..HEAD, &mut bytes)
            || before.and_then(|it| locate(&bytes, &name, it)).is_some_and(|it| mend_within(it, &mut bytes))
        {
            tracing::warn!(
                end = name.end,
                "a piece of the archive has a flipped bit, and is read without it"
            );
        }
        Ok(bytes)
    })
    .await
}

/// Where the bit must be, if the head is sound. `prefix` has the segments before the piece.
fn locate(bytes: &[u8], name: &PieceName, mut prefix: Prefix) -> Option<Range<usize>> {
    let ((_, stored), rest): ((u64, &[u8]), _) = postcard::take_from_bytes(&bytes[HEADER..]).ok()?;
    let (leaves, end) = (Leaves::parse(stored.to_vec()), bytes.len() - rest.len());
    let from = |position| end - stored.len() + leaves.offset(position) as usize;
    let readable = (0..leaves.count()).take_while(|position| leaves.entry(*position).is_ok()).count() as u64;
    if from(readable) < end {
        return Some(from(readable)..from(readable) + 2 + MAX_LEAF);
    }
    prefix.extend(name.start, &leaves);
    if short(prefix.checkpoint().root) == name.after {
        return Some(end..bytes.len());
    }
    let Checkpoint { size, root } =
        postcard::from_bytes::<Piece>(&bytes[HEADER..]).ok()?.point.signed.checkpoint;
    let has_it = |position: &u64| {
        let (index, mut leaf) = (name.start + position, leaves.get(*position).to_vec());
        let path = Vec::from_iter(prefix.path_to(index).into_iter().map(Hash));
        flip_until(&mut leaf, 0..MAX_LEAF, |it| {
            check_record(&path, size, Hash(root), index, record_hash(it)).is_ok()
        })
    };
    (name.start + leaves.count() == prefix.size() && size == prefix.size()).then_some(())?;
    let position = (0..leaves.count()).into_par_iter().find_any(has_it)?;
    Some(from(position)..from(position + 1))
}

/// Flips the one bit within `place` with which `bytes` are right, and says whether there is one.
fn flip_until(bytes: &mut [u8], place: Range<usize>, is_right: impl Fn(&[u8]) -> bool) -> bool {
    (8 * place.start..8 * place.end.min(bytes.len())).any(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let fits = is_right(bytes);
        bytes[bit / 8] ^= u8::from(!fits) << (bit % 8);
        fits
    })
}
