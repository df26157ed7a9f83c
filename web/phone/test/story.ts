// A borrower in the example's app, with a real marketplace, bank and fleet.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { verify } from "blindnotary";

import { LOAN, Market, NAME_PAGE, REVIEW } from "../../test/market.js";
import { type Demo, startDemo, stopAll, until } from "../../test/stage.js";
import { chromium } from "./chromium.js";
import type { Engine, View } from "./engine.js";
import { Jvm } from "./jvm.js";
import { fill, look, Phone, press, see, tryPress } from "./phone.js";

export function story(engine: string, launch: (demo: Demo) => Promise<Engine>, isNative = false): void {
  const brand = isNative ? "native" : engine;
  let demo: Demo;
  let market: Market;
  let phone: Phone;

  before(async () => {
    demo = await startDemo();
    market = await Market.start(demo);
    const ports = [demo.port, market.site.split(":")[1]].map(Number);
    phone = new Phone(await launch(demo), demo, isNative ? () => new Jvm(ports) : undefined);
  });
  afterEach(async () => {
    await phone.kill();
    await phone.engine.clearCookies();
    phone.disk.clear();
  });
  after(() => Promise.all([phone?.engine.stop(), stopAll()]));

  /** A session that takes a failed one's place needs a press of its own. */
  async function share(isShared: () => boolean): Promise<void> {
    await see(phone.app, REVIEW);
    await until("the proof to be shared", () => isShared() || tryPress(phone.app, "Share").then(() => false));
  }

  const hasProversPage = () => [...phone.views.values()].some(({ source }) => source.html?.includes('class="module"'));

  async function ask(page: View, template: string): Promise<void> {
    await until("the page's script", () => page.evaluate("'requestProof' in window"));
    const signed = JSON.stringify(await market.ask(template, { notaries: [market.notaries[0]!.url] }));
    await page.evaluate(
      `window.answer = null; void requestProof(${signed}).then((it) => (window.answer = [...(it.proof ?? [])]))`,
    );
  }

  for (const [index, host, user, applicant] of [
    ["0", "www.harbor.test", "ann", "Ann Archer"],
    ["1", "harbor.test", "carla", "Carla Núñez"],
  ] as const) {
    test(`${brand}: a loan is decided at ${host}, after a trip for a code and a change of network`, async () => {
      const origin = `https://${host}:${demo.port}`;
      const ledgerlight = await phone.launch(demo.marketplace);
      await fill(ledgerlight, "select", index);
      await fill(ledgerlight, "#applicant", applicant);
      await press(ledgerlight, "Confirm with my bank");
      await see(phone.app, "it can read what you type there, and your login");
      assert.equal(hasProversPage(), !isNative);
      await look(phone.app, `${brand}-consent`);
      await phone.choose("Agree and log in");

      const bank = await phone.view(origin);
      await see(phone.app, origin);
      await fill(bank, "[name=user]", user);
      await look(phone.app, `${brand}-bar`);
      await phone.setInFront(false);
      await phone.tell("network", { type: "cellular", isConnected: true });
      await phone.setInFront(true);
      await press(bank, "Log in");

      assert.ok((await see(phone.app, REVIEW)).includes(applicant));
      await look(phone.app, `${brand}-review`);
      await share(() => phone.disk.has("blindnotary.parcels"));
      await see(ledgerlight, "Your loan is approved.");
      await look(ledgerlight, `${brand}-approved`);
      await until("only the marketplace to be left", () => phone.isIdle());
      assert.deepEqual(await phone.engine.cookies(origin), []);
      await until("an empty disk", () =>
        ["parcels", "visited"].every((name) => phone.disk.get(`blindnotary.${name}`) === "[]"),
      );
    });
  }

  test(`${brand}: a killed app's login is wiped, and its shared proof arrives later with no second POST`, async () => {
    const origin = `https://${market.site}`;
    market.answer = ({ url, headers }, response) => {
      if (url === "/me") return void response.setHeader("Content-Type", "application/json").end('{"name":"Ann"}');
      if (url === "/") response.setHeader("Set-Cookie", `id=${crypto.randomUUID()}; Secure; HttpOnly`);
      response.setHeader("Content-Type", "text/html").end(`<body><script>
        document.write("found ${headers.cookie ?? "no cookie"} and " + localStorage.length + " items.");
        localStorage.token = "secret";
      </script>`);
    };
    const headers = { Cookie: "id={{id}}", "Content-Type": "application/json" };
    const request = { method: "POST", repeatable: true, url: `${origin}/me`, headers, body: "{}" };
    const template = market.sign({
      login: `${origin}/`,
      requests: [{ ...request, ...NAME_PAGE }],
    });
    async function openBank(): Promise<[View, View]> {
      const page = await phone.launch(market.origin);
      await ask(page, template);
      await phone.choose("Agree and log in");
      const bank = await phone.view(origin);
      assert.match(await see(bank, "items."), /found no cookie and 0 items/);
      return [page, bank];
    }

    await openBank();
    await phone.kill();
    assert.equal((await phone.engine.cookies(origin)).length, 1);
    const [page, bank] = await openBank();
    // In the prover's and the marketplace's words, each of these would end the flow.
    for (const forged of [{ broken: "forged" }, { action: { type: "close" } }, { type: "withdrawn" }]) {
      await bank.evaluate(`ReactNativeWebView.postMessage(${JSON.stringify(JSON.stringify(forged))})`);
    }
    assert.equal(await bank.evaluate("typeof blindnotaryHear + typeof given"), "undefinedundefined");
    await page.evaluate("void (window.blindnotaryHear = () => {})");
    await bank.evaluate(`const xhr = new XMLHttpRequest();
      xhr.open("POST", "/me");
      xhr.setRequestHeader("Content-Type", "application/json");
      xhr.send("{}");`);
    await see(phone.app, `POST ${origin}/me`);
    await look(phone.app, `${brand}-approval-of-a-post`);
    await phone.app.evaluate(`document.querySelector("[role=switch]").click()`);
    await phone.choose("Send it again");
    await share(() => phone.disk.has("blindnotary.parcels"));
    const posts = () => market.visits.filter(({ method }) => method === "POST").length;
    const before = posts();
    await phone.kill();

    const again = await phone.launch(market.origin);
    await ask(again, template);
    const proof = Uint8Array.from((await until("the proof", () => again.evaluate("window.answer"))) as number[]);
    const lender = { trust: demo.read("trust.json"), cacert: demo.read("ca.pem"), template, bind: LOAN };
    assert.deepEqual((await verify(proof, { ...lender })).fields, { name: "Ann" });
    assert.equal(posts(), before);
  });

  /** Makes two checks at a bank whose page has a frame, and fails if the second finds what the first one stored. */
  async function checkTwice(framed: "frame" | "outer" | "quiet" | "bucket" | "cached"): Promise<void> {
    const origin = `https://${market.site}`;
    const pages: Record<string, string> = {
      // No element of the bank's page names the origin at which its frame ends up.
      "/": `<script>onmessage = ({ data }) => document.body.append("found " + data + " items.")</script>
        <iframe src="/sign-in"></iframe>`,
      "/outer": `<script>onmessage = ({ data }) => parent.postMessage(data, "*")</script>
        <iframe src="https://api.${market.site}/frame"></iframe>`,
      "/quiet": `<script>const { length } = localStorage; localStorage.token = "secret"; location = "${origin}/back#" + length</script>`,
      "/bucket": `<script type="module">const { length } = await navigator.storageBuckets.keys();
        await navigator.storageBuckets.open("token"); parent.postMessage(length, "*")</script>`,
      "/cached": `<script type="module">const { length } = await caches.keys();
        await caches.open("token"); location = "${origin}/back#" + length</script>`,
      "/back": `<script>parent.postMessage(location.hash.slice(1), "*")</script>`,
      "/frame": `<script>const { length } = localStorage; localStorage.token = "secret"; parent.postMessage(length, "*")</script>`,
    };
    market.answer = ({ url = "" }, response) => {
      if (url === "/sign-in") response.writeHead(302, { Location: `https://www.${market.site}/${framed}` }).end();
      else response.setHeader("Content-Type", "text/html").end(pages[url]);
    };
    const request = { url: `${origin}/me`, headers: { Authorization: "Bearer {{token}}" }, ...NAME_PAGE };
    const template = market.sign({ login: `${origin}/`, requests: [request] });
    const page = await phone.launch(market.origin);
    await until("the page's script", () => page.evaluate("'requestProof' in window"));
    await page.evaluate("document.cookie = 'customer=ann'");
    for (let check = 0; check < 2; check++) {
      await ask(page, template);
      await phone.choose("Agree and log in");
      assert.match(await see(await phone.view(origin), "items."), /found 0 items/);
      await page.evaluate("dispatchEvent(new Event('pagehide'))");
      await until("the check to end", () => phone.isIdle());
    }
    assert.equal(await page.evaluate("document.cookie"), "customer=ann");
  }

  test(`${brand}: a login that the bank's frame has stored is wiped too`, () => checkTwice("frame"));

  test(`${brand}: so is one of a frame within a frame`, () => checkTwice("outer"));

  test(`${brand}: so is one of a redirected frame that sent no message`, () => checkTwice("quiet"));

  if (brand === "chromium") {
    test(`${brand}: so is one in a storage bucket`, () => checkTwice("bucket"));
    test(`${brand}: so is one in the caches of a frame that sent no message`, () => checkTwice("cached"));

    test(`${brand}: no bank opens in a WebView that is too old to wipe all that`, async (t) => {
      t.mock.method(phone.engine as Required<Engine>, "deleteBrowsingData", () => Promise.resolve(false));
      await ask(await phone.launch(market.origin), demo.read("harbor-app.json"));
      await phone.choose("Agree and log in");
      await press(phone.app, "Details");
      await see(phone.app, "update Android System WebView");
      assert.ok(![...phone.views.values()].some(({ source }) => source.uri?.includes("harbor.test")));
    });

    test("known_issue_the_review_cannot_open_a_document", async () => {
      const [login, cookie] = [`https://${market.site}/`, `id=${crypto.randomUUID()}`];
      market.answer = ({ url }, response) => {
        if (url === "/statement") response.setHeader("Content-Type", "application/pdf").end("%PDF-1.4\n%%EOF\n");
        else
          response
            .writeHead(200, { "Content-Type": "text/html", "Set-Cookie": cookie })
            .end(`<script>fetch("/statement")</script>`);
      };
      const file = { content_type: "application/pdf", document: "Statement" };
      const requests = [{ url: `${login}statement`, headers: { Cookie: "id={{id}}" }, ...file }];
      await ask(await phone.launch(market.origin), market.sign({ login, requests, fields: {} }));
      await phone.choose("Agree and log in");
      assert.match(await see(phone.app, REVIEW), /To read it first, open it at your bank/);
    });
  }

  test(`${brand}: the marketplace's cookie outlasts an app that is killed in the midst of a wipe`, async (t) => {
    const cookies = async () => (await phone.engine.cookies(market.origin)).map(({ value }) => value);
    const page = await phone.launch(market.origin);
    await until("the page's script", () => page.evaluate("'requestProof' in window"));
    await page.evaluate("document.cookie = 'customer=ann'");
    await until("the cookie", async () => (await cookies()).length > 0);
    const puttingBack = t.mock.method(phone.engine, "setCookie", () => new Promise(() => {}));
    await ask(page, demo.read("harbor-app.json"));
    await until("the wipe", () => puttingBack.mock.callCount() > 0);
    await phone.kill();
    puttingBack.mock.restore();
    assert.deepEqual(await cookies(), []);
    await phone.launch(market.origin);
    assert.deepEqual(await cookies(), ["ann"]);

    await phone.kill();
    phone.disk.set("blindnotary.visited", JSON.stringify([`https://${market.site}`]));
    await phone.launch(market.origin);
    assert.deepEqual(await cookies(), ["ann"]);
  });

  /** Applies at the example under a name that it will decline, and goes as far as the bank's login. */
  async function applyAsBob(): Promise<[View, View]> {
    const ledgerlight = await phone.launch(demo.marketplace);
    await fill(ledgerlight, "#applicant", "Bob Barnes");
    await press(ledgerlight, "Confirm with my bank");
    await phone.choose("Agree and log in");
    const bank = await phone.view(`https://www.harbor.test:${demo.port}`);
    await fill(bank, "[name=user]", "ann");
    return [ledgerlight, bank];
  }

  test(`${brand}: an application in the phone's browser goes through the app, and is decided in that browser`, async () => {
    // The browser has cookies of its own, and only Chromium can pose as a phone's.
    const browser = await chromium(demo);
    try {
      const tab = await browser.open({ uri: demo.marketplace }, () => {});
      await fill(tab, "#applicant", "Eve Evans");
      await press(tab, "Continue in our app");
      await see(tab, "Open our app");
      await look(tab, `${brand}-link`);
      const link = String(await tab.evaluate("document.getElementById('open_app').href"));
      await phone.launch(demo.marketplace, link.replace(/127\.0\.0\.1|localhost/, "harbor.test"));
      assert.ok([...phone.views.values()].every(({ source }) => !source.uri?.includes("harbor.test")));
      await phone.tell("url", { url: link });
      await press(await phone.view(new URL("/detour", demo.marketplace).href), "Confirm with my bank");
      await phone.choose("Agree and log in");
      const bank = await phone.view(`https://www.harbor.test:${demo.port}`);
      await fill(bank, "[name=user]", "eve");
      await press(bank, "Log in");
      await share(() => phone.browsed.length > 0);
      const back = await browser.open({ uri: phone.browsed.pop() }, () => {});
      await see(back, "Your loan is approved.");
      assert.equal(await back.evaluate("location.hash"), "");
    } finally {
      await browser.stop();
    }
  });

  if (isNative) {
    test(`${brand}: a phone for which the app has no library proves in a WebView`, async (t) => {
      t.mock.method(phone as { startJvm: () => Jvm }, "startJvm", () => new Jvm([], false));
      const [ledgerlight, bank] = await applyAsBob();
      assert.ok(hasProversPage());
      await press(bank, "Log in");
      await share(() => phone.disk.has("blindnotary.parcels"));
      await see(ledgerlight, "We couldn't match the account's holder with your name.");
    });
  }

  const isProofOnDisk = () => (phone.disk.get("blindnotary.parcels") ?? "[]") !== "[]";

  for (const moment of ["during the login", "while it uploads"]) {
    test(`${brand}: a shared proof is decided though the phone ends the marketplace's page ${moment}`, async () => {
      const [ledgerlight, bank] = await applyAsBob();
      const [id] = [...phone.views].find(([, { source }]) => source.uri === demo.marketplace)!;
      const end = () => phone.tell(id, { name: "onRenderProcessGone" });
      // This page can neither store a proof nor get it through.
      await ledgerlight.evaluate(`Object.defineProperty(window, "caches", {value: undefined});
        void (window.fetch = () => new Promise(() => {}))`);
      if (moment === "during the login") await end();
      await press(bank, "Log in");
      await share(isProofOnDisk);
      if (moment === "while it uploads") await see(ledgerlight, "Sending your details.").then(end);

      await see(phone.app, "If Ledgerlight still asks for your details, press its button again.");
      const again = await phone.view(demo.marketplace);
      await press(again, "Confirm with my bank");
      await see(again, "We couldn't match the account's holder with your name.");
      await until("the proof to be deleted", () => [...phone.disk.values()].join("").length < 1000);
      await until("the check to end", () => phone.isIdle());
      assert.doesNotMatch(await see(phone.app, ""), /your details/);
    });
  }

  test(`${brand}: more proofs than Android can read as one value wait, and still arrive`, async () => {
    const others = [{ ask: "another", proof: "A".repeat(2_000_000), expiresMs: Date.now() + 3600_000 }];
    phone.disk.set("blindnotary.parcels", JSON.stringify(others));
    const [ledgerlight, bank] = await applyAsBob();
    await ledgerlight.evaluate("void (window.blindnotaryHear = () => {})");
    await press(bank, "Log in");
    await share(() => phone.disk.get("blindnotary.parcels") !== JSON.stringify(others));
    await phone.kill();
    const again = await phone.launch(demo.marketplace);
    await press(again, "Confirm with my bank");
    await see(again, "We couldn't match the account's holder with your name.");
  });
}
