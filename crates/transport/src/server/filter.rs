//! Telling a server that refuses this program, or its version of HTTP, from one that refuses a login.
//!
//! A filter and a login both answer 403. But a front end that lets only browsers in also refuses the home page, which needs no login, and
//! with a page of its own: HTML, with no login form. An API that wants a login for every path answers in JSON.

use std::time::Duration;

use blindnotary_decisions::{Error, Kind, Party};
use blindnotary_proof::Pipeline;
use blindnotary_tls::{HelloStyle, Plaintext};

use super::{Target, survey::Surveys};
use crate::{
    Platform,
    answer::{ResponseSummary, client_refused},
    platform::within,
    request::{Request, USER_AGENT},
};

/// How long the home page is waited for.
const PATIENCE: Duration = Duration::from_secs(5);

/// What opens a connection of HTTP/2: a fixed text, and a SETTINGS frame that is empty.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// What a server makes of a request without a login.
enum Reception {
    Answered,
    Refused(Error),
    Unanswered,
}

impl Target<'_> {
    /// Fails unless the server answers this program in HTTP/1.1, for its home page or else for the path of `request`. A
    /// server that has no home page may refuse that to everybody. No login and no query is sent.
    pub async fn check_admission<P: Platform>(&self, platform: &P, request: &Request) -> Result<(), Error> {
        let (head, surveys) = (format!("User-Agent: {USER_AGENT}\r\n"), Surveys::default());
        let mut reception = self.reception(platform, &surveys, "/", head.as_bytes()).await;
        if !matches!(reception, Reception::Answered) && request.path() != "/" {
            reception = self.reception(platform, &surveys, request.path(), head.as_bytes()).await;
        }
        match reception {
            Reception::Answered => Ok(()),
            Reception::Refused(error) => Err(error),
            Reception::Unanswered => {
                let answer = self.exchange(platform, &surveys, "GET", HTTP2_PREFACE).await;
                if answer.is_some_and(|it| is_http2(&it.data)) {
                    return Err(lacks_http1("it answers only in HTTP/2"));
                }
                let message = format!(
                    "the server completes a handshake, but gives no answer in HTTP/1.1 within {} s. It may speak only \
                     HTTP/2, or no HTTP at all",
                    PATIENCE.as_secs()
                );
                Err(Error::new(Kind::ClientRefused, Party::Server, message))
            }
        }
    }

    /// Notes in the `answer` to `request` whether the server would have refused any login.
    pub async fn diagnose<P: Platform>(
        &self,
        platform: &P,
        surveys: &Surveys,
        request: &[u8],
        answer: &mut ResponseSummary,
    ) {
        answer.client_refused = answer.may_be_filtered()
            && matches!(
                Box::pin(self.reception(platform, surveys, "/", request)).await,
                Reception::Refused(_)
            );
    }

    /// For a server that refused `request` behind a plain hello: the keys that a template needs, if it is let in behind a
    /// browser's. The request is sent again only if there is a `repeatable_method`, and otherwise the home page is asked for.
    pub async fn blame_hello<P: Platform>(
        &self,
        platform: &P,
        request: &[u8],
        repeatable_method: Option<&str>,
    ) -> Option<Error> {
        let target = Target { hello: HelloStyle::Browser, named_mode: None, ..*self };
        let surveys = Surveys::default();
        let terms = surveys.terms(platform, target).await.ok()?;
        let is_let_in = match repeatable_method {
            Some(method) => {
                let response = target.exchange(platform, &surveys, method, request).await?;
                ResponseSummary::of(&response, method)?.status != 403
            }
            None => matches!(target.reception(platform, &surveys, "/", request).await, Reception::Answered),
        };
        let message = format!(
            "the server refuses a plain TLS hello, but lets a browser's in. In the template's requests to it, set \
             \"hello\": \"{}\" and \"tls\": \"{}\"",
            terms.style.name(),
            terms.mode
        );
        is_let_in.then(|| Error::new(Kind::ClientRefused, Party::Server, message))
    }

    /// Asks for `path` with the User-Agent of `request`, and nothing else of it.
    async fn reception<P: Platform>(
        &self,
        platform: &P,
        surveys: &Surveys,
        path: &str,
        request: &[u8],
    ) -> Reception {
        let mut reception = Reception::Unanswered;
        // Some servers refuse or ignore every HEAD, so a GET confirms it.
        for method in ["HEAD", "GET"] {
            let start = format!("{method} {path} HTTP/1.1\r\nHost: {}\r\nAccept: */*\r\n", self.authority());
            let home = [start.as_bytes(), user_agent_line(request), b"Connection: close\r\n\r\n"].concat();
            let Some(response) = self.exchange(platform, surveys, method, &home).await else { continue };
            if is_http2(&response.data) {
                return Reception::Refused(lacks_http1("it answers in HTTP/2"));
            }
            match ResponseSummary::of(&response, method) {
                Some(ResponseSummary { status: status @ (426 | 505), .. }) => {
                    return Reception::Refused(lacks_http1(&format!(
                        "it asks for another version with status {status}"
                    )));
                }
                Some(answer) if !answer.may_be_filtered() => return Reception::Answered,
                Some(_) if method == "GET" => return Reception::Refused(client_refused()),
                _ if response.data.starts_with(b"HTTP/1.") => reception = Reception::Answered,
                _ => {}
            }
        }
        reception
    }

    /// Sends `request` on a connection of its own, and gives what has come when the answer is whole or time is up.
    async fn exchange<P: Platform>(
        &self,
        platform: &P,
        surveys: &Surveys,
        method: &str,
        request: &[u8],
    ) -> Option<Plaintext> {
        let time_ms = platform.wall_clock().as_millis() as u64;
        let direct =
            within(platform, PATIENCE, self.connect_directly(platform, surveys, time_ms)).await?.ok()?;
        let mut answering = direct.send(request).await.ok()?;
        within(platform, PATIENCE, answering.read_all(&Pipeline::single(method))).await;
        answering.plaintext().ok()
    }
}

fn lacks_http1(how: &str) -> Error {
    Error::new(Kind::ClientRefused, Party::Server, format!("the server lacks HTTP/1.1: {how}"))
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
