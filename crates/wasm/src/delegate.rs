//! What a worker does for another instance's proof (`web/package/src/workers.ts`).

use blindnotary_proof::{DiscloseOptions, Disclosure, Draft, HeadStart, Kept};
use js_sys::Function;
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

use crate::{
    outcome::{Failure, usage},
    settings::parse,
    templates::previewing,
};

/// Drafts a capture's proof as the client that fetched it will, and returns the slow part.
#[wasm_bindgen]
pub fn slow_part(capture: Vec<u8>, choices: &str, on_preview: Function) -> Result<Vec<u8>, Failure> {
    let draft = match Kept::from_bytes(&Zeroizing::new(capture))? {
        Kept::Page(capture) => {
            let disclosure = parse::<DiscloseOptions>(choices)?.disclosure().map_err(usage)?;
            let disclosure = Disclosure { earlier: capture.earlier.clone(), ..disclosure };
            Draft::of_page(HeadStart::default(), &capture.recording, &disclosure)?
        }
        Kept::Template(capture) => Draft::of_template(
            HeadStart::default(),
            &capture.template,
            (&capture.recordings(), &capture.groups),
            (capture.earlier(), &parse(choices)?),
            &*previewing(on_preview),
        )?,
    };
    Ok(draft.slow_part())
}
