//! Telling a server that refuses this program from one that refuses a login.
//!
//! Both answer 403. But a front end that lets only browsers in also refuses the home page, which needs no login, and
//! with a page of its own: HTML, with no login form. An API that wants a login for every path answers in JSON.

use std::time::Duration;

use super::{Target, survey::Surveys};
use crate::{
    Error, Kind, Party, Platform,
    answer::{ResponseSummary, client_refused},
    platform::within,
    request::{Request, USER_AGENT},
};

/// How long the home page is waited for.
const PATIENCE: Duration = Duration::from_secs(5);

impl Target<'_> {
    /// Fails if the server refuses this program both its home page and the path of `request`. A server that has no home
    /// page may refuse that to everybody. No login and no query is sent.
    pub async fn check_admission<P: Platform>(&self, platform: &P, request: &Request) -> Result<(), Error> {
        let (head, surveys) = (format!("User-Agent: {USER_AGENT}\r\n"), Surveys::default());
        if self.refusal(platform, &surveys, "/", head.as_bytes()).await.is_none() {
            return Ok(());
        }
        self.refusal(platform, &surveys, request.path(), head.as_bytes()).await.map_or(Ok(()), Err)
    }

    /// Notes in the `answer` to `request` whether the server would have refused any login.
    pub(crate) async fn diagnose<P: Platform>(
        &self,
        platform: &P,
        surveys: &Surveys,
        request: &[u8],
        answer: &mut ResponseSummary,
    ) {
        answer.client_refused = answer.may_be_filtered()
            && Box::pin(self.refusal(platform, surveys, "/", request)).await.is_some();
    }

    /// Asks for `path` with the User-Agent of `request`, and nothing else of it. A failure to ask is no refusal.
    async fn refusal<P: Platform>(
        &self,
        platform: &P,
        surveys: &Surveys,
        path: &str,
        request: &[u8],
    ) -> Option<Error> {
        let ask = async |method| {
            let start = format!("{method} {path} HTTP/1.1\r\nHost: {}\r\nAccept: */*\r\n", self.authority());
            let home = [start.as_bytes(), user_agent_line(request), b"Connection: close\r\n\r\n"].concat();
            let time_ms = platform.wall_clock().as_millis() as u64;
            let direct = self.connect_directly(platform, surveys, time_ms).await.ok()?;
            direct.fetch(method, &home).await.ok()
        };
        // Some servers refuse every HEAD, so a GET confirms it.
        for method in ["HEAD", "GET"] {
            let response = within(platform, PATIENCE, ask(method)).await??;
            if is_http2(&response.data) {
                let message = "the server lacks HTTP/1.1: it answers in HTTP/2";
                return Some(Error::new(Kind::ClientRefused, Party::Server, message));
            }
            if !ResponseSummary::of(&response, method)?.may_be_filtered() {
                return None;
            }
        }
        Some(client_refused())
    }
}

/// Whether `data` starts with a SETTINGS or GOAWAY frame: three bytes of length, a type, flags and stream 0.
fn is_http2(data: &[u8]) -> bool {
    matches!(data, [0, _, _, 4 | 7, _, 0, 0, 0, 0, ..])
}

/// A request's User-Agent header with its line's end, or nothing.
fn user_agent_line(request: &[u8]) -> &[u8] {
    const NAME: &[u8] = b"user-agent:";
    let mut head = request.split_inclusive(|&byte| byte == b'\n').take_while(|line| *line != b"\r\n");
    head.find(|line| line.get(..NAME.len()).is_some_and(|name| name.eq_ignore_ascii_case(NAME)))
        .unwrap_or_default()
}
