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

test("known_issue_the_module_takes_over_two_and_a_half_megabytes", () => {
  const check = () => assert.ok(packed.length <= 2_500_000, `the module takes ${packed.length} bytes`);
  assert.throws(check, /the module takes 2[5-7]\d{5} bytes/);
});
