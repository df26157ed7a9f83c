import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";

import { FLOW_WASM } from "../../flow-module.js";
import { PROVER_PAGE } from "../src/generated.js";

test("an app carries the whole module in at most 2.5 MB of gzip", () => {
  const pieces = [...PROVER_PAGE.matchAll(/class="module">([^<]*)</g)].map(([, piece]) => piece);
  const packed = Buffer.from(pieces.join(""), "base64");
  assert.ok(gunzipSync(packed).equals(readFileSync(FLOW_WASM)));
  assert.ok(packed.length <= 2_500_000, `the module takes ${packed.length} bytes`);
});
