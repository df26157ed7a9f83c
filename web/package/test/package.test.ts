// Packs the package, installs it outside the checkout, and runs it against real processes.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { createServer as createTlsServer, get, request as send } from "node:https";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { pipeline } from "node:stream";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";
import type { Worker } from "node:worker_threads";

import type * as Package from "../dist/index.js";

const packageDir = fileURLToPath(new URL("..", import.meta.url));
const binaries = process.env.BLINDNOTARY_BIN_DIR ?? join(packageDir, "../../target/release");
const dir = mkdtempSync(join(tmpdir(), "blindnotary-"));
process.env.XDG_STATE_HOME = dir;
const children: ChildProcess[] = [];
const read = (name: string) => readFileSync(join(dir, name), "utf8");
const BALANCE = "/accounts/0/balance";
const LAYOUT = ["layout"];

/** A template that shows the name. With `least`, it also proves that some account has that much. */
const ALLOW = ["harbor.test", "GET harbor.test/api/accounts"];

function templateOf(url: string, least?: string): string {
  const accounts = least ? [{ number: "{value}", type: "{value}", currency: "USD", balance: "{balance}" }] : "{skip}";
  const request = {
    url,
    headers: { Cookie: "session={{session}}" },
    content_type: "application/json",
    json: { name: "{name}", branch: "{value}", accounts, transactions: "{skip}" },
    lists: least && { "/accounts": { take: "one" } },
  };
  const fields = {
    name: { type: "name", show: true },
    balance: least && { type: "amount", like: "1234.56", at_least: least },
  };
  return JSON.stringify({ version: 4, requests: [request], fields });
}

let api: typeof Package;
/** The package as a bundler may leave it, without its workers' script. */
let workerless: typeof Package;
let bank: { host: string; port: number; cookie: string; balance: string };
let relay: string;
let request: Package.PageRequest;
let borrower: Package.ProveOptions;
let lender: Package.VerifyOptions;

function start(program: string, ...args: string[]) {
  const child = spawn(join(binaries, program), args, { cwd: dir, stdio: ["ignore", "pipe", "inherit"] });
  children.push(child);
  return createInterface(child.stdout);
}

/** These tests count sessions, and most share a login. With a second notary, a busy machine would add a failover. */
function atOneNotary(): { notaries: string[] } {
  const nodes = JSON.parse(read("nodes.json")) as { role: string; addr: string }[];
  return { notaries: [nodes.find(({ role }) => role === "notary")!.addr] };
}

async function firstLine(lines: ReturnType<typeof start>) {
  return JSON.parse(String((await once(lines, "line"))[0])) as { addr: string };
}

/** The balance as the bank spells it, fetched with Node's own TLS. */
async function balanceAt(port: number, servername: string, cookie: string): Promise<string> {
  const options = { host: "127.0.0.1", port, servername, path: "/api/accounts", ca: read("bank/ca.pem") };
  const request = get({ ...options, headers: { cookie }, agent: false });
  const [response] = (await once(request, "response")) as [NodeJS.ReadableStream];
  return /"balance": ?([0-9.]+)/.exec(await text(response))?.[1] ?? "";
}

/** A cookie of its own, for a test that loses sessions. */
async function newLogin(): Promise<string> {
  const options = { host: "127.0.0.1", port: bank.port, servername: bank.host, ca: read("bank/ca.pem"), agent: false };
  const posted = send({ ...options, method: "POST", path: "/login" }).end("user=ann");
  const [response] = (await once(posted, "response")) as [IncomingMessage];
  return response.resume().headers["set-cookie"]![0]!.split(";")[0]!;
}

before(
  async () => {
    const npm = (cwd: string, ...args: string[]) =>
      execFileSync("npm", [...args, "--silent"], { cwd, encoding: "utf8" });
    writeFileSync(join(dir, "package.json"), "{}");
    const pack = (folder: string) => `./${npm(dir, "pack", "--ignore-scripts", folder).trim()}`;
    npm(dir, "install", "--offline", pack(packageDir), pack(join(packageDir, "../node_modules/ws")));
    writeFileSync(join(dir, "entry.mjs"), 'export * from "blindnotary";');
    api = (await import(pathToFileURL(join(dir, "entry.mjs")).href)) as typeof Package;
    const filter = (path: string) => !path.endsWith("node-task-worker.js");
    cpSync(join(dir, "node_modules/blindnotary"), join(dir, "workerless"), { recursive: true, filter });
    workerless = (await import(pathToFileURL(join(dir, "workerless/dist/node.js")).href)) as typeof Package;

    start("blindnotary", "cluster", "up", "--dir", ".", "--notaries", "2", "--replicas", "3");
    const printed: Record<string, string> = {};
    for await (const line of start("harbor", "--dir", "bank", "--listen", "127.0.0.1:0", "--key", "p256")) {
      const [name = "", value = ""] = line.split(/ +/);
      printed[name] = value;
      if (name === "cacert") break;
    }
    const { hostname, port } = new URL(printed.url ?? "");
    const balance = await balanceAt(Number(port), hostname, printed.cookie ?? "");
    bank = { host: hostname, port: Number(port), cookie: printed.cookie ?? "", balance };
    while (!existsSync(join(dir, "nodes.json"))) await sleep(50);
    const server = `${bank.host}:${bank.port}`;
    const flags = ["--trust", "trust.json", "--allow", server, "--resolve", `${server}:127.0.0.1`];
    relay = `ws://${(await firstLine(start("blindnotary", "relay", "--json", "--listen", "127.0.0.1:0", ...flags))).addr}`;

    const cacert = read("bank/ca.pem");
    request = { url: `https://${server}/api/accounts?size=32768`, headers: { Cookie: bank.cookie } };
    const resolve = { [server]: "127.0.0.1" };
    borrower = { config: read("client.toml"), ...atOneNotary(), cacert, resolve, revealQuery: ["size"], agree: LAYOUT };
    lender = { trust: read("trust.json"), url: request.url, cacert };
  },
  { timeout: 120_000 },
);

after(async () => {
  const running = children.filter((child) => child.exitCode === null);
  await Promise.all(running.map((child) => (child.kill(), once(child, "exit"))));
  rmSync(dir, { recursive: true });
});

test("proves a balance that the package and the command both verify", async () => {
  const steps: string[] = [];
  const onProgress = ({ step }: Package.Progress) => steps.push(step);
  const { proof, view } = await api.prove(request, { ...borrower, reveal: [BALANCE], bind: "loan 7", onProgress });
  const expected = ["connecting", "preparing", "handshake", "waiting", "receiving", "attesting", "proving"];
  assert.deepEqual([...new Set(steps)], expected);
  assert.ok(!Buffer.from(proof).includes(bank.cookie));

  await assert.rejects(api.verify(proof, { ...lender, bind: "loan 7" }), { kind: "policy", reason: "part" });
  const verified = await api.verify(proof, { ...lender, bind: "loan 7", maxAgeSeconds: 3600, inspect: true });
  assert.deepEqual(verified.fields, { [BALANCE]: bank.balance });
  assert.deepEqual(verified.response, view.response);
  writeFileSync(join(dir, "page.proof"), proof);
  const command = [
    "verify",
    "page.proof",
    "--inspect",
    "--trust",
    "trust.json",
    "--url",
    request.url,
    "--bind",
    "loan 7",
    "--cacert",
    "bank/ca.pem",
  ];
  const printed = execFileSync(join(binaries, "blindnotary"), [...command, "--json"], { cwd: dir, encoding: "utf8" });
  assert.deepEqual({ ...JSON.parse(printed), trust: null }, { ...verified, trust: null });

  for (const [reason, stricter] of [
    ["bind", { bind: "loan 8" }],
    ["server", { url: "https://other.test/api/accounts" }],
    ["request", { url: request.url.replace("accounts", "other") }],
    ["field", { get: ["/name"] }],
    ["age", { maxAgeSeconds: 0 }],
  ] as const) {
    const options = { ...lender, bind: "loan 7", ...stricter } as Package.VerifyOptions;
    await assert.rejects(api.verify(proof, options), { kind: "policy", reason });
  }
  await assert.rejects(api.verify(proof, lender), { kind: "policy", reason: "bind" });
  const { trust, cacert } = lender;
  await assert.rejects(api.verify(proof, { trust, cacert, server: bank.host }), { kind: "usage" });
  const inspected = await api.verify(proof, { trust, cacert, server: bank.host, inspect: true });
  assert.deepEqual([inspected.genuine, inspected.valid], [true, undefined]);
  const forged = proof.map((byte, index) => (index === proof.length >> 1 ? byte ^ 1 : byte));
  await assert.rejects(api.verify(forged, lender), { party: "borrower" });
});

test("proves over WebSocket with a prepared session, and discloses again offline", async () => {
  const prepared = await api.prepare({ config: borrower.config, relay, url: request.url });
  const steps: string[] = [];
  const { capture } = await api.prove(request, {
    ...borrower,
    relay,
    prepared,
    reveal: ["/name"],
    onProgress: ({ step }) => steps.push(step),
  });
  assert.equal(steps[0], "handshake");
  const { proof } = await api.disclose(capture, { atLeast: [`${BALANCE}=1`], revealQuery: ["size"], agree: LAYOUT });
  assert.deepEqual((await api.verify(proof, { ...lender, allowV1Template: true })).at_least, { [BALANCE]: "1" });
});

test("a whole body comes as its exact bytes, and also as a field only if it is text", async () => {
  const whole = async (url: string, revealQuery: string[]) => {
    const { proof } = await api.prove({ ...request, url }, { ...borrower, reveal: ["body"], revealQuery });
    return api.verify(proof, { ...lender, url, get: ["body"] });
  };
  const pdf = await whole(new URL("/terms.pdf", request.url).href, []);
  assert.equal(Buffer.from(pdf.body!).toString("latin1"), "%PDF-1.4\n%\xe2\xe3\xcf\xd3\n%%EOF\n");
  assert.deepEqual(pdf.fields, {});
  const latin = await whole(`${request.url}&charset=latin1`, ["size", "charset"]);
  assert.equal(latin.fields.body, Buffer.from(latin.body!).toString("latin1"));
  const part = await api.prove(request, { ...borrower, reveal: [BALANCE] });
  assert.equal((await api.verify(part.proof, { ...lender, inspect: true })).body, undefined);
});

test("a mistyped selector costs no second session", async () => {
  const error = await api.prove(request, { ...borrower, reveal: ["/balanse"] }).catch((error: unknown) => error);
  assert.ok(error instanceof api.BlindnotaryError && error.capture);
  const { view } = await api.disclose(error.capture, { reveal: [BALANCE], agree: LAYOUT });
  assert.equal(view.fields[BALANCE], bank.balance);
});

test("a code is shown only with consent to its very text, which costs no second session", async () => {
  const code = "4be0643f1d98573b97cdca98a65347dd";
  const asked = { reveal: [BALANCE], revealQuery: ["size", "ref"] };
  const withCode = { ...request, url: `${request.url}&ref=${code}` };
  const error = await api.prove(withCode, { ...borrower, ...asked }).catch((error: unknown) => error);
  assert.ok(error instanceof api.BlindnotaryError && error.capture && error.reason === "consent");
  const { view } = await api.disclose(error.capture, { ...asked, willReview: true });
  const agree = view.needs_consent.map(({ text }) => text);
  assert.deepEqual(agree, [code, ...LAYOUT]);
  await api.disclose(error.capture, { ...asked, agree });
  await assert.rejects(api.disclose(error.capture, { ...asked, agree: ["another text"] }), { reason: "consent" });
});

test("the relay's refusal names the relay", async () => {
  const unlisted = { url: `https://localhost:${bank.port}/` };
  await assert.rejects(api.prove(unlisted, { ...borrower, relay, reveal: ["body"], revealQuery: [] }), {
    party: "relay",
    message: /allow-list/,
    attempt: /^[0-9a-f]{32}$/,
  });
});

test("cancelling rejects with the signal's reason", async () => {
  const controller = new AbortController();
  const onProgress = ({ step }: Package.Progress) => step === "handshake" && controller.abort("changed my mind");
  const proving = api.prove(request, { ...borrower, reveal: ["body"], onProgress, signal: controller.signal });
  await assert.rejects(proving, (reason) => reason === "changed my mind");
});

test("a misspelt or nonsensical option is an error, never a default", async () => {
  await assert.rejects(api.prove(request, { ...borrower, reveals: [BALANCE] } as never), { kind: "usage" });
  await assert.rejects(api.verify(new Uint8Array(), { ...lender, binding: "x" } as never), { kind: "usage" });
  await assert.rejects(api.verify(new Uint8Array(), { ...lender, maxAgeSeconds: NaN }), { kind: "usage" });
});

test("a demand that was never given a value is an error, and so is a proof that shows nothing", async () => {
  const { proof } = await api.prove(request, { ...borrower, reveal: [BALANCE] });
  for (const nothing of [null, undefined, () => "loan 7"]) {
    await assert.rejects(api.verify(proof, { ...lender, bind: nothing as never }), { kind: "usage" });
    await assert.rejects(api.verify(proof, { ...lender, get: nothing as never }), { kind: "usage" });
    await assert.rejects(api.prove(request, { ...borrower, reveal: [BALANCE], bind: nothing as never }), {
      kind: "usage",
    });
  }
  await assert.rejects(api.prove(request, borrower), { kind: "usage" });
});

test("a body is sent as the bytes under its view", async () => {
  const { buffer } = new TextEncoder().encode("..amount=5..");
  for (const body of [new DataView(buffer, 2, 8), new Uint16Array(buffer, 2, 4), buffer.slice(2, 10)]) {
    const { view } = await api.prove({ ...request, body }, { ...borrower, reveal: [BALANCE], revealRequestBody: true });
    assert.deepEqual(view.request.body, [{ text: "amount=5" }]);
  }
});

test("a login's lost sessions are counted across calls, or by the caller", async () => {
  const cut = { url: `${request.url}&cut=9`, headers: { Cookie: await newLogin() } };
  const options = { ...borrower, reveal: [BALANCE], secrets: "random" as const };
  await assert.rejects(api.prove(cut, { ...options, sessionsLost: 2 }), { advice: "log_in_again", sessionsLost: 3 });
  for (let call = 0; call < 3; call++) await api.prove(cut, options).catch(() => {});
  await assert.rejects(api.prove(cut, options), { kind: "login_spent", advice: "log_in_again" });
  const call = `(await import("blindnotary")).prove(...${JSON.stringify([cut, options])})`;
  const restarted = ["--input-type=module", "--eval", `${call}.catch(({ kind }) => console.log(kind))`];
  assert.equal((await promisify(execFile)(process.execPath, restarted, { cwd: dir })).stdout, "login_spent\n");
});

test("a short value that is hidden allows one lost session, unless the borrower declares it no secret", async () => {
  const cut = { url: `${request.url}&cut=9`, headers: { Cookie: await newLogin() } };
  const counts: number[] = [];
  const options = { ...borrower, reveal: [BALANCE], sessionsLost: 0, onSessionsLost: (it: number) => counts.push(it) };
  await assert.rejects(api.prove(cut, options), { advice: "log_in_again", sessionsLost: 1 });
  assert.equal(counts.at(-1), 1);
  await assert.rejects(api.prove(cut, { ...options, secrets: "random" }), { advice: "retry", sessionsLost: 1 });
  await assert.rejects(api.prove(cut, { ...options, secrets: "none" as never }), { kind: "usage" });
});

test("no session runs whose count can't be stored, but a count that can't be lowered costs no proof", async () => {
  const page = { url: request.url, headers: { Cookie: await newLogin() } };
  const full = new Error("the disk is full");
  const failingAt = (bad: number) => ({
    ...borrower,
    reveal: [BALANCE],
    sessionsLost: 0,
    onSessionsLost(count: number) {
      if (count === bad) throw full;
    },
  });
  await assert.rejects(api.prove(page, failingAt(1)), full);
  assert.ok((await api.prove(page, failingAt(0))).proof.length > 0);
});

test("a store that returns a promise is awaited: before the session, before the next count, and before the end", async () => {
  const cookie = await newLogin();
  const page = { url: request.url, headers: { Cookie: cookie } };
  const events: string[] = [];
  const slowly = (whose: string) => async (count: number) => {
    events.push("storing");
    await sleep(count > 0 ? 2000 : 50);
    events.push(`${whose} ${count}`);
  };
  const onProgress = ({ step }: Package.Progress) => step === "waiting" && events.push("sent");
  const counted = { ...atOneNotary(), onProgress, onSessionsLost: slowly("login") };
  function assertAwaited() {
    const stores = events.filter((it) => it !== "sent");
    const isInTurn = stores.length % 2 === 0 && stores.every((it, at) => (it === "storing") === (at % 2 === 0));
    assert.ok(isInTurn && events.slice(0, events.indexOf("sent")).includes("login 1"), events.join());
    events.length = 0;
  }
  await api.prove(page, { ...borrower, reveal: [BALANCE], sessionsLost: 0, ...counted });
  assertAwaited();

  const { config, cacert, resolve } = borrower;
  await api.proveTemplate(templateOf(request.url.replace(/\?.*/, "")), {
    ...{ config, cacert, resolve, bind: "loan 7", allow: ALLOW, willReview: true, ...counted },
    login: { vars: { session: cookie.split("=")[1]! }, sessionsLost: 0 },
    loggingIn: new api.LoginSignal({ sessionsLost: 1, onSessionsLost: slowly("signal") }),
  });
  assertAwaited();

  const full = new Error("the disk is full");
  const failing = { ...counted, sessionsLost: 0, onSessionsLost: () => sleep(50).then(() => Promise.reject(full)) };
  await assert.rejects(api.prove(page, { ...borrower, reveal: [BALANCE], ...failing }), full);
  assert.deepEqual(events, []);
  const prepared = await api.prepare({ config, cacert, resolve, ...atOneNotary() });
  const late = { ...failing, prepared, onSessionsLost: () => sleep(2000).then(() => Promise.reject(full)) };
  await assert.rejects(api.prove(page, { ...borrower, reveal: [BALANCE], ...late }), full);
  assert.deepEqual(events, []);
});

test("a POST's capture is handed over before its attestation is asked for, and the log has the rest", async () => {
  const captures: (Uint8Array | undefined)[] = [];
  const order = { url: request.url, headers: { Cookie: await newLogin() }, body: "a=1" };
  const shown = { reveal: [BALANCE], revealQuery: ["size"], agree: LAYOUT };
  await api.prove(order, { ...borrower, ...shown, onCapture: (capture) => captures.push(capture) });
  await assert.rejects(api.disclose(captures[0]!, shown), /finishCapture/);
  for (const capture of captures) {
    const { view } = await api.disclose(await api.finishCapture(capture!, { config: borrower.config }), shown);
    assert.ok(view.fields?.[BALANCE]);
  }
});

test("a proof advises a new login once the old one has lost a session, unless the caller counts", async () => {
  const page = { url: request.url, headers: { Cookie: await newLogin() } };
  const options = { ...borrower, reveal: [BALANCE], secrets: "random" as const };
  assert.equal((await api.prove(page, options)).advice, undefined);
  await assert.rejects(api.prove({ ...page, url: `${page.url}&cut=9` }, options));
  assert.equal((await api.prove(page, options)).advice, "log_in_again");
  assert.equal((await api.prove(page, { ...options, sessionsLost: 2 })).advice, undefined);
});

test("a relay that is down or hung gives way to the next, and is never taken for the bank", async (t) => {
  const held: Socket[] = [];
  const hung = createServer((socket) => held.push(socket)).listen(0, "127.0.0.1");
  t.after(() => (held.forEach((socket) => socket.destroy()), hung.close()));
  await once(hung, "listening");
  const { port } = hung.address() as AddressInfo;
  // Nothing listens at this address, though the port is ours at 127.0.0.1.
  const bad = [`ws://127.0.0.2:${port}`, `ws://127.0.0.1:${port}`];
  const options = { ...borrower, reveal: [BALANCE] };
  assert.equal((await api.prove(request, { ...options, relay: [...bad, relay] })).attempts, 1);
  const fresh = { ...request, headers: { Cookie: await newLogin() } };
  await assert.rejects(api.prove(fresh, { ...options, relay: bad[0] }), { party: "relay", advice: "retry" });
});

test("a relay that freezes or dies once it carries bytes gives way too, and is blamed if it is the only one", async (t) => {
  const held: Socket[] = [];
  t.after(() => held.forEach((socket) => socket.destroy()));
  for (const dies of [false, true]) {
    // It carries nothing more after the relay has said that it is ready.
    const failing = createServer((near) => {
      const far = connect(Number(new URL(relay).port), "127.0.0.1");
      let isReady = false;
      far.on("data", (bytes) => (near.write(bytes), (isReady ||= bytes.includes("alive"))));
      near.on("data", (bytes) => (isReady ? dies && near.destroy() : far.write(bytes)));
      near.on("close", () => far.destroy());
      held.push(...[near, far].map((socket) => socket.on("error", () => {})));
    }).listen(0, "127.0.0.1");
    t.after(() => failing.close());
    await once(failing, "listening");
    const bad = `ws://127.0.0.1:${(failing.address() as AddressInfo).port}`;
    const fresh = { ...request, headers: { Cookie: await newLogin() } };
    const options = { ...borrower, reveal: [BALANCE] };
    const { view } = await api.prove(fresh, { ...options, relay: [bad, relay] });
    assert.equal(view.fields[BALANCE], await balanceAt(bank.port, bank.host, fresh.headers.Cookie));
    await assert.rejects(api.prove(fresh, { ...options, relay: bad }), { party: "relay", advice: "retry" });
  }
});

test("a relay is dialled ahead of a login, once, and a spare that dies or isn't needed costs nothing", async (t) => {
  const open = new Set<Socket>();
  let dialled = 0;
  const proxy = createServer((near) => {
    const far = connect(Number(new URL(relay).port), "127.0.0.1");
    dialled++;
    open.add(near);
    pipeline(near, far, near, () => open.delete(near));
  }).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  await once(proxy, "listening");
  const until = async (holds: () => boolean) => {
    while (!holds()) await sleep(10);
  };
  const page = { url: request.url.replace(/\?.*/, ""), headers: request.headers };
  const template = templateOf(page.url);

  /** Resolves with the connections that were made after the first activity. */
  const prove = async (meanwhile: () => Promise<unknown> | void) => {
    const loggingIn = new EventTarget();
    let isPrepared = false;
    const login = until(() => isPrepared && open.size === 0).then(async () => {
      dialled = 0;
      for (let event = 0; event < 3; event++) loggingIn.dispatchEvent(new Event("activity"));
      await until(() => open.size === 1);
      await meanwhile();
      return { requests: [{ method: "GET", ...page }] };
    });
    const { attempts } = await api.proveTemplate(template, {
      config: borrower.config,
      cacert: borrower.cacert,
      ...atOneNotary(),
      relay: `ws://127.0.0.1:${(proxy.address() as AddressInfo).port}`,
      bind: "loan 7",
      allow: ALLOW,
      willReview: true,
      onProgress: ({ step }) => (isPrepared ||= step === "prepared"),
      login,
      loggingIn,
    });
    assert.equal(attempts, 1);
    return dialled;
  };
  assert.equal(await prove(() => {}), 1);
  const cut = async () => {
    open.forEach((socket) => socket.destroy());
    await until(() => open.size === 0);
    await sleep(100);
  };
  assert.equal(await prove(cut), 2);
  await assert.rejects(
    prove(() => Promise.reject(new Error("left"))),
    /left/,
  );
  await until(() => open.size === 0);
});

test("a template is prepared while its login is awaited, proved and verified", async () => {
  const page = { url: request.url.replace(/\?.*/, ""), headers: request.headers };
  const template = templateOf(page.url, "5000");
  const { requests } = await api.readTemplate(template);
  assert.deepEqual(requests[0]?.holes, [{ name: "session", place: "cookie", key: "session", mayLogIn: true }]);

  let logIn!: (login: Package.TemplateLogin) => void;
  const login = new Promise<Package.TemplateLogin>((resolve) => (logIn = resolve));
  const counts: number[] = [];
  const onSessionsLost = (count: number) => counts.push(count);
  const onProgress = ({ step }: Package.Progress) =>
    step === "preparing" && logIn({ requests: [{ method: "GET", ...page }], sessionsLost: 1 });
  const { config, cacert, resolve } = borrower;
  const fleet = {
    config,
    ...atOneNotary(),
    cacert,
    resolve,
    bind: "loan 7",
    allow: ALLOW,
    willReview: true,
  };
  const { proof, view } = await api.proveTemplate(template, { ...fleet, login, onProgress, onSessionsLost });
  assert.deepEqual([Math.max(...counts), counts.at(-1)], [2, 1]);
  const options = { trust: lender.trust, cacert, template, bind: "loan 7" };
  const verified = await api.verify(proof, options);
  assert.deepEqual(
    [verified.valid, Object.values(verified.at_least), verified.fields],
    [true, ["5000.00"], view.fields],
  );
  await assert.rejects(api.verify(proof, { ...options, bind: "loan 8" }), { kind: "policy", reason: "bind" });
  await assert.rejects(api.verify(proof, { ...options, template: template.replace("5000", "4000") }), {
    kind: "statement",
    reason: "template",
  });

  const lapsed = { vars: { session: "0".repeat(48) } };
  await assert.rejects(api.proveTemplate(template, { ...fleet, login: lapsed }), { advice: "log_in_again" });
  await assert.rejects(api.proveTemplate(template, { ...fleet, login: { vars: { sesion: "x" } } }), { kind: "usage" });
  await assert.rejects(api.proveTemplate(template, { ...fleet, login: Promise.reject(new Error("left")) }), /left/);
  await assert.rejects(api.readTemplate(template.replace('"url"', '"uri"')), ({ mistakes }: Package.BlindnotaryError) =>
    mistakes!.some(({ at }) => at.startsWith("requests[0]")),
  );
});

test("a signal makes the session ready and hands its count to the login, and the preview is what is proved", async () => {
  const template = templateOf(request.url.replace(/\?.*/, ""));
  const unnamed = { config: borrower.config, cacert: borrower.cacert, resolve: borrower.resolve, bind: "loan 7" };
  const fleet = { ...unnamed, ...atOneNotary(), allow: ALLOW, willReview: true };
  const vars = { session: bank.cookie.split("=")[1]! };
  await assert.rejects(api.proveTemplate(template, { ...unnamed, login: { vars } }), { kind: "credential" });
  const previews: Package.Verified[] = [];
  /** The login comes at this step. */
  async function prove(loggingIn: Package.LoginSignal, at: Package.Progress["step"]) {
    let logIn!: (login: Package.TemplateLogin) => void;
    const login = new Promise<Package.TemplateLogin>((resolve) => (logIn = resolve));
    const onProgress = ({ step }: Package.Progress) => step === at && logIn({ vars, sessionsLost: 0 });
    loggingIn.submitted();
    const onPreview = (view: Package.Verified) => previews.push(view);
    return api.proveTemplate(template, { ...fleet, login, loggingIn, onProgress, onPreview });
  }
  const counts: number[] = [];
  const onSessionsLost = (count: number) => counts.push(count);
  const ready = await prove(new api.LoginSignal({ onSessionsLost }), "ready");
  assert.deepEqual([ready.sessionsLost, counts[0], counts.at(-1)], [0, 1, 0]);
  const charged = await prove(new api.LoginSignal({ sessionsLost: 2, onSessionsLost }), "prepared");
  assert.deepEqual([charged.sessionsLost, counts.at(-1)], [2, 0]);
  assert.throws(() => new api.LoginSignal({ sessionsLost: -1 }), { kind: "usage" });

  const [preview] = previews as [Package.Verified];
  assert.deepEqual([previews.length, preview.genuine, api.disclosesSame(preview, ready.view)], [2, false, true]);
  for (const other of [charged.view, { ...ready.view, fields: { name: "Bob" } }]) {
    assert.ok(!api.disclosesSame(preview, other));
  }
});

test("no option of verify is switched off by a variable that was never set, unless it only allows", async () => {
  const { proof } = await api.prove(request, { ...borrower, reveal: [BALANCE] });
  for (const name of ["crl", "requireTls13", "refuseTlsTickets", "cacert", "template", "status", "method", "body"]) {
    const refusal = { kind: "usage", message: new RegExp(`\`${name}\` is undefined`) };
    await assert.rejects(api.verify(proof, { ...lender, [name]: undefined }), refusal);
  }
  class Strict {
    get requireTls13(): boolean {
      return true;
    }
  }
  for (const inherited of [new Strict(), Object.create({ bind: "loan 7" }) as object]) {
    const refusal = { kind: "usage", message: /is inherited/ };
    await assert.rejects(api.verify(proof, Object.assign(inherited, lender)), refusal);
  }
  const bound = Object.assign(Object.create({ bind: "loan 7" }) as object, borrower, { reveal: [BALANCE] });
  await assert.rejects(api.prove(request, bound), { kind: "usage" });
  for (const name of ["templateKeys", "crl", "certificateKeys", "certificateNames"]) {
    await assert.rejects(api.verify(proof, { ...lender, [name]: [] }), { kind: "usage", message: /is empty/ });
  }
  assert.ok(
    (await api.verify(proof, { ...lender, inspect: true, allowNoAlpn: undefined, requireTls13: false })).genuine,
  );
});

test("an option of the wrong type is named, and its value is never quoted", async () => {
  const secret = 482913;
  const options = { ...borrower, reveal: [BALANCE] };
  const template = templateOf(request.url);
  const withHeaders = (headers: unknown) => api.prove({ ...request, headers } as never, options);
  const withLogin = (login: unknown) =>
    api.proveTemplate(template, { config: borrower.config, bind: "7", login } as never);
  for (const [name, call] of [
    ["headers", () => withHeaders([`Cookie: session=${secret}`])],
    ["headers", () => withHeaders(`Cookie: session=${secret}`)],
    ["headers", () => withHeaders({ "X-Pin": secret })],
    ["vars", () => withLogin({ vars: { session: secret } })],
    ["vars", () => withLogin({ vars: `session=a, expected ${secret}` })],
    ["requests", () => withLogin({ requests: [{ method: "POST", url: request.url, body: secret }] })],
    ["vars", () => api.takeValues(template, { vars: { session: secret } } as never)],
    ["issuer", () => api.signAsk({ issuer: `key ${secret}` } as never)],
  ] as const) {
    await assert.rejects(call(), ({ kind, message }: Package.BlindnotaryError) => {
      assert.deepEqual(
        [kind, message.includes(`\`${name}`), message.includes(`${secret}`)],
        ["usage", true, false],
        message,
      );
      return true;
    });
  }
});

/** Runs a program of its own, which has `api`, `request` and `borrower`, and gives what it printed. */
async function runProgram(source: string): Promise<string> {
  const given = `const [request, borrower] = ${JSON.stringify([request, { ...borrower, reveal: [BALANCE] }])};`;
  const flags = ["--expose-gc", "--input-type=module", "-e", `import * as api from "blindnotary"; ${given} ${source}`];
  return (await promisify(execFile)(process.execPath, flags, { cwd: dir, timeout: 120_000 })).stdout.trim();
}

test("a time limit holds while a login is awaited, though nothing else refers to its signal", async () => {
  const said = await runProgram(`
    await api.init();
    const { config, cacert, resolve } = borrower;
    const options = () => ({ config, cacert, resolve, bind: "7", login: new Promise(() => {}), signal: AbortSignal.timeout(1000) });
    const proving = api.proveTemplate(${JSON.stringify(templateOf(request.url))}, options());
    setInterval(gc, 50);
    setTimeout(() => process.exit(console.log("still waiting")), 30_000);
    process.exit(await proving.catch(({ name }) => console.log(name)));`);
  assert.equal(said, "TimeoutError");
});

test("neither a listener that throws nor the abort of a call with a bad option ends the program", async () => {
  const said = await runProgram(`
    const { view } = await api.prove(request, { ...borrower, onProgress: () => { throw new Error("listener") } });
    const controller = new AbortController();
    const aborting = { toJSON: () => (controller.abort(), 1) };
    const failure = await api.prove(request, { ...borrower, reveals: aborting, signal: controller.signal }).catch((it) => it);
    await new Promise((resolve) => setTimeout(resolve));
    console.log(view.genuine, failure instanceof Error);`);
  assert.equal(said, "true true");
});

/** Starts a POST at a site that answers it only when told to, and gives a way to prove that site's other pages. */
async function besidePost(t: TestContext, { prove }: typeof Package) {
  const ended: string[] = [];
  let isPosted: (answer: () => void) => void;
  const posted = new Promise<() => void>((resolve) => (isPosted = resolve));
  const tls = { cert: read("bank/chain.pem"), key: read("bank/key.pem") };
  const site = createTlsServer(tls, ({ method, url }, response) => {
    const answer = (page: object) =>
      void response.setHeader("Content-Type", "application/json").end(JSON.stringify(page));
    if (url === "/moved") return void response.writeHead(302, { Location: "/small", "Content-Length": 0 }).end();
    if (method !== "POST") return answer({ filler: "x".repeat(url === "/large" ? 300_000 : 1), name: "Ann" });
    isPosted(() => answer({ name: "Bob" }));
  }).listen(0, "127.0.0.1");
  t.after(() => (site.closeAllConnections(), site.close()));
  await once(site, "listening");
  const server = `${bank.host}:${(site.address() as AddressInfo).port}`;
  const options = { ...borrower, resolve: { [server]: "127.0.0.1" }, reveal: ["/name"], revealQuery: [] };
  const urlOf = (path: string) => `https://${server}${path}`;
  const get = (path: string, others: Partial<Package.ProveOptions> = {}, body?: string) =>
    prove(
      { url: urlOf(path), body, headers: { Cookie: `session=${randomUUID()}` } },
      { ...options, ...others },
    ).finally(() => ended.push(path));
  const stop = new AbortController();
  const post = get("/order", { signal: stop.signal }, "kind=letter");
  return { ended, urlOf, get, post, stop, answerPost: await posted };
}

/** A lender who accepts a part of a page. */
const ofPart = (): Package.VerifyOptions => ({ ...lender, allowV1Template: true });

/** Every worker that the package has started, and who hears their results. */
const workers = new Set<Worker>();
let hearResult: (result: unknown) => void = () => {};
process.on("worker", (worker) => {
  workers.add(worker.prependListener("message", ({ result }: { result?: unknown }) => result && hearResult(result)));
});

/** Gives a test of whether a proof holds what a worker has made since this call. */
function watchWorkers(): (proof: Uint8Array) => boolean {
  const parts: Uint8Array[] = [];
  hearResult = (result) => result instanceof Uint8Array && parts.push(result.slice(-1000));
  return (proof) => parts.some((part) => Buffer.from(proof).includes(Buffer.from(part)));
}

test("while a POST waits, workers make other calls' proofs, small and large", async (t) => {
  const { ended, urlOf, get, post, answerPost } = await besidePost(t, api);
  const isFromWorker = watchWorkers();
  const proved = await Promise.all([get("/small"), get("/large"), get("/moved", { followRedirects: true })]);
  assert.ok(!ended.includes("/order"));
  answerPost();
  assert.deepEqual((await post).view.fields, { "/name": "Bob" });
  for (const [at, { proof }] of proved.entries()) {
    const { fields } = await api.verify(proof, { ...ofPart(), url: urlOf(at === 1 ? "/large" : "/small") });
    assert.deepEqual([fields, isFromWorker(proof)], [{ "/name": "Ann" }, true]);
  }
});

test("a refusal that a worker meets is worded as any other, and keeps the capture", async (t) => {
  const { get, post, answerPost } = await besidePost(t, api);
  const refusal = (await get("/large", { reveal: ["/nam"] }).catch((it: unknown) => it)) as Package.BlindnotaryError;
  answerPost();
  await post;
  assert.equal(refusal.kind, "selector");
  await assert.rejects(api.disclose(refusal.capture!, { reveal: ["/nam"] }), { name: refusal.name, kind: "selector" });
  const { view } = await api.disclose(refusal.capture!, { reveal: ["/name"], agree: LAYOUT });
  assert.deepEqual(view.fields, { "/name": "Ann" });
});

test("a worker that dies costs no proof", async () => {
  const { proof } = await api.prove(request, { ...borrower, reveal: [BALANCE] });
  await api.verify(proof, ofPart());
  const verifying = api.verify(proof, ofPart());
  await new Promise(setImmediate);
  await Promise.all([...workers].map((worker) => worker.terminate()));
  assert.deepEqual([(await verifying).valid, (await api.verify(proof, ofPart())).valid], [true, true]);
});

test("an abort while a POST's proof is with a worker leaves its capture", async (t) => {
  const first = await besidePost(t, api);
  const { post, stop, answerPost } = await besidePost(t, api);
  hearResult = (result) => result instanceof Uint8Array && stop.abort();
  answerPost();
  const { capture } = (await post.catch((it: unknown) => it)) as Package.BlindnotaryError | Package.Proved;
  assert.ok(stop.signal.aborted);
  first.answerPost();
  await first.post;
  const { view } = await api.disclose(capture!, { reveal: ["/name"], agree: LAYOUT });
  assert.deepEqual(view.fields, { "/name": "Bob" });
});

test("without workers, a large page's proof waits until another call's POST is attested", async (t) => {
  const { ended, get, post, answerPost } = await besidePost(t, workerless);
  await get("/small");
  // Arithmetic that didn't wait would begin within this time, and keep the timer from firing until it was over.
  await get("/large", { onProgress: ({ step }) => step === "proving" && setTimeout(answerPost, 2000) });
  await post;
  assert.deepEqual(ended, ["/small", "/order", "/large"]);
});

test("without workers, sockets are read between one small proof and the next", async (t) => {
  const shown = { reveal: [BALANCE], revealQuery: ["size"], agree: LAYOUT };
  const { capture } = await api.prove(request, { ...borrower, ...shown });
  // Node runs an immediate only after it has polled its sockets.
  let polls = 0;
  let next = setImmediate(function count() {
    polls++;
    next = setImmediate(count);
  });
  t.after(() => clearImmediate(next));
  const seen = await Promise.all([1, 2, 3].map(() => workerless.disclose(capture, shown).then(() => polls)));
  assert.equal(new Set(seen).size, 3);
});

for (const hasWorkers of [true, false]) {
  test(`${hasWorkers ? "with" : "without"} workers, a verify keeps no ready session from its login`, async () => {
    const { LoginSignal, proveTemplate, verify } = hasWorkers ? api : workerless;
    const earlier = await api.prove(request, { ...borrower, reveal: [BALANCE] });
    const { config, cacert, resolve } = borrower;
    const fleet = { config, ...atOneNotary(), cacert, resolve, allow: ALLOW, willReview: true };
    const steps: string[] = [];
    const previews: Package.Verified[] = [];
    let isReady!: () => void;
    let verifying!: Promise<Package.Verified>;
    const login = new Promise<void>((resolve) => (isReady = resolve)).then(async () => {
      verifying = verify(earlier.proof, ofPart());
      await sleep(100);
      return { vars: { session: bank.cookie.split("=")[1]! } };
    });
    // A borrower who has yet to log in, so that the first is never alone.
    const idle = new AbortController();
    const template = templateOf(request.url.replace(/\?.*/, ""));
    const waiting = proveTemplate(template, { ...fleet, bind: "8", login: new Promise(() => {}), signal: idle.signal });
    const isFromWorker = watchWorkers();
    const loggingIn = new LoginSignal();
    loggingIn.submitted();
    const { proof, view } = await proveTemplate(template, {
      ...{ ...fleet, bind: "7", login, loggingIn },
      onProgress: ({ step }) => steps.push(step) && step === "ready" && isReady(),
      onPreview: (preview) => previews.push(preview),
    }).finally(() => idle.abort());
    await assert.rejects(waiting, { name: "AbortError" });
    assert.deepEqual([steps.filter((step) => step === "preparing").length, (await verifying).valid], [1, true]);
    assert.deepEqual([previews.map((it) => api.disclosesSame(it, view)), isFromWorker(proof)], [[true], hasWorkers]);
    assert.ok((await api.verify(proof, { trust: lender.trust, cacert, template, bind: "7" })).valid);
  });
}

test("an idle worker keeps no program from ending, and a busy one does", async () => {
  const said = await runProgram(`
    process.on("worker", () => console.log("worker"));
    const { proof } = await api.prove(request, borrower);
    const checked = () => api.verify(proof, ${JSON.stringify(ofPart())});
    console.log((await checked()).valid, (await checked()).valid);
    setTimeout(() => console.log("kept alive"), 9000).unref();`);
  assert.equal(said, "worker\ntrue true");
});

test("an abort after a POST has left loses nothing, and one during a GET waits for nothing", async (t) => {
  let controller = new AbortController();
  const tls = { cert: read("bank/chain.pem"), key: read("bank/key.pem") };
  const site = createTlsServer(tls, ({ method }, response) => {
    if (method !== "HEAD") controller.abort("changed my mind");
    if (method !== "GET") response.setHeader("Content-Type", "application/json").end(JSON.stringify({ name: "Bob" }));
  }).listen(0, "127.0.0.1");
  t.after(() => (site.closeAllConnections(), site.close()));
  await once(site, "listening");
  const server = `${bank.host}:${(site.address() as AddressInfo).port}`;
  const shown = { reveal: ["/name"], agree: LAYOUT };
  const options = { ...borrower, ...shown, resolve: { [server]: "127.0.0.1" }, revealQuery: [] };
  const aborted = (body?: string) => {
    controller = new AbortController();
    const order = { url: `https://${server}/order`, body };
    return api.prove(order, { ...options, signal: controller.signal }).catch((it: unknown) => it);
  };
  assert.equal(await aborted(), "changed my mind");
  const { capture } = (await aborted("kind=letter")) as Package.BlindnotaryError | Package.Proved;
  const { view } = await api.disclose(capture!, shown);
  assert.deepEqual(view.fields, { "/name": "Bob" });
});

test("a program ends by itself after it has left a frozen relay", async (t) => {
  const held: Socket[] = [];
  // It carries the opening of a WebSocket, and nothing after.
  const frozen = createServer({ allowHalfOpen: true }, (near) => {
    const far = connect(Number(new URL(relay).port), "127.0.0.1");
    near.once("data", (opening) => far.write(opening));
    far.once("data", (answer) => near.write(answer));
    held.push(...[near, far].map((socket) => socket.on("error", () => {})));
  }).listen(0, "127.0.0.1");
  t.after(() => (held.forEach((socket) => socket.destroy()), frozen.close()));
  await once(frozen, "listening");
  const relays = [`ws://127.0.0.1:${(frozen.address() as AddressInfo).port}`, relay];
  const source = `console.log((await api.prove(request, { ...borrower, relay: ${JSON.stringify(relays)} })).view.genuine)`;
  assert.deepEqual([await runProgram(source), held.length > 0], ["true", true]);
});
