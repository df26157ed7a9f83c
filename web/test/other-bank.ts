// Another bank for a benchmark.

import { startRelay } from "./market.js";
import { type Demo, startBank } from "./stage.js";

/** The demo with a bank that speaks `only` this, if that is given, and with relays that allow it. */
export async function withBank(demo: Demo, only?: string): Promise<Demo> {
  if (!only) return demo;
  const port = await startBank(demo.file("bank"), "--only", only);
  const relays = await Promise.all(demo.relays.map(() => startRelay(demo, [`harbor.test:${port}`])));
  return { ...demo, bank: `https://harbor.test:${port}/`, relay: relays[0]!, relays };
}
