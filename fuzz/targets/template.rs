//! A template, a value for its holes, a request and a response.
//! Whatever the values, a verifier must find them where the
//! prover put them, in a request of the template's own layout.
#![no_main]

use blindnotary_fuzz::{FIXTURE, SEPARATOR, inspect};
use blindnotary_proof::{Binding, Disclosure, Template, Values, fuzzing, template::Observed};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parts: Vec<_> = input.splitn(4, |&byte| byte == SEPARATOR).map(String::from_utf8_lossy).collect();
    let [text, value, sent, response] = &parts[..] else { return };
    let Ok(template) = Template::parse(text) else { return };
    assert_eq!(Template::parse(&template.to_json()).unwrap().hash(), template.hash());
    let mut values = Values::default();
    template.missing(&values);
    template.holes().iter().for_each(|hole| values.set(&hole.name, value));
    for (index, request) in template.requests().iter().enumerate() {
        let _ = template.locate(&[index], sent.as_bytes(), None);
        let headers = [("Cookie".to_owned(), sent.to_string())];
        let observed = Observed {
            method: request.method(),
            url: &request.url(),
            headers: &headers,
            body: sent.as_bytes(),
        };
        template.take(index, &observed, &mut values.clone());
        template.take_login(&observed, &mut values);
        let Ok(bytes) = template.fill(index, &values) else { continue };
        Disclosure::body().check_request(&bytes).unwrap();
        let found = template.locate(&[index], &bytes, None).unwrap().fillings.concat();
        let in_holes = found.iter().filter(|filling| filling.hole.is_some());
        let expected = request.holes().map(|(name, _)| values.get(name).unwrap().as_bytes());
        assert!(in_holes.map(|filling| &bytes[filling.range.clone()]).eq(expected));

        let secret = found.iter().filter(|filling| filling.hole.is_none_or(|hole| !hole.shown));
        let hidden: Vec<_> = secret.map(|filling| filling.range.clone()).collect();
        let mut redacted = bytes.to_vec();
        hidden.iter().for_each(|run| redacted[run.clone()].fill(0));
        assert_eq!(template.locate(&[index], &redacted, Some(&hidden)).unwrap().fillings.concat(), found);

        let mut recording = FIXTURE.carrying(&bytes, response.as_bytes());
        recording.binding = Binding::for_template("loan", template.hash());
        let _ = blindnotary_proof::learn_from_session(&recording, &template, &[index], &mut values);
        if let Ok(claim) = fuzzing::plan_template(&template, &[&recording], &[vec![index]]) {
            fuzzing::read(&claim).expect("a planned claim decodes").iter().for_each(inspect);
        }
        if let Ok(claim) = fuzzing::plan_shaped(&template, &[&recording], &[vec![index]]) {
            fuzzing::read_shaped(&claim).expect("a planned claim decodes").iter().for_each(inspect);
        }
    }
});
