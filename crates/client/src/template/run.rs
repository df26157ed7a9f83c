//! What a template's login and responses have given so far, and the requests that can be made of that.

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error,
    ending::silence::SharedSilence,
    login::{retry::Attempts, secrets::Secrets},
};
use blindnotary_proof::{Binding, Kept, Kind, Pages, Template, TemplateCapture, Values, WINDOW_MS};
use blindnotary_requests::answers::ends_before;
use blindnotary_requests::secrets;
use blindnotary_transport::Platform;

use super::{Share, TemplateOptions, lookup::Foreseen, paging, requests::explain};
use crate::{
    context::{
        Context,
        keeping::{Keeping, sort_by_fetch},
        minute::Minute,
    },
    session::{Fetched, Order},
};

/// A template's proof, from the login on.
pub struct Run<'a> {
    template: &'a Template,
    options: &'a TemplateOptions,
    keeping: Option<&'a Keeping<'a>>,
    pub minute: &'a Minute,
    /// What the borrower gave.
    login: Values,
    /// What the login and attested responses gave. Each fetch has its own, since a value may be good for one use.
    values: Vec<Values>,
    /// The attested pages of each fetch.
    pages: Vec<Pages<'a>>,
    foreseen: Foreseen,
    silence: Arc<SharedSilence>,
    /// Whether no shared session has had to be taken apart.
    may_share: bool,
    refused: paging::Refusals,
    /// How long the server has asked the next session to wait.
    pub wait: Duration,
    /// The first set of pages whose session found no notary.
    pub stranded: Option<usize>,
    pub fetched: Vec<(Share, Box<Fetched>)>,
    /// Those of all sessions that have ended.
    pub attempts: Attempts,
}

impl<'a> Run<'a> {
    pub fn new(
        (template, options, keeping): (&'a Template, &'a TemplateOptions, Option<&'a Keeping<'a>>),
        minute: &'a Minute,
        values: Values,
        foreseen: Foreseen,
        attempts: Attempts,
        now: Duration,
    ) -> Self {
        let unrepeatable = template.requests().iter().filter(|it| !it.repeatable()).count();
        let [all, unrepeatable] =
            [template.requests().len(), unrepeatable].map(|it| (it * template.fetches()) as u32);
        let silence = SharedSilence::among(all, unrepeatable, now).into();
        let (values, login) = (vec![values.clone(); template.fetches()], values);
        let pages = (0..template.fetches()).filter_map(|_| Pages::new(template));
        let pages = pages
            .map(|pages| {
                pages
                    .showing(&options.choices.show_credentials)
                    .picking(&options.choices.picks)
                    .for_login(&login)
            })
            .collect();
        Self {
            template,
            options,
            keeping,
            minute,
            login,
            values,
            pages,
            foreseen,
            silence,
            may_share: true,
            refused: paging::Refusals::new(),
            wait: Duration::ZERO,
            stranded: None,
            fetched: Vec::new(),
            attempts,
        }
    }

    /// The values for a session's requests, if all are known. One that was only looked up will do for a
    /// session that can check it, by fetching its source again. The link has one value wherever it is found.
    fn values_for(&self, Share { group, fetch, .. }: &Share) -> Option<Values> {
        let mut values = self.values[*fetch].clone();
        for (name, source) in &self.foreseen.sources {
            let is_checked = group.len() > 1 && group.contains(source);
            if values.get(name).is_none() && (is_checked || self.template.link() == Some(name)) {
                values.set(name, self.foreseen.values.get(name)?);
            }
        }
        self.pages
            .get(*fetch)
            .inspect(|pages| paging::set_cursor(self.template, pages, group[0], &mut values));
        group.iter().all(|&index| self.template.is_ready(index, &values)).then_some(values)
    }

    /// The length of a session's record, or a guess at it if a value is missing.
    pub fn record_len(&self, share: &Share) -> usize {
        let record =
            self.values_for(share).and_then(|it| self.template.fill_group(&share.group, &it, false).ok());
        record.map_or_else(|| self.template.group_len(&share.group, false), |record| record.len())
    }

    /// The sessions that the template needs besides those that have ended.
    pub async fn further_shares<P: Platform>(&mut self, context: &Context<P>) -> Result<Vec<Share>, Error> {
        let mut shares = Vec::new();
        for (fetch, pages) in self.pages.iter_mut().enumerate() {
            // A list may have shrunk since the look ahead.
            self.fetched.retain(|(share, _)| share.fetch != fetch || pages.reaches(share.group[0]));
            let mut groups = paging::next_groups(
                context,
                self.template,
                (pages, &mut self.values[fetch]),
                (&mut self.may_share, &mut self.refused),
                &self.foreseen.set_cookies,
            )
            .await?;
            if groups.is_empty() {
                let alike =
                    self.fetched.extract_if(.., |(it, _)| it.fetch == fetch && !pages.may_share(&it.group));
                groups.extend(alike.flat_map(|(share, _)| share.group).map(|index| vec![index]));
            }
            shares.extend(groups.into_iter().map(|group| Share { group, fetch, shunned: None }));
        }
        Ok(shares)
    }

    /// The share for the page after that of `share`, if that is a later page by cursor. A list that has gone on once
    /// likely does again, so that page's session is worth preparing before its cursor is known.
    pub fn likely_after(&self, share: &Share) -> Option<Share> {
        let request = self.template.request(share.group[0]);
        let next = self.template.pages_of(request.origin()).nth(request.page() + 1)?;
        let is_shared = self.may_share && paging::has_company(self.template, share.group[0]);
        let is_new = !self.pages[share.fetch].reaches(share.group[0]);
        let is_likely = request.cursor().is_some()
            && request.page() > 0
            && is_new
            && !is_shared
            && share.group.len() == 1;
        is_likely.then(|| Share { group: vec![next], fetch: share.fetch, shunned: None })
    }

    /// Whether `share` is for a page by cursor, and the page before has turned out to be the last.
    pub fn is_needless(&self, share: &Share) -> bool {
        let (index, request) = (share.group[0], self.template.request(share.group[0]));
        let has_ended =
            |pages: &Pages<'_>| !pages.reaches(index) && pages.next_of(request.origin()).is_none();
        request.cursor().is_some() && request.page() > 0 && has_ended(&self.pages[share.fetch])
    }

    /// A session's requests. There are none yet if a value is missing.
    pub fn order(&self, share: &Share) -> Result<Option<Order<'a>>, Error> {
        let (Some(values), group) = (&self.values_for(share), &share.group) else { return Ok(None) };
        let Self { template, options, .. } = *self;
        let first = template.request(group[0]);
        let is_only_session =
            (0..template.requests().len()).all(|it| group.contains(&it)) && template.fetches() == 1;
        let shares_silence = !first.repeatable() && !is_only_session && first.ends_after_silence().is_none();
        let secrets_of = |&index: &usize| {
            secrets::of_request((template, template.request(index)), (values, &self.login), options.secrets)
        };
        Ok(Some(Order {
            name: first.host().parse()?,
            port: first.port(),
            intermediates: first.certificate().intermediates().to_vec(),
            only_tls13: first.requires_tls13(),
            named_mode: first.tls_mode(),
            hello: first.hello(),
            methods: group.iter().map(|&index| template.request(index).method().to_owned()).collect(),
            record: template.fill_group(group, values, false)?,
            marked: template.fill_group(group, values, true).ok(),
            repeatable: first.repeatable(),
            shared_silence: shares_silence.then(|| self.silence.clone()),
            declared_silence: first.ends_after_silence(),
            template: Some(template),
            set_cookies: Some(self.foreseen.set_cookies.clone()),
            keeping: self.keeping.map(|keeping| (keeping, share.fetch, group.clone())),
            minute: Some((self.minute, group[0])),
            earlier: &[],
            secrets: group.iter().map(secrets_of).fold(Secrets::Random, Ord::min),
            binding: Box::new(|| Binding::for_template(&options.bind, template.hash())),
            follow_redirects: false,
        }))
    }

    /// Corrects an `error` that says that a list may go on, if an answer which is in no session has ended it.
    pub fn knowing_ends(&self, error: Error) -> Error {
        let capture = error.template_capture().filter(|_| error.reason() == Some("next_page"));
        let own = capture
            .and_then(|it| Some((self.pages.iter().find_map(|pages| pages.check().err())?, it.clone())));
        let Some((own, capture)) = own else { return error };
        let refusal = self
            .pages
            .iter()
            .flat_map(Pages::short_lists)
            .find_map(|origin| self.refused.get(&origin)?.refusal());
        let remark = "that was its answer for a later page of a list, and the pages before it aren't enough";
        let error = refusal.map_or_else(|| own.into(), |refusal| refusal.noting(remark).because("next_page"));
        error.keeping(Kept::Template(capture.into()))
    }

    /// Whether a session has an answer that can't be fetched again.
    fn is_irreplaceable(&self) -> bool {
        let is_once = |share: &Share| !self.template.request(share.group[0]).repeatable();
        self.fetched.iter().any(|(share, fetched)| is_once(share) && !fetched.answers[0].refuses_login())
    }

    /// Adds the capture to any `error` if it is irreplaceable, and to one about a secret if every request was answered.
    pub fn keeping_capture(&self, error: Error) -> Error {
        let answered = self.fetched.iter().flat_map(|(share, _)| &share.group);
        let declared = self.template.requests().len();
        let is_whole =
            answered.filter(|&&index| index < declared).count() == declared * self.template.fetches();
        let error = match self.is_irreplaceable() || (is_whole && error.kind() == "credential") {
            true => error.keeping(Kept::Template(self.capture().into())),
            false => error,
        };
        self.keeping.iter().fold(error, |error, it| it.add_to(error))
    }

    /// All sessions so far, of which there must be one.
    pub fn capture(&self) -> TemplateCapture {
        let mut fetched = Vec::from_iter(&self.fetched);
        sort_by_fetch(&mut fetched, |(share, _)| (share.fetch, &share.group));
        let (groups, captures) =
            fetched.iter().map(|(share, it)| (share.group.clone(), it.capture.clone())).unzip();
        let mut capture = TemplateCapture { template: self.template.clone(), captures, groups };
        capture.captures[0].earlier = self.foreseen.set_cookies.outside(&capture.recordings());
        capture
    }

    /// Takes out the sessions that are dated too long before another request's, if they may be repeated, and returns
    /// their shares. A notary can date a session back, but the log keeps it from dating one ahead.
    pub fn take_outdated(&mut self) -> Vec<Share> {
        let times = |fetched: &Fetched| fetched.capture.recording.statement.times();
        let ends = self.fetched.iter().filter_map(|(share, it)| Some((share.group[0], *times(it)?.end())));
        let (ends, template) = (Vec::from_iter(ends), self.template);
        let outdated = self.fetched.extract_if(.., |(Share { group, .. }, fetched)| {
            let limit = times(fetched).map_or(u64::MAX, |times| times.start().saturating_add(WINDOW_MS));
            template.request(group[0]).repeatable()
                && ends.iter().any(|&(other, end)| other != group[0] && end > limit)
        });
        outdated.map(|(share, fetched)| Share { shunned: Some(fetched.notary), ..share }).collect()
    }

    /// The groups that take the place of a session which was called off, or whose requests can't share one. Later pages
    /// that only went along with their first are left for the look ahead.
    pub fn apart(&mut self, share: &Share) -> Vec<Vec<usize>> {
        if self.is_needless(share) {
            return Vec::new();
        }
        let first = self.template.request(share.group[0]);
        if first.cursor().is_some() && first.page() > 0 {
            // The other cursors must come from attested pages now.
            self.may_share = false;
            return vec![vec![share.group[0]]];
        }
        let went_along = |index: usize| {
            let origin = self.template.request(index).origin();
            origin != index && share.group.contains(&origin)
        };
        // Requests that only outgrew their record may still share others.
        let values = self.values_for(share);
        let fits =
            |group: &[usize]| values.iter().all(|it| self.template.fill_group(group, it, true).is_ok());
        self.may_share &= !fits(&share.group);
        let mut fewer = share.group.clone();
        while !fits(&fewer) && fewer.pop_if(|last| went_along(*last)).is_some() {}
        if fewer != share.group && fits(&fewer) {
            return vec![fewer];
        }
        share.group.iter().filter(|&&index| !went_along(index)).map(|&index| vec![index]).collect()
    }

    /// The requests of a session without those for numbered pages beyond their list's end, which is noted.
    fn within_lists(&mut self, share: &Share, fetched: &Fetched, values: &Values) -> Vec<usize> {
        let Self { template, .. } = *self;
        let mut kept = share.group.clone();
        if kept.iter().all(|&index| template.request(index).page() == 0) {
            return kept;
        }
        let pages = &mut self.pages[share.fetch];
        let (mut read, mut values) = (pages.clone(), values.clone());
        let is_read = read.add_session(&share.group, &fetched.capture.recording).is_ok();
        for (&index, answer) in share.group.iter().zip(&fetched.answers) {
            let request = template.request(index);
            let is_unfit = match is_read {
                true => read.learn(&[index], &mut values).is_err(),
                false => answer.status != request.status() || share.group.len() == 1,
            };
            // A limit on bursts can refuse a page that only went along, after another had ended the list.
            let may_be_needless = request.page() > 1 && share.group.contains(&request.origin());
            if is_unfit
                && kept.contains(&index)
                && ends_before(pages, (index, request), answer, read.is_too_long(index))
            {
                paging::note_refusal(&mut self.refused, request, *answer);
                kept.retain(|&it| it < index || template.request(it).origin() != request.origin());
            } else if is_unfit
                && kept.contains(&index)
                && may_be_needless
                && let Some(wait) = paging::wait_after(answer)
            {
                self.wait = wait;
                // The look ahead asks for no page beyond an empty one.
                kept.retain(|&it| {
                    it == request.origin() || template.request(it).origin() != request.origin()
                });
            } else if is_unfit && request.page() == 0 {
                return share.group.clone();
            }
        }
        kept
    }

    /// Takes in a session's answers, or returns the groups that must be fetched in its place. That is so if it went beyond
    /// a list's end, or if sharing may be what spoiled it: a value may have changed since its lookup, or a proxy may have
    /// cut a page short.
    pub fn note(&mut self, share: &Share, fetched: Box<Fetched>) -> Result<Vec<Vec<usize>>, Error> {
        let Self { template, .. } = *self;
        let mut values = self.values_for(share).unwrap_or_else(|| self.values[share.fetch].clone());
        let pages = || share.group.iter().map(|&index| template.request(index)).zip(&fetched.answers);
        let kept = self.within_lists(share, &fetched, &values);
        for (&index, (request, answer)) in share.group.iter().zip(pages()).filter(|(it, _)| kept.contains(it))
        {
            if let Some(error) =
                answer.refusal().filter(|_| answer.is_busy() && answer.status != request.status())
            {
                let was_looked_up = self.foreseen.sources.values().any(|&source| source == index);
                let remark = "the request was first sent to look a value up. If the bank allows only one call, the \
                              template must give it \"repeatable\": false";
                let error = if was_looked_up && answer.status == 429 { error.noting(remark) } else { error };
                return Err(self.refuse(share, fetched, error));
            }
        }
        if kept != share.group {
            return Ok(Vec::from_iter((!kept.is_empty()).then_some(kept)));
        }
        if let Err(error) = self.learn(share, &fetched, &mut values) {
            let is_guess = |(name, source): (&String, &usize)| {
                share.group.contains(source) && template.link() != Some(name)
            };
            let may_be_cut = pages().all(|(request, answer)| request.status() == answer.status)
                && pages().rev().skip(1).any(|(request, _)| request.has_body());
            let may_part = share.group.len() > 1;
            let is_unframed = error.reason == Some("pipelining");
            let has_foreseen_cursor =
                pages().any(|(request, _)| request.cursor().is_some() && request.page() > 0);
            if may_part
                && (has_foreseen_cursor
                    || may_be_cut
                    || is_unframed
                    || self.foreseen.sources.iter().any(is_guess))
            {
                return Ok(self.apart(share));
            }
            let culprit = pages().find(|(request, answer)| request.status() != answer.status);
            let (request, answer) = culprit.or(pages().next()).expect("a session has a request");
            let error = explain(request, *answer, error);
            return Err(self.refuse(share, fetched, error));
        }
        for _ in share.group.iter().filter(|&&index| template.request(index).repeatable()) {
            self.silence.answered(Duration::ZERO);
        }
        self.values[share.fetch] = values;
        self.fetched.push((share.clone(), fetched));
        Ok(Vec::new())
    }

    /// Keeps a session whose pages gave this `error`. The borrower may yet choose otherwise, or be unable to fetch them again.
    fn refuse(&mut self, share: &Share, fetched: Box<Fetched>, error: Error) -> Error {
        self.fetched.push((share.clone(), fetched));
        // Only if other choices could make a proof is it worth spending the other requests on a whole capture.
        if !matches!(error.kind(), "credential" | "usage") {
            self.minute.lose_page();
        }
        error
    }

    /// Checks a session's pages, keeps them, and adds what they give to `values`.
    fn learn(
        &mut self,
        share: &Share,
        fetched: &Fetched,
        values: &mut Values,
    ) -> Result<(), blindnotary_proof::Error> {
        let recording = &fetched.capture.recording;
        let kept = &mut self.pages[share.fetch];
        let mut pages = kept.clone();
        let proved = self.fetched.iter().map(|(_, it)| &it.capture.recording).chain([recording]);
        pages.add_earlier(&self.foreseen.set_cookies.outside(&Vec::from_iter(proved)));
        pages.add_session(&share.group, recording)?;
        pages.learn(&share.group, values)?;
        for &index in &share.group[1..] {
            let request = self.template.request(index);
            let sent = request
                .cursor()
                .filter(|_| request.page() > 0)
                .and_then(|it| values.for_page(it, request.page()));
            let given = paging::cursor_for(self.template, &pages, index);
            Kind::Response.unless(sent == given.as_deref().map(String::as_str), "a cursor has changed")?;
        }
        *kept = pages;
        Ok(())
    }
}
