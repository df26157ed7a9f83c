//! A borrower's work when it is a template: a name from the bank's API, and then balances.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindnotary_proof::{Policy, Template, Values, verify};
use harbor::Login;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::args::Args;
use crate::mix::Work;
use crate::stage::Stage;

pub const BIND: &str = "bench";

pub struct TemplateJob {
    pub template: Template,
    /// The holes that the login fills.
    pub vars: Vec<(&'static str, String)>,
}

impl TemplateJob {
    /// `count` requests, each exactly as long as asked, and mostly cookies.
    pub fn new(
        args: &Args,
        count: usize,
        work: Work,
        login: &Login,
        port: u16,
        delay: Duration,
    ) -> Result<Self> {
        let free = if args.template_version < 4 { "{any}" } else { "{value}" };
        let request = |index: usize, padding: usize| {
            let path = if index == 0 { "me" } else { "customers/{{customer}}/accounts" };
            let query = format!(
                "n={index}{}&delay_ms={}{}",
                "x".repeat(padding),
                delay.as_millis(),
                work.end.query()
            );
            let shown = format!("{{shown{index}}}");
            let account = json!({"number": free, "type": "CHECKING", "currency": shown, "balance": free,
                "cents": free, "limit": free});
            let mut request = json!({
                "url": format!("https://api.{}:{port}/v2/{path}?{query}", harbor::HOST),
                "headers": {"Authorization": "Bearer {{token}}", "Cookie": "prefs={{prefs}}"},
                "refuses_others": index > 0,
                "content_type": "application/json",
                "json": {"id": "{customer}", "name": shown, "email": free, "visit": free},
            });
            if index > 0 {
                request["json"] = json!({"customer": "{customer}", "accounts": [account]});
                request["lists"] = json!({"/accounts": {"take": "one"}});
            }
            request
        };
        let parse = |requests: Value, prefs_len: usize| {
            let holes = json!({"customer": {"alphabet": "c0-9-", "length": 12},
                "token": {"usual_length": login.token.len()}, "prefs": {"usual_length": prefs_len}});
            let shown =
                (0..count).map(|index| (format!("shown{index}"), json!({"type": "name", "show": true})));
            let mut fields = Value::from_iter(shown);
            fields["customer"] = json!({"type": "id", "pattern": "c-[0-9]{10}", "unique": true});
            Template::parse(
                &json!({"version": args.template_version, "link": "customer", "holes": holes, "requests": requests, "fields": fields}).to_string(),
            )
        };
        let vars =
            vec![("token", login.token.clone()), ("prefs", "x".into()), ("customer", login.customer.clone())];
        let mut job = Self { template: parse((0..count).map(|index| request(index, 0)).collect(), 1)?, vars };
        let lengths = (0..count).map(|index| Ok(job.template.fill(index, &job.values())?.len()));
        let lengths: Vec<_> = lengths.collect::<Result<_>>()?;
        let least = lengths.iter().copied().max().unwrap_or_default();
        let padding =
            work.request.checked_sub(least).with_context(|| format!("--request must be at least {least}"))?;
        job.template =
            parse((0..count).map(|index| request(index, least - lengths[index])).collect(), 1 + padding)?;
        Alphanumeric.append_string(&mut rand::rng(), &mut job.vars[1].1, padding);
        job.vars.retain(|(name, _)| !(args.dependent && *name == "customer"));
        Ok(job)
    }

    pub fn values(&self) -> Values {
        let mut values = Values::default();
        for (name, value) in &self.vars {
            values.set(name, value);
        }
        values
    }

    /// Does what a lender would, and compares the outcome with what the bank knows of this customer.
    pub fn check(&self, stage: &Stage, login: &Login, proof: &[u8]) -> Result<()> {
        let policy = Policy::template(stage.trust.clone(), self.template.clone(), BIND);
        let now_ms = crate::report::now_ms() as u64;
        let policy = Policy { roots: stage.roots.clone(), allow_open_template: true, ..policy };
        let verified = verify(proof, &policy, now_ms)?;
        ensure!(verified.field("shown0")? == std::slice::from_ref(&login.name), "the name is wrong");
        ensure!(memchr::memmem::find(proof, login.token.as_bytes()).is_none(), "the proof holds the token");
        Ok(())
    }
}
