// The example's app on an engine, and a borrower's ways of using it. This is the other end of app/native.tsx.

import { mkdirSync } from "node:fs";
import { join } from "node:path";

import { build, type Plugin } from "esbuild";

import { type Demo, until } from "../../test/stage.js";
import { telling } from "../src/messages.js";
import type { Cookie, Engine, Source, View } from "./engine.js";
import type { Jvm } from "./jvm.js";

const root = join(import.meta.dirname, "..");
const NATIVE: Record<string, string> = {
  "react-native-webview": "WebView",
  "@preeternal/react-native-cookie-manager": "cookies as default",
  "@react-native-async-storage/async-storage": "storage as default",
  "@react-native-community/netinfo": "netInfo as default",
};

const standIns: Plugin = {
  name: "native",
  setup(bundler) {
    bundler.onResolve({ filter: /react-native/ }, ({ path }) =>
      path in NATIVE ? { path, namespace: "native" } : undefined,
    );
    bundler.onLoad({ filter: /./, namespace: "native" }, ({ path }) => ({
      contents: `export { ${NATIVE[path]} } from "./test/app/native";`,
      resolveDir: root,
    }));
  },
};

const bundled = build({
  absWorkingDir: root,
  entryPoints: ["test/app/main.tsx"],
  bundle: true,
  write: false,
  jsx: "automatic",
  tsconfigRaw: {},
  nodePaths: [join(root, "node_modules")],
  resolveExtensions: [".web.js", ".tsx", ".ts", ".js"],
  alias: { "react-native": "react-native-web", "blindnotary-react-native": "./dist/index.js" },
  define: { "process.env.NODE_ENV": '"production"', global: "window" },
  plugins: [standIns],
});

export class Phone {
  app!: View;
  /** The app's WebViews. */
  readonly views = new Map<string, { source: Source; opened: Promise<View> }>();
  readonly disk = new Map<string, string>();
  /** What the app has opened in the phone's browser. */
  readonly browsed: string[] = [];
  /** Hears of each call that the app makes of the device, and of all that it is told. */
  trace?: (traffic: object) => void;
  #link: string | null = null;
  /** The native half of the running app, if that has the native prover. */
  jvm: Jvm | undefined;
  #launched: Promise<View> | undefined;
  /** iOS has no stored cookie to give until the app has mounted a WebView. */
  #hasMounted = false;

  constructor(
    readonly engine: Engine,
    readonly demo: Demo,
    public startJvm?: () => Jvm,
  ) {}

  /** Starts the app on the marketplace at `url`, perhaps by a `link`, and resolves with its first page. */
  async launch(url: string, link: string | null = null): Promise<View> {
    this.#link = link;
    const { templateKeys } = JSON.parse(this.demo.read("extension.json")) as { templateKeys: string[] };
    const trusted = { trust: [this.demo.read("trust.json")], templateKeys, testAuthority: this.demo.read("ca.pem") };
    const settings = { name: "Ledgerlight", ...trusted, fleetSites: ["127.0.0.1", "fleet.test"], readableSites: [] };
    this.jvm = this.startJvm?.();
    const html = `<!doctype html><meta charset="utf-8"><meta name="viewport" content="width=device-width">
      <body style="margin: 0"><main style="display: flex; height: 100vh"></main>
      <script>const HAS_NATIVE_PROVER = ${!!this.jvm};
      const MARKETPLACE = ${JSON.stringify({ url, settings, version: "1.0" })}; ${(await bundled).outputFiles[0]!.text}</script>`;
    const launched: Promise<View> = this.engine.open({ html, baseUrl: "http://app.localhost/" }, ({ data }) => {
      if (!data || this.#launched !== launched) return;
      const { from, name, args } = JSON.parse(data) as { from: string; name: string; args: never[] };
      this.trace?.({ name, args });
      void Promise.resolve(this.#native[name]!(...args)).then(
        (value) => (this.#launched === launched ? this.tell(from, value) : undefined),
        (error) => {
          // A killed app's last calls may outlast the engine.
          if (this.#launched === launched) throw error;
        },
      );
    });
    this.app = await (this.#launched = launched);
    return this.view(url);
  }

  /** Ends the app with no warning. Its disk and the engine's storage stay. */
  async kill(): Promise<void> {
    this.#launched = undefined;
    this.#hasMounted = false;
    this.jvm?.child.kill("SIGKILL");
    await this.app.remove();
    for (const id of [...this.views.keys()]) await this.#remove(id);
  }

  /** Sends the app an event of the device's, or of a WebView's. */
  async tell(to: string, value: unknown): Promise<void> {
    this.trace?.({ to, value });
    await (await this.#launched)?.evaluate(telling({ to, value })).catch(() => {});
  }

  /** react-native-web takes `AppState` from the page's visibility. */
  async setInFront(isInFront: boolean): Promise<void> {
    await this.app
      .evaluate(`Object.defineProperty(document, "visibilityState", { value: "${isInFront ? "visible" : "hidden"}", configurable: true });
      document.dispatchEvent(new Event("visibilitychange"))`);
  }

  /** Presses a button of the flow's until it is gone. react-native-web enables one a moment before it takes a press. */
  async choose(words: string): Promise<void> {
    await see(this.app, words);
    const isGone = `[...document.querySelectorAll("button")].every((it) => it.textContent !== ${JSON.stringify(words)})`;
    await until(`"${words}" to be taken`, () => tryPress(this.app, words).then(() => this.app.evaluate(isGone)));
  }

  /** Whether only the marketplace's page is left, with no prover of either kind. */
  isIdle(): boolean {
    return this.views.size === 1 && !this.jvm?.provers;
  }

  /** Waits for the WebView whose first address began with `prefix`. */
  view(prefix: string): Promise<View> {
    return until(
      `a WebView at ${prefix}`,
      () => [...this.views.values()].find(({ source }) => source.uri?.startsWith(prefix))?.opened,
    );
  }

  async #remove(id: string): Promise<void> {
    const view = this.views.get(id);
    this.views.delete(id);
    await (await view?.opened)?.remove();
  }

  readonly #native: Record<string, (...args: never[]) => unknown> = {
    open: (id: string, source: Source) => {
      this.#hasMounted = true;
      const hear = (event: object) => void (this.views.get(id)?.source === source && this.tell(id, event));
      this.views.set(id, { source, opened: this.engine.open(source, hear) });
    },
    inject: async (id: string, script: string) => (await this.views.get(id)?.opened)?.evaluate(script).catch(() => {}),
    remove: (id: string) => this.#remove(id),
    getCookieHeader: async (url: string) =>
      (await this.engine.cookies(url)).map(({ name, value }) => `${name}=${value}`).join("; "),
    getAsArray: (url: string) => (this.#hasMounted ? this.engine.cookies(url) : []),
    set: (_: string, cookie: Cookie) => this.engine.setCookie(cookie),
    setFromResponse: (url: string, header: string) => {
      const [, name = "", value = ""] = /^([^=]*)=([^;]*)/.exec(header) ?? [];
      const attribute = (key: string) => new RegExp(`; ${key}=?([^;]*)`).exec(header)?.[1];
      const [domain, path] = [attribute("Domain") ?? new URL(url).hostname, attribute("Path") ?? "/"];
      const [secure, httpOnly] = [attribute("Secure") !== undefined, attribute("HttpOnly") !== undefined];
      return this.engine.setCookie({ name, value, domain, path, secure, httpOnly });
    },
    clearAll: () => this.engine.clearCookies(),
    clearCache: () => this.engine.clearCache(),
    deleteBrowsingData: () => this.engine.deleteBrowsingData?.() ?? true,
    prover: (name: string, ...args: string[]) => this.jvm!.call(name, ...args),
    getInitialURL: () => this.#link,
    openURL: (url: string) => void this.browsed.push(url),
    getItem: (key: string) => this.disk.get(key) ?? null,
    setItem: (key: string, value: string) => void this.disk.set(key, value),
  };
}

/** Waits for these words, and resolves with all that the view says. */
export async function see(view: View, words: string): Promise<string> {
  let text = "";
  await until(`"${words}"`, async () => {
    text = String(await view.evaluate("document.body.innerText")).replace(/[\u2068\u2069]/g, "");
    if (!text.includes(words)) throw new Error(`the page says: ${text}`);
    return true;
  });
  return text;
}

/** Presses the button with these words if it can be pressed now, and says whether it could. */
export function tryPress(view: View, words: string): Promise<unknown> {
  return view.evaluate(`[...document.querySelectorAll("button:enabled")]
    .filter((it) => it.innerText.trim() === ${JSON.stringify(words)}).some((it) => setTimeout(() => it.click()))`);
}

export async function press(view: View, words: string): Promise<void> {
  await see(view, words);
  await until(`the button "${words}"`, () => tryPress(view, words));
}

export async function fill(view: View, selector: string, value: string): Promise<void> {
  const script = `document.readyState === "complete" && (document.querySelector(${JSON.stringify(selector)}).value = ${JSON.stringify(value)})`;
  await until(selector, () => view.evaluate(script));
}

/** Saves a picture, if SCREENSHOTS names a folder. */
export async function look(view: View, name: string): Promise<void> {
  const folder = process.env.SCREENSHOTS;
  if (!folder) return;
  mkdirSync(folder, { recursive: true });
  await view.screenshot(join(folder, `${name}.png`));
}
