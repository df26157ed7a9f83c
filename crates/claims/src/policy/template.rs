//! What a template asks of its sessions together, and of those who vouch for them.

use blindnotary_template::Template;

use super::{HandshakeRules, check_certificate, check_server, expect, time::check_window, unmet};
use crate::{Verified, View, error::Result};

/// Fails unless `proof` is of `expected`, and meets it.
pub(super) fn check(expected: &Template, proof: &Verified, rules: HandshakeRules) -> Result<()> {
    let is_expected = |view: &View| expected.requests().iter().any(|request| request.host() == view.server());
    if !proof.views().iter().any(is_expected) {
        check_server(proof, expected.requests()[0].host())?;
    }
    let template =
        proof.template().ok_or_else(|| unmet("template", "the proof wasn't made from a template"))?;
    let which = match template.title() {
        Some(title) if expected.title() != Some(title) => format!(", \"{title}\""),
        _ => ", or from this one before or after a change to any of its values".to_owned(),
    };
    let problem = format_args!("the proof was made from another template{which}");
    expect("template", expected.proves_the_same_as(template), problem)?;
    template
        .check_rules()
        .map_err(|mistakes| unmet("template", format!("the template is unsafe: {mistakes}")))?;
    check_sessions(expected, proof, rules)
}

/// The checks that need the handshakes and the attestations. `proof` was made from `template`.
pub(crate) fn check_sessions(template: &Template, proof: &Verified, rules: HandshakeRules) -> Result<()> {
    // A session may have been prepared long before its request.
    let sent_ms = |view: &View| view.times.as_ref().map_or(view.session().time_ms(), |times| *times.start());
    proof.views().iter().try_for_each(|view| template.check_usable_at(sent_ms(view)))?;
    for views in proof.views().chunk_by(|one, other| one.fetch.request == other.fetch.request) {
        let request = template.request(views[0].fetch.request);
        let rules = HandshakeRules {
            allow_no_alpn: rules.allow_no_alpn || request.allows_no_alpn(),
            require_tls13: rules.require_tls13 || request.requires_tls13(),
            ..rules
        };
        for view in views {
            rules.check(view)?;
            match template.shape() {
                // A key that isn't pinned may be a renewed one, so it makes the proof `changed`.
                Some(_) => request
                    .certificate()
                    .check_names(&view.checked_peer()?.names)
                    .map_err(|error| error.because("certificate"))?,
                None => check_certificate(view, request.certificate())?,
            }
            let problem = "the server asked for a certificate, which may have been another person's than the login. \
                           At such a server, the template must link its pages by a field of each";
            let has_second_login = view.checked_peer()?.may_know_client && template.is_tied_by_credential();
            expect("certificate", !has_second_login, problem)?;
            template
                .check_wildcard(request, &view.checked_peer()?.names)
                .map_err(|it| unmet("certificate", it))?;
        }
    }
    if template.shape().is_some() {
        super::shaped::check_notaries(template, proof)?;
    }
    check_window(proof.views())
}
