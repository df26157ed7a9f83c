// What the extension needs of a template and a login, beyond the library's rules on where a login may be sent.

import type { Hole, Taken, Template } from "blindnotary";

/** These headers are no secret, and outlast a login. */
const PUBLIC_HEADER = /^(user-agent|accept-language|origin|sec-ch-.*|sec-fetch-.*)$/i;

/** Why the extension won't run a template at all. */
export function objection({ login, requests, shownHoles }: Template): string | undefined {
  if (!login?.startsWith("https://")) return "the template has no https address under `login`";
  // The library would refuse it too, but only after the borrower had logged in.
  const shown = requests.flatMap(({ holes }) => holes).find((hole) => hole.mayLogIn && shownHoles.includes(hole.name));
  if (shown) return `the template shows {{${shown.name}}}, which may be a login`;
  const once = requests.find(({ method, repeatable }) => method !== "GET" && !repeatable);
  return once && `the template's ${once.method} to ${once.host} isn't marked as repeatable`;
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
