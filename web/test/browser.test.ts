// The tests' own mouse. A click that it loses would fail any other test now and then.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { BRANDS, Browser, press } from "./browser.js";
import { servePage } from "./market.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

const PAGE = `
  window.pressed = [];
  document.body.innerHTML = "<p hidden><button>Other</button></p><p><button id=wanted>Wanted</button></p>";
  for (const button of document.querySelectorAll("button")) button.onclick = () => pressed.push(button.textContent);`;

/** What happens when the mouse first comes. The extension disables its buttons for a moment when its tab is shown. */
const CHANGES = {
  moves: `document.querySelector("p").hidden = false`,
  "is disabled": "wanted.disabled = true; setTimeout(() => (wanted.disabled = false), 500)",
};

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

for (const brand of BRANDS) {
  for (const [how, change] of Object.entries(CHANGES)) {
    test(`in ${brand}, a button that ${how} as the mouse comes is pressed once, and no other is`, async (context) => {
      const browser = await Browser.launch(brand, demo);
      context.after(() => browser.driver.close());
      const page = await browser.open(await servePage());
      await page.evaluate(`${PAGE} addEventListener("mousemove", () => { ${change} }, { once: true })`);
      await press(page, "Wanted");
      assert.deepEqual(await page.evaluate("pressed"), ["Wanted"]);
    });
  }
}
