// Verifies off the page's thread, since a large proof takes seconds.

import {
  amend,
  type Change,
  init,
  mergeTrust,
  namedServer,
  readAmendment,
  readTemplate,
  readTrust,
  verify,
} from "blindnotary";
import { expose } from "comlink";

import { attempt } from "../ui/outcome.js";
import type { Own } from "./changes.js";
import { MAX_FILE } from "./copies.js";
import type { Demands } from "./demands.js";
import type { Files } from "./files.js";
import type { BuiltIn, Fleet } from "./fleets.js";

let loaded: Promise<void> | undefined;
/** Every trust file that was ever added, by its text. Each is merged with its fleet's built-in one. */
const added = new Map<string, Fleet>();
let adding: Promise<unknown> = Promise.resolve();

async function load(packed: string): Promise<void> {
  const text = atob(packed);
  const bytes = new Uint8Array(text.length).map((_, index) => text.charCodeAt(index));
  const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"));
  await init(await new Response(stream).arrayBuffer());
}

async function add(file: File, fleets: Fleet[]): Promise<void> {
  checkSize(file);
  const trust = await file.text();
  await loaded;
  const read = await readTrust(trust);
  const own = fleets.find(({ root }) => root === read.root);
  if (own) return void added.set(trust, { ...read, name: file.name, trust: await mergeTrust(own.trust, trust) });
  const names = new Intl.ListFormat("en").format(fleets.map(({ name }) => name));
  throw new Error(`the trust file ${file.name} is of another fleet, and this page accepts only ${names}`);
}

/**
 * The options for a template. Whoever writes one can make any proof pass, so it must be built in or signed. Whoever signs
 * one can amend it, and its hash leaves out the signature. So any signature but a built-in key's gives way to the
 * built-in file's.
 */
async function ownTemplate(file: File, { templates, templateKeys }: BuiltIn) {
  const template = await file.text();
  const { hash, signer, inputs } = await readTemplate(template);
  const unfilled = inputs.find(({ value }) => value === null);
  if (unfilled)
    throw new Error(`your template ${file.name} isn't filled in for this application: it lacks “${unfilled.label}”`);
  const own = templates[hash];
  const isSigned = templateKeys.some((key) => key.toLowerCase() === signer);
  if (own !== undefined && !isSigned) return { options: { template: own }, inputs: [] };
  if (templateKeys.length > 0) return { options: { template, templateKeys }, inputs: own === undefined ? inputs : [] };
  throw new Error(`the template isn't known to be yours: this page wasn't built with ${file.name}`);
}

function checkSize(file: File): void {
  if (file.size > MAX_FILE) throw new Error(`the file ${file.name} is far too large to be the right one`);
}

async function textsOf(files: File[]): Promise<string[] | undefined> {
  return files.length > 0 ? Promise.all(files.map((file) => file.text())) : undefined;
}

/** An inspection without a server is of the one that the proof names. */
async function read(builtIn: BuiltIn, files: Files, demands: Demands) {
  Object.values(files).flat().forEach(checkSize);
  await loaded;
  await Promise.all(files.trust.map((file) => add(file, builtIn.fleets)));
  const proof = new Uint8Array(await files.proof[0]!.arrayBuffer());
  // The verifier heeds every file's revocations, so an added one can't undo any.
  const trust = [...builtIn.fleets, ...added.values()].map((fleet) => fleet.trust);
  const [crl, amendments] = [await textsOf(files.crl), await textsOf(files.amendments)];
  const template = files.template[0] && (await ownTemplate(files.template[0], builtIn));
  const server = demands.inspect ? (demands.server ?? (await namedServer(proof, trust))) : undefined;
  const cacert = builtIn.testAuthority;
  const all = Object.entries({ ...demands, ...template?.options, server, crl, cacert });
  const options = { ...Object.fromEntries(all.filter(([, value]) => value !== undefined)), trust };
  const amending = template && { template: template.options.template, amendKeys: builtIn.amendKeys };
  return { proof, options, inputs: template?.inputs ?? [], amending, amendments };
}

/** What the last verification was about. */
let last: ReturnType<typeof read>;

/** Those of this page's own amendments that count for the template. */
async function ownAmendments(signed: string[]): Promise<Own[]> {
  const { amending } = await last;
  if (!amending) return [];
  const read = async (amendment: string) => ({
    amendment,
    changes: await readAmendment(amending.template, amendment, amending.amendKeys).catch(() => []),
  });
  return (await Promise.all(signed.map(read))).filter(({ changes }) => changes.length > 0);
}

async function judge(signed: string[]) {
  const own = await ownAmendments(signed).catch(() => []);
  const outcome = await attempt(async () => {
    const { proof, options, inputs, amending, amendments: chosen = [] } = await last;
    const amendments = [...chosen, ...own.map(({ amendment }) => amendment)];
    return { view: await verify(proof, { ...options, ...amending, amendments }), inputs };
  });
  return { ...outcome, own };
}

const verifier = {
  /** Takes the WebAssembly module, compressed and in Base64. */
  load: (packed: string) => (loaded = load(packed)),

  /** Keeps this file if it is a trust file of one of these fleets, and gives all that are kept. `verify` refuses any other. */
  addTrust: async (fleets: Fleet[], file: File) => {
    const isHeeded = add(file, fleets).then(
      () => true,
      () => false,
    );
    adding = Promise.all([adding, isHeeded]);
    return { isHeeded: await isHeeded, added: [...added.values()] };
  },

  /** `inputs` are those that nothing vouches for. */
  verify: (builtIn: BuiltIn, files: Files, demands: Demands, signed: string[]) => {
    last = adding.then(() => read(builtIn, files, demands));
    return judge(signed);
  },

  /** Repeats the last verification, at the present time. */
  verifyAgain: judge,

  /** The amendment that accepts a change of the last verification's template. */
  accept: (change: Change, key: File) =>
    attempt(async () => {
      checkSize(key);
      const { template, amendKeys } = (await last).amending!;
      const amendment = await amend(template, change, await key.text());
      await readAmendment(template, amendment, amendKeys).catch(() => {
        throw new Error(`this page wasn't built to take amendments from the key ${key.name}`);
      });
      return amendment;
    }),
};

export type Verifier = typeof verifier;
expose(verifier);
