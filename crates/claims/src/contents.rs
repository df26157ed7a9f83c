//! All that a proof shows, of one session or of several.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    fmt,
    ops::Deref,
};

use blindnotary_template::Template;
use blindnotary_tls::Roots;

use crate::{
    Account, CertificateReport, ConsentItem, Report, Selector, TableReport, View,
    error::{Kind, Result},
    evidence::Transcript,
    findings::Findings,
    selector::Part,
    shaped::{
        Established,
        documents::{label, summary},
    },
    view::{escape, marked, quoted},
};

/// All that a proof shows. It dereferences to the [`View`] of its first page, and `Display` lays all
/// of it out for a terminal.
pub struct Contents {
    /// Never empty.
    #[doc(hidden)]
    pub views: Vec<View>,
    #[doc(hidden)]
    pub findings: Option<Findings>,
    /// Only a proof of a shape has this.
    #[doc(hidden)]
    pub established: Option<Established>,
    pub(crate) needs_consent: Vec<ConsentItem>,
    pub(crate) accounts: Vec<Account>,
    /// Makes the first page's report. Only code that can meet selectors sets one that answers them, so that a prover of
    /// shapes links none of their readers.
    pub(crate) reporter: fn(&View, &[Selector]) -> Result<Report>,
}

impl Contents {
    #[doc(hidden)]
    pub fn new(views: Vec<View>, findings: Option<Findings>) -> Self {
        Self {
            views,
            findings,
            established: None,
            needs_consent: Vec::new(),
            accounts: Vec::new(),
            reporter: View::report_of,
        }
    }

    /// Those of a proof of a shape.
    pub(crate) fn shaped(views: Vec<View>, findings: Findings, established: Established) -> Self {
        Self {
            views,
            findings: Some(findings),
            established: Some(established),
            needs_consent: Vec::new(),
            accounts: Vec::new(),
            reporter: |view, _| Ok(view.bare_report()),
        }
    }

    /// Each fetch of each request. Several may share a session.
    pub fn views(&self) -> &[View] {
        &self.views
    }

    /// The template that the proof was made from. Only a lender's policy tells whether it is the right one.
    pub fn template(&self) -> Option<&Template> {
        self.findings.as_ref().map(|findings| &findings.template)
    }

    /// All that a template's proof establishes, laid out for a terminal without its requests and responses.
    pub fn template_findings(&self) -> Option<impl fmt::Display> {
        Some(TemplateFindings(self, self.findings.as_ref()?))
    }

    /// What the proof establishes, of which server and when, laid out for a terminal.
    pub fn brief(&self) -> String {
        let Some(findings) = self.template_findings() else { return self.summary(&[]).to_string() };
        let servers = Vec::from_iter(BTreeSet::from_iter(self.views.iter().map(View::server)));
        let oldest = self.views.iter().map(View::time).min().unwrap_or_default();
        let bind = marked(self.bind().unwrap_or_default());
        format!(
            "{findings:#}\nServer    {}\nTime      {oldest}\nBound to  {bind}",
            escape(&servers.join(", "))
        )
    }

    /// The text of each match of a template's shown field: none if it is absent, and several only for `all`.
    pub fn field(&self, name: &str) -> Result<&[String]> {
        let is_binary = self.findings.as_ref().is_some_and(|findings| findings.is_binary(name));
        Kind::Selector.unless(!is_binary, format_args!("{name} isn't text, so ask for the body's bytes"))?;
        let texts = self.findings.as_ref().and_then(|findings| findings.texts(name));
        let texts = texts.or_else(|| self.established.as_ref()?.texts(name));
        texts.ok_or_else(|| Kind::Selector.error(format!("the proof has no shown field called {name}")))
    }

    /// For the borrower who made the proof, the rows that it could take, if there are several. No report has them.
    pub fn accounts(&self) -> &[Account] {
        &self.accounts
    }

    /// The transactions that a template's proof shows.
    pub fn tables(&self) -> &[TableReport] {
        self.established.as_ref().map_or(&[], |it| &it.tables)
    }

    /// The page whose body the proof is about: that of the template's one document or `body` field, or else of the
    /// only request.
    pub fn page_of_body(&self) -> Result<&View> {
        let requests = self.template().map_or(&[][..], Template::requests);
        let has_body = |view: &&View| {
            (requests.len() <= 1 && view.fetch.request == 0)
                || self.documents().any(|(_, page, _)| page.fetch.request == view.fetch.request)
                || requests[view.origin].fields().iter().any(|it| it.selector.part == Part::Body)
        };
        let mut pages = self.views.iter().filter(has_body);
        let page = pages.next().filter(|first| pages.all(|it| it.fetch.request == first.fetch.request));
        page.ok_or_else(|| {
            Kind::Usage
                .error("the template must have a document or a `body` field in exactly one of its requests")
        })
    }

    /// The body of [`Contents::page_of_body`], without framing or compression, if all of it is disclosed.
    pub fn body(&self) -> Option<&[u8]> {
        self.page_of_body().ok()?.body()
    }

    /// The servers' own certificates, each once. A preview has none.
    pub fn certificates(&self) -> BTreeSet<CertificateReport> {
        self.views.iter().filter_map(View::certificate).collect()
    }

    /// Checks that each session's handshake was with the host that its request names.
    #[doc(hidden)]
    pub fn check_handshakes(&mut self, transcripts: &[&Transcript], roots: &Roots) -> Result<()> {
        let requests = self.template().map_or(&[][..], Template::requests);
        let roots =
            &roots.with_intermediates(requests.iter().flat_map(|it| it.certificate().intermediates()));
        let mut peers = HashMap::new();
        for view in &mut self.views {
            let peer = match peers.entry((view.fetch.session, view.server())) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(transcripts[view.fetch.session].check_handshake(&view.server(), roots)?)
                }
            };
            view.peer = Some(peer.clone());
        }
        Ok(())
    }

    /// Like [`Verified::report`](crate::Verified::report), for a preview: it is neither valid nor genuine.
    pub fn report(&self) -> Result<Report> {
        self.report_of(&[])
    }

    pub(crate) fn report_of(&self, get: &[Selector]) -> Result<Report> {
        let mut report = (self.reporter)(&self.views[0], get)?;
        report.needs_consent = self.needs_consent.clone();
        if let Some(findings) = &self.findings {
            report.also_shown = self.views.iter().flat_map(View::also_shown).collect();
            findings.fill(&mut report);
            self.established.iter().for_each(|it| it.fill(&findings.template, &mut report));
            report.sessions = self.views.iter().map(View::session_report).collect();
            self.fill_documents(&mut report);
        }
        Ok(report)
    }
}

impl Deref for Contents {
    type Target = View;

    fn deref(&self) -> &View {
        &self.views[0]
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(findings) = self.template_findings() else { return self.views[0].fmt(f) };
        self.views.iter().try_for_each(|view| writeln!(f, "{view}\n"))?;
        findings.fmt(f)
    }
}

struct TemplateFindings<'a>(&'a Contents, &'a Findings);

impl fmt::Display for TemplateFindings<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(contents, findings) = self;
        findings.fmt(f)?;
        for (document, view, bytes) in contents.documents().filter(|it| it.0.table.is_none()) {
            let label = label(&findings.template, document, view.fetch.request);
            write!(f, "\nDocument  {}: {}", quoted(&label), summary(document, bytes))?;
        }
        contents.established.iter().try_for_each(|it| it.write(&findings.template, f))
    }
}
