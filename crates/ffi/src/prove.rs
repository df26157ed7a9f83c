//! The borrower's side.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_client::{
    Budgets, Choices, Client, Config, CountFiles, DiscloseOptions, Error, Kept, Login, Options, Platform,
    Proved, Request, Roots, Template, TemplateOptions, Tokio, Unfinished, Values,
};

use blindnotary_proof::Contents;

use crate::budget::{Budget, declared};
use crate::failure::Failure;
use crate::flow::HostError;
use crate::forks::Calls;
use crate::pending::{HoleValues, PendingProof};
use crate::stack::{self, on_own_stack};
use crate::verify::Verdict;

/// How a [`Prover`] reaches its fleets and the bank.
#[derive(uniffi::Record)]
#[uniffi::export(Display)]
pub struct ProverSettings {
    /// The text of each fleet's `client.toml`.
    pub configs: Vec<String>,
    /// The only authorities that may vouch for a server, in PEM. By default Mozilla's.
    #[uniffi(default = None)]
    pub cacert: Option<String>,
    /// Servers to dial elsewhere than their names say.
    #[uniffi(default = [])]
    pub resolve: Vec<Resolve>,
    /// How long to wait while notaries refuse. By default 60.
    #[uniffi(default = None)]
    pub retry_seconds: Option<u32>,
}

/// Leaves out the configurations, which hold tickets.
impl fmt::Display for ProverSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ProverSettings(fleets={})", self.configs.len())
    }
}

/// As curl's `--resolve`.
#[derive(uniffi::Record)]
pub struct Resolve {
    /// The server's name, or `*` for any.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// The IP address to dial.
    pub address: String,
}

/// One page to fetch.
#[derive(uniffi::Record)]
#[uniffi::export(Display)]
pub struct PageRequest {
    /// An `https` URL.
    pub url: String,
    /// Such as `Cookie` or `Authorization`.
    pub headers: HashMap<String, String>,
    /// By default GET, or POST with a body.
    #[uniffi(default = None)]
    pub method: Option<String>,
    /// The request's body.
    #[uniffi(default = None)]
    pub body: Option<Vec<u8>>,
    /// Whether to follow redirects on the same host.
    #[uniffi(default = false)]
    pub follow_redirects: bool,
    /// Whether sending it twice is harmless, as it always is for GET and HEAD.
    #[uniffi(default = false)]
    pub repeatable: bool,
}

/// Names only the server, since any other part may hold the login.
impl fmt::Display for PageRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PageRequest({})", Request::new(&self.url).map(|it| it.host()).unwrap_or_default())
    }
}

/// What the lender may see of a page: the flags of `blindnotary prove`. It needs `reveal` or `at_least`.
#[derive(uniffi::Record)]
pub struct Disclosure {
    /// Selectors, or `body`.
    #[uniffi(default = [])]
    pub reveal: Vec<String>,
    /// Each is `SELECTOR=AMOUNT`.
    #[uniffi(default = [])]
    pub at_least: Vec<String>,
    /// How the page spells 1234.56, for `at_least`.
    #[uniffi(default = None)]
    pub amount: Option<String>,
    /// The names in the query whose values are shown.
    #[uniffi(default = [])]
    pub reveal_query: Vec<String>,
    /// Whether the request's body is shown.
    #[uniffi(default = false)]
    pub reveal_request_body: bool,
    /// The names of the request's values that are no secrets, and so may be shown.
    #[uniffi(default = [])]
    pub show_credentials: Vec<String>,
    /// The borrower's consent: the very text of each item, or the digest that a refusal has given.
    #[uniffi(default = [])]
    pub agree: Vec<String>,
    /// Your promise to show the borrower the proof's `needs_consent`, and to pass it on only if they agree.
    #[uniffi(default = false)]
    pub will_review: bool,
}

impl Disclosure {
    fn of_page(self) -> Result<blindnotary_client::Disclosure, Error> {
        let options = DiscloseOptions {
            reveal: self.reveal,
            at_least: self.at_least,
            amount: self.amount,
            reveal_query: self.reveal_query,
            reveal_request_body: self.reveal_request_body,
            show_credentials: self.show_credentials,
            agree: self.agree,
            will_review: self.will_review,
            ..DiscloseOptions::default()
        };
        options.disclosure().map_err(Error::usage)
    }
}

/// A proof that was made from a capture.
#[derive(uniffi::Record)]
pub struct Disclosed {
    /// The file for the lender.
    pub file: Vec<u8>,
    /// What it shows only with the borrower's consent.
    pub needs_consent: Vec<ConsentItem>,
}

/// Makes a proof from a [failure's capture](Failure::capture), and sends nothing. A template says by itself what the
/// lender sees, so its capture takes only `show_credentials`, `agree` and `will_review`.
#[uniffi::export]
pub fn disclose(capture: Vec<u8>, disclosure: Disclosure) -> Result<Disclosed, Failure> {
    on_own_stack(|| {
        if Unfinished::from_bytes(&capture).map_err(Error::from)?.is_some() {
            return Err(Error::usage(
                "this capture lacks an attestation, which `finish_capture` gets from the log",
            )
            .into());
        }
        let made = match Kept::from_bytes(&capture).map_err(Error::from)? {
            Kept::Page(capture) => capture.disclose(&disclosure.of_page()?),
            Kept::Template(_) if !(disclosure.reveal.is_empty() && disclosure.at_least.is_empty()) => {
                return Err(Error::usage("a template's capture takes no `reveal` or `at_least`").into());
            }
            Kept::Template(capture) => {
                let Disclosure { show_credentials, agree, will_review, .. } = disclosure;
                capture.disclose(&Choices { show_credentials, agree, will_review, ..Choices::default() })
            }
        };
        let (file, contents) = made.map_err(Error::from)?;
        Ok(Disclosed { file, needs_consent: consent_items(&contents) })
    })
}

/// Something that a proof shows only if the borrower agrees. Its texts aren't escaped.
#[derive(uniffi::Record)]
pub struct ConsentItem {
    /// `sent`, `code`, `text`, `hole`, `test`, `extra` or `layout`.
    pub kind: String,
    /// What it is, in words for the borrower.
    pub about: String,
    /// What the lender learns.
    pub text: String,
}

/// A proof, and what it shows.
#[derive(uniffi::Record)]
pub struct Proof {
    /// The file for the lender.
    pub file: Vec<u8>,
    /// What the lender will see.
    pub shown: Verdict,
    /// `log_in_again` if this login has lost a session and you gave no [`Budget`], or that is spent.
    /// The proof is good, but make the next one with a new login.
    pub advice: Option<String>,
    /// What it shows only with the borrower's consent.
    pub needs_consent: Vec<ConsentItem>,
}

/// Keeps what can't be fetched again, for a program that may be killed or interrupted during a call.
#[uniffi::export(with_foreign)]
pub trait CaptureStore: Send + Sync {
    /// Is given the capture whenever it changes, once a request that can't be repeated has its answer, and nothing if
    /// that answer turns out to refuse the login. The attestation is asked for only after this has returned. The capture
    /// holds the login, so delete it once the call has given its proof.
    fn keep(&self, capture: Option<Vec<u8>>) -> Result<(), HostError>;
}

/// A borrower's way to a fleet.
#[derive(uniffi::Object)]
pub struct Prover {
    client: Client<Tokio>,
    calls: Calls,
}

#[uniffi::export]
impl Prover {
    /// Checks the settings, without using the network.
    #[uniffi::constructor]
    pub fn new(settings: ProverSettings) -> Result<Self, Failure> {
        let mut client =
            client(platform(settings.resolve)?, &settings.configs)?.roots(roots(settings.cacert.as_deref())?);
        if let Some(seconds) = settings.retry_seconds {
            client = client.retry_for(Duration::from_secs(seconds.into()));
        }
        let budgets = CountFiles::in_user_state().into_iter().fold(Budgets::default(), Budgets::storing);
        Ok(Self { client: client.budgets(budgets), calls: Calls::default() })
    }

    /// Like the plain constructor, with a `store` for the capture. Such a prover should make one proof at a time.
    #[uniffi::constructor]
    pub fn with_capture_store(
        settings: ProverSettings,
        store: Arc<dyn CaptureStore>,
    ) -> Result<Self, Failure> {
        let Self { client, calls } = Self::new(settings)?;
        // If the store fails, the call's result or failure still has all.
        let keeper =
            move |sessions: Option<&Unfinished>| _ = store.keep(sessions.map(|it| it.to_bytes().to_vec()));
        Ok(Self { client: client.on_unfinished(keeper), calls })
    }

    /// Proves what a template asks. `values` fills its holes, and `picks` chooses among the matches of
    /// its `any` fields, from 0. `allow` permits what is otherwise refused: a host that may get the values, and a
    /// request by its name, as in `POST bank.example/me`, or `reads` for each GET without arguments of its own. So it needs at least
    /// `["bank.example", "GET bank.example/me"]`. `show_credentials`, `agree` and `will_review` are as in a `Disclosure`.
    /// `budget` is the login's count of lost sessions. `secrets` declares them `random`, so that three sessions
    /// may fail, or `guessable`, so that one may.
    #[uniffi::method(default(picks = None, allow = [], show_credentials = [], budget = None, secrets = None, agree = [], will_review = false))]
    #[expect(clippy::too_many_arguments, reason = "other languages name them")]
    pub fn prove_template(
        &self,
        template: String,
        values: HashMap<String, String>,
        bind: String,
        picks: Option<HashMap<String, u32>>,
        allow: Vec<String>,
        show_credentials: Vec<String>,
        budget: Option<Arc<Budget>>,
        secrets: Option<String>,
        agree: Vec<String>,
        will_review: bool,
    ) -> Result<Proof, Failure> {
        let choices = Choices { picks: indexes(picks), allow, show_credentials, agree, will_review };
        let (template, options) = self.template_and_options(&template, bind, choices, secrets)?;
        on_own_stack(|| self.run_template(&template, &options, budget, async { Ok(values) }))
    }

    /// Starts on a template's proof before the borrower logs in, which takes most of the wait out of the way.
    /// It returns at once. The arguments are those of `prove_template`.
    #[uniffi::method(default(picks = None, allow = [], show_credentials = [], budget = None, secrets = None, agree = [], will_review = false))]
    #[expect(clippy::too_many_arguments, reason = "other languages name them")]
    pub fn start_template(
        self: Arc<Self>,
        template: String,
        bind: String,
        picks: Option<HashMap<String, u32>>,
        allow: Vec<String>,
        show_credentials: Vec<String>,
        budget: Option<Arc<Budget>>,
        secrets: Option<String>,
        agree: Vec<String>,
        will_review: bool,
    ) -> Result<PendingProof, Failure> {
        let choices = Choices { picks: indexes(picks), allow, show_credentials, agree, will_review };
        let (template, options) = self.template_and_options(&template, bind, choices, secrets)?;
        Ok(PendingProof::start(options.signal.clone(), move |values| {
            let values = async { values.await.map_err(|_| Error::usage("the proof was cancelled")) };
            self.run_template(&template, &options, budget, values)
        }))
    }

    /// Proves one page. `budget` and `secrets` are as for `prove_template`.
    #[uniffi::method(default(bind = None, budget = None, secrets = None))]
    pub fn prove(
        &self,
        page: PageRequest,
        disclosure: Disclosure,
        bind: Option<String>,
        budget: Option<Arc<Budget>>,
        secrets: Option<String>,
    ) -> Result<Proof, Failure> {
        let mut request = Request::new(&page.url)?;
        for (name, value) in &page.headers {
            request = request.header(name, value)?;
        }
        if let Some(body) = page.body {
            request = request.body(body);
        }
        if let Some(method) = &page.method {
            request = request.method(method)?;
        }
        if page.repeatable {
            request = request.repeatable();
        }
        let request = budget.map(|it| it.0.clone()).into_iter().fold(request, Request::budget);
        let request = declared(secrets)?.into_iter().fold(request, Request::secrets);
        let disclosure = disclosure.of_page()?;
        let options = Options { bind, disclosure, follow_redirects: page.follow_redirects };
        on_own_stack(|| self.run(self.client.prove(&request, &options), Kept::Page))
    }

    /// Gets from the log any attestation that a failure's capture lacks, and returns the capture for `disclose`. It sends
    /// nothing to the bank, and a capture that lacks nothing is returned as it is.
    pub fn finish_capture(&self, capture: Vec<u8>) -> Result<Vec<u8>, Failure> {
        let Some(unfinished) = Unfinished::from_bytes(&capture).map_err(Error::from)? else {
            return Ok(capture);
        };
        on_own_stack(|| Ok(self.block_on(self.client.finish(unfinished))?.to_bytes().to_vec()))
    }
}

impl Prover {
    fn run_template(
        &self,
        template: &Template,
        options: &TemplateOptions,
        budget: Option<Arc<Budget>>,
        values: impl Future<Output = Result<HoleValues, Error>>,
    ) -> Result<Proof, Failure> {
        let login = async {
            let mut holes = Values::default();
            values.await?.iter().for_each(|(name, value)| holes.set(name, value));
            Ok(Login { values: holes, budget: budget.map(|it| it.0.clone()) })
        };
        self.run(self.client.prove_template(template, login, options), Kept::Template)
    }

    fn run<C>(
        &self,
        proving: impl Future<Output = Result<Proved<C>, Error>>,
        kept: fn(Box<C>) -> Kept,
    ) -> Result<Proof, Failure> {
        proof(self.block_on(proving)?.map_capture(|capture| kept(capture.into())))
    }

    /// Each call has a runtime of its own, since a fork would copy none of an older one's threads.
    fn block_on<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Failure> {
        let _call = self.calls.enter()?;
        let runtime = stack::runtime().map_err(Error::usage)?;
        let outcome = runtime.block_on(work);
        // A name lookup that hangs must not hold up the call.
        runtime.shutdown_background();
        Ok(outcome?)
    }

    fn template_and_options(
        &self,
        template: &str,
        bind: String,
        choices: Choices,
        secrets: Option<String>,
    ) -> Result<(Template, TemplateOptions), Failure> {
        let template = Template::parse(template).map_err(Error::usage)?;
        // One loan may need logins at several banks.
        let signal = self.client.signal_for(&format!("{} {bind}", template.requests()[0].host()));
        Ok((template, TemplateOptions { signal, bind, choices, secrets: declared(secrets)?, preview: None }))
    }
}

pub(crate) fn platform(resolve: Vec<Resolve>) -> Result<Tokio, Error> {
    resolve.into_iter().try_fold(Tokio::default(), |platform, Resolve { host, port, address }| {
        let address = address.parse().map_err(|_| Error::usage(format!("{address:?} is no IP address")))?;
        Ok(platform.resolve(&host, port, vec![address]))
    })
}

pub(crate) fn roots(pem: Option<&str>) -> Result<Roots, Error> {
    pem.map_or_else(|| Ok(Roots::default()), |pem| Roots::from_pem(pem.as_bytes()).map_err(Error::usage))
}

/// A client of each fleet whose `client.toml` is among `configs`.
pub(crate) fn client<P: Platform>(platform: P, configs: &[String]) -> Result<Client<P>, Error> {
    let (first, others) = configs.split_first().ok_or_else(|| Error::usage("give a client.toml"))?;
    let client = Client::on(platform, &Config::from_toml(first)?)?;
    others.iter().try_fold(client, |client, other| client.add_fleet(&Config::from_toml(other)?))
}

fn indexes(picks: Option<HashMap<String, u32>>) -> BTreeMap<String, usize> {
    picks.into_iter().flatten().map(|(field, index)| (field, index as usize)).collect()
}

fn proof(Proved { proof, verified, capture, stats }: Proved<Kept>) -> Result<Proof, Failure> {
    let advice = stats.advice().map(|advice| advice.name().to_owned());
    let shown =
        Verdict::of(&verified).map_err(|error| stats.effects.advise(error.into()).keeping(capture))?;
    Ok(Proof { shown, needs_consent: consent_items(&verified), file: proof, advice })
}

fn consent_items(contents: &Contents) -> Vec<ConsentItem> {
    let items = contents.needs_consent().iter().map(|item| ConsentItem {
        kind: serde_json::json!(item.kind).as_str().unwrap_or_default().into(),
        about: item.about.clone(),
        text: item.text.clone(),
    });
    items.collect()
}
