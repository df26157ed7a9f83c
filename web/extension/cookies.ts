// The cookies that the browser holds for an address, and an ordinary request with them.

import type { BankResponse, CookieQuery, SeenRequest } from "blindnotary/host";

/** The value of the Cookie header that a page of `topSite` would send to `url` right now. */
export async function cookieHeader({ url, topSite, isCrossSite }: CookieQuery): Promise<string> {
  // Firefox throws if this flag contradicts the address.
  const partitionKey = { topLevelSite: `https://${topSite}`, hasCrossSiteAncestor: isCrossSite };
  const { cookies } = chrome;
  // With first-party isolation, Firefox has one jar for each site, and refuses a call that doesn't name it.
  const isolated = { url, firstPartyDomain: topSite };
  const jars = await Promise.all([cookies.getAll({ url }), cookies.getAll({ url, partitionKey })]).catch(() =>
    Promise.all([cookies.getAll(isolated)]),
  );
  return jars
    .flat()
    .map(({ name, value }) => (name ? `${name}=${value}` : value))
    .join("; ");
}

/** The browser leaves out the headers that it reserves, and adds its own cookies. Undefined if no answer comes. */
export async function fetchWithCookies(
  { url, ...request }: SeenRequest,
  timeoutMs: number,
): Promise<BankResponse | undefined> {
  try {
    const signal = AbortSignal.timeout(timeoutMs);
    const response = await fetch(url, {
      ...request,
      credentials: "include",
      redirect: "manual",
      cache: "no-store",
      signal,
    });
    const body = await base64(await response.arrayBuffer());
    return { status: response.status, headers: [...response.headers], body };
  } catch {
    return undefined;
  }
}

function base64(bytes: ArrayBuffer): Promise<string> {
  const reader = new FileReader();
  reader.readAsDataURL(new Blob([bytes]));
  return new Promise((resolve) => (reader.onload = () => resolve((reader.result as string).split(",")[1] ?? "")));
}
