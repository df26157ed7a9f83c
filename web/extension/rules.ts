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

/** The holes that make up the login, each with its host. */
function holesOfLogin({ requests }: Template): (Hole & { host: string })[] {
  const holes = requests.flatMap(({ holes, host }) => holes.map((hole) => ({ ...hole, host })));
  return holes.some(isOfLogin) ? holes.filter(isOfLogin) : holes;
}

/** The values that make up the login. */
export function credentials(template: Template, { values }: Taken): string[] {
  return [...new Set(holesOfLogin(template).flatMap(({ name }) => values[name] ?? []))];
}

/** Where the login goes, such as a host's cookie of some name. That is known before the login is. */
export function placesOfLogin(template: Template): string[] {
  const places = holesOfLogin(template).map(
    ({ host, place, key }) => `${host} ${place} ${place === "header" ? key?.toLowerCase() : key}`,
  );
  return places.length > 0 ? places : template.requests.map(({ host }) => host);
}

function isOfLogin({ place, key }: Hole): boolean {
  return place === "cookie" || (place === "header" && !PUBLIC_HEADER.test(key!));
}
