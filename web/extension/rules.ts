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
export function credentials(template: Template, taken: Taken): string[] {
  return [...new Set(placedCredentials(template, taken).map(({ value }) => value))];
}

/** A value of the login, and where it goes. */
export interface Credential {
  value: string;
  place: string;
}

export function placedCredentials(template: Template, { values }: Taken): Credential[] {
  return holesOfLogin(template).flatMap((hole) => {
    const value = values[hole.name];
    return value === undefined ? [] : [{ value, place: placeOf(hole) }];
  });
}

/** Where the login goes, such as a host's cookie of some name. That is known before the login is. */
export function placesOfLogin(template: Template): string[] {
  const places = holesOfLogin(template).map(placeOf);
  return places.length > 0 ? places : template.requests.map(({ host }) => host);
}

function placeOf({ host, place, key }: Hole & { host: string }): string {
  return `${host} ${place} ${place === "header" ? key?.toLowerCase() : key}`;
}

function isOfLogin({ place, key }: Hole): boolean {
  return place === "cookie" || (place === "header" && !PUBLIC_HEADER.test(key!));
}
