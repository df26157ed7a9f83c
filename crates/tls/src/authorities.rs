//! Authorities that have left Mozilla's list. A proof is judged as of its session, so each still vouches
//! for sessions from before it left. `authorities.txt` says how the record is kept.

use std::{
    sync::LazyLock,
    time::{Duration, UNIX_EPOCH},
};

use rustls_pki_types::{Der, TrustAnchor};

const RECORD: &str = include_str!("../authorities.txt");

/// An authority that is no longer built in.
#[derive(Clone)]
pub(crate) struct Former {
    pub anchor: TrustAnchor<'static>,
    /// When it left, in milliseconds since 1970.
    pub left_ms: u64,
}

pub(crate) static FORMER: LazyLock<Vec<Former>> =
    LazyLock::new(|| lines().filter_map(Former::parse).collect());

fn lines() -> impl Iterator<Item = &'static str> {
    RECORD.lines().filter(|line| !line.starts_with('#'))
}

impl Former {
    /// Nothing, for the line of an authority that is still built in.
    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split(' ').skip(1);
        let left = humantime::parse_rfc3339(words.next()?).ok()?.duration_since(UNIX_EPOCH);
        let mut next = || hex::decode(words.next()?).ok().map(Der::from);
        let anchor =
            TrustAnchor { subject: next()?, subject_public_key_info: next()?, name_constraints: next() };
        Some(Self { anchor, left_ms: left.as_ref().map_or(0, Duration::as_millis) as u64 })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use sha2::{Digest, Sha256};
    use webpki_roots::TLS_SERVER_ROOTS;

    use super::*;
    use crate::Roots;

    fn name(anchor: &TrustAnchor) -> String {
        hex::encode(
            &Sha256::new()
                .chain_update(&*anchor.subject)
                .chain_update(&*anchor.subject_public_key_info)
                .finalize()[..8],
        )
    }

    fn line(anchor: &TrustAnchor, left: &str) -> String {
        let parts =
            [&anchor.subject, &anchor.subject_public_key_info].into_iter().chain(&anchor.name_constraints);
        format!(
            "{} {left} {}",
            name(anchor),
            parts.map(|der| hex::encode(&**der)).collect::<Vec<_>>().join(" ")
        )
    }

    /// With `--nocapture`, it also prints the line that each authority will need when it leaves.
    #[test]
    fn the_record_holds_every_authority_that_was_ever_built_in() {
        TLS_SERVER_ROOTS.iter().for_each(|anchor| println!("{}", line(anchor, "TIME")));
        let recorded: BTreeSet<_> =
            lines().filter_map(|line| line.split(' ').next()).map(str::to_owned).collect();
        let known = TLS_SERVER_ROOTS.iter().chain(FORMER.iter().map(|former| &former.anchor));
        let known: BTreeSet<_> = known.map(name).collect();
        let gone = Vec::from_iter(recorded.difference(&known));
        let new = Vec::from_iter(known.difference(&recorded));
        assert!(gone.is_empty() && new.is_empty(), "see authorities.txt. Left: {gone:?}. New: {new:?}");
    }

    #[test]
    fn the_authorities_that_mozilla_removed_in_2026_vouch_for_no_later_session() {
        const DECEMBER_2026_MS: u64 = 1_796_083_200_000;
        let is = |anchor: &TrustAnchor, name: &str| {
            anchor.subject.windows(name.len()).any(|part| part == name.as_bytes())
        };
        for name in ["emSign", "Buypass", "QuoVadis Root CA 1 G3", "DigiCert Trusted Root G4"] {
            assert!(!TLS_SERVER_ROOTS.iter().any(|anchor| is(anchor, name)), "{name}");
            let left = Vec::from_iter(FORMER.iter().filter(|it| is(&it.anchor, name)).map(|it| it.left_ms));
            assert!(!left.is_empty() && left.iter().all(|at| (1..DECEMBER_2026_MS).contains(at)), "{name}");
        }
        assert!(TLS_SERVER_ROOTS.iter().any(|anchor| is(anchor, "ISRG Root X1")));
    }

    #[test]
    fn a_former_authority_vouches_only_for_sessions_before_it_left() {
        const LEFT_MS: u64 = 1_800_000_000_000;
        let chain =
            [rcgen::generate_simple_self_signed(["bank.example".to_owned()]).unwrap().cert.der().clone()];
        let anchor = webpki::anchor_from_trusted_cert(&chain[0]).unwrap();
        let former = Former::parse(&line(&anchor, "2027-01-15T08:00:00Z")).unwrap();
        let vouches =
            |roots: &Roots, time_ms| roots.check(&chain, &"bank.example".parse().unwrap(), time_ms).is_ok();
        let mut roots = Roots::default();
        assert!(!vouches(&roots, LEFT_MS - 1));
        roots.former.push(former);
        assert!(vouches(&roots, LEFT_MS - 1) && !vouches(&roots, LEFT_MS));
    }
}
