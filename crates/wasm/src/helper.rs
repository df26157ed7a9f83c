//! What runs in the package's own worker (`web/package/src/helper-worker.ts`), in a second instance of the module.

use blindnotary_proof::HeadStart;
use blindnotary_session::WARM_UPS;
use blindnotary_zk::relation::reading::{Label, Reader, Reading};
use blindnotary_zk::relation::{Cipher, Relation};
use js_sys::{Function, Uint8Array};
use wasm_bindgen::prelude::*;

/// The compiled module, for the worker to instantiate.
#[wasm_bindgen]
pub fn compiled_module() -> JsValue {
    wasm_bindgen::module()
}

/// Calls `post` with each piece of the head start that has these seeds.
#[wasm_bindgen]
pub fn work_ahead(seeds: Vec<u8>, post: &Function) -> Result<(), JsValue> {
    let seeds = zeroize::Zeroizing::new(seeds);
    let seeds = seeds[..].try_into().map_err(JsError::from)?;
    HeadStart::pieces(seeds)
        .try_for_each(|piece| post.call1(&JsValue::NULL, &Uint8Array::from(&piece[..])).map(drop))
}

/// Makes a small proof of nothing. Chromium compiles only code that has run, and then does so for every thread.
#[wasm_bindgen]
pub fn warm_up() {
    WARM_UPS.into_iter().for_each(|build| build());
    let mut relation = Relation::new();
    let key = relation.key(Cipher::Aes128);
    let page = (0..512_u128).flat_map(|block| relation.decrypt(key, block.to_be_bytes(), &[0; 16], &[]));
    let pages = vec![page.collect()];
    let anything = Reader::explore(|_| 0, (), |(), _, _| Some(((), Label::None)), |()| Some(Label::None));
    let reading =
        Reading { readers: Vec::from_iter(anything), fields: vec![], most_picks: 1, checks: vec![] };
    relation.read(reading, pages).expect("the reading is within the limits");
    relation.prove(&[&[0; 16]], &[0; 32]).expect("the reader takes any page");
}
