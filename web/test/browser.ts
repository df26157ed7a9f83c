// A real browser with an extension installed, and a person's ways of using it.

import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import puppeteer, { type Browser as Driver, type ElementHandle, type Page } from "puppeteer-core";

import { type Demo, PATIENCE_MS, until } from "./stage.js";

export type Brand = "chromium" | "firefox";

/** The browsers to test. BROWSERS=chromium leaves one out. */
export const BRANDS = (process.env.BROWSERS ?? "chromium,firefox").split(",") as Brand[];

/** A name that the tests' browsers resolve to this machine. */
export const FLEET_HOST = "notary.fleet.test";

/**
 * The address of a proxy on this machine, by a name that looks public. A borrower who is given only such addresses
 * refuses the loopback ones that notaries name, and so can't go round the proxy.
 */
export function byName(address: string): string {
  return address.replace("127.0.0.1", FLEET_HOST);
}

function which(program: string): string {
  return execFileSync("which", [program], { encoding: "utf8" }).trim();
}

function launchChromium(demo: Demo, userDataDir: string, extension?: string): Promise<Driver> {
  return puppeteer.launch({
    executablePath: process.env.CHROMIUM ?? which("chromium"),
    userDataDir,
    defaultViewport: null,
    timeout: PATIENCE_MS,
    enableExtensions: true,
    pipe: true,
    downloadBehavior: { policy: "allow", downloadPath: join(userDataDir, "downloads") },
    args: [
      ...demo.chromium_flags
        .filter((flag) => !/^--(user-data-dir|load-extension)/.test(flag))
        .map((flag) => flag.replace(/^--host-resolver-rules=/, `$&MAP ${FLEET_HOST} 127.0.0.1,`)),
      ...(extension ? [`--load-extension=${extension}`] : []),
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
      "--disable-component-update",
    ],
  });
}

async function launchFirefox(userDataDir: string, extension?: string, preferences = {}): Promise<Driver> {
  const driver = await puppeteer.launch({
    browser: "firefox",
    executablePath: process.env.FIREFOX ?? which("firefox-esr"),
    userDataDir,
    defaultViewport: null,
    timeout: PATIENCE_MS,
    acceptInsecureCerts: true,
    // Without it, an extension's pages can't be driven.
    args: ["--remote-allow-system-access"],
    extraPrefsFirefox: {
      "network.dns.localDomains": `harbor.test,www.harbor.test,api.harbor.test,${FLEET_HOST}`,
      // Headless, it can't show its prompt. The extension still has to ask, from a click.
      "extensions.webextOptionalPermissionPrompts": false,
      ...preferences,
    },
  });
  if (extension) await driver.installExtension(extension);
  return driver;
}

export class Browser {
  /** Uncaught errors, and breaches of a content security policy. */
  readonly errors: string[] = [];
  readonly #watched = new WeakSet<Page>();

  private constructor(
    readonly driver: Driver,
    readonly profile: string,
  ) {}

  /** `preferences` are Firefox's. */
  static async launch(brand: Brand, demo: Demo, extension?: string, preferences = {}): Promise<Browser> {
    const profile = mkdtempSync(demo.file("profile-"));
    const launching =
      brand === "firefox" ? launchFirefox(profile, extension, preferences) : launchChromium(demo, profile, extension);
    return new Browser(await launching, profile);
  }

  async open(url: string): Promise<Page> {
    const page = this.#watch(await this.driver.newPage());
    await page.goto(url);
    return page;
  }

  /** Opens a page that shares no storage with any other, until `closeApart`. */
  async openApart(url: string): Promise<Page> {
    const page = this.#watch(await (await this.driver.createBrowserContext()).newPage());
    await page.goto(url);
    return page;
  }

  async closeApart(): Promise<void> {
    const apart = this.driver.browserContexts().filter((it) => it !== this.driver.defaultBrowserContext());
    // eslint-disable-next-line no-restricted-syntax -- This is no page.
    for (const context of apart) await context.close();
  }

  /** The tabs whose address matches. The driver's own idea of an address is stale for Firefox's extensions. */
  async tabs(address: RegExp): Promise<Page[]> {
    const pages = await this.driver.pages();
    const urls = await Promise.all(pages.map((page) => page.evaluate(() => location.href).catch(() => "")));
    return pages.filter((_, index) => address.test(urls[index]!)).map((page) => this.#watch(page));
  }

  tab(address: RegExp): Promise<Page> {
    return until(`a tab at ${address}`, async () => (await this.tabs(address)).at(-1));
  }

  /** Closes every tab but the first, and logs out everywhere. */
  async reset(): Promise<void> {
    // The extension may open a tab while the others are being closed.
    const closed = new Set<Page>();
    await until("the tabs to close", async () => {
      const pages = (await this.driver.pages()).slice(1).filter((page) => !closed.has(page));
      for (const page of pages) await close(page).then(() => closed.add(page));
      return pages.length === 0;
    });
    const cookies = await this.driver.cookies();
    if (cookies.length > 0) await this.driver.deleteCookie(...cookies);
  }

  /** Headless Chromium can't answer its own prompt, so this consents beforehand. The extension still has to ask. */
  async consent(extension: Page, origins: string[]): Promise<void> {
    const id = await extension.evaluate(() => chrome.runtime.id);
    const settings = await this.open("chrome://extensions");
    for (const origin of origins) {
      await settings.evaluate(`chrome.developerPrivate.addHostPermission(...${JSON.stringify([id, origin])})`);
    }
    await close(settings);
    await extension.evaluate((origins) => chrome.permissions.remove({ origins }), origins);
  }

  #watch(page: Page): Page {
    if (this.#watched.has(page)) return page;
    this.#watched.add(page);
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.errors.push(String(error)));
    page.on("console", (line) => /Content.Security.Policy|Trusted/.test(line.text()) && this.errors.push(line.text()));
    return page;
  }
}

/** Chromium drops a request to close a tab whose navigation commits meanwhile, and `page.close` then waits for ever. */
export async function close(page: Page): Promise<void> {
  const ask = () => page.close().catch(() => {});
  await until("a tab to close", () => Promise.race([ask().then(() => true), sleep(1000, false)]));
}

/** Firefox's driver doesn't hear that an extension's tab has closed, and goes on listing it. */
async function isGone(page: Page): Promise<boolean> {
  const isMissing = (error: unknown) => String(error).includes("no such frame");
  return page.isClosed() || page.evaluate("false").then(() => false, isMissing);
}

/** Runs `cause`, and waits until the tab has a new document. The old one may look just the same. */
export async function reloads(page: Page, cause: () => Promise<void>): Promise<void> {
  await page.evaluate("window.isOld = true");
  await cause();
  await until("the page to load again", () => page.evaluate("!window.isOld"));
}

/** Not `$eval`, which loads a script of the driver's that rejects unheard if the page is replaced meanwhile. */
export function textOf(page: Page, selector = "body"): Promise<string> {
  return page.evaluate((selector) => document.querySelector<HTMLElement>(selector)!.innerText, selector);
}

export function textsOf(page: Page, selector: string): Promise<string[]> {
  return page.evaluate((selector) => [...document.querySelectorAll(selector)].map((it) => it.textContent), selector);
}

/** Waits until the page says this, and returns all that it says. */
export async function see(page: Page, words: string | RegExp): Promise<string> {
  const says = (text: string) => ((typeof words === "string" ? text.includes(words) : words.test(text)) ? text : "");
  return until(`“${words}”`, async () => says(await textOf(page))).catch(quoting(page));
}

/** Runs in the page. Gives all that it shows, closed details included, and nothing that is hidden. */
function allShown(): string {
  for (const details of document.querySelectorAll("details")) details.open = true;
  return (document.querySelector("main") ?? document.body).innerText.replace(/\s+/g, " ");
}

/** Adds what a page says to a failure, and what the other tabs say, since it may be waiting for one of them. */
export function quoting(page: Page): (error: Error) => Promise<never> {
  const quote = async (tab: Page) => {
    const text = tab.evaluate(allShown).catch(String);
    return (await Promise.race([text, sleep(10_000, "(no answer)", { ref: false })])).slice(0, 2000);
  };
  return async ({ message }) => {
    const others = (await page.browserContext().pages()).filter((tab) => tab !== page);
    const beside = await Promise.all(others.map(async (tab) => `\nThe tab at ${tab.url()} says: ${await quote(tab)}`));
    throw new Error(`${message}, on a page that says: ${await quote(page)}${beside.join("")}`);
  };
}

/** Waits for a button, a summary or a label that starts with these words, and can be used. */
export function control(page: Page, words: string): Promise<ElementHandle<HTMLElement>> {
  const find = (words: string) =>
    [...document.querySelectorAll<HTMLElement>("button:enabled, summary, label")].find(
      (element) => element.checkVisibility() && element.innerText.trim().startsWith(words),
    );
  return until(
    `a control named “${words}”`,
    async () => (await page.evaluateHandle(find, words)).asElement() as ElementHandle<HTMLElement> | null,
  ).catch(quoting(page));
}

interface Aim {
  hasMissed: boolean;
  guard: AbortController;
}

/**
 * Runs in the page. Until a click reaches `button`, nothing else gets the mouse's events. The driver aims before it
 * clicks, and in between the page may scroll or grow, or disable the button.
 */
function guardAim(button: HTMLElement): Aim {
  const aim = { hasMissed: button.matches(":disabled"), guard: new AbortController() };
  new MutationObserver(() => (aim.hasMissed ||= !aim.guard.signal.aborted && button.matches(":disabled"))).observe(
    button,
    { attributeFilter: ["disabled"] },
  );
  for (const name of ["mousedown", "mouseup", "click"]) {
    addEventListener(
      name,
      (event) => {
        aim.hasMissed ||= !button.contains(event.target as Node);
        if (name === "click") aim.guard.abort();
        if (!aim.hasMissed) return;
        event.preventDefault();
        event.stopImmediatePropagation();
      },
      { capture: true, signal: aim.guard.signal },
    );
  }
  button.scrollIntoView({ block: "center" });
  return aim;
}

/** Clicks once on a control. A click that misses it has no effect, and is aimed again. */
export async function press(page: Page, words: string): Promise<void> {
  for (let aims = 0; aims < 10; aims++) {
    await page.bringToFront();
    const button = await control(page, words);
    const aim = await button.evaluateHandle(guardAim);
    // The extension may raise its own tab just now, and the driver never finishes a click in a hidden one.
    const returning = setInterval(() => void page.bringToFront().catch(() => {}), 10_000);
    // A tab that the button closes may be gone before the driver hears back.
    const wasSent = await button
      .click()
      .finally(() => clearInterval(returning))
      .then(
        () => true,
        // The driver sends no click if the page has scrolled the button out of sight since the aim.
        (error: unknown) => !String(error).includes("not clickable") && until(String(error), () => isGone(page)),
      );
    if (!wasSent) {
      await aim.evaluate(({ guard }) => guard.abort());
      continue;
    }
    const hasMissed = aim.evaluate(({ hasMissed, guard }) => hasMissed && (guard.abort(), true));
    // Only a click that hit can have taken the document away, and the driver may then never answer.
    if (!(await Promise.race([hasMissed.catch(() => false), sleep(10_000, false, { ref: false })]))) return;
  }
  throw new Error(`the mouse never reaches “${words}”`);
}

/** Tabs to a button and presses Enter. */
export async function pressByKeyboard(page: Page, words: string): Promise<void> {
  await page.bringToFront();
  let button = await control(page, words);
  for (let stop = 0; !(await button.evaluate((element) => element === document.activeElement)); stop++) {
    if (stop === 20) throw new Error(`the Tab key never reaches “${words}”`);
    const isBehind = await button.evaluate(
      (element) => !!(element.compareDocumentPosition(document.activeElement!) & Node.DOCUMENT_POSITION_FOLLOWING),
    );
    if (isBehind) await page.keyboard.down("Shift");
    await page.keyboard.press("Tab");
    if (isBehind) await page.keyboard.up("Shift");
    // A page that checks again draws a new button.
    button = await control(page, words);
  }
  await page.keyboard.press("Enter").catch((error: unknown) => until(String(error), () => isGone(page)));
}

export async function type(page: Page, selector: string, text: string): Promise<void> {
  const enter = (element: Element, text: string) => {
    (element as HTMLInputElement).value = text;
    element.dispatchEvent(new Event("input", { bubbles: true }));
  };
  await (await until(selector, () => page.$(selector))).evaluate(enter, text);
}

export async function choose(page: Page, selector: string, ...files: string[]): Promise<void> {
  await ((await page.$(selector)) as ElementHandle<HTMLInputElement>).uploadFile(...files);
}

/** Fails if the page scrolls sideways on a phone. With SCREENSHOTS set, it also keeps pictures there. */
export async function look(page: Page, name: string, width = 1100): Promise<void> {
  const folder = process.env.SCREENSHOTS;
  if (folder) mkdirSync(folder, { recursive: true });
  for (const [size, viewport] of Object.entries({ phone: { width: 360, height: 740 }, wide: { width, height: 760 } })) {
    await page.setViewport(viewport);
    const needed = await page.evaluate(() => document.documentElement.scrollWidth);
    if (needed > viewport.width) throw new Error(`${name} needs ${needed} pixels, and has ${viewport.width}`);
    if (!folder) continue;
    await page.bringToFront();
    await page.screenshot({ path: `${join(folder, `${name}-${size}`)}.png`, fullPage: true });
  }
}

/** Logs in at either of Harbor's sites, whose form must be on its way. */
export async function logIn(bank: Page, user: string): Promise<void> {
  await see(bank, "This bank is for testing");
  await type(bank, "[name=user]", user);
  await press(bank, "Log in");
}
