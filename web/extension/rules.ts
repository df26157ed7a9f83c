// What the extension needs of a template and a login, beyond the library's rules on where a login may be sent.

import type { Template } from "blindnotary";

/** Why the extension won't run a template at all. */
export function objection({ login, requests, shownHoles }: Template): string | undefined {
  if (!login?.startsWith("https://")) return "the template has no https address under `login`";
  // The library would refuse it too, but only after the borrower had logged in.
  const shown = requests.flatMap(({ holes }) => holes).find((hole) => hole.mayLogIn && shownHoles.includes(hole.name));
  if (shown) return `the template shows {{${shown.name}}}, which may be a login`;
  const once = requests.find(({ method, repeatable }) => method !== "GET" && !repeatable);
  return once && `the template's ${once.method} to ${once.host} isn't marked as repeatable`;
}
