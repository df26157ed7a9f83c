// A borrower in the example's app, with a real marketplace, bank and fleet.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { verify } from "blindnotary";

import { LOAN, Market, NAME_PAGE, REVIEW } from "../../test/market.js";
import { type Demo, startDemo, stopAll, until } from "../../test/stage.js";
import type { Engine, View } from "./engine.js";
import { fill, look, Phone, press, see, tryPress } from "./phone.js";

export function story(brand: string, launch: (demo: Demo) => Promise<Engine>): void {
  let demo: Demo;
  let market: Market;
  let phone: Phone;

  before(async () => {
    demo = await startDemo();
    market = await Market.start(demo);
    phone = new Phone(await launch(demo), demo);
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
      await until("only the marketplace to be left", () => phone.views.size === 1);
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
    await share(() => phone.disk.has("blindnotary.parcels"));
    const posts = () => market.visits.filter(({ method }) => method === "POST").length;
    const before = posts();
    await phone.kill();

    const again = await phone.launch(market.origin);
    await ask(again, template);
    const proof = Uint8Array.from((await until("the proof", () => again.evaluate("window.answer"))) as number[]);
    const lender = { trust: demo.read("trust.json"), cacert: demo.read("ca.pem"), template, bind: LOAN };
    assert.deepEqual((await verify(proof, lender)).fields, { name: "Ann" });
    assert.equal(posts(), before);
  });
}
