//! Catching up: another replica's committed entries are stored ahead of the head, which then jumps to a snapshot of them.
//!
//! Only leaves travel. The tree and the indexes are made here, so no replica takes another's word for them, and the
//! snapshot's hash vouches for the leaves.

use std::{io, sync::atomic::Ordering::SeqCst};

use blindnotary_trust::{Entry, Revocation};
use serde::Serialize;

use super::{Head, Ledger, tip::Tip};
use crate::store::{archive::Stretch, files::damage, leaves::Leaves, segment::Segment};

impl Ledger {
    /// Stores `leaves` if they continue what is here, and returns how many entries are here now.
    ///
    /// Full segments are sealed at once. A restart forgets the entries after those.
    pub fn stage(&self, from: u64, leaves: &Leaves) -> io::Result<u64> {
        let staged = &mut *self.staged.lock();
        self.align(staged)?;
        let mut rest = leaves.iter();
        let end = if from == staged.end() { from + leaves.count() } else { 0 };
        while staged.end() < end {
            staged.fill(rest.by_ref())?;
            if staged.room() == 0 {
                let next = Segment::new(staged.number + 1, self.height);
                self.stage_segment(&std::mem::replace(staged, next))?;
            }
        }
        Ok(staged.end())
    }

    /// The first segment that is not sealed here, empty.
    pub fn missing_segment(&self) -> io::Result<Segment> {
        self.seal(&mut self.saved.lock())?;
        Ok(Segment::new(self.archive.count(), self.height))
    }

    /// Seals a full segment, if it is the first that is missing.
    pub fn stage_segment(&self, segment: &Segment) -> io::Result<()> {
        let saved = &mut *self.saved.lock();
        self.seal(saved)?;
        if segment.number == self.archive.count() { self.archive.seal(segment) } else { Ok(()) }
    }

    /// The segment in which the entry at `index` belongs, empty.
    pub fn segment_at(&self, index: u64) -> Segment {
        Segment::new(index >> self.height, self.height)
    }

    /// Replaces a sealed segment's damaged file, if `segment` has the same hash, and says whether it has.
    pub fn mend(&self, segment: &Segment) -> io::Result<bool> {
        self.archive.mend(segment)
    }

    /// Makes the merged index of keys that holds `stretch` anew, from the indexes below it.
    pub fn merge_again(&self, stretch: &Stretch) -> io::Result<()> {
        self.archive.merge_again(stretch)
    }

    /// Makes `staged` the segment after the archive's last, with at least the entries that the ledger has applied.
    fn align(&self, staged: &mut Segment) -> io::Result<()> {
        let missing = self.missing_segment()?;
        if staged.number != missing.number {
            *staged = missing;
        }
        if let Some(own) = self.tip.read().segment(staged.number).filter(|own| own.end() > staged.end()) {
            *staged = own.clone();
        }
        Ok(())
    }

    fn staged_tip(&self, staged: &mut Segment, head: &Head) -> io::Result<Tip> {
        self.align(staged)?;
        let size = head.checkpoint.size;
        let mut open = Segment::new(size >> self.height, self.height);
        let count = size - open.start();
        if open.number < staged.number {
            let mut leaves = Leaves::default();
            self.archive.read_leaves(open.number, 0..count, &mut leaves)?;
            open.fill(leaves.iter())?;
        } else {
            open.fill(staged.leaves.iter().take(count as usize))?;
        }
        let active = self.archive.active_keys(open.number)?;
        Tip::at(head, &self.archive, open, active)
    }

    /// Whether segments are sealed that the head hasn't reached.
    pub fn is_sealed_ahead(&self) -> bool {
        self.sealed_size() > self.size()
    }

    /// How many entries the sealed segments hold. All were committed once.
    pub fn sealed_size(&self) -> u64 {
        self.archive.count() << self.height
    }

    /// Whether a segment has been moved aside since the last call.
    pub fn take_has_dropped(&self) -> bool {
        self.archive.has_dropped.swap(false, SeqCst)
    }

    /// Moves aside the files that no catalog lists, and the segments beyond the head if that is short of `due` entries.
    pub fn drop_unreached(&self, due: u64) -> io::Result<()> {
        let _staging = self.staged.lock();
        let _writing = self.saved.lock();
        let size = self.size();
        self.archive.truncate(if size < due { size >> self.height } else { u64::MAX })
    }

    /// Whether the entries here give the hash of `head`. If not, those that came from others are moved aside.
    pub fn check_staged(&self, head: &Head) -> io::Result<bool> {
        let staged = &mut *self.staged.lock();
        let error = match self.staged_tip(staged, head) {
            Err(error) if damage(&error).is_some() => error,
            outcome => return outcome.map(|_| true),
        };
        *staged = Segment::new(0, self.height);
        let _writing = self.saved.lock();
        self.archive.truncate(self.size() >> self.height)?;
        // A wrong hash is the sender's fault, and must not pass for damage to this folder.
        if !self.stretches_named(&error.to_string()).is_empty() {
            self.jobs.report(&error);
        }
        Ok(false)
    }

    /// The revocations among the first `size` entries, which must be here. A head lists them, and its hash doesn't cover that list.
    pub fn staged_revocations(&self, size: u64) -> io::Result<Vec<Revocation>> {
        let staged = self.staged.lock();
        let Head { checkpoint: own, revocations, .. } = self.head();
        let mut revocations = revocations.to_vec();
        for number in own.size >> self.height..size.div_ceil(1 << self.height) {
            let start = number << self.height;
            let end = (size - start).min(1 << self.height);
            let mut sealed = Leaves::default();
            let leaves = match number < staged.number {
                true => self.archive.read_leaves(number, 0..end, &mut sealed).map(|()| &sealed)?,
                false => &staged.leaves,
            };
            for position in own.size.saturating_sub(start)..end {
                if let Entry::Revocation(revocation) = leaves.entry(position)? {
                    revocations.push(*revocation);
                }
            }
        }
        Ok(revocations)
    }

    /// Makes `head` the head, durably, if the entries here give its hash.
    pub fn install(&self, head: &Head, note: &impl Serialize) -> io::Result<()> {
        let staged = &mut *self.staged.lock();
        let tip = self.staged_tip(staged, head)?;
        // A later snapshot may already have been checked against the entries beyond this one.
        if staged.end() <= head.checkpoint.size {
            *staged = Segment::new(0, self.height);
        }
        let writing = self.saved.lock();
        let _replaced = std::mem::replace(&mut *self.tip.write(), tip);
        drop(writing);
        self.save(head, note)
    }
}
