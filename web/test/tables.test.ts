// How the lender's page and the borrower's preview draw a table and hand over its pages.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import { build } from "esbuild";

import { Browser, press, see } from "./browser.js";
import { startDemo, stopAll, web } from "./stage.js";

after(stopAll);

const PAYMENT = { id: null, date: "2026-10-01", amount: "-35.00", memo: "=1+1 at the grocer's", balance: "65.00" };
const REPORT = {
  ...{ fields: { holder: "Ann", branch: "Harbor" }, at_least: {}, at_most: {}, labels: {}, holes: {}, equals: {} },
  findings: [],
  tables: [
    {
      ...{ label: "Transactions", summary: "1 transaction", account: "4711", money_in: "0.00", money_out: "35.00" },
      rows: [{ ...PAYMENT, cells: { memo: PAYMENT.memo, card: "9012" } }],
      uncounted: [{ status: "DECLINED" }],
    },
  ],
  documents: [{ label: "Transactions, page 2", summary: "CSV, 1 KB", extension: "csv", base64: btoa(PAYMENT.memo) }],
};

test("a table takes the whole width and has every cell, and no spreadsheet opens the bank's CSV", async (t) => {
  const browser = await Browser.launch("chromium", await startDemo());
  t.after(() => browser.driver.close());
  const contents = `import { h } from "./dom.js";
    import { provedValues } from "./fields.js";
    const cards = provedValues(${JSON.stringify(REPORT)}).map(([label, value]) =>
      h("div", "field", h("dt", {}, label), h("dd", {}, value)));
    document.body.append(h("dl", "fields", ...cards));
    HTMLAnchorElement.prototype.click = function () { document.body.append("Saved " + this.download) };`;
  const { outputFiles } = await build({ stdin: { contents, resolveDir: join(web, "ui") }, bundle: true, write: false });
  const page = await browser.open("about:blank");
  await page.setViewport({ width: 1024, height: 768 });
  await page.addStyleTag({ path: join(web, "ui/style.css") });
  await page.addScriptTag({ content: outputFiles[0]!.text });

  await press(page, "0.00 came in");
  await see(page, /Account 4711[^]*card: 9012[^]*Not counted\s+status: DECLINED/);
  assert.ok((await page.$eval("table", ({ offsetWidth }) => offsetWidth)) > 800);
  await press(page, "Read a copy");
  await see(page, "Saved Transactions-page-2.txt");
  assert.deepEqual(browser.errors, []);
});
