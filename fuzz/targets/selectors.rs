//! Selectors of every kind, on any page. An honest prover must convince the verifier of what the whole
//! page says, and no other choice of hidden bytes may convince it of anything else.
#![no_main]

#[path = "../../crates/page/tests/reading/verifier.rs"]
mod verifier;

use blindnotary_http::tape::{SHOWN, Tape};
use blindnotary_page::Quantity;
use verifier::{concluded, reading};

// The input's lines are a Content-Type, selectors parted by tabs, a lie, and the page.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parts: Vec<_> = input.splitn(4, |&byte| byte == b'\n').collect();
    let [content_type, selectors, [quantity, lie @ ..], page] = parts[..] else { return };
    let selectors = String::from_utf8_lossy(selectors);
    let selectors: Vec<_> = selectors.split('\t').take(4).collect();
    let quantity =
        [Quantity::One, Quantity::All, Quantity::Optional, Quantity::Any(1)][usize::from(quantity % 4)];
    let read = reading(&String::from_utf8_lossy(content_type), &selectors, quantity);
    let truth = read(&mut Tape::open(page)).ok();
    let mut plan = Tape::planning(page);
    // The rest of a page is read only if some of it is hidden, so a prover may refuse more.
    if let Ok(planned) = read(&mut plan) {
        assert_eq!(Some(planned), truth);
        assert_eq!(concluded(page, &plan.hidden(), &read), truth);
    }
    let mut is_hidden: Vec<_> = (0..page.len()).map(|at| plan.mark(at) != SHOWN).collect();
    for &[start, len] in lie.as_chunks().0 {
        let run = is_hidden.iter_mut().skip(usize::from(start)).take(usize::from(len / 2));
        run.for_each(|byte| *byte = len % 2 == 1);
    }
    let hidden: Vec<_> = (0..page.len()).filter(|&at| is_hidden[at]).map(|at| at..at + 1).collect();
    let conclusion = concluded(page, &hidden, &read);
    assert!(conclusion.is_none() || conclusion == truth, "{conclusion:?}, and not {truth:?}");
});
