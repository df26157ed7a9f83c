//! Holds one replica's word against the others', since its key may be stolen.

use std::collections::BTreeSet;

use futures::{StreamExt, stream::FuturesUnordered};

/// Whether a `quorum` of seats deny what one replica has said, and none bears it out.
///
/// Each of `opinions` gives another seat and whether that agrees, or nothing if it can't say. Silence denies nothing,
/// so failures alone never turn an honest replica away.
pub async fn is_denied(
    quorum: usize,
    opinions: impl IntoIterator<Item: Future<Output = Option<(u8, bool)>>>,
) -> bool {
    let mut awaited = FuturesUnordered::from_iter(opinions);
    let mut denials = BTreeSet::new();
    while !awaited.is_empty() && denials.len() + awaited.len() >= quorum {
        match awaited.next().await.flatten() {
            Some((_, true)) => return false,
            Some((seat, false)) => _ = denials.insert(seat),
            None => {}
        }
    }
    denials.len() >= quorum
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// `None` if it would wait for one of the `silent` seats.
    fn outcome(quorum: usize, answers: &[Option<(u8, bool)>], silent: usize) -> Option<bool> {
        let opinions = (0..answers.len() + silent).map(async |at| match answers.get(at) {
            Some(answer) => *answer,
            None => std::future::pending().await,
        });
        is_denied(quorum, opinions).now_or_never()
    }

    #[test]
    fn it_takes_a_quorum_of_seats_to_deny_and_waits_only_while_they_still_could() {
        let no = |seat| Some((seat, false));
        assert_eq!(outcome(3, &[no(1), no(2), no(3), None], 0), Some(true));
        assert_eq!(outcome(3, &[no(1), no(2), no(3), Some((4, true))], 0), Some(false));
        assert_eq!(outcome(3, &[no(1), no(2), no(2), None], 0), Some(false));
        assert_eq!(outcome(3, &[no(1), Some((2, true))], 2), Some(false));
        assert_eq!(outcome(3, &[None, None], 2), Some(false));
        assert_eq!(outcome(3, &[no(1), no(2), None], 1), None);
    }
}
