//! The outside witnesses that an operator submits checkpoints to, or that a lender requires.

use std::{collections::HashSet, path::Path, time::Duration};

use blindnotary_net::{FileError, disk};
use blindnotary_trust::{Checkpoint, Cluster, Origin, WitnessKey};
use reqwest::{Client, RequestBuilder, Response, StatusCode, Url, redirect};
use serde::Deserialize;

/// With more, a note would have more signatures than verifiers commonly read.
const MAX_WITNESSES: usize = 32;
/// The longest answer of a witness or a monitor.
const MAX_ANSWER: usize = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(5);
/// The header with which a monitor says that a finding keeps it from signing.
pub(crate) const HALTED: &str = "blindnotary-halted";

/// A list of witnesses, and how many of them must sign a checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    pub(crate) all: Vec<Witness>,
    pub(crate) quorum: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Witness {
    pub key: WitnessKey,
    /// Where it takes checkpoints. Only a monitor needs that.
    pub url: Option<Url>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(rename = "version")]
    _version: u32,
    quorum: Option<usize>,
    witness: Vec<Listed>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    key: String,
    url: Option<String>,
}

/// A checkpoint that enough witnesses have signed.
#[derive(Clone, Debug)]
pub struct Witnessed {
    /// The tree head.
    pub checkpoint: Checkpoint,
    /// The names of those that signed.
    pub by: Vec<String>,
}

/// Why a monitor gives no witnessed checkpoint that covers an entry.
#[derive(Clone, Debug)]
pub struct Unwitnessed {
    /// What it gives instead.
    pub why: String,
    /// Whether it says that it signs nothing, because the log is not in order. Waiting then doesn't help.
    pub is_halted: bool,
}

impl Witnesses {
    /// Reads the file that lists them.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::from_file(disk::read_toml(path, 1)?).map_err(FileError::at(path))
    }

    fn from_file(File { quorum, witness, .. }: File) -> Result<Self, String> {
        let parse = |Listed { key, url }| {
            let url = url.map(|url| endpoint(&url, "add-checkpoint")).transpose()?;
            Ok(Witness { key: key.parse().map_err(|error| format!("{key}: {error}"))?, url })
        };
        let all = witness.into_iter().map(parse).collect::<Result<Vec<_>, String>>()?;
        let quorum = quorum.unwrap_or(all.len());
        if !(1..=MAX_WITNESSES).contains(&all.len()) {
            Err(format!("list 1 to {MAX_WITNESSES} witnesses"))
        } else if HashSet::<_>::from_iter(all.iter().map(|witness| witness.key.key())).len() < all.len() {
            Err("two witnesses have the same key".into())
        } else if !(1..=all.len()).contains(&quorum) {
            Err(format!("the quorum must be from 1 to {}, the number of witnesses", all.len()))
        } else {
            Ok(Self { all, quorum })
        }
    }

    /// The checkpoint of the tree `origin` that the monitor at `url` serves, if enough of the witnesses have signed it
    /// and it covers the entry at `index`. The monitor is not trusted.
    pub async fn fetch(
        &self,
        url: &str,
        cluster: &Cluster,
        origin: Origin,
        index: u64,
    ) -> Result<Witnessed, Unwitnessed> {
        let mut is_halted = false;
        let fetch = async {
            let response = client()?.get(endpoint(url, "checkpoint")?).send().await.map_err(describe)?;
            is_halted = response.headers().contains_key(HALTED);
            let witnessed = match read(response).await? {
                (StatusCode::OK, note) => self.verify(&note, cluster, origin)?,
                (status, _) => {
                    return Err(format!("the monitor has no witnessed checkpoint: it answers {status}"));
                }
            };
            match witnessed.checkpoint.size {
                size if size > index => Ok(witnessed),
                size => Err(format!("they have signed only the first {size}")),
            }
        };
        fetch.await.map_err(|why| Unwitnessed { why, is_halted })
    }

    /// The checkpoint of the tree `origin` in a signed `note`, if enough of the witnesses have signed it.
    pub fn verify(&self, note: &str, cluster: &Cluster, origin: Origin) -> Result<Witnessed, String> {
        let malformed = || "the monitor's answer is no checkpoint".to_owned();
        let (text, lines) = note.split_at(note.find("\n\n").ok_or_else(malformed)? + 1);
        let read = tlog_tiles::Checkpoint::from_bytes(text.as_bytes()).map_err(|_| malformed())?;
        let checkpoint = Checkpoint { size: read.size(), root: read.hash().0 };
        if text != checkpoint.text(cluster, origin) {
            return Err(format!("the monitor's checkpoint is not one of {}", origin.line(cluster)));
        }
        let signers = self.all.iter().filter(|witness| witness.key.find_cosignature(text, lines).is_some());
        let by = Vec::from_iter(signers.map(|witness| witness.key.name().to_owned()));
        if by.len() < self.quorum {
            return Err(format!("{} of the {} witnesses that are needed have signed", by.len(), self.quorum));
        }
        Ok(Witnessed { checkpoint, by })
    }
}

/// The URL of `page` under `prefix`, which must be one for HTTP or HTTPS.
pub fn endpoint(prefix: &str, page: &str) -> Result<Url, String> {
    let url = Url::parse(&format!("{}/{page}", prefix.trim_end_matches('/'))).ok();
    let url = url.filter(|url| matches!(url.scheme(), "http" | "https") && url.path().ends_with(page));
    url.ok_or_else(|| format!("{prefix} is no http:// or https:// URL without a query"))
}

/// It follows no redirect, so it dials only what the operator has named.
pub(crate) fn client() -> Result<Client, String> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let builder = Client::builder().redirect(redirect::Policy::none()).timeout(PATIENCE);
    builder.build().map_err(describe)
}

pub(crate) async fn send(request: RequestBuilder) -> Result<(StatusCode, String), String> {
    read(request.send().await.map_err(describe)?).await
}

async fn read(mut response: Response) -> Result<(StatusCode, String), String> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(describe)? {
        body.extend(chunk);
        if body.len() > MAX_ANSWER {
            return Err(format!("the answer is longer than {MAX_ANSWER} bytes"));
        }
    }
    Ok((response.status(), String::from_utf8_lossy(&body).into()))
}

/// The error's own text doesn't say what went wrong. Its deepest cause does.
fn describe(error: reqwest::Error) -> String {
    let causes = std::iter::successors(std::error::Error::source(&error), |cause| cause.source());
    causes.last().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{SecretKey, testing::Fleet};

    use super::*;

    fn listing(keys: &[&String], quorum: Option<usize>) -> Result<Witnesses, String> {
        let witness = keys.iter().map(|key| Listed { key: key.to_string(), url: None }).collect();
        Witnesses::from_file(File { _version: 1, quorum, witness })
    }

    #[test]
    fn a_list_counts_no_key_twice_and_needs_a_signature() {
        let (one, two) = (SecretKey::generate(), SecretKey::generate());
        let (a, b, alias) = (&one.witness_key("a"), &two.witness_key("b"), &one.witness_key("alias"));
        assert_eq!(listing(&[a, b], None).unwrap().quorum, 2);
        assert_eq!(listing(&[a, b], Some(1)).unwrap().quorum, 1);
        assert!(listing(&[a, alias], None).unwrap_err().contains("same key"));
        assert!([0, 3].iter().all(|quorum| listing(&[a, b], Some(*quorum)).is_err()));
        assert!(listing(&[], None).is_err());
        for key in [one.public().note_verifier_key("a"), a.replacen('a', "c", 1)] {
            assert!(listing(&[&key], None).unwrap_err().contains("malformed witness key"));
        }
        assert_eq!(endpoint("https://w.example/x/", "page").unwrap().as_str(), "https://w.example/x/page");
        assert!(
            ["w.example", "file:///x", "http://w.example/?a"].iter().all(|it| endpoint(it, "page").is_err())
        );
    }

    #[test]
    fn a_note_counts_only_with_a_quorum_of_signatures_on_this_trees_text() {
        let fleet = Fleet::new();
        let (cluster, origin) = (fleet.root.cluster(), Origin::Founded);
        let keys = [(); 3].map(|()| SecretKey::generate());
        let names = ["a", "b", "c"];
        let listed = [0, 1, 2].map(|at| keys[at].witness_key(names[at]));
        let witnesses = listing(&listed.each_ref(), Some(2)).unwrap();
        let text = |size, origin| Checkpoint { size, root: [7; 32] }.text(cluster, origin);
        let own = &text(9, origin);
        let sign = |at: usize, text: &str| keys[at].cosign(names[at], 1_700_000_000, text);
        let verify = |text: &str, lines: &[String]| {
            witnesses.verify(&format!("{text}\n{}", lines.concat()), cluster, origin)
        };
        let witnessed = verify(own, &[sign(2, own), sign(0, own)]).unwrap();
        assert_eq!((witnessed.checkpoint.size, witnessed.by), (9, vec!["a".into(), "c".into()]));
        let stranger = SecretKey::generate().cosign("b", 1, own);
        for second in [sign(0, own), sign(1, &text(8, origin)), stranger] {
            assert!(verify(own, &[sign(0, own), second]).unwrap_err().starts_with("1 of the 2"));
        }
        let other = &text(9, Origin::Resumed { epoch: 1, id: [0; 8] });
        assert!(verify(other, &[sign(0, other), sign(1, other)]).unwrap_err().contains("not one of"));
        assert!(verify("<html>\n", &[]).unwrap_err().contains("no checkpoint"));
    }
}
