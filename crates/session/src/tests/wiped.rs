//! Searches the blocks that a session frees for its secrets.

#![allow(unsafe_code, reason = "only an allocator sees a block as it is freed")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::mem::ManuallyDrop;

use blindnotary_engine::Role::Borrower;
use blindnotary_engine::testing::cheat::{Kind, SCRIPT};
use blindnotary_tls::Mode;

use super::cheaters::SHARE_TURN;
use super::harness::run;
use super::honest::assert_correct;
use super::modes::{AES256, P384, TLS13, case};

thread_local! {
    /// What this thread has freed, while a test wants that. An allocator can't use a value that has a destructor.
    static FREED: Cell<Option<ManuallyDrop<Vec<u8>>>> = const { Cell::new(None) };
}

struct Recording;

#[global_allocator]
static ALLOCATOR: Recording = Recording;

// SAFETY: every block comes from the system's allocator and goes back to it.
unsafe impl GlobalAlloc for Recording {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same. With zeros, a block shows nothing of an earlier one.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if let Some(mut freed) = FREED.take() {
            // SAFETY: the block is still allocated, and has this size.
            freed.extend_from_slice(unsafe { std::slice::from_raw_parts(block, layout.size()) });
            FREED.set(Some(freed));
        }
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(block, layout) }
    }
}

/// What `work` returns, and the bytes of every block that it freed.
fn recording<T>(work: impl FnOnce() -> T) -> (T, Vec<u8>) {
    FREED.set(Some(ManuallyDrop::default()));
    let result = work();
    (result, ManuallyDrop::into_inner(FREED.take().unwrap()))
}

#[test]
fn a_block_that_is_not_wiped_is_seen() {
    let ((), freed) = recording(|| drop(std::hint::black_box(vec![7_u8; 40])));
    assert_eq!(freed, [7; 40]);
}

/// The notary's shares are left out, since the release sends them over the link.
#[test]
fn a_session_wipes_the_borrowers_shares_and_hash_states_before_it_frees_them() {
    let mut left = Vec::new();
    for mode in [Mode::default(), AES256, TLS13, P384[0]] {
        SCRIPT.take();
        let (outcome, freed) = recording(|| run(&case(mode)));
        assert_correct(&outcome);
        let mut search = |name: &str, secret: &[u8]| {
            if memchr::memmem::find(&freed, &secret[..16]).is_some() {
                left.push(format!("{mode}: {name}"));
            }
        };
        search("the request", &outcome.seen.request);
        search("the shared secret", &outcome.seen.shared_secret);
        let keys = outcome.seen.server_keys.as_ref().unwrap();
        search("the client's key", keys.client_key.as_bytes());
        search("the server's key", keys.server_key.as_bytes());
        let script = SCRIPT.take();
        search("a share of the secret", script.values(Borrower, Kind::Commitment)[SHARE_TURN]);
        for shares in script.values(Borrower, Kind::Announcement) {
            search("shares of a round of AES", shares);
        }
        // A circuit that the borrower computes alone starts with a state of its hash.
        for (turn, inputs) in script.values(Borrower, Kind::Message).into_iter().enumerate() {
            search(&format!("the inputs of circuit {turn}"), inputs);
        }
    }
    assert!(left.is_empty(), "{left:#?}");
}
