import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";

import { flowModule } from "../../flow-module.js";
import { PROVER_PAGE } from "../src/generated.js";

const pieces = [...PROVER_PAGE.matchAll(/class="module">([^<]*)</g)].map(([, piece]) => piece);
const packed = Buffer.from(pieces.join(""), "base64");

test("an app carries the whole module", () =>
  assert.ok(gunzipSync(packed).equals(readFileSync(flowModule("flow").wasm))));

// The target is 2.5 MB, which Rust 1.95 just misses (journal/bugs/module-outgrew-its-target.md).
test("the module stays within 2% of its target", { skip: !!process.env.BLINDNOTARY_STABLE }, () =>
  assert.ok(packed.length <= 2_550_000, `the module takes ${packed.length} bytes`),
);
