// Templates, which say once what a lender needs. `verify` takes one too.

import { pairs, withFleet } from "./fleet.js";
import { bytes, call, encode, rust, text, unpack } from "./module.js";
import { type LoginSignal, shareSignal } from "./signal.js";
import type { Server } from "./spares.js";
import type { Choices, Counted, FleetOptions, PageRequest, Proved, Verified } from "./types.js";

export interface Hole {
  name: string;
  place: "path" | "query" | "cookie" | "header" | "body";
  /** The name of the cookie, the header or the query's value. */
  key: string | null;
  /** Whether it stands where a login would. */
  mayLogIn: boolean;
}

export interface TemplateField {
  name: string;
  label: string;
  any: boolean;
  all: boolean;
  /** Whether the bounds are on the total of all matches. */
  sum: boolean;
  /** Whether the proof also shows the tested values of the rows that the selector skips. */
  showsSkipped: boolean;
  /** With none of these four, the field's text is shown. */
  atLeast?: string | null;
  atMost?: string | null;
  equals?: string;
  equalsHole?: string;
}

export interface TemplateRequest {
  method: string;
  /** With its holes. */
  url: string;
  host: string;
  status: number;
  repeatable: boolean;
  holes: Hole[];
  fields: TemplateField[];
}

/** What a template asks, for showing to a borrower. */
export interface Template {
  /** In hexadecimal, as `blindnotary template check` prints it. */
  hash: string;
  title: string | null;
  login: string | null;
  link: string | null;
  /** How many sessions its proof has. */
  sessions: number;
  /** What the lender supplies for each application, under the template's key `values`. */
  inputs: { name: string; label: string; value: string | null }[];
  shownHoles: string[];
  requests: TemplateRequest[];
}

/** A request that the bank's own page made. */
export interface SeenRequest {
  method: string;
  url: string;
  headers: [string, string][];
  body?: string;
}

/** Where the holes' values come from. */
export interface TemplateLogin extends Counted {
  /** Values by name. They take the place of any from `requests`. */
  vars?: Record<string, string>;
  /** Each gives its cookies and headers to the template's requests to its host, and the rest if it is one of them. */
  requests?: (Omit<SeenRequest, "headers"> & Pick<PageRequest, "headers">)[];
}

export interface TemplateOptions extends FleetOptions, Choices {
  /** The loan's reference. */
  bind: string;
  /** Until a promise resolves, the sessions are prepared and kept ready. If it rejects, so does the proof. */
  login: TemplateLogin | Promise<TemplateLogin>;
  /**
   * Says when the login is about to end. After a `LoginSignal`'s `submitted()`, only four round trips remain for
   * after the login. An `activity` event is a weaker hint, such as that the bank has answered a request: it only dials
   * the relays ahead, which saves three round trips if the login comes within ten seconds.
   */
  loggingIn?: LoginSignal | EventTarget;
  /**
   * Is given all that the proof will show, about a second before the proof is made. The session may yet fail, and
   * another may show something else, so check the result with `disclosesSame` before you share it.
   */
  onPreview?: (view: Verified) => void;
  /**
   * For a login with `sessionsLost`: hears what that count would be if the program ended now, before each session in
   * which a notary could test a guess and again after it. Store the number, and give it with the login next time.
   */
  onSessionsLost?: (count: number) => void;
}

/** What a login gives a template. It holds credentials. */
export interface Taken {
  values: Record<string, string>;
  /** The holes that have no value, and that no response will fill. */
  missing: string[];
  /** Why `proveTemplate` would refuse to send these values where the template puts them. */
  hindrance: string | null;
  /** For each of the template's requests, the positions of those in `requests` that are it. */
  matches: number[][];
  /** Each of the template's requests as it would be sent, if it has all its values. */
  filled: (SeenRequest | null)[];
}

function encodeLogin({ requests = [], ...others }: TemplateLogin): string {
  const seen = requests.map(({ method, url, headers, body }) => ({ method, url, headers: pairs(headers), body }));
  return encode({ ...others, requests: seen });
}

/** Rejects an invalid template, with each of its `mistakes`. */
export function readTemplate(template: string): Promise<Template> {
  return call(() => JSON.parse(rust.read_template(text(template, "the template"))) as Template);
}

/**
 * The template for one application, with a value for each of its `inputs`. Its signature still holds. Give the result
 * to `signAsk` and to `verify`. It rejects a value that is missing or out of range, and a template that has expired.
 */
export function fillTemplate(template: string, values: Record<string, string>): Promise<string> {
  return call(() => rust.fill_template(text(template, "the template"), encode(values)));
}

/** Fetches a template's requests through notaries, and returns one proof that has passed the verifier. */
export function proveTemplate(template: string, options: TemplateOptions): Promise<Proved> {
  const { login, loggingIn, signal, onSessionsLost, onPreview, ...rest } = options;
  const abandoned = new AbortController();
  const sources = Promise.resolve(login ?? {})
    .then(encodeLogin)
    .catch((error: unknown) => (abandoned.abort(error), new Promise<never>(() => {})));
  const either = AbortSignal.any([abandoned.signal, ...(signal ? [signal] : [])]);
  return withFleet({ ...rest, signal: either }, async (link, others, { spares }) => {
    const servers = serversOf(await readTemplate(template));
    const renew = () => spares?.renew(servers);
    const stop = () => loggingIn?.removeEventListener("activity", renew);
    loggingIn?.addEventListener("activity", renew);
    void sources.then(stop);
    // It is called in the midst of the work, so that a worker's message leaves before the slow part begins.
    const preview = onPreview && ((json: string) => onPreview(JSON.parse(json) as Verified));
    const proving = async () =>
      rust.prove_template(link, template, encode(others), sources, shareSignal(loggingIn), onSessionsLost, preview);
    const outcome = await proving().finally(stop);
    const { fields, ...files } = unpack<Omit<Proved, "proof" | "capture">>(outcome);
    return { ...fields, ...files };
  });
}

/** Whether a finished proof discloses exactly what its preview did. Only what vouches for it may have been added. */
export function disclosesSame(preview: Verified, finished: Verified): boolean {
  const unvouched = { log_index: null, notary: null, tls: null, certificate: null };
  const disclosed = (view: Verified) =>
    JSON.stringify({
      ...view,
      ...unvouched,
      genuine: false,
      cautions: [],
      sessions: view.sessions?.map((session) => ({ ...session, ...unvouched })),
    });
  return disclosed(preview) === disclosed(finished);
}

/** The server of each session. */
function serversOf({ requests, sessions }: Template): Server[] {
  const servers = requests.map(({ host, url }) => ({ host, port: Number(new URL(url).port || 443) }));
  return Array.from({ length: sessions }, (_, at) => servers[at % servers.length]!);
}

/** The text of each match of a field with `any`, in the order that `picks` counts them. */
export function candidates(capture: Uint8Array, field: string): Promise<string[]> {
  return call(() => rust.candidates(bytes(capture, "capture"), field));
}

/** Says what `proveTemplate` would make of a login, without sending anything. */
export function takeValues(template: string, login: TemplateLogin): Promise<Taken> {
  return call(() => JSON.parse(rust.take_values(text(template, "the template"), encodeLogin(login))) as Taken);
}

/** Whether a body has the fields that the template's request at `index` needs. A login page hasn't. */
export function hasFields(template: string, index: number, body: Uint8Array, contentType: string): Promise<boolean> {
  return call(() => rust.has_fields(text(template, "the template"), index, bytes(body, "body"), contentType));
}
