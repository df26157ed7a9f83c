//! Fetches a long list of revocations page by page, once for all the replicas that a process asks.
//!
//! A status then names the list's pages by their hashes, and carries only the revocations after them. A page that has
//! come is kept, so a caller that gives up loses nothing. So is the last whole list, and a later status has only what is new.

use std::{
    collections::{HashMap, HashSet},
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use blindnotary_trust::{PublicKey, Revocation, RootKey};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout_at},
};

use super::{Remote, unexpected};
use crate::protocol::{
    message::{Peering, Reply, Request},
    poll::{Cursor, PAGE},
};

/// How many pages are under way at once. They fill 10 Mbit/s at 350 ms.
const AT_ONCE: usize = 8;
const PAGE_PATIENCE: Duration = Duration::from_secs(5);
/// How long a caller waits after the last page. Checking the longest list takes seconds.
const GRACE: Duration = Duration::from_secs(10);
/// More than a trust file has room for.
const MAX_PAGES: usize = 512;
const MAX_NAME: usize = 256;
/// How many of a page's signatures are checked before it counts as progress.
const SAMPLED: usize = 8;

type Page = Arc<[Revocation]>;

/// The pages that have come from any replica. None is verified.
#[derive(Default)]
pub(crate) struct Pages {
    /// By the cursor at each one's end.
    kept: Mutex<HashMap<Cursor, Arc<OnceCell<Page>>>>,
    /// The keys in the pages that counted as progress, and when the last of those came.
    progress: Mutex<(HashSet<PublicKey>, Option<Instant>)>,
    /// The list in the latest status, and the cursor at its end.
    last: Mutex<(Cursor, Page)>,
}

impl Pages {
    /// Gives up on `work` at `deadline`, unless pages are still coming then.
    pub async fn until<T>(&self, mut deadline: Instant, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            if let Ok(outcome) = timeout_at(deadline, &mut work).await {
                return Some(outcome);
            }
            deadline = self.progress.lock().1.map(|last| last + GRACE).filter(|later| *later > deadline)?;
        }
    }

    /// A replica with a stolen key mustn't keep a caller waiting with forged or repeated pages.
    fn note(&self, page: &[Revocation], root: &RootKey) {
        if (0..SAMPLED).all(|_| page[rand::random_range(..page.len())].verify(root).is_ok()) {
            let (keys, last) = &mut *self.progress.lock();
            if page.iter().filter(|it| keys.insert(it.key)).count() > PAGE / 4 {
                *last = Some(Instant::now());
            }
        }
    }

    /// Keeps a whole `list`, of which `start` names a beginning.
    fn keep(&self, start: Cursor, list: &[Revocation]) {
        let end = list[start.count..].iter().fold(start, Cursor::then);
        if self.last.lock().0 != end && list.len() <= MAX_PAGES * PAGE && has_short_names(list) {
            *self.last.lock() = (end, list.into());
        }
    }

    fn slots(&self, ends: &[Cursor]) -> Vec<Arc<OnceCell<Page>>> {
        let mut kept = self.kept.lock();
        if kept.len() > 2 * MAX_PAGES {
            kept.clear();
        }
        ends.iter().map(|end| kept.entry(*end).or_default().clone()).collect()
    }
}

fn has_short_names(list: &[Revocation]) -> bool {
    list.iter().all(|it| it.name.len() <= MAX_NAME)
}

impl<P: Peering> Remote<P> {
    /// Like [`call`](Self::call), or [`probe`](Self::probe) if it `is_probe`. But a status may take longer than
    /// `patience`, for the pages of its revocations.
    pub async fn call_paged(
        &self,
        request: &Request<P>,
        patience: Duration,
        is_probe: bool,
    ) -> io::Result<Reply<P>> {
        let ask = async |request: &Request<P>| match is_probe {
            true => self.probe(request, patience).await,
            false => self.call(request, patience).await,
        };
        let (Some(epochs), Request::Status | Request::Holders) = (&self.epochs, request) else {
            return ask(request).await;
        };
        let (known, earlier) = epochs.pages().last.lock().clone();
        let request = match request {
            Request::Status => Request::paged_status(known),
            _ if self.has_pages.load(Relaxed) => Request::PagedHolders,
            _ => Request::Holders,
        };
        let mut is_last = false;
        let (start, status, holders) = loop {
            match ask(&request).await? {
                Reply::Status(status) => break (Cursor::default(), status, None),
                Reply::ShortStatus(mut status) => {
                    self.has_pages.store(true, Relaxed);
                    status.revocations.splice(..0, earlier.iter().cloned());
                    break (known, status, None);
                }
                Reply::Paged(mut status, ends, holders) => {
                    self.has_pages.store(true, Relaxed);
                    let (pages, were_kept) = Box::pin(self.pages(&ends)).await?;
                    // The status has aged while they came.
                    if were_kept || std::mem::replace(&mut is_last, true) {
                        status.revocations.splice(..0, pages.iter().flat_map(|page| page.iter().cloned()));
                        break (ends.last().copied().unwrap_or_default(), status, holders);
                    }
                }
                other => return Ok(other),
            }
        };
        epochs.pages().keep(start, &status.revocations);
        Ok(match holders {
            Some(holders) => Reply::Holders(status, holders),
            None => Reply::Status(status),
        })
    }

    /// The pages that have these `ends`, and whether all had come before.
    async fn pages(&self, ends: &[Cursor]) -> io::Result<(Vec<Page>, bool)> {
        let is_in_order = (1..).zip(ends).all(|(number, end)| end.count == number * PAGE);
        let epochs = self.epochs.as_ref().filter(|_| is_in_order && ends.len() <= MAX_PAGES);
        let epochs = epochs.ok_or_else(unexpected)?;
        let slots = epochs.pages().slots(ends);
        let were_kept = slots.iter().all(|slot| slot.initialized());
        let fetch = |number: usize| async move {
            let Reply::Page(page) = self.call(&Request::Page(number), PAGE_PATIENCE).await? else {
                return Err(unexpected());
            };
            let start = number.checked_sub(1).map_or_else(Cursor::default, |before| ends[before]);
            if page.iter().fold(start, Cursor::then) != ends[number] || !has_short_names(&page) {
                return Err(unexpected());
            }
            epochs.pages().note(&page, &epochs.root());
            Ok(Page::from(page))
        };
        let slots = &slots;
        let get =
            |number: usize| async move { slots[number].get_or_try_init(|| fetch(number)).await.cloned() };
        Ok((stream::iter(0..ends.len()).map(get).buffered(AT_ONCE).try_collect().await?, were_kept))
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Scope, SecretKey, testing::Fleet};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_genuine_pages_that_are_new_put_a_deadline_off() {
        let (fleet, stranger) = (Fleet::new(), Fleet::new());
        let page = |fleet: &Fleet| {
            let revoke =
                |_| fleet.root.sign_revocation("pod", SecretKey::generate().public(), Scope::Retired);
            (0..PAGE).map(revoke).collect::<Result<Vec<_>, _>>().unwrap()
        };
        let first = page(&fleet);
        for (second, finishes) in [(page(&fleet), true), (page(&stranger), false), (first.clone(), false)] {
            let pages = Pages::default();
            let work = async {
                for page in [&first, &second] {
                    pages.note(page, &fleet.root.key());
                    sleep(GRACE * 2 / 3).await;
                }
            };
            assert_eq!(pages.until(Instant::now() + GRACE / 10, work).await.is_some(), finishes);
        }
    }
}
