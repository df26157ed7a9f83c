//! Any template of version 4, and a page. The interpreter and the compiled readers must agree.
#![no_main]

use blindnotary_fuzz::{SEPARATOR, agreement::Readers};
use blindnotary_proof::Template;
use blindnotary_shape::table::Fetch;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parts: Vec<_> = input.splitn(2, |&byte| byte == SEPARATOR).collect();
    let [text, body] = parts[..] else { return };
    let Ok(template) = Template::parse(&String::from_utf8_lossy(text)) else { return };
    assert_eq!(Template::parse(&template.to_json()).unwrap().hash(), template.hash());
    drop(template.check_request_rules());
    if let Some((shape, table)) = template.shape().and_then(|shape| Some((shape, shape.table(0)?))) {
        let fetch = Fetch { time_ms: blindnotary_fuzz::NOW_MS, is_account_given: false, is_chosen: false };
        table.join(table.read(shape, body).into_iter().collect(), fetch);
    }
    Readers::new(&template).iter().for_each(|readers| readers.compare(body));
});
