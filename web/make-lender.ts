// Makes a lender's page that accepts the proofs of the given fleets and templates, and no others.

import { readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";

import { checkMarketplace, readTemplate, readTrust } from "blindnotary";

import type { BuiltIn } from "./lender/fleets.js";

const USAGE =
  "usage: npm run lender -- --fleet NAME=TRUST.json [--template FILE] [--template-key KEY] [--amend-key KEY] " +
  "[--allow-open-template] [--test-authority CA.pem] -o PAGE.html. Repeat the first four as needed";
/** What lender/index.html has in place of the fleets. */
const PLACE = /(?<=<script type="application\/json" id="built-in">)\s*null\s*/;

// npm runs a script in the package's folder, and says where it was called from.
const path = (file: string) => resolve(process.env.INIT_CWD ?? "", file);
const read = (file: string) => readFileSync(path(file), "utf8");

async function make(): Promise<void> {
  const { values } = parseArgs({
    options: {
      fleet: { type: "string", multiple: true },
      template: { type: "string", multiple: true, default: [] },
      "template-key": { type: "string", multiple: true, default: [] },
      "amend-key": { type: "string", multiple: true, default: [] },
      "allow-open-template": { type: "boolean" },
      "test-authority": { type: "string" },
      output: { type: "string", short: "o" },
    },
  });
  if (!values.fleet || !values.output) throw new Error(USAGE);
  const builtIn: BuiltIn = {
    fleets: [],
    templates: {},
    templateKeys: values["template-key"],
    amendKeys: values["amend-key"],
    testAuthority: values["test-authority"] && read(values["test-authority"]),
  };
  for (const text of values.template.map(read)) builtIn.templates[(await readTemplate(text)).hash] = text;
  for (const fleet of values.fleet) {
    const [, name, file] = /^([^=]+)=(.+)$/.exec(fleet) ?? [];
    if (!name || !file) throw new Error(USAGE);
    const trust = read(file);
    builtIn.fleets.push({ name, trust, ...(await readTrust(trust)) });
  }
  await checkMarketplace(
    { trust: [], templateKeys: [...builtIn.templateKeys, ...builtIn.amendKeys] },
    builtIn.testAuthority,
  );
  // Inside a script element, only "<" can end the data.
  const json = JSON.stringify(builtIn).replaceAll("<", "\\u003c");
  const blank = readFileSync(join(import.meta.dirname, "dist/lender/index.html"), "utf8");
  const page = values["allow-open-template"] ? blank.replace('id="allowOpenTemplate"', "$& checked") : blank;
  writeFileSync(
    path(values.output),
    page.replace(PLACE, () => json),
  );
  for (const { name, root } of builtIn.fleets) console.log(`${values.output} accepts the fleet ${name}, root ${root}`);
  if (values.template.length + builtIn.templateKeys.length === 0) {
    console.log("It accepts no template. Give yours with --template, or the key that signs them with --template-key");
  }
}

await make().catch((error: Error) => {
  console.error(`error: ${error.message}`);
  process.exitCode = 2;
});
