// The bank of the browsers' benchmark: a login, made-up pages, and the part of a template that reads each.

import { randomBytes } from "node:crypto";
import { createServer } from "node:https";
import type { SecureVersion } from "node:tls";

import { type Demo, listen } from "./stage.js";

/** With this cookie a request has 2 KB. */
export const LOGIN = randomBytes(1350).toString("base64url");
/** How long the bank takes to check a password. */
const CHECK_MS = 1500;

const word = (n: number) => (Math.imul(n + 1, 0x9e3779b9) >>> 4).toString(16);
const times = (count: number, part: (n: number) => string) => Array.from({ length: count }, (_, n) => part(n)).join("");
const amount = (n: number) => `${(n * 37) % 900}.${String(n % 100).padStart(2, "0")}`;

function json(): string {
  const transactions = Array.from({ length: 393 }, (_, n) => ({
    id: word(n),
    date: `2026-03-${10 + (n % 19)}`,
    amount: amount(n),
    memo: `Card payment ${n * 7919}`,
  }));
  const accounts = [{ number: "4711", type: "checking", currency: "USD", balance: "9000.12" }];
  return JSON.stringify({ name: "Ann Marsh", transactions, accounts });
}

/** 150 links, 40 cards, 120 transactions and 30 scripts. With `asOutline`, what varies is a hole. */
function html(asOutline: boolean): string {
  const or = (text: string, hole: string) => (asOutline ? hole : text);
  const link = (n: number) => `<li class="item"><a class="link" href="/${word(n)}">Open ${word(n)}</a></li>\n`;
  const card = (n: number) =>
    `<div class="card card-${word(n)}"><svg viewBox="0 0 24 24"><path d="${or("M12 2C6.5 2 2 6.5 2 12z".repeat(8), "{any}")}"/></svg>\n` +
    `<h3>About ${word(n)}</h3><p class="blurb">Ask us today how ${word(n)} could help you to save.</p></div>\n`;
  const row = (n: number) =>
    `<tr class="entry"><td class="day">${or(`10/${10 + (n % 19)}/2026`, "{text}")}</td>` +
    `<td class="memo"><a href="${or(`/tx/${word(n)}`, "/tx/{text}")}">${or(`Card payment ${n * 7919}`, "{text}")}</a></td>` +
    `<td class="sum">${or(amount(n), "{like balance}")}</td></tr>\n`;
  const code = (n: number) =>
    times(100, (line) => `if (a${word(n + line)} < b) show('<p>' + ${word(n * line)} + '</p>');\n`);
  return (
    `<!doctype html><html><head><title>Your account</title>\n` +
    times(30, (n) => `<script>${or(code(n), "{any}")}</script>\n`) +
    `</head><body><nav><ul>\n${times(150, link)}</ul></nav>\n${times(40, card)}` +
    `<h1 id="name">${or("Ann Marsh", "{holder}")}</h1>\n<b id="balance">${or("9000.12", "{balance}")}</b>\n` +
    `<table><tbody>\n${or(times(120, row), `{rows}${row(0)}{end}`)}</tbody></table></body></html>`
  );
}

/** One of 20 pages of 100 transactions. */
function table(number: number): string {
  const rows = Array.from({ length: 100 }, (_, row) => 100 * (number - 1) + row).map((n) => ({
    id: `${word(n)}-${word(n + 2000)}`,
    date: `2025-03-${10 + (n % 19)}`,
    amount: `-${amount(n)}`,
    memo: `Card payment ${n * 7919} at a shop with a long name`,
    status: "POSTED",
    category: "Groceries",
  }));
  return JSON.stringify({ account: "4711", count: 2000, rows });
}

const TABLE = {
  from: "2025-03-01",
  to: "2025-03-31",
  dates: { like: "2026-12-31" },
  amounts: { like: "1234.56" },
  json: {
    account: "{account}",
    count: "{count}",
    rows: [{ id: "{id}", date: "{date}", amount: "{amount}", memo: "{memo}", status: "POSTED", category: "{value}" }],
  },
};

const FIELDS = {
  holder: { type: "name", show: true },
  balance: { type: "amount", like: "1234.56", at_least: "5000" },
};

const PDF = { type: "application/pdf", body: Buffer.concat([Buffer.from("%PDF-1.4\n"), randomBytes(3_000_000)]) };

export const PAGES = {
  json: { type: "application/json", body: json() },
  html: { type: "text/html", body: html(false) },
  table: { type: "application/json", body: "" },
  pdf: PDF,
  pdfAndCookie: PDF,
};
export type Page = keyof typeof PAGES;

/** The keys of a request that read each page. Version 3 has no outlines. */
function reading(page: Page, version: number): object {
  if (page === "table") return { document: "Transactions", pages: 20, table: TABLE, no_missing_rows: true };
  if (PAGES[page] === PDF) return { document: "Statement" };
  const markup = [{ row: "<h1 id='name'>{holder}</h1>" }, { row: "<b id='balance'>{balance}</b>" }];
  if (page === "html") return version === 3 ? { markup } : { outline: html(true).split("\n") };
  const free = version === 3 ? "{any}" : "{value}";
  const transactions = version === 3 ? free : [{ id: free, date: free, amount: free, memo: free }, "{more}"];
  const accounts = [{ number: free, type: "checking", currency: "USD", balance: "{balance}" }];
  return { json: { name: "{holder}", transactions, accounts }, lists: { "/accounts": { take: "one" } } };
}

export class BenchBank {
  /** Its `HOST:PORT`. */
  site = "";
  /** When it last answered a login, in milliseconds since 1970. */
  loggedInAt = 0;

  private constructor(readonly tls: SecureVersion) {}

  static async start(demo: Demo, tls: SecureVersion): Promise<BenchBank> {
    const bank = new BenchBank(tls);
    const identity = { cert: demo.read("bank/chain.pem"), key: demo.read("bank/key.pem") };
    const only = { minVersion: tls, maxVersion: tls };
    const server = createServer({ ...identity, ...only }, ({ method, url = "", headers }, response) => {
      const send = (type: string, body: string | Buffer) => void response.setHeader("Content-Type", type).end(body);
      if (method === "POST") {
        return void setTimeout(() => {
          bank.loggedInAt = Date.now();
          response.setHeader("Set-Cookie", `id=${LOGIN}; Secure; HttpOnly`);
          send("text/html", "Welcome");
        }, CHECK_MS);
      }
      if (headers.cookie !== `id=${LOGIN}`)
        return send("text/html", '<form method="post"><button>Log in</button></form>');
      // A renewed cookie keeps the proof from disclosing the session's key, so each byte is proved.
      if (/^\/(table|pdfAndCookie)/.test(url))
        response.setHeader("Set-Cookie", `visit=${randomBytes(16).toString("hex")}`);
      if (url.startsWith("/table?")) return send(PAGES.table.type, table(Number(url.split("page=")[1])));
      const page = PAGES[url.slice(1) as Page] ?? { type: "text/html", body: "Welcome" };
      send(page.type, page.body);
    });
    bank.site = `harbor.test:${await listen(server)}`;
    return bank;
  }

  get url(): string {
    return `https://${this.site}/`;
  }

  template(page: Page, version: number): object {
    const url = this.url + page + (page === "table" ? `?period=${TABLE.from}_${TABLE.to}&page={{page}}` : "");
    const request = { url, headers: { Cookie: "id={{id}}" }, content_type: PAGES[page].type };
    // As `template new` writes it.
    const tls = `TLS ${this.tls.slice(-3)} with P-256 and AES-128-GCM`;
    const requests = [{ ...request, ...reading(page, version), ...(version > 3 && { tls }) }];
    return { version, login: this.url, requests, fields: PAGES[page] === PDF || page === "table" ? {} : FIELDS };
  }
}
