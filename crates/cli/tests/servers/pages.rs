//! How pages are framed, compressed and spelled.

use harbor::Charset;

use crate::rig::Stage;

const JSON: (&str, [&str; 2]) = ("/api/accounts", ["/branch", "/accounts/0/balance"]);
const HTML: (&str, [&str; 2]) = ("/account", ["#branch", "#balance"]);

/// Proves only the branch and the balance, from both pages.
fn assert_fields(stage: &Stage, style: &str, charset: Charset) {
    for (page, [branch, balance]) in [JSON, HTML] {
        stage.prove(&format!("{page}?{style}"), &["--reveal", branch, "--reveal", balance]).ok();
        assert_eq!(stage.field(branch), charset.branch(), "{page}?{style}");
        assert_eq!(stage.field(balance), stage.login.balance, "{page}?{style}");
        for secret in [&stage.login.number, &stage.login.name, "chunk-secret", "trailer-secret"] {
            assert!(!stage.proof_holds(secret), "{page}?{style} shows {secret}");
        }
    }
}

#[test]
fn nobody_declares_a_size_and_there_is_only_a_cap() {
    let stage = Stage::new(1, &[]);
    assert_fields(&stage, &format!("size={}", 16 << 20), Charset::Utf8);
    let outcome = stage.prove(&format!("/api/accounts?size={}", 21 << 20), &["--reveal", "/name"]);
    assert_eq!(outcome.refused(1, "limit")["kind"], "too_large");
}

#[test]
fn fields_and_secrets_cut_by_chunks_with_extensions_and_trailers() {
    assert_fields(&Stage::new(1, &[]), "framing=chunked&chunk=5&extras=true&record=37", Charset::Utf8);
}

#[test]
fn a_gzipped_body_is_disclosed_whole_or_not_at_all() {
    let stage = Stage::new(1, &[]);
    stage.assert_proves("/api/accounts?gzip=true&framing=chunked&chunk=100&size=50000", &[]);
    assert_eq!(stage.field("/name"), stage.login.name);
    stage.prove("/api/accounts?gzip=true", &["--reveal", "/name"]).refused(1, "gzip");
}

#[test]
fn values_come_out_right_in_every_encoding() {
    let stage = Stage::new(1, &[]);
    for (name, charset) in [
        ("bom", Charset::Bom),
        ("escaped", Charset::Escaped),
        ("latin1", Charset::Latin1),
        ("windows1252", Charset::Windows1252),
    ] {
        assert_fields(&stage, &format!("charset={name}"), charset);
    }
}

#[test]
fn decoys_odd_headers_and_nested_arrays_do_not_move_a_field() {
    let stage = Stage::new(1, &[]);
    assert_fields(&stage, "decoys=true&extras=true", Charset::Utf8);
    stage.assert_proves("/api/accounts?decoys=true&extras=true", &[]);
    assert_eq!(stage.field("/name"), stage.login.name);
    assert_eq!(stage.field("/limits/1/1/0"), "1000");
    stage.verify(&["--get", "/balance"]).refused(1, "/balance");
    stage.prove("/api/accounts?decoys=true", &["--reveal", "/balance"]).refused(1, "/balance");
}
