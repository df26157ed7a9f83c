// The package's flow with no browser: its guards on sockets, and what it makes of a real fleet's refusals.
// Its rules are tested in crates/flow.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { type AskOptions, type Flow, type SignedAsk, startFlow, verify } from "blindnotary";
import type { Choice, FlowAction, FlowEvent, FlowScreen, ScreenKind } from "blindnotary/host";

import { environment } from "../package/dist/environment.js";
import { LOAN, Market, NAME_PAGE, startRelay } from "./market.js";
import { type Demo, start, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;
let market: Market;
let draft: object;
let host: Host;
/** How many messages have left on WebSockets while a count was being stored. */
let sentTooSoon = 0;
let heardWhileHeld = 0;
const sockets: WebSocket[] = [];

/** An app whose bank has set its cookie already. */
class Host {
  readonly actions: FlowAction[] = [];
  /** Its answers to `store_counts`, while its disk is slow. */
  unstored: FlowEvent[] | undefined;
  #flow!: Flow;
  #screen: FlowScreen | undefined;

  static async start(signed: SignedAsk): Promise<Host> {
    const { templateKeys } = JSON.parse(demo.read("extension.json")) as { templateKeys: string[] };
    const trust = ["trust.json", "second/trust.json"].map(demo.read);
    const sites = { fleetSites: ["127.0.0.1"], readableSites: [] };
    const settings = { name: "Ledgerlight", trust, templateKeys, ...sites, testAuthority: demo.read("ca.pem") };
    const stored = { counts: { logins: {}, unclaimed: {}, hashes: {} }, parcels: [] };
    const asked = { signed, origin: market.origin };
    const made = (host = new Host());
    made.#flow = await startFlow({ host: "app", settings, asked, ...stored }, (action) => made.#act(action));
    return made;
  }

  send(event: FlowEvent): Promise<void> {
    return this.#flow.send(event);
  }

  press(choice: Choice): Promise<void> {
    const { id, step } = this.#screen!;
    if (step === null) this.#screen = undefined;
    return this.send({ type: "pressed", screen: id, choice, checked: false });
  }

  /** The bank's script makes a request, and gets its answer. */
  async script(method: string, path: string): Promise<void> {
    const initiator = `https://${market.site}`;
    const request = { id: path, window: 1, kind: "script", method, url: initiator + path, initiator } as const;
    await this.send({ type: "request_begun", request });
    if (method === "GET")
      await this.send({ type: "request_sent", request, headers: [["Cookie", `id=${crypto.randomUUID()}`]] });
    await this.send({ type: "answered", request, status: 200 });
  }

  /** Waits for the review or a trouble, and gives all that it says. */
  async endsAt(kind: ScreenKind): Promise<string> {
    const screen = await until("an outcome", () => (this.#screen?.step === 2 ? undefined : this.#screen));
    assert.deepEqual(screen.kind, kind, JSON.stringify(screen));
    return JSON.stringify(screen);
  }

  /** Resolves with the proof. A session that takes a failed one's place needs a press of its own. */
  async share(): Promise<Buffer> {
    await this.endsAt("review");
    const delivered = () => this.actions.find((action) => action.type === "deliver");
    const { delivery } = await until("the proof", () => this.press("share").then(delivered));
    assert.ok("proof" in delivery);
    return Buffer.from(delivery.proof, "base64");
  }

  #act(action: FlowAction): void {
    this.actions.push(action);
    if (action.type === "show") this.#screen = action.screen;
    if (action.type === "open_bank") void this.send({ type: "bank_opened" });
    if (action.type === "read_cookies") void this.send({ type: "cookies", id: action.id, headers: [] });
    if (action.type !== "store_counts") return;
    const stored = { type: "counts_stored", id: action.id } as const;
    if (this.unstored) this.unstored.push(stored);
    else void this.send(stored);
  }
}

async function agree(changes: Partial<AskOptions> = {}, template = market.sign(draft)): Promise<Host> {
  await Host.start(await market.ask(template, { notaries: [market.notaries[0]!.url], ...changes }));
  await host.press("agree");
  return host;
}

async function logIn(...ask: Parameters<typeof agree>): Promise<Host> {
  await (await agree(...ask)).script("GET", "/me");
  return host;
}

/** Waits until the session has had much to say: it has begun a handshake, and a notary's heartbeats want answers. */
async function heldUp(): Promise<void> {
  heardWhileHeld = 0;
  await until("a notary's heartbeats", () => heardWhileHeld >= 4);
}

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  const small = ["--notaries", "1", "--replicas", "1"];
  await start("blindnotary", "cluster", "up", "--json", "--dir", demo.file("second"), ...small).next();
  market.answer = (_, response) => void response.setHeader("Content-Type", "application/json").end('{"name":"Ann"}');
  const [login, headers] = [`https://${market.site}/`, { Cookie: "id={{id}}" }];
  draft = { login, login_posts: [`${login}login`], requests: [{ url: `${login}me`, headers, ...NAME_PAGE }] };
  const { webSocket } = environment;
  environment.webSocket = (url) => {
    assert.equal(new URL(url).hostname, "127.0.0.1");
    const socket = webSocket(url);
    const send = socket.send.bind(socket);
    socket.send = (data) => {
      // The only text is a relay's opening message. It is part of a dial, so it may leave at any time.
      if (typeof data === "string")
        assert.match(
          data,
          /^{"version":1,"ticket":"[^"]*","tag":"[0-9a-f]{32}","host":"[^"]*","port":\d+,"heartbeat":true}$/,
        );
      else if (host.unstored?.length) sentTooSoon++;
      send(data);
    };
    socket.addEventListener("message", () => void (host.unstored?.length && heardWhileHeld++));
    sockets.push(socket);
    return socket;
  };
});

beforeEach(() => market.reset());

afterEach(async () => {
  await host.send({ type: "withdrawn" });
  await until("every socket to close", () => sockets.every((socket) => socket.readyState === socket.CLOSED));
  sockets.length = 0;
});

after(stopAll);

test("an early handshake sends nothing until its count is stored", async () => {
  await agree();
  const unstored: FlowEvent[] = (host.unstored = []);
  await host.script("POST", "/login");
  await heldUp();
  host.unstored = undefined;
  for (const event of unstored) await host.send(event);
  await host.script("GET", "/me");
  await host.share();
  const counts = host.actions.filter((action) => action.type === "store_counts").map(({ counts }) => counts);
  assert.deepEqual([Object.values(counts[0]!.unclaimed)[0]?.lost, counts.at(-1)!.unclaimed, sentTooSoon], [1, {}, 0]);
});

test("nor does it send anything if the flow ends first", async () => {
  await agree();
  host.unstored = [];
  await host.script("POST", "/login");
  await heldUp();
  await host.send({ type: "failed", message: "the disk is full" });
  await until("every socket to close", () => sockets.every((socket) => socket.readyState === socket.CLOSED));
  assert.equal(sentTooSoon, 0);
});

test("both of an ask's fleets vouch", async () => {
  const [key, certificate] = ["key", "cert"].map((kind) => demo.read(`second/issuer/identity.${kind}`));
  const nodes = JSON.parse(demo.read("second/nodes.json")) as { role: string; addr: string }[];
  const notaries = nodes.filter(({ role }) => role === "notary").map(({ addr }) => addr);
  const otherFleets = [{ issuer: { key: key!, certificate: certificate! }, tenant: "market", notaries }];
  const template = market.sign({ ...draft, fleets: 2 });
  const proof = await (await logIn({ otherFleets }, template)).share();
  const lender = { trust: ["trust.json", "second/trust.json"].map(demo.read), cacert: demo.read("ca.pem") };
  const { sessions } = await verify(proof, { ...lender, template, bind: LOAN });
  assert.equal(sessions.length, 2);
});

for (const [role, trouble] of [
  ["notaries", "service_silent"],
  ["relays", "relay_down"],
] as const) {
  test(`the ${role} are down, and then aren't`, async () => {
    (role === "relays" ? market.relay : market.notaries[0]!).reset("down");
    await (await logIn()).endsAt({ trouble });
    market.reset();
    await host.press("retry");
    await host.share();
  });

  test(`an ask can't name the bank among its ${role}`, async () => {
    await logIn({ [role]: [`wss://${market.site}/logout`] });
    assert.match(await host.endsAt({ trouble }), /may be on a bank's site/);
  });

  test(`nor any other host that the app wasn't built with, among its ${role}`, async () => {
    await logIn({ [role]: [market.relay.url.replace("127.0.0.1", "localhost")] });
    assert.match(await host.endsAt({ trouble }), /wasn't built with localhost in fleetHosts/);
  });
}

test("the relay doesn't allow the bank", async () => {
  await logIn({ relays: [await startRelay(demo, [`harbor.test:${demo.port}`])] });
  await host.endsAt({ trouble: "relay_refuses" });
});

test("the fleet is newer than the app", async () => {
  market.relay.reset("newer");
  await (await logIn()).endsAt({ trouble: "outdated" });
});

test("the ask is newer than the app", async () => {
  await Host.start(market.forge(await market.ask(market.sign(draft)), { version: 2 }));
  await host.endsAt({ trouble: "outdated" });
});

test("the ticket has expired, though the ask hasn't", async () => {
  const notaries = [market.notaries[0]!.url];
  const { ticket } = await market.ask(market.sign(draft), { validForSeconds: 0 });
  await Host.start({ ...(await market.ask(market.sign(draft), { notaries })), ticket });
  await host.press("agree");
  await host.endsAt({ trouble: "expired" });
});

test("a malformed event is rejected, half a character is read, and the flow goes on", async () => {
  await agree();
  await assert.rejects(host.send({ type: "answered", status: "secret" } as never), { kind: "usage" });
  await host.send({ type: "navigating", window: 1, url: "\ud800" });
  await host.script("GET", "/me");
  await host.share();
});
