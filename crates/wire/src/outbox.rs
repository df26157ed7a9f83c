//! What a connection has yet to write.
//!
//! Bulk waits in the buffer that its sender made. A frame of it is put together only when it is next, so that the
//! stream finds it in the processor's cache.

use std::collections::VecDeque;

use crate::{Frame, HEADER_LEN, Run};

enum Queued {
    Encoded(Vec<u8>),
    Run(Run),
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// The frame that is leaving, and how much of it the stream has taken.
    leaving: Vec<u8>,
    written: usize,
    ahead: VecDeque<Queued>,
    /// Runs whose frames leave only while nothing is ahead.
    behind: VecDeque<Queued>,
    len: u64,
}

impl Outbox {
    /// The bytes that wait.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Queues whole frames.
    pub fn push(&mut self, encoded: Vec<u8>) {
        self.len += encoded.len() as u64;
        self.ahead.push_back(Queued::Encoded(encoded));
    }

    pub fn push_run(&mut self, run: Run) {
        self.len += (run.range.len() + run.frames() * (HEADER_LEN + run.head.len())) as u64;
        if run.gives_way { &mut self.behind } else { &mut self.ahead }.push_back(Queued::Run(run));
    }

    /// The bytes to write next, if any wait.
    pub fn front(&mut self) -> Option<&[u8]> {
        while self.written == self.leaving.len() {
            self.written = 0;
            self.leaving.clear();
            let queue = if self.ahead.is_empty() { &mut self.behind } else { &mut self.ahead };
            match queue.pop_front() {
                Some(Queued::Encoded(frames)) => self.leaving = frames,
                Some(Queued::Run(mut run)) => {
                    if let Some(parts) = run.next_frame() {
                        Frame::append_protocol(parts, &mut self.leaving);
                        queue.push_front(Queued::Run(run));
                    }
                }
                None => {
                    // A session that waits holds no buffer.
                    self.leaving = Vec::new();
                    return None;
                }
            }
        }
        Some(&self.leaving[self.written..])
    }

    /// Notes that the stream has taken so many bytes of the [front](Self::front).
    pub fn advance(&mut self, taken: usize) {
        self.written += taken;
        self.len -= taken as u64;
    }

    /// Drops every frame that hasn't begun to leave.
    pub fn keep_begun(&mut self) {
        if self.written == 0 {
            self.leaving.clear();
        }
        self.ahead.clear();
        self.behind.clear();
        self.len = (self.leaving.len() - self.written) as u64;
    }
}
