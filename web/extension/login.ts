// Telling when the borrower has logged in, without spending a session to find out.

import type { SeenRequest, Taken } from "blindnotary";
import type { Remote } from "comlink";

import type { Bank, Sighting } from "./bank.js";
import type { Prover } from "./worker.js";

/** All that the browser knows of the login at one moment. */
export interface Login {
  requests: Sighting[];
  cookies: SeenRequest[];
  taken: Taken;
  /** Why nothing may be sent yet. */
  hindrance: string | null;
}

/** How long to wait for the page's other requests. With their values, the sessions needn't wait for each other. */
const GRACE_MS = 400;
/** How long the bank has to answer an ordinary request. */
const REHEARSAL_MS = 10_000;

export async function currentLogin(bank: Bank, prover: Remote<Prover>): Promise<Login> {
  const requests = bank.sightings();
  const cookies = await bank.cookies();
  const taken = await prover.take([...requests, ...cookies]);
  const lacking =
    taken.missing.length > 0 ? `the bank's page has given no value for ${taken.missing.join(", ")}` : null;
  return { requests, cookies, taken, hindrance: lacking ?? taken.hindrance };
}

/** Resolves with a login other than `old` once the bank accepts it, or with nothing if the bank's tab is closed first. */
export async function awaitLogin(
  bank: Bank,
  prover: Remote<Prover>,
  signal: AbortSignal,
  old?: Login,
): Promise<Login | undefined> {
  const identify = ({ taken }: Login) => taken.credentials.join("\n");
  let patience: Promise<"over"> | undefined;
  let rehearsed = "";
  while (!signal.aborted) {
    const { change, steps } = bank;
    const login = await currentLogin(bank, prover);
    if (!login.hindrance && (!old || identify(old) !== identify(login))) {
      // The old login's requests would fill the other holes with another person's values.
      const current = login.taken.credentials;
      const replaced = old ? old.taken.credentials.filter((value) => !current.includes(value)) : [];
      if (bank.retire(replaced)) continue;
      if (isServed(bank, login)) {
        patience ??= new Promise((resolve) => setTimeout(() => resolve("over"), GRACE_MS));
        if (login.taken.filled.every(Boolean) || (await Promise.race([patience, change])) === "over") return login;
        continue;
      }
      // Many banks set their cookie before the login, so having it proves nothing.
      const state = JSON.stringify([steps, login.taken.values]);
      if (state !== rehearsed && !isUnderWay(login) && (await rehearse(bank, prover, login)) === "accepted")
        return login;
      if (!isUnderWay(login)) rehearsed = state;
    }
    if (!bank.isOpen) break;
    await change;
  }
  return undefined;
}

/** Whether the bank has given its own script what the template asks for. A navigation's 200 may be a login form. */
function isServed({ template }: Bank, { requests, taken }: Login): boolean {
  return template.requests.some(({ status }, index) =>
    taken.matches[index]!.some((at) => requests[at]!.byScript && requests[at]!.status === status),
  );
}

function isUnderWay({ requests, taken }: Login): boolean {
  return taken.matches.flat().some((at) => requests[at]!.byScript && requests[at]!.status === undefined);
}

/**
 * How the bank answers the browser itself.
 * - `other_page`: with the expected status and without the fields, as a login form or a notice of maintenance does.
 * - `untried`: no request can be made safely.
 */
export type Rehearsal = "accepted" | "refused" | "unavailable" | "other_page" | "untried";

/** Makes the template's first possible request in the ordinary way, from the borrower's own address. */
export async function rehearse({ template }: Bank, prover: Remote<Prover>, login: Login): Promise<Rehearsal> {
  const { taken } = login;
  const index = taken.filled.findIndex((request, index) => request && template.requests[index]!.repeatable);
  if (index < 0 || login.hindrance) return "untried";
  const { url, ...request } = taken.filled[index]!;
  try {
    // The browser leaves out the headers that it reserves, and adds its own cookies for that address.
    const response = await fetch(url, {
      ...request,
      credentials: "include",
      redirect: "manual",
      cache: "no-store",
      signal: AbortSignal.timeout(REHEARSAL_MS),
    });
    if (response.status === 429 || response.status >= 500) return "unavailable";
    if (response.status !== template.requests[index]!.status) return "refused";
    const body = new Uint8Array(await response.arrayBuffer());
    return (await prover.hasFields(index, body, response.headers.get("Content-Type") ?? ""))
      ? "accepted"
      : "other_page";
  } catch {
    return "unavailable";
  }
}
