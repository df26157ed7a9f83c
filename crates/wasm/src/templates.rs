//! Templates: describing one, finding its holes' values, and proving it.

use std::{cell::OnceCell, collections::BTreeMap, sync::Arc};

use blindnotary_client::{Budget, Error, Login, LoginSignal, Party, Preview, TemplateOptions, login_parts};
use blindnotary_flow::{SeenRequest, as_fetch};
use blindnotary_proof::{Kept, TemplateCapture};
use blindnotary_template::{Field, Mistakes, Place, Request, Template, Test, Values};
use js_sys::{Function, Promise};
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

use crate::{
    link::Link,
    outcome::{Failure, Outcome, facts_of, usage},
    platform::now_ms,
    settings::{self, Settings},
    shapes::{self, FailureFacts},
};

pub fn parse(text: &str) -> Result<Template, Failure> {
    Template::parse(text).map_err(invalid)
}

fn invalid(mistakes: Mistakes) -> Failure {
    let error = Error::new("template", Party::Local, format_args!("the template is invalid: {mistakes}"));
    let each = mistakes.0.iter().map(|it| shapes::Mistake { at: &it.at, message: &it.message });
    Outcome::failure(&error, FailureFacts { mistakes: Some(each.collect()), ..facts_of(&error) })
}

/// The template for one application. `values` is a JSON object of its inputs' values.
#[wasm_bindgen]
pub fn fill_template(text: &str, values: &str) -> Result<String, Failure> {
    let values: BTreeMap<String, String> = settings::parse(values)?;
    let filled = parse(text)?.with_values(&Vec::from_iter(values)).map_err(invalid)?;
    filled.check_usable_at(now_ms()).map_err(|error| Error::new("template", Party::Local, error))?;
    Ok(filled.to_json())
}

/// What a template asks, as JSON.
#[wasm_bindgen]
pub fn read_template(text: &str) -> Result<String, Failure> {
    let template = parse(text)?;
    let shown = template.holes().iter().filter(|hole| hole.shown).map(|hole| hole.name.as_str());
    let inputs = template.inputs().iter().map(|it| shapes::TemplateInput {
        name: &it.name,
        label: &it.label,
        value: it.value.as_deref(),
    });
    let fields = template.shape().into_iter().flat_map(|shape| shape.fields()).map(|it| shapes::ShapeField {
        label: template.label(&it.name).to_owned(),
        name: it.name,
        show: it.show,
        in_list: it.in_list,
        sentence: it.sentence,
    });
    let described = shapes::Template {
        hash: hex::encode(template.hash()),
        signer: template
            .signer()
            .filter(|&key| template.check_signature(&[key]).is_ok())
            .map(|it| it.to_string()),
        title: template.title(),
        login: template.login(),
        link: template.link(),
        sessions: template.requests().len() * template.fetches(),
        inputs: inputs.collect(),
        fields: fields.collect(),
        shown_holes: shown.collect(),
        login_places: login_parts(&template, &Values::default()).into_iter().map(|it| it.place).collect(),
        open_questions: template.obstacles(),
        unread: template.unread(),
        requests: template.requests().iter().map(describe_request).collect(),
    };
    Ok(json!(described).to_string())
}

fn describe_request(request: &Request) -> shapes::TemplateRequest<'_> {
    let holes = request.holes().map(|(name, place)| {
        let (place, key) = match place {
            Place::Path => (shapes::Place::Path, None),
            Place::Query(key) => (shapes::Place::Query, Some(key.as_str())),
            Place::Cookie(key) => (shapes::Place::Cookie, Some(key.as_str())),
            Place::Header(key) => (shapes::Place::Header, Some(key.as_str())),
            _ => (shapes::Place::Body, None),
        };
        shapes::Hole { name, place, key, may_log_in: request.may_log_in_with(name) }
    });
    shapes::TemplateRequest {
        method: request.method(),
        url: request.url(),
        host: request.host(),
        status: request.status(),
        repeatable: request.repeatable(),
        holes: holes.collect(),
        fields: request.fields().iter().map(describe_field).collect(),
    }
}

fn describe_field(field: &Field) -> shapes::TemplateField<'_> {
    let (bounds, equals, equals_hole) = match &field.test {
        Test::Show => (None, None, None),
        Test::Within(bounds) => (Some(bounds), None, None),
        Test::Equals(text) => (None, Some(text.as_str()), None),
        Test::EqualsHole(name) => (None, None, Some(name.as_str())),
    };
    shapes::TemplateField {
        name: &field.name,
        label: &field.label,
        any: field.any,
        all: field.all,
        sum: field.sum,
        shows_skipped: field.shows_skipped,
        at_least: bounds.map(|it| it.at_least().map(ToString::to_string)),
        at_most: bounds.map(|it| it.at_most().map(ToString::to_string)),
        equals,
        equals_hole,
    }
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields, default)]
struct Sources {
    vars: BTreeMap<String, String>,
    requests: Vec<SeenRequest>,
    sessions_lost: Option<u32>,
}

impl Sources {
    /// The values, and for each of the template's requests the positions of those that match it.
    fn take(&self, template: &Template) -> Result<(Values, Vec<Vec<usize>>), Error> {
        let (mut values, matches) = blindnotary_flow::take_values(template, &self.requests);
        for (name, value) in &self.vars {
            if !template.holes().iter().any(|hole| hole.name == *name) {
                return Err(Error::usage(format_args!("the template has no hole called {name}")));
            }
            values.set(name, value);
        }
        Ok((values, matches))
    }
}

/// What these sources give a template's holes, as JSON.
#[wasm_bindgen]
pub fn take_values(template: &str, sources: &str, allow: Vec<String>) -> Result<String, Failure> {
    let template = parse(template)?;
    let (values, matches) = settings::parse::<Sources>(sources)?.take(&template)?;
    let known =
        template.holes().iter().filter_map(|hole| Some((hole.name.as_str(), values.get(&hole.name)?)));
    let choices = blindnotary_client::Choices { allow, ..Default::default() };
    let hindrance = blindnotary_client::check_sending(&template, &values, &choices).err();
    let parts = login_parts(&template, &values);
    let taken = shapes::Taken {
        credentials: parts.iter().filter_map(|it| it.value).collect(),
        passwords: parts.iter().filter(|it| it.is_password).filter_map(|it| it.value).collect(),
        values: known.collect(),
        missing: template.missing(&values),
        hindrance: hindrance.map(|error| error.to_string()),
        matches,
        filled: (0..template.requests().len()).map(|index| as_fetch(&template, index, &values)).collect(),
    };
    Ok(json!(taken).to_string())
}

/// Whether a body has every field that a template's request requires of it.
#[wasm_bindgen]
pub fn has_fields(template: &str, index: usize, body: &[u8], content_type: &str) -> Result<bool, Failure> {
    let template = parse(template)?;
    template.check_current().map_err(usage)?;
    template.requests().get(index).ok_or_else(|| usage("the template has no such request"))?;
    Ok(blindnotary_flow::has_fields(&template, index, &[("Content-Type".into(), content_type.into())], body))
}

/// Says that a login is about to end, and counts the sessions that fail before it does.
#[wasm_bindgen]
pub struct Signal(LoginSignal);

#[wasm_bindgen]
impl Signal {
    /// Carries on from a stored count.
    #[wasm_bindgen(constructor)]
    pub fn new(sessions_lost: u32, on_sessions_lost: Option<Function>) -> Self {
        Self(LoginSignal::counting_in(counting(sessions_lost, on_sessions_lost)))
    }

    /// Another handle to this signal, for a proof to consume.
    pub fn share(&self) -> Self {
        Self(self.0.clone())
    }

    /// The borrower has submitted a password or a code.
    pub fn submitted(&self) {
        self.0.submitted();
    }
}

/// A budget that tells `listener` of its changes. The package's own listener catches what its caller's throws.
pub fn counting(lost: u32, listener: Option<Function>) -> Budget {
    Budget::resume(lost)
        .on_change(move |count| drop(listener.as_ref().map(|it| it.call1(&JsValue::NULL, &count.into()))))
}

/// Gives `listener` the report as JSON. If there can be none, the finished proof says why.
pub fn previewing(listener: Function) -> Preview {
    Arc::new(move |contents| {
        if let Ok(report) = contents.report() {
            drop(listener.call1(&JsValue::NULL, &json!(report).to_string().into()));
        }
    })
}

/// Proves a template. Its sessions are prepared until `login` resolves, with the JSON of its sources.
#[wasm_bindgen]
#[allow(clippy::too_many_arguments, reason = "each is a value of JavaScript's")]
pub async fn prove_template(
    link: Link,
    template: String,
    settings: String,
    login: Promise,
    signal: Option<Signal>,
    on_sessions_lost: Option<Function>,
    on_preview: Option<Function>,
    delegate: Function,
) -> Result<Outcome, JsValue> {
    let template = parse(&template)?;
    let mut settings = Settings::new(&settings)?;
    let bind = settings.take("bind")?.ok_or_else(|| usage("give the loan's reference as `bind`"))?;
    let signal = signal.map(|signal| signal.0).unwrap_or_default();
    let secrets = settings.take("secrets")?;
    let link = link.delegating(delegate, settings.json());
    let options = TemplateOptions {
        bind,
        choices: settings.rest()?,
        secrets,
        signal,
        preview: on_preview.map(previewing),
    };
    let budget = OnceCell::new();
    let login = async {
        let json = JsFuture::from(login).await.ok().and_then(|json| json.as_string()).unwrap_or_default();
        let sources: Sources = settings::typed(settings::object(&json)?)?;
        let own =
            sources.sessions_lost.map(|lost| budget.get_or_init(|| counting(lost, on_sessions_lost)).clone());
        Ok(Login { values: sources.take(&template)?.0, budget: own })
    };
    link.run(async {
        let proved = link.client.prove_template(&template, login, &options).await;
        Outcome::of_proof(proved, TemplateCapture::to_bytes, budget.get())
    })
    .await
}

/// The text of each match of a field in a template's capture.
#[wasm_bindgen]
pub fn candidates(capture: &[u8], field: &str) -> Result<Vec<String>, Failure> {
    let Kept::Template(capture) = Kept::from_bytes(capture)? else {
        return Err(usage("that capture isn't of a template"));
    };
    Ok(capture.candidates(field)?)
}
