//! No constant is compared with a secret, and no edit shows one.

use std::sync::Arc;

use blindnotary_shape::outline::Change;
use blindnotary_shape::{Fault, Secrets, Unmet, Veiled};
use serde_json::json;

use super::Rig;

pub struct Cookie(pub &'static str);

impl Secrets for Cookie {
    fn locate(&self, text: &[u8], _: bool) -> Vec<Veiled> {
        let found = str::from_utf8(text).unwrap().match_indices(self.0);
        found.map(|(at, it)| Veiled { range: at..at + it.len(), secret: 0 }).collect()
    }
}

pub fn is_secret<T>(verdict: Result<T, Unmet>) -> bool {
    matches!(verdict, Err(Unmet::At { fault: Fault::Secret { .. }, .. }))
}

#[test]
fn an_outline_cannot_guess_a_secret() {
    for guess in
        ["<p>k7f3</p>", "<p>k{text}</p>", "<p>{one of k7f3|a}</p>", "{either}<p>k7f3</p>{or}<p>z9</p>{end}"]
    {
        let rig = Rig::new(guess, json!({}));
        for secret in ["k7f3", "q2w8"] {
            let (shape, page) = (rig.shape.veiling(Arc::new(Cookie(secret))), format!("<p>{secret}</p>"));
            assert!(is_secret(shape.pick(&rig.pages(page.as_bytes()))), "{guess}");
            assert!(is_secret(shape.find_edits(&rig.pages(page.as_bytes()))), "{guess}");
        }
    }
    let rig = Rig::new("<a href=\"{any}\">{text}</a><p>{token 4}</p><script>{any}</script>", json!({}));
    let page = b"<a href=\"k7f3\">k7f3</a><!-- k7f3 --><p>k7f3</p><script>k7f3</script>";
    rig.shape.veiling(Arc::new(Cookie("k7f3"))).pick(&rig.pages(page)).unwrap();
}

#[test]
fn an_edit_has_a_secret_only_in_a_default_slot() {
    let rig = Rig::new("<p>Hello</p>", json!({}));
    let shape = rig.shape.veiling(Arc::new(Cookie("k7f3")));
    let find = |more: &str| shape.find_edits(&rig.pages(format!("<p>Hello</p>{more}").as_bytes()));
    let edit = find("<a href=\"/out?k7f3\">Log out</a>").unwrap().pop_first().unwrap();
    assert_eq!(edit.change, Change::Add("<a href=\"{any}\">Log out</a>".into()));
    for more in
        ["<b>k7f3</b>", "<b title=\"k7f3\"></b>", "<b k7f3></b>", "<k7f3></k7f3>", "<a href=k7f3></a>"]
    {
        assert!(is_secret(find(more)), "{more}");
    }
}
