// Ledgerlight's back end: node dist/server.js SETTINGS.json

import { createServer } from "node:http";

import { createApp } from "./app.js";
import { loadSite } from "./settings.js";

const site = await loadSite(process.argv[2] ?? "ledgerlight.json").catch(({ message }: Error) => {
  console.error(`error: ${message}`);
  process.exit(2);
});
const { origin, port } = site.settings;
createServer(createApp(site)).listen(port, "127.0.0.1", () => console.log(`Listening at ${origin}`));
