// The example's back end with a clock that a test moves, and its users, who speak plain HTTP.

import { mkdtempSync, writeFileSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";

import { proveTemplate } from "blindnotary";

import { createApp } from "../../examples/ledgerlight/src/app.js";
import type { Progress } from "../../examples/ledgerlight/src/replies.js";
import { loadSite, type Site } from "../../examples/ledgerlight/src/settings.js";
import { Harbor } from "./harbor.js";
import { approving, type Demo, listen } from "./stage.js";

/** A Ledgerlight that has no applications yet. */
export class Ledgerlight {
  nowMs = Date.now();
  origin = "";
  site!: Site;
  #app!: RequestListener;

  private constructor(readonly demo: Demo) {}

  static async start(demo: Demo, changes: object = {}): Promise<Ledgerlight> {
    const it = new Ledgerlight(demo);
    // Proving blocks this process, and a connection that timed out meanwhile would be closed under the next request.
    const server = createServer({ keepAliveTimeout: 0 }, (...exchange) => it.#app(...exchange));
    it.origin = `http://127.0.0.1:${await listen(server)}`;
    server.on("connection", (socket) => socket.unref());
    const data = mkdtempSync(demo.file("applications-"));
    const settings = { ...(JSON.parse(demo.read("ledgerlight.json")) as object), origin: it.origin, data, ...changes };
    writeFileSync(`${data}.json`, JSON.stringify(settings));
    it.site = await loadSite(`${data}.json`);
    it.restart();
    return it;
  }

  /** Forgets all that isn't on disk. */
  restart(): void {
    this.#app = createApp(this.site, () => this.nowMs);
  }

  asOfficer(path: string, method: string, password = this.demo.officer_password): Promise<Response> {
    const headers = { Authorization: `Basic ${btoa(`officer:${password}`)}`, Origin: this.origin };
    return fetch(`${this.origin}/officer${path}`, { method, headers });
  }

  async officersCard(reference: string): Promise<string> {
    const page = await (await this.asOfficer("", "GET")).text();
    return page.split("<article").find((card) => card.includes(reference))!;
  }
}

/** One browser. */
export class Customer {
  /** Every answer that it has had. */
  heard = "";
  readonly #id = crypto.randomUUID();

  constructor(readonly at: Ledgerlight) {}

  async send(path: string, body?: BodyInit, Origin = this.at.origin): Promise<Response> {
    const headers = { Cookie: `customer=${this.#id}`, Origin };
    const response = await fetch(new URL(path, this.at.origin), { method: body ? "POST" : "GET", body, headers });
    this.heard += await response.clone().text();
    return response;
  }

  async call<Reply = Progress>(path: string, fields?: object): Promise<Reply> {
    return (await (await this.send(path, fields && JSON.stringify(fields))).json()) as Reply;
  }

  async open(applicant: string, bank = 0): Promise<string> {
    return (await this.call<{ reference: string }>("/applications", { applicant, bank })).reference;
  }

  /** A proof that is made at the first bank, with the login of `user`. */
  async prove(reference: string, user: string): Promise<Uint8Array<ArrayBuffer>> {
    const { demo } = this.at;
    const { proof } = await proveTemplate(this.at.site.banks[0]!.template, {
      willReview: true,
      config: demo.read("client.toml"),
      cacert: demo.read("ca.pem"),
      resolve: { [`api.harbor.test:${demo.port}`]: "127.0.0.1" },
      bind: reference,
      allow: approving(this.at.site.banks[0]!.template),
      login: { vars: { token: (await new Harbor(demo).session(user)).token } },
    });
    return proof;
  }

  async finish(reference: string, user: string): Promise<{ reference: string; outcome?: string }> {
    const decided = await this.send(`/applications/${reference}/proof`, await this.prove(reference, user));
    return { reference, outcome: ((await decided.json()) as Progress).outcome };
  }

  async apply(applicant: string, user: string): Promise<{ reference: string; outcome?: string }> {
    return this.finish(await this.open(applicant), user);
  }

  /** The decision that the page has after a reload, or else an empty text. */
  async card(): Promise<string> {
    const [, progress] = /data-progress="(.*?)"/.exec(await (await this.send("/")).text())!;
    return (JSON.parse(progress!.replaceAll("&quot;", '"')) as Progress).outcome ?? "";
  }
}
