// The extension holds a live login. These rules keep even a signed template from turning it against its owner.

import type { Hole, SeenRequest, Taken, Template, TemplateRequest } from "blindnotary";

import { siteOf } from "./cookies.js";
import { originOf, type Sighting } from "./bank.js";

/** How long ago the bank's page may have made a request that isn't a GET. */
const JUST_MS = 60_000;
/** These headers are no secret, and outlast a login. */
const PUBLIC_HEADER = /^(user-agent|accept-language|origin|sec-ch-.*|sec-fetch-.*)$/i;

/** Why the extension won't run a template at all. */
export function objection({ login, requests, shownHoles }: Template): string | undefined {
  if (!login?.startsWith("https://")) return "the template has no https address under `login`";
  const shown = requests
    .flatMap(({ holes }) => holes)
    .find((hole) => isOfLogin(hole) && shownHoles.includes(hole.name));
  if (shown) return `the template shows {{${shown.name}}}, and a ${shown.place} may hold a login`;
  const once = requests.find(({ method, repeatable }) => method !== "GET" && !repeatable);
  return once && `the template's ${once.method} to ${once.host} isn't marked as repeatable`;
}

/** Why the template's requests can't be sent with these values, as things stand. */
export function hindrance(template: Template, taken: Taken, seen: Sighting[], cookies: SeenRequest[]) {
  if (taken.missing.length > 0) return `the bank's page has given no value for ${taken.missing.join(", ")}`;
  for (const [index, request] of template.requests.entries()) {
    const own = taken.matches[index]!.map((at) => seen[at]!);
    const filled = taken.filled[index];
    const isJustMade = (made: Sighting) =>
      made.status !== undefined && performance.now() - made.at < JUST_MS && !!filled && covers(made, filled);
    if (request.method !== "GET" && !own.some(isJustMade)) {
      return `the bank's page hasn't just made the template's ${request.method} to ${request.host} itself`;
    }
    const toHost = [...seen, ...cookies].filter((other) => originOf(other) === originOf(request));
    for (const hole of request.holes.filter(({ name }) => mustStayPut(template, name))) {
      const value = taken.values[hole.name];
      const sources = hole.place === "header" || hole.place === "cookie" ? toHost : own;
      if (value === undefined || !sources.some((source) => carries(source, hole, value))) {
        return `the bank's page doesn't itself send {{${hole.name}}} in that ${hole.place} to ${request.host}`;
      }
    }
  }
  return undefined;
}

/** The values that make up the login. */
export function credentials({ requests }: Template, { values }: Taken): string[] {
  const holes = requests.flatMap((request) => request.holes);
  const ofLogin = holes.filter(isOfLogin);
  return [...new Set((ofLogin.length > 0 ? ofLogin : holes).flatMap(({ name }) => values[name] ?? []))];
}

function isOfLogin({ place, key }: Hole): boolean {
  return place === "cookie" || (place === "header" && !PUBLIC_HEADER.test(key!));
}

/**
 * Any value may be a credential, one from a response too. The exception is a link in paths and bodies within one
 * site, such as a customer's number.
 */
function mustStayPut({ requests, link }: Template, name: string): boolean {
  const uses = requests.flatMap((request) => [
    ...request.holes.filter((hole) => hole.name === name).map(({ place }) => ({ place, request })),
    ...request.fields.filter(({ equalsHole }) => equalsHole === name).map(() => ({ place: "response", request })),
  ]);
  const spans = (of: (request: TemplateRequest) => string) => new Set(uses.map(({ request }) => of(request))).size > 1;
  if (uses.some(({ place }) => place === "header" || place === "cookie")) return true;
  const isPlainLink = name === link && uses.every(({ place }) => place !== "query");
  return spans(isPlainLink ? ({ host }) => siteOf(host) : originOf);
}

/** The method, path and body match already. A query, a header or a cookie can change what a request does too. */
function covers(made: SeenRequest, filled: SeenRequest): boolean {
  const chosen = filled.headers.filter(
    ([name]) => !/^(host|cookie|content-length|connection|accept-encoding)$/i.test(name),
  );
  // A browser keeps some cookies from another site's requests. Within a site it keeps none, but new ones may have come.
  const isWithinSite = valuesOf(made, "sec-fetch-site").some((from) => from.startsWith("same-"));
  const names = (request: SeenRequest) => cookiesOf(request).map((cookie) => cookie.split("=")[0]);
  return (
    queryOf(made) === queryOf(filled) &&
    chosen.every(([name, value]) => valuesOf(made, name).includes(value)) &&
    (isWithinSite || names(filled).every((name) => names(made).includes(name)))
  );
}

function queryOf({ url }: SeenRequest): string {
  const query = new URL(url).searchParams;
  query.sort();
  return query.toString();
}

function cookiesOf(request: SeenRequest): string[] {
  return valuesOf(request, "cookie").flatMap((text) => text.split(/; */));
}

function valuesOf({ headers }: SeenRequest, header: string): string[] {
  return headers.filter(([name]) => name.toLowerCase() === header.toLowerCase()).map(([, value]) => value);
}

function carries(source: SeenRequest, { place, key }: Hole, value: string): boolean {
  const { url, body = "" } = source;
  switch (place) {
    case "header":
      return valuesOf(source, key!).some((text) => text.includes(value));
    case "cookie":
      return cookiesOf(source).some(
        (cookie) => cookie.startsWith(`${key}=`) && cookie.includes(value, key!.length + 1),
      );
    case "body":
      return body.includes(value);
    default:
      return url.includes(value);
  }
}
