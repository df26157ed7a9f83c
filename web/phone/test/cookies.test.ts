import assert from "node:assert/strict";
import { test } from "node:test";

import { asSetCookie } from "../src/cookies.js";

test("a host's own cookie is put back without a domain", () => {
  const cookie = { name: "__Host-id", value: "1", domain: "market.test", path: "/", secure: true, httpOnly: true };
  assert.equal(asSetCookie(cookie), "__Host-id=1; Path=/; Secure; HttpOnly");
});

test("a domain's cookie keeps its domain, its end and its rule for other sites", () => {
  const cookie = { name: "a[b]", value: "2", domain: ".market.test", expires: "2030-01-02T03:04:05.000Z" };
  assert.equal(
    asSetCookie({ ...cookie, sameSite: "lax" }),
    "a[b]=2; Domain=.market.test; Path=/; Expires=Wed, 02 Jan 2030 03:04:05 GMT; SameSite=lax",
  );
});
