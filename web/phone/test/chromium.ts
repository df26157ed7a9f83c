// Chromium as Android's WebView: every frame has the bridge, and a message comes with its frame's origin.

import { Browser } from "../../test/browser.js";
import type { Demo } from "../../test/stage.js";
import { type Engine, SIZE } from "./engine.js";

export async function chromium(demo: Demo): Promise<Engine & { browser: Browser }> {
  const browser = await Browser.launch("chromium", demo);
  const jar = await (await browser.driver.newPage()).createCDPSession();
  // A page that is given as text counts as public, and the tests' fleet and bank are on this machine.
  const whole = await browser.driver.target().createCDPSession();
  await whole.send("Browser.grantPermissions", { permissions: ["loopbackNetwork"] });
  return {
    browser,
    async open({ uri, html, baseUrl, script = "" }, hear) {
      const page = await browser.driver.newPage({ type: "window" });
      await page.setViewport({ ...SIZE, isMobile: true, hasTouch: true });
      const devtools = await page.createCDPSession();
      const origins = new Map<number, string>();
      devtools.on("Runtime.executionContextCreated", ({ context }) => origins.set(context.id, context.origin));
      devtools.on("Runtime.bindingCalled", ({ payload, executionContextId }) =>
        hear({ name: "onMessage", data: payload, url: origins.get(executionContextId)! }),
      );
      await devtools.send("Runtime.enable");
      await devtools.send("Runtime.addBinding", { name: "toApp" });
      await page.evaluateOnNewDocument(
        `window.ReactNativeWebView = { postMessage: (text) => toApp(text) }; if (window === top) { ${script} }`,
      );
      page.on("framenavigated", (frame) => frame.parentFrame() ?? hear({ name: "onLoadStart", url: frame.url() }));
      page.on("load", () => hear({ name: "onLoad", url: page.url() }));
      if (html) {
        const response = {
          responseCode: 200,
          responseHeaders: [{ name: "Content-Type", value: "text/html" }],
          body: Buffer.from(html).toString("base64"),
        };
        devtools.on(
          "Fetch.requestPaused",
          ({ requestId }) => void devtools.send("Fetch.fulfillRequest", { requestId, ...response }).catch(() => {}),
        );
        await devtools.send("Fetch.enable", {
          patterns: [{ resourceType: "Document" }, { urlPattern: "*/favicon.ico" }],
        });
      }
      await devtools.send("Page.navigate", { url: uri ?? baseUrl! });
      return {
        evaluate: async (expression) =>
          (await devtools.send("Runtime.evaluate", { expression, returnByValue: true })).result.value as unknown,
        screenshot: (path) => page.screenshot({ path }),
        remove: async () => jar.send("Target.closeTarget", (await devtools.send("Target.getTargetInfo")).targetInfo),
      };
    },
    cookies: async (url) => (await jar.send("Network.getCookies", { urls: [url] })).cookies,
    setCookie: ({ name, value, domain, path, secure, httpOnly }) =>
      jar.send("Network.setCookie", { name, value, domain, path, secure, httpOnly }),
    clearCookies: () => jar.send("Network.clearBrowserCookies"),
    clearCache: () => jar.send("Network.clearBrowserCache"),
    async deleteBrowsingData() {
      // No origin means all.
      await jar.send("Storage.clearDataForOrigin", { origin: "", storageTypes: "all" });
      await jar.send("Network.clearBrowserCookies");
      return true;
    },
    stop: () => browser.driver.close(),
  };
}
