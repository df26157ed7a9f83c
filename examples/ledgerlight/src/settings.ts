// The settings file, and the files that it names. A mistake in them stops the site from starting.

import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";

import { readAsk, readTemplate, signAsk, type SignedAsk } from "blindnotary";

import { filled } from "./period.js";
import type { Application } from "./store.js";

export const BROWSERS = { chromium: "Chrome or Edge", firefox: "Firefox" };
const MAX_ADDRESSES = 64;

/** Files are named from the settings' folder. */
interface Settings {
  /** Where borrowers' browsers find this site. */
  origin: string;
  /** The port to listen on, at 127.0.0.1. */
  port: number;
  /** A ticket issuer's folder, with identity.key and identity.cert. */
  issuer: string;
  trust: string;
  /** Each ask reads this list and the next anew. For a fleet that scales, `blindnotary ticket -o FILE --json` gives both. */
  notaries: string[];
  relays: string[];
  /**
   * One signed template for each bank. Each shows a field named `holder`. NAME.json has its amendments in NAME/.
   * Unless it tests that the field `balance`, in dollars, is `at_least` 5,000, an officer decides its applications.
   */
  templates: string[];
  /** For each browser, the https address of the extension in its store, or until it is listed there its zip file. */
  install: Record<keyof typeof BROWSERS, string>;
  /** A folder for the applications. */
  data: string;
  officerPassword: string;
  /** The online key with which officers accept changes of banks' pages: Ed25519, in PEM. It must sign no template. */
  amendKey?: string;
  /** The URL scheme of your app, if you have one. A phone's browser then offers to continue there. */
  appScheme?: string;
  testAuthority?: string;
}

export interface Bank {
  title: string;
  /** The template's file. */
  file: string;
  /** The template's text. */
  template: string;
  hash: string;
}

/** Where a browser gets the extension: the store's address, or the zip file's bytes. */
export interface Installer {
  browser: string;
  label: string;
  store?: string;
  zip?: Uint8Array<ArrayBuffer>;
}

export interface Site {
  settings: Settings;
  banks: Bank[];
  installers: Installer[];
  /** The path of a file that the settings name. */
  path: (...names: string[]) => string;
  /** Its text as it is now. */
  read: (...names: string[]) => string;
  askFor: (application: Pick<Application, "template" | "opened" | "reference">) => Promise<SignedAsk>;
}

function refuse(problem: string): never {
  throw new Error(problem);
}

export function signerOf(text: string): string | undefined {
  return (JSON.parse(text) as { signature?: { key?: string } }).signature?.key;
}

/** As many as fit in an ask. Each ask has others, so that all get borrowers. */
function sample(addresses: string[]): string[] {
  if (!(addresses?.length > MAX_ADDRESSES)) return addresses;
  const first = randomInt(addresses.length);
  return [...addresses, ...addresses].slice(first, first + MAX_ADDRESSES);
}

export async function loadSite(file: string): Promise<Site> {
  const path: Site["path"] = (...names) => resolve(dirname(file), ...names);
  const read: Site["read"] = (...names) => new TextDecoder().decode(readFileSync(path(...names)));
  const settings = JSON.parse(read(resolve(file))) as Settings;
  if (typeof settings.officerPassword !== "string" || !settings.officerPassword.trim()) {
    refuse("the setting officerPassword must be a password, or anyone could decide loans");
  }
  const { origin } = settings;
  const issuer = { key: read(settings.issuer, "identity.key"), certificate: read(settings.issuer, "identity.cert") };
  const askFor: Site["askFor"] = async (application) => {
    const asked = { template: await filled(application), bind: application.reference };
    return signAsk({ issuer, tenant: "ledgerlight", ...asked, origin, trust: [read(settings.trust)], ...nodes() });
  };

  /** The lists as the file has them now, since a fleet that scales changes them. */
  function nodes(): Pick<Settings, "notaries" | "relays"> {
    try {
      const { notaries, relays } = JSON.parse(read(resolve(file))) as Settings;
      if (notaries.length > 0 && relays.length > 0) Object.assign(settings, { notaries, relays });
    } catch {
      // The error could quote the officer's password.
      console.error(`warning: ${file} can't be read, so the last lists of notaries and relays stay`);
    }
    return { notaries: sample(settings.notaries), relays: sample(settings.relays) };
  }

  /** Signs an ask, and reads it as an extension would that trusts the template's signer. */
  async function tryAsk(template: string): Promise<void> {
    const signed = await askFor({ template, opened: new Date().toISOString(), reference: "trial" });
    await readAsk(signed, { trust: [read(settings.trust)], templateKeys: [signerOf(template)!], origin });
  }

  const banks = await Promise.all(
    settings.templates.map(async (file) => ({ ...(await readBank(file, read(file), tryAsk)), file })),
  );
  const installers = Object.entries(BROWSERS).map(([browser, label]): Installer => {
    const place = settings.install?.[browser as keyof typeof BROWSERS];
    if (!place) refuse(`the setting install.${browser} must be the extension's address in the store, or its zip file`);
    if (place.startsWith("https://")) return { browser, label, store: place };
    return { browser, label, zip: new Uint8Array(readFileSync(path(place))) };
  });
  return { settings, banks, installers, path, read, askFor };
}

async function readBank(name: string, template: string, tryAsk: (template: string) => Promise<void>) {
  const { title, hash, fields, openQuestions } = await readTemplate(template);
  if (fields.length === 0) refuse(`${name} must be of version 4: run blindnotary template upgrade`);
  const holder = fields.find((field) => field.name === "holder");
  if (!holder?.show || holder.inList) {
    refuse(`${name} must show one text in a field named holder, or anyone's account would get the loan`);
  }
  if (openQuestions.length > 0) refuse(`no proof of ${name} would be valid, since ${openQuestions.join("; ")}`);
  await tryAsk(template).catch((error: Error) => refuse(`no borrower could use ${name}: ${error.message}`));
  return { title: title ?? "A bank", template, hash };
}
