//! What one borrower asks the bank for, and what their proof must then show.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindnotary_client::{Request, Secrets};
use blindnotary_proof::{Policy, verify};
use harbor::Login;
use rand::distr::{Alphanumeric, SampleString};

use crate::args::{Args, Format, Reveal};
use crate::mix::{Method, Work};
use crate::stage::Stage;
use crate::template::TemplateJob;

pub struct Job {
    pub url: String,
    /// A POST's body.
    pub form: Option<&'static str>,
    /// The value of the `Cookie` header.
    pub cookies: String,
    /// The selectors to disclose; none for the whole body.
    pub reveal: Vec<&'static str>,
    /// What is proved in place of the page, if anything.
    pub template: Option<TemplateJob>,
    login: Login,
}

impl Job {
    /// A new customer, with enough cookies to make the request exactly as long as asked.
    pub fn new(args: &Args, work: Work, port: u16, delay: Duration) -> Result<Self> {
        let path = if args.format == Format::Json { "/api/accounts" } else { "/account" };
        // One random page in 60,000 holds a plain size, and its borrower would be asked whether that may be shown.
        let query = format!("size={:010}&delay_ms={}{}", args.page, delay.as_millis(), work.end.query());
        let login = Login::fresh();
        let mut job = Self {
            url: format!("https://{}:{port}{path}?{query}", harbor::HOST),
            form: (work.method == Method::Post).then_some("view=all"),
            cookies: format!("{}; prefs=", login.cookie),
            reveal: if args.reveal == Reveal::Fields { selectors(args.format).into() } else { vec!["body"] },
            template: (args.template)
                .map(|count| TemplateJob::new(args, count.into(), work, &login, port, delay))
                .transpose()?,
            login,
        };
        let least = job.request()?.to_bytes()?.len();
        let padding =
            work.request.checked_sub(least).with_context(|| format!("--request must be at least {least}"))?;
        Alphanumeric.append_string(&mut rand::rng(), &mut job.cookies, padding);
        Ok(job)
    }

    pub fn request(&self) -> Result<Request> {
        // The query only tells the test bank how to answer.
        let request = Request::new(&self.url)?.header("Cookie", &self.cookies)?.secrets(Secrets::Random);
        Ok(match self.form {
            Some(form) => request
                .method("POST")?
                .header("Content-Type", "application/x-www-form-urlencoded")?
                .body(form),
            None => request,
        })
    }

    /// Does what a lender would, and compares the outcome with what the bank knows of this customer.
    pub fn check(&self, stage: &Stage, proof: &[u8]) -> Result<()> {
        if let Some(job) = &self.template {
            return job.check(stage, &self.login, proof);
        }
        let policy =
            Policy { roots: stage.roots.clone(), ..Policy::inspect(stage.trust.clone(), harbor::HOST)? };
        let verified = verify(proof, &policy, 0)?;
        for (selector, expected) in
            selectors(stage.args.format).into_iter().zip([&self.login.name, &self.login.balance])
        {
            let shown = verified.get(&selector.parse()?)?;
            ensure!(shown == *expected, "{selector} is {shown:?}, not {expected:?}");
        }
        let holds = |secret: &str| memchr::memmem::find(proof, secret.as_bytes()).is_some();
        ensure!(!holds(&self.login.cookie), "the proof holds the login cookie");
        ensure!(self.reveal == ["body"] || !holds(&self.login.number), "the proof holds the account number");
        Ok(())
    }
}

/// The name and the balance.
fn selectors(format: Format) -> [&'static str; 2] {
    match format {
        Format::Json => ["/name", "/accounts/0/balance"],
        Format::Html => ["#name", "#balance"],
    }
}
