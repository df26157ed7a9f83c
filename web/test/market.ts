// A marketplace of the tests' own, whose page may be hostile, with a second bank site that logs all it gets.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import { createServer as createTlsServer } from "node:https";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";

import { type Answer, type AskOptions, type FailureReport, signAsk, type SignedAsk } from "blindnotary";
import type { Page } from "puppeteer-core";

import { type Browser, byName, FLEET_HOST, logIn, press, quoting, textsOf, see } from "./browser.js";
import { Gate } from "./gate.js";
import { type Demo, listen, start, until, web } from "./stage.js";

export const LOAN = "loan-1042";
export const REVIEW = "Share this with Ledgerlight?";
export const FLOW = /flow\.html/;
export const BANK = /^https:.*harbor\.test/;

/** The shape of `{"name":"Ann"}`, and its field. */
export const NAME_PAGE = { content_type: "application/json", json: { name: "{name}" } };
export const NAME = { name: { type: "name", show: true } };

/** The page keeps all that it can hear, with the random ids taken out. */
const PAGE = `<!doctype html><title>Market</title><script type="module">
  import * as page from "/page.js";
  Object.assign(window, page, { heard: [] });
  const hear = (event) => heard.push(event.type + String(event.detail ?? "").replace(/"id":"[^"]*"/, ""));
  for (const name of ["blindnotary:here", "blindnotary:answer"]) document.addEventListener(name, hear);
  addEventListener("message", hear);
</script>`;

/** Serves the page at a new origin. */
export async function servePage(): Promise<string> {
  const script = readFileSync(join(web, "package/dist/page.js"));
  const server = createServer(({ url }, response) => {
    response.setHeader("Content-Type", url === "/page.js" ? "text/javascript" : "text/html");
    if (url === "/sandboxed") response.setHeader("Content-Security-Policy", "sandbox allow-scripts");
    response.end(url === "/page.js" ? script : PAGE);
  });
  return `http://localhost:${await listen(server)}`;
}

/** A relay of the demo's fleet for these `HOST:PORT`s, which it dials at `address`. */
export async function startRelay(demo: Demo, servers: string[], address = "127.0.0.1", ...flags: string[]) {
  const allowed = servers.flatMap((server) => ["--allow", server, "--resolve", `${server}:${address}`]);
  const relay = start(
    "blindnotary",
    "relay",
    "--json",
    "--listen",
    "127.0.0.1:0",
    "--trust",
    demo.file("trust.json"),
    ...allowed,
    ...flags,
  );
  return `ws://${(await relay.next<{ addr: string }>()).addr}`;
}

export class Market {
  origin = "";
  /** The second site's `HOST:PORT`. */
  site = "";
  /** All that has reached the second site. */
  readonly visits: IncomingMessage[] = [];
  siteConnections = 0;
  answer: RequestListener = (_, response) => void response.end();
  relay!: Gate;
  notaries!: Gate[];

  private constructor(readonly demo: Demo) {}

  static async start(demo: Demo): Promise<Market> {
    const market = new Market(demo);
    market.origin = await servePage();
    const site = createTlsServer(
      { cert: demo.read("bank/chain.pem"), key: demo.read("bank/key.pem") },
      (request, response) => {
        market.visits.push(request);
        market.answer(request, response);
      },
    );
    market.site = `harbor.test:${await listen(site.on("connection", () => market.siteConnections++))}`;
    const servers = [
      market.site,
      market.site.replace("harbor.test", "localhost"),
      `harbor.test:${demo.port}`,
      `api.harbor.test:${demo.port}`,
    ];
    market.relay = await Gate.before(await startRelay(demo, servers));
    market.notaries = await Promise.all(demo.notaries.map((address) => Gate.before(address)));
    return market;
  }

  /** Runs the command that a marketplace would, and returns the folder of the results. */
  makeExtension(name: string, changes: object = {}): string {
    const settings = JSON.parse(this.demo.read("extension.json")) as object;
    const origins = [this.origin, this.demo.marketplace];
    writeFileSync(
      this.demo.file(`${name}.json`),
      JSON.stringify({ ...settings, origins, fleetHosts: [FLEET_HOST], ...changes }),
    );
    const command = ["run", "--silent", "--prefix", web, "extension", "--", `${name}.json`, name];
    execFileSync("npm", command, { cwd: this.demo.dir, stdio: "pipe" });
    return this.demo.file(name);
  }

  /** The example's template, with the input `least` as a bound on the total of all checking accounts. */
  totalTemplate(): string {
    return JSON.stringify(JSON.parse(this.demo.read("harbor-app.json")))
      .replace('"take":"one"', '"take":"some","most":4,"distinct":"account"')
      .replace('"number":"{value}"', '"number":"{account}"')
      .replace('"fields":{', '$&"account":{"type":"id"},')
      .replace('"at_least":"5000"', '"sum_at_least":"{{least}}"');
  }

  /** Signs a template with the offline key, or with another. Its fields are `NAME`, unless it has others. */
  sign(template: object, key = "template.key"): string {
    writeFileSync(this.demo.file("draft.json"), JSON.stringify({ version: 4, fields: NAME, ...template }));
    this.demo.run("template", "sign", "draft.json", "--key", key);
    return this.demo.read("draft.json");
  }

  /** Signs without the command, which refuses what a dishonest marketplace would sign anyway. */
  signUnchecked(template: object): string {
    const draft = { version: 4, fields: NAME, ...template };
    writeFileSync(this.demo.file("draft.json"), JSON.stringify(draft));
    const { hash } = this.demo.run<{ hash: string }>("template", "check", "draft.json");
    const secret = createPrivateKey(this.demo.read("template.key"));
    const key = Buffer.from(createPublicKey(secret).export({ format: "jwk" }).x!, "base64url").toString("hex");
    const message = Buffer.concat([Buffer.from("blindnotary template v1\0"), Buffer.from(hash, "hex")]);
    return JSON.stringify({ ...draft, signature: { key, value: sign(null, message, secret).toString("hex") } });
  }

  ask(template: string, changes: Partial<AskOptions> = {}): Promise<SignedAsk> {
    const issuer = { key: this.demo.read("issuer/identity.key"), certificate: this.demo.read("issuer/identity.cert") };
    const fleet = { notaries: this.notaries.map(({ url }) => byName(url)), relays: [this.relay.url] };
    return signAsk({ issuer, tenant: "market", template, bind: LOAN, origin: this.origin, ...fleet, ...changes });
  }

  /** As the demo's `atOneNotary`, for an ask. */
  get atOneNotary(): { notaries: string[] } {
    return { notaries: [byName(this.notaries[0]!.url)] };
  }

  /** Changes an ask's claims and signs it anew, as a thief of the ticket key could. */
  forge(signed: SignedAsk, changes: object): SignedAsk {
    const [header, claims = ""] = signed.ask.split(".");
    const changed = { ...(JSON.parse(Buffer.from(claims, "base64url").toString()) as object), ...changes };
    const text = `${header}.${Buffer.from(JSON.stringify(changed)).toString("base64url")}`;
    const signature = sign(null, Buffer.from(text), createPrivateKey(this.demo.read("issuer/identity.key")));
    return { ...signed, ask: `${text}.${signature.toString("base64url")}` };
  }

  /** Forgets what the last test did. */
  reset(): void {
    for (const gate of [this.relay, ...this.notaries]) gate.reset();
    this.visits.length = this.siteConnections = 0;
  }
}

export interface Asking {
  page: Page;
  /** Waits for what `requestProof` resolves with. */
  answer: () => Promise<{ status: Answer["status"]; proof?: Uint8Array; report?: FailureReport }>;
}

/** Opens a page at `origin`, which calls `requestProof`. */
export async function request(browser: Browser, origin: string, signed: SignedAsk, options = {}): Promise<Asking> {
  const tab = await browser.open(origin);
  await until("the page's script", () => tab.evaluate("'requestProof' in window"));
  const call = `requestProof(...${JSON.stringify([signed, options])})`;
  await tab.evaluate(
    `void ${call}.then(({ proof, ...rest }) => (window.answer = { ...rest, proof: proof?.toBase64() }))`,
  );
  return {
    page: tab,
    async answer() {
      const sent = await until("the page's answer", () => tab.evaluate("JSON.stringify(window.answer)"));
      const { proof, ...rest } = JSON.parse(sent as string) as { status: Answer["status"]; proof?: string };
      return { ...rest, ...(proof && { proof: Buffer.from(proof, "base64") }) };
    },
  };
}

/** Asks, agrees, and logs in as `user` if one is given. */
export async function begin(browser: Browser, origin: string, signed: SignedAsk, user?: string) {
  const asking = await request(browser, origin, signed);
  const flow = await browser.tab(FLOW);
  await press(flow, "Agree and log in");
  const bank = await browser.tab(BANK);
  if (user) await logIn(bank, user);
  return { ...asking, flow, bank };
}

/** Presses a button of the review once the proof is made. Until then a failover may replace the review, and void a press. */
export async function decide(flow: Page, words: string): Promise<void> {
  await proved(flow);
  await press(flow, words);
}

/** Waits for the screen that shows this of a POST, and has that sent. */
export async function approve(flow: Page, shown: string): Promise<void> {
  await see(flow, "Whatever it did will be done again");
  await see(flow, shown);
  await press(flow, "I only looked");
  await press(flow, "Send it again");
}

/** Waits for the review of a finished proof, since only that names its notary. */
export async function proved(flow: Page): Promise<void> {
  await until("the finished proof", async () => (await textsOf(flow, "dt")).includes("Notary")).catch(quoting(flow));
}

/** Gives the enclosing suite one browser. It and the market are reset after each test, and no page may have an error. */
export function useBrowser(launch: () => Promise<Browser>, market: () => Market): void {
  let browser: Browser;
  before(async () => (browser = await launch()));
  afterEach(async () => {
    await browser.reset();
    market().reset();
  });
  after(async () => {
    await browser.driver.close();
    assert.deepEqual(browser.errors, []);
  });
}
