//! What a template's login and responses have given so far, and the requests that can be made of that.

use std::{sync::Arc, time::Duration};

use blindnotary_proof::{Binding, Pages, Template, Values, WINDOW_MS};

use super::{Share, TemplateOptions, lookup::Foreseen, paging, requests::explain, secrets};
use crate::{
    context::Context,
    error::Error,
    fetch::{Drafting, Order, retry::Attempts, secrets::Secrets},
    platform::Platform,
    server::silence::SharedSilence,
    session::Fetched,
};

/// A template's proof, from the login on.
pub struct Run<'a> {
    template: &'a Template,
    options: &'a TemplateOptions,
    /// What the borrower gave.
    login: Values,
    /// What the login and attested responses gave. Each fetch has its own, since a value may be good for one use.
    values: Vec<Values>,
    /// For a template of version 3, the attested pages of each fetch.
    pages: Vec<Pages<'a>>,
    foreseen: Foreseen,
    silence: Arc<SharedSilence>,
    pub fetched: Vec<(Share, Box<Fetched>)>,
    /// Those of all sessions that have ended.
    pub attempts: Attempts,
}

impl<'a> Run<'a> {
    pub fn new(
        (template, options): (&'a Template, &'a TemplateOptions),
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
        let pages = (0..template.fetches()).filter_map(|_| Pages::new(template)).collect();
        Self { template, options, login, values, pages, foreseen, silence, fetched: Vec::new(), attempts }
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
        self.pages.get(*fetch).inspect(|pages| pages.set_cursor(group[0], &mut values));
        group.iter().all(|&index| self.template.is_ready(index, &values)).then_some(values)
    }

    /// The length of a session's record, or a guess at it if a value is missing.
    pub fn record_len(&self, share: &Share) -> usize {
        let record =
            self.values_for(share).and_then(|it| self.template.fill_group(&share.group, &it, false).ok());
        record.map_or_else(|| self.template.group_len(&share.group, false), |record| record.len())
    }

    /// The sessions that a template of version 3 needs besides those that have ended.
    pub async fn further_shares<P: Platform>(&mut self, context: &Context<P>) -> Result<Vec<Share>, Error> {
        let mut shares = Vec::new();
        for (fetch, pages) in self.pages.iter().enumerate() {
            // A list may have shrunk since the look ahead.
            self.fetched.retain(|(share, _)| share.fetch != fetch || pages.reaches(share.group[0]));
            let mut groups =
                paging::next_groups(context, self.template, (pages, &self.values[fetch])).await?;
            if groups.is_empty() {
                let alike =
                    self.fetched.extract_if(.., |(it, _)| it.fetch == fetch && !pages.may_share(&it.group));
                groups.extend(alike.flat_map(|(share, _)| share.group).map(|index| vec![index]));
            }
            shares.extend(groups.into_iter().map(|group| Share { group, fetch, shunned: None }));
        }
        Ok(shares)
    }

    /// A session's requests. There are none yet if a value is missing.
    pub fn order(&self, share: &Share) -> Result<Option<Order<'a>>, Error> {
        let (Some(values), group) = (&self.values_for(share), &share.group) else { return Ok(None) };
        let Self { template, options, .. } = *self;
        let first = template.request(group[0]);
        let is_only_session =
            first.page() == 0 && group.len() == template.requests().len() && template.fetches() == 1;
        let shares_silence = !first.repeatable() && !is_only_session && first.ends_after_silence().is_none();
        let drafting = || Drafting::Template(template.clone().into(), group.to_vec(), options.clone());
        let secrets_of = |&index: &usize| {
            secrets::of_request((template, template.request(index)), (values, &self.login), options.secrets)
        };
        Ok(Some(Order {
            name: first.host().parse()?,
            port: first.port(),
            intermediates: first.certificate().intermediates().to_vec(),
            only_tls13: first.requires_tls13(),
            methods: group.iter().map(|&index| template.request(index).method().to_owned()).collect(),
            record: template.fill_group(group, values, false)?,
            marked: template.fill_group(group, values, true).ok(),
            repeatable: first.repeatable(),
            shared_silence: shares_silence.then(|| self.silence.clone()),
            declared_silence: first.ends_after_silence(),
            template: Some(template),
            secrets: group.iter().map(secrets_of).fold(Secrets::Random, Ord::min),
            binding: Box::new(|| Binding::for_template(&options.bind, template)),
            drafting: is_only_session.then(drafting),
            follow_redirects: false,
        }))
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

    /// Takes in a session's answers. Returns false if sharing may be what spoiled them, so that each request needs a
    /// session of its own: a value may have changed since its lookup, or a proxy may have cut a page short.
    pub fn note(&mut self, share: &Share, fetched: Box<Fetched>) -> Result<bool, Error> {
        let Self { template, .. } = *self;
        let mut values = self.values_for(share).unwrap_or_else(|| self.values[share.fetch].clone());
        let pages = || share.group.iter().map(|&index| template.request(index)).zip(&fetched.answers);
        if pages().any(|(request, answer)| paging::is_past_end(request, answer.status)) {
            let [index] = share.group[..] else { return Ok(false) };
            self.pages[share.fetch].end(index);
            return Ok(true);
        }
        if let Err(error) = self.learn(share, &fetched, &mut values) {
            let is_guess = |(name, source): (&String, &usize)| {
                share.group.contains(source) && template.link() != Some(name)
            };
            let may_be_cut = pages().all(|(request, answer)| request.status() == answer.status)
                && pages().rev().skip(1).any(|(request, _)| request.has_body());
            let may_part = share.group.len() > 1;
            let is_unframed = error.reason == Some("pipelining");
            if may_part && (may_be_cut || is_unframed || self.foreseen.sources.iter().any(is_guess)) {
                return Ok(false);
            }
            let culprit = pages().find(|(request, answer)| {
                request.status() != answer.status
                    || request.fields().iter().any(|field| Some(&*field.name) == error.field.as_deref())
            });
            let (request, answer) = culprit.or(pages().next()).expect("a session has a request");
            return Err(explain(request, *answer, error));
        }
        for _ in share.group.iter().filter(|&&index| template.request(index).repeatable()) {
            self.silence.answered(Duration::ZERO);
        }
        self.values[share.fetch] = values;
        self.fetched.push((share.clone(), fetched));
        Ok(true)
    }

    /// Checks a session's pages, keeps them, and adds what they give to `values`.
    fn learn(
        &mut self,
        share: &Share,
        fetched: &Fetched,
        values: &mut Values,
    ) -> Result<(), blindnotary_proof::Error> {
        let recording = &fetched.capture.recording;
        let Some(kept) = self.pages.get_mut(share.fetch) else {
            return recording.learn(self.template, &share.group, values);
        };
        let mut pages = kept.clone();
        pages.add_session(&share.group, recording)?;
        pages.learn(&share.group, values)?;
        *kept = pages;
        Ok(())
    }
}
