//! What is kept of a request that is in no proof, so that no proof of a later one shows its login.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{
    Recording,
    file::bounds::{Item, MAX_SEVERAL, several},
    http::Request,
    tape::Tape,
};

/// A request that was answered with a redirect, or a template's that is in no proved session. It is as secret as the
/// login.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirected {
    /// Empty for a template's whose values the proved requests have too.
    pub(crate) request: Vec<u8>,
    /// The value of each Set-Cookie header of its response.
    #[serde(deserialize_with = "several")]
    pub(crate) set_cookies: Vec<Vec<u8>>,
}

impl Item for Redirected {}

impl Redirected {
    /// Stands for a template's response that the bank may have sent and that was never read, so its cookies are unknown.
    pub fn unread() -> Self {
        Self { request: Vec::new(), set_cookies: Vec::new() }
    }

    /// What must be kept of a session that is taken out of its capture: each request, and the cookies that were set.
    pub fn of_session(recording: &Recording) -> Vec<Self> {
        let Ok(texts) = recording.decrypt() else { return vec![Self::unread()] };
        let mut kept = Self::of_responses(texts.data());
        let (mut tape, mut at) = (Tape::open(&texts.request), 0);
        while let Ok(request) = Request::walk_from(&mut tape, at) {
            kept.push(Self {
                request: texts.request[at..request.body.end].to_vec(),
                set_cookies: Vec::new(),
            });
            at = if request.has_marker { texts.request.len() } else { request.body.end };
        }
        kept
    }

    /// What must be kept of a template's responses, of which `stream` may have several, or only the start.
    pub fn of_responses(stream: &[u8]) -> Vec<Self> {
        let values = Vec::from_iter(set_cookies(stream));
        let kept = |values: &[&[u8]]| Self {
            request: Vec::new(),
            set_cookies: values.iter().map(|it| it.to_vec()).collect(),
        };
        values.chunks(MAX_SEVERAL).map(kept).collect()
    }
}

/// The value of each line of `text` that is a Set-Cookie header.
pub(crate) fn set_cookies(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    const NAME: &[u8] = b"set-cookie:";
    let lines = text.split(|&byte| byte == b'\n').filter_map(|line| line.split_at_checked(NAME.len()));
    lines.filter(|(name, _)| name.eq_ignore_ascii_case(NAME)).map(|(_, value)| value)
}

impl fmt::Debug for Redirected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Redirected").finish_non_exhaustive()
    }
}

impl Drop for Redirected {
    fn drop(&mut self) {
        self.request.zeroize();
        self.set_cookies.zeroize();
    }
}
