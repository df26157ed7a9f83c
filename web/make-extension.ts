// Makes a marketplace's extension for Chromium and Firefox, from the scripts that build.ts has bundled.
//
//     npm run extension -- SETTINGS.json FOLDER

import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";

import { checkMarketplace, siteOf } from "blindnotary";
import { zipSync } from "fflate";
import { z } from "zod";

import { patternOf } from "./extension/access.js";
import { type Marketplace, MARKETPLACE_FILE } from "./extension/marketplace.js";

const SCRIPTS = join(import.meta.dirname, "dist/borrower");
const LOCAL = ["localhost", "127.0.0.1"];

const origin = z.string().refine((text) => {
  const url = URL.parse(text);
  return url?.origin === text && (url.protocol === "https:" || LOCAL.includes(url.hostname));
}, "An origin is https://HOST or https://HOST:PORT, with no path. Only localhost may use http");

/** docs/marketplace.md describes each. Files are named from the settings' folder. */
const Settings = z.strictObject({
  name: z.string().min(1).max(30),
  version: z.string().regex(/^(0|[1-9]\d{0,3})(\.(0|[1-9]\d{0,3})){0,3}$/, "A version is like 1.0.2"),
  origins: z.array(origin).min(1),
  trust: z.array(z.string()).min(1),
  templateKeys: z.array(z.string()).min(1),
  banks: z.array(z.hostname()).default([]),
  fleetHosts: z.array(z.hostname()).default([]),
  firefoxId: z.string().optional(),
  icon: z.string().optional(),
  testAuthority: z.string().optional(),
});
type Settings = z.infer<typeof Settings>;

function manifests({ name, version, origins, banks, firefoxId, testAuthority }: Settings) {
  const hosts = origins.map((origin) => new URL(origin));
  const common = {
    manifest_version: 3,
    name: `${name} bank check${testAuthority ? " (test)" : ""}`,
    version,
    description: `Confirm details from your bank to ${name}, without sharing your login.`,
    icons: { 128: "icon.png" },
    permissions: ["alarms", "cookies", "storage", "webNavigation", "webRequest"],
    host_permissions: [...new Set(banks.map((site) => patternOf(site)))],
    optional_host_permissions: ["*://*/*"],
    content_scripts: [
      {
        matches: [...new Set(hosts.map(({ protocol, hostname }) => `${protocol}//${hostname}/*`))],
        js: ["content.js"],
        run_at: "document_start",
      },
    ],
    // A private window has cookies of its own, which the other windows' asks must not reach.
    incognito: "not_allowed",
    content_security_policy: {
      extension_pages:
        "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; " +
        "connect-src 'self' https: ws: wss:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    },
  };
  const gecko = {
    id: firefoxId ?? `bank-check@${hosts[0]!.hostname}`,
    strict_min_version: "140.0",
    data_collection_permissions: { required: ["personallyIdentifyingInfo", "financialAndPaymentInfo"] },
  };
  return {
    chromium: {
      ...common,
      minimum_chrome_version: "132",
      background: { service_worker: "background.js" },
      externally_connectable: { ids: [] },
    },
    firefox: {
      ...common,
      background: { scripts: ["background.js"] },
      browser_specific_settings: { gecko, gecko_android: { strict_min_version: "142.0" } },
    },
  };
}

async function make(settingsFile: string, folder: string): Promise<void> {
  const read = (file: string) => readFileSync(resolve(dirname(settingsFile), file));
  const text = (file: string) => new TextDecoder().decode(read(file));
  const parsed = Settings.safeParse(JSON.parse(text(settingsFile)));
  if (!parsed.success) throw new Error(`the settings in ${settingsFile} are wrong:\n${z.prettifyError(parsed.error)}`);
  const { name, version, origins, fleetHosts, trust, templateKeys, icon, testAuthority } = parsed.data;
  const own = origins.map((origin) => new URL(origin).hostname);
  const dialled = [...own, ...fleetHosts, ...(own.some((host) => LOCAL.includes(host)) ? LOCAL : [])];
  const marketplace: Marketplace = {
    name,
    origins,
    fleetSites: [...new Set(await Promise.all(dialled.map(siteOf)))],
    trust: trust.map(text),
    templateKeys,
    testAuthority: testAuthority && text(testAuthority),
  };
  await checkMarketplace(marketplace, marketplace.testAuthority);

  const json = (value: object) => Buffer.from(`${JSON.stringify(value, null, 2)}\n`);
  const shared = {
    ...(icon && { "icon.png": read(icon) }),
    [MARKETPLACE_FILE]: json(marketplace),
  };
  const banks = await Promise.all(parsed.data.banks.map(siteOf));
  for (const [browser, manifest] of Object.entries(manifests({ ...parsed.data, banks }))) {
    const scripts = readdirSync(join(SCRIPTS, browser)).map(
      (file) => [file, read(join(SCRIPTS, browser, file))] as const,
    );
    const files = { ...Object.fromEntries(scripts), ...shared, "manifest.json": json(manifest) };
    const unpacked = join(folder, browser);
    mkdirSync(unpacked, { recursive: true });
    for (const [file, bytes] of Object.entries(files)) writeFileSync(join(unpacked, file), bytes);
    // With a fixed time, the same inputs give the same file.
    writeFileSync(`${unpacked}-${version}.zip`, zipSync(files, { mtime: "2000-01-01T12:00" }));
    console.log(`${unpacked}-${version}.zip, and unpacked in ${unpacked}`);
  }
  console.log(`It dials notaries and relays only at ${marketplace.fleetSites.join(", ")}. Add others to fleetHosts`);
}

// npm runs a script in the package's folder, and says where it was called from.
const [settings, folder, ...extra] = process.argv.slice(2).map((path) => resolve(process.env.INIT_CWD ?? "", path));
try {
  if (!settings || !folder || extra.length > 0) throw new Error("usage: npm run extension -- SETTINGS.json FOLDER");
  await make(settings, folder);
} catch (error) {
  console.error(`error: ${(error as Error).message}`);
  process.exitCode = 2;
}
