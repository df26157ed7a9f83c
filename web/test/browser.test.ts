// The tests' own mouse. A click that it loses would fail any other test now and then.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { BRANDS, Browser, press } from "./browser.js";
import { servePage } from "./market.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

/** The first time that the mouse comes, another button takes the wanted one's place. */
const MOVING = `
  window.pressed = [];
  document.body.innerHTML = "<p hidden><button>Other</button></p><p><button>Wanted</button></p>";
  for (const button of document.querySelectorAll("button")) button.onclick = () => pressed.push(button.textContent);
  document.onmousemove = () => (document.querySelector("p").hidden = false)`;

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

for (const brand of BRANDS) {
  test(`in ${brand}, a button that moves as the mouse comes is pressed once, and no other is`, async (context) => {
    const browser = await Browser.launch(brand, demo);
    context.after(() => browser.driver.close());
    const page = await browser.open(await servePage());
    await page.evaluate(MOVING);
    await press(page, "Wanted");
    assert.deepEqual(await page.evaluate("pressed"), ["Wanted"]);
  });
}
