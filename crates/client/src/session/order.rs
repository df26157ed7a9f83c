//! What one fetch is for.

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error,
    ending::{expectation::Expectation, silence::SharedSilence},
    login::secrets::Secrets,
    machine::Demand,
};
use blindnotary_proof::{Binding, Recorded, Recording, Redirected, Template};
use blindnotary_session::{MAX_REQUEST, Plan};
use blindnotary_tls::{HelloStyle, Intermediate, Mode, ServerName, record::MAX_PLAINTEXT, request::room_for};
use blindnotary_transport::{
    Platform,
    server::{Target, habits::Habits, set_cookies::SetCookies},
};
use blindnotary_trust::Attestation;
use zeroize::Zeroizing;

use crate::context::{
    Context,
    keeping::{Entry, Keeping},
    minute::Minute,
};

/// The requests of one session as they will be sent, and what is wanted of their answers.
pub struct Order<'a> {
    pub name: ServerName,
    pub port: u16,
    /// Certificates that the server may fail to send.
    pub intermediates: Vec<Intermediate>,
    /// Whether the lender requires TLS 1.3.
    pub only_tls13: bool,
    /// The mode that the template names for the server.
    pub named_mode: Option<Mode>,
    /// The hello that the template names for it.
    pub hello: HelloStyle,
    /// The method of each request.
    pub methods: Vec<String>,
    /// The requests, of which the last says `Connection: close`.
    pub record: Zeroizing<Vec<u8>>,
    /// The requests and then the marker, for a server that ignores that. See [`marked`](Self::marked).
    pub marked: Option<Zeroizing<Vec<u8>>>,
    /// Whether sending them twice is harmless.
    pub repeatable: bool,
    /// The silence that it shares with a proof's other sessions, if there are any and it isn't repeatable.
    pub shared_silence: Option<Arc<SharedSilence>>,
    /// The silence that ends the response, if the template declares one. It takes the place of the shared one.
    pub declared_silence: Option<Duration>,
    /// The template that they are from, if any.
    pub template: Option<&'a Template>,
    /// Where a template's proof keeps the cookies that their responses set.
    pub set_cookies: Option<Arc<SetCookies>>,
    /// Passes its sessions on to the caller's keeper, with the fetch and the indexes of these requests.
    pub keeping: Option<(&'a Keeping<'a>, usize, Vec<usize>)>,
    /// What keeps a template's pages within their minute, with the index of the first of these requests.
    pub minute: Option<(&'a Minute, usize)>,
    /// The requests that redirected to a single page's.
    pub earlier: &'a [Redirected],
    /// What they hide, which limits the sessions that may fail.
    pub secrets: Secrets,
    /// Makes each session's binding. They differ, so that notaries can't link them.
    pub binding: Box<dyn Fn() -> Binding + Send + Sync + 'a>,
    pub follow_redirects: bool,
}

impl Order<'_> {
    /// Whether it has several requests.
    pub fn is_shared(&self) -> bool {
        self.methods.len() > 1
    }

    /// What the machine needs to know of it. It waits for room as long as `patience`.
    pub fn demand(&self, patience: Duration) -> Demand {
        let expectation = match (self.repeatable, self.is_shared(), self.declared_silence) {
            (false, _, Some(silence)) => Expectation::declared(silence),
            (false, _, None) => {
                self.shared_silence.as_deref().map_or(Expectation::ONCE, Expectation::once_among)
            }
            (true, true, _) => Expectation::SHARED,
            (true, false, _) => Expectation::EAGER,
        };
        let only_once = (!self.repeatable).then(|| self.methods[0].clone());
        Demand { secrets: self.secrets, only_once, expectation, patience }
    }

    /// Whether it takes two records. Only the marker's answer then shows a lender that the server got both.
    pub fn is_long(&self) -> bool {
        self.record.len() > MAX_PLAINTEXT
    }

    /// The record with the marker, if that could help and do no harm. A short lone repeatable request needs none, since
    /// a brief silence ends it. A server may take a body that it doesn't expect for the next request.
    pub fn marked(&self) -> Option<&[u8]> {
        let expects_body = self.methods.last().is_some_and(|it| ["POST", "PUT", "PATCH"].contains(&&**it));
        let is_safe = expects_body || self.record.ends_with(b"\r\n\r\n");
        let helps = |marked: &[u8]| match self.is_long() {
            true => room_for(marked) <= MAX_REQUEST,
            false => (self.is_shared() || !self.repeatable) && marked.len() <= MAX_PLAINTEXT,
        };
        self.marked.as_deref().map(Vec::as_slice).filter(|it| is_safe && helps(it))
    }

    /// The least that a session must send for it.
    pub fn least(&self) -> Result<&[u8], Error> {
        let problem = || {
            Error::usage(format_args!(
                "a request of over {MAX_PLAINTEXT} bytes is followed by `HEAD /`. With that, it may have {MAX_REQUEST} bytes, and \
                 its body fewer than {MAX_PLAINTEXT}. It may have a body only if it is a POST, PUT or PATCH"
            ))
        };
        if self.is_long() { self.marked().ok_or_else(problem) } else { Ok(&self.record) }
    }

    /// Whether the marker's last line should wait for a pause in the response, which is worth a round trip only to a
    /// request that can't be repeated.
    pub fn would_hold_back(&self) -> bool {
        !self.repeatable && !self.is_long()
    }

    /// A plan for it, with room for the marker if the server may need that.
    pub fn plan(&self, mode: Mode, may_mark: bool) -> Result<Plan, Error> {
        let marked = self.marked().filter(|_| may_mark);
        let plan = Plan::cold(mode, room_for(marked.unwrap_or(self.least()?))).map_err(Error::usage)?;
        Ok(if marked.is_some() && self.would_hold_back() { plan.holding_back() } else { plan })
    }

    /// Passes a session on to the caller's keeper. Unless it `is_wanted`, that is only for other sessions' sake.
    /// Returns whether the proof has any to keep.
    pub fn keep(&self, recording: &Recording, attestation: Option<&Attestation>, is_wanted: bool) -> bool {
        let Some((keeping, fetch, group)) = self.keeping.clone() else { return false };
        let recorded = Recorded { group, recording: recording.clone(), attestation: attestation.cloned() };
        // A single page is kept only if it came of a request that can't be repeated, though a redirect may lie between.
        let is_once = !self.repeatable || self.template.is_none();
        let entry = Entry { fetch, recorded, is_irreplaceable: is_once && is_wanted };
        keeping.note(entry, |proved| {
            self.set_cookies.as_ref().map_or(self.earlier.to_vec(), |it| it.outside(proved))
        })
    }

    /// Whether one of its sessions has been kept, so that the log may have an attestation of it.
    pub fn is_kept(&self) -> bool {
        self.keeping.as_ref().is_some_and(|(keeping, fetch, group)| keeping.has(*fetch, group))
    }

    /// Whether it could give no proof at a server with the wrong habits, and couldn't be sent again in another form.
    pub fn needs_sure_habits(&self) -> bool {
        self.is_long() && !self.repeatable
    }

    /// Its server's habits.
    pub async fn habits<P: Platform>(&self, context: &Context<P>) -> Habits {
        let target = self.target(context);
        if self.needs_sure_habits() {
            context.sure_habits(target).await
        } else if self.is_shared() || self.is_long() {
            context.habits(target).await
        } else {
            context.lone_habits(target).await
        }
    }

    /// The server that the requests go to.
    pub fn target<'a, P>(&'a self, context: &'a Context<P>) -> Target<'a> {
        Target {
            intermediates: &self.intermediates,
            named_mode: self.named_mode,
            hello: self.hello,
            ..context.target(&self.name, self.port, self.only_tls13)
        }
    }
}
