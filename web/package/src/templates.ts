// Templates, which say once what a lender needs. `verify` takes one too.

import { pairs, withFleet } from "./fleet.js";
import type { SeenRequest } from "./generated/SeenRequest.js";
import type { Taken } from "./generated/Taken.js";
import type { Template } from "./generated/Template.js";
import { bytes, call, encode, plain, rust, text, unpack } from "./module.js";
import { countingOf, type LoginSignal, shareSignal, UNSTORED } from "./signal.js";
import { serversOf } from "./spares.js";
import type { Preview } from "./tasks.js";
import type { Turn } from "./turns.js";
import type { Choices, Counted, Losses, FleetOptions, PageRequest, Proved, Verified } from "./types.js";
import { delegate, offline } from "./workers.js";

export type { Hole } from "./generated/Hole.js";
export type { TemplateField } from "./generated/TemplateField.js";
export type { TemplateRequest } from "./generated/TemplateRequest.js";
export type { Taken, Template };

/** Where the holes' values come from. */
export interface TemplateLogin extends Counted {
  /** Values by name. They take the place of any from `requests`. */
  vars?: Record<string, string>;
  /** Each gives its cookies and headers to the template's requests to its host, and the rest if it is one of them. */
  requests?: (Omit<SeenRequest, "headers"> & Pick<PageRequest, "headers">)[];
}

export interface TemplateOptions extends FleetOptions, Choices, Losses {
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
}

function encodeLogin(login: TemplateLogin): string {
  const { requests = [], ...others } = plain(login);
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
export async function proveTemplate(template: string, options: TemplateOptions): Promise<Proved> {
  const { login, loggingIn, signal, onSessionsLost, onPreview, ...rest } = plain(options);
  const ended = new AbortController();
  const abandon = (error: unknown) => (ended.abort(error), new Promise<never>(() => {}));
  const given = Promise.resolve(login ?? {})
    .then(encodeLogin)
    .catch(abandon);
  // Not `AbortSignal.any`, which lets Node 20 collect a timeout's signal before it fires.
  const abort = () => ended.abort(signal?.reason);
  signal?.throwIfAborted();
  signal?.addEventListener("abort", abort);
  return withFleet(
    { ...rest, signal: ended.signal },
    async ({ link, transport: { spares }, beforeFetching, halt, counting, turn }, others) => {
      const sources = given.then((json) => beforeFetching().then(() => json, abandon));
      const servers = loggingIn ? serversOf(await readTemplate(template)) : [];
      const renew = () => spares?.renew(servers);
      const stop = () => loggingIn?.removeEventListener("activity", renew);
      loggingIn?.addEventListener("activity", renew);
      void sources.then(stop);
      // It is called in the midst of the work, so that a worker's message leaves before the slow part begins.
      const preview = onPreview && previewingOnce(onPreview, turn);
      const proving = async () =>
        rust.prove_template(
          link,
          template,
          encode(others),
          sources,
          shareSignal(loggingIn),
          counting.storing(onSessionsLost, halt),
          preview,
          delegate(turn, preview),
        );
      const unstored = (event: Event) => halt((event as CustomEvent).detail);
      loggingIn?.addEventListener(UNSTORED, unstored);
      const outcome = await proving().finally(() => {
        stop();
        loggingIn?.removeEventListener(UNSTORED, unstored);
      });
      const { fields, ...files } = unpack<Omit<Proved, "proof" | "capture">>(outcome);
      return { ...fields, ...files };
    },
    countingOf(loggingIn),
  ).finally(() => signal?.removeEventListener("abort", abort));
}

/** A worker that makes the slow part reaches the preview first, and the module reaches it again afterwards. */
function previewingOnce(listener: (view: Verified) => void, turn: Turn): Preview {
  let isShown = false;
  return (json) => {
    if (isShown || turn.hasEnded) return;
    isShown = true;
    try {
      listener(JSON.parse(json) as Verified);
    } catch {
      // A listener that throws must not cost the proof.
    }
  };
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

/** The text of each match of a field with `any`, in the order that `picks` counts them. */
export function candidates(capture: Uint8Array, field: string): Promise<string[]> {
  return call(() => offline({ task: "candidates", file: bytes(capture, "capture"), text: field }));
}

/** Says what `proveTemplate` would make of a login and of its option `allow`, without sending anything. */
export function takeValues(template: string, login: TemplateLogin, allow: string[] = []): Promise<Taken> {
  return call(() => JSON.parse(rust.take_values(text(template, "the template"), encodeLogin(login), allow)) as Taken);
}

/** Whether a body has the fields that the template's request at `index` needs. A login page hasn't. */
export function hasFields(template: string, index: number, body: Uint8Array, contentType: string): Promise<boolean> {
  return call(() => rust.has_fields(text(template, "the template"), index, bytes(body, "body"), contentType));
}
