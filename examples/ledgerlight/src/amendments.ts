// The changes of banks' pages that Ledgerlight has accepted. They stay here, and no borrower gets one.

import { createHash, createPublicKey } from "node:crypto";
import { existsSync, readdirSync } from "node:fs";
import { basename, dirname } from "node:path";

import { amend, type Change, readAmendment, readTemplate } from "blindnotary";

import { signerOf, type Site } from "./settings.js";
import type { Store } from "./store.js";

/** What `verify` needs to know of a template. */
export interface Amended {
  template: string;
  amendments: string[];
  amendKeys: string[];
}

/** An accepted change. An officer can withdraw it if an officer accepted it, and it then has a `file` in the store. */
export type Accepted = Change & { file?: string };

/** The public half of the online key, if the site has one. */
function amendKeysOf({ settings, read }: Site): string[] {
  const x = settings.amendKey && createPublicKey(read(settings.amendKey)).export({ format: "jwk" }).x;
  return x ? [Buffer.from(x, "base64url").toString("hex")] : [];
}

/** Whether this amends another template, or has another signer. Any other mistake is left for `verify` to complain of. */
function amendsAnother(text: string, hash: string, keys: (string | undefined)[]): boolean {
  try {
    const { amends } = JSON.parse(text) as { amends?: unknown };
    const signer = signerOf(text);
    return typeof amends === "string" && (amends !== hash || (signer !== undefined && !keys.includes(signer)));
  } catch {
    return false;
  }
}

/** Those that `blindnotary template amend` has written for the template in `file`. */
function amendmentsBeside({ path, read }: Site, file: string): string[] {
  const folder = path(dirname(file), basename(file, ".json"));
  const names = folder !== path(file) && existsSync(folder) ? readdirSync(folder) : [];
  return names.filter((name) => /^[^.].*\.json$/.test(name)).map((name) => read(folder, name));
}

/** A template under its present signature, and its amendments as they are now, even if another has replaced it. */
export async function amended(site: Site, store: Store, asked: string): Promise<Amended> {
  const same = site.banks.find((bank) => bank.template === asked);
  const { hash } = same ?? (await readTemplate(asked));
  // A template keeps its hash when the spare key signs it.
  const own = same ?? site.banks.find((bank) => bank.hash === hash);
  const template = own?.template ?? asked;
  const amendKeys = amendKeysOf(site);
  const beside = (own ? [own] : site.banks).flatMap(({ file }) => amendmentsBeside(site, file));
  const all = [...beside, ...store.amendments().values()];
  const amendments = all.filter((text) => !amendsAnother(text, hash, [signerOf(template), ...amendKeys]));
  return { template, amendments, amendKeys };
}

/** What tells these amendments from others. */
export function digestsOf({ amendments }: Amended): string[] {
  return amendments.map((text) => createHash("sha256").update(text).digest("base64url").slice(0, 22));
}

/** Signs a change with the online key, for every proof of this template. It counts once the store keeps it. */
export async function accept({ settings, read }: Site, template: string, change: Change) {
  const { hash } = await readTemplate(template);
  return { name: `${hash}-${change.id}`, text: await amend(template, change, read(settings.amendKey!)) };
}

/** An amendment that can't be read accepts nothing, and `verify` says what is wrong with it. */
export async function acceptedOf(site: Site, store: Store, asked: string): Promise<Accepted[]> {
  const { template, amendments, amendKeys } = await amended(site, store, asked);
  const files = new Map([...store.amendments()].map(([file, text]) => [text, file]));
  const read = async (text: string): Promise<Accepted[]> => {
    const changes = await readAmendment(template, text, amendKeys).catch(() => []);
    return changes.map((change) => ({ ...change, file: files.get(text) }));
  };
  return (await Promise.all(amendments.map(read))).flat();
}
