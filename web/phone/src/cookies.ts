// Spelling a stored cookie as the server that set it did.

import type { Cookie } from "@preeternal/react-native-cookie-manager";

/** A Set-Cookie header's value that gives `cookie` its old scope. Only a domain with a dot in front covers subdomains. */
export function asSetCookie({ name, value, domain, path, expires, sameSite, secure, httpOnly }: Cookie): string {
  const until = new Date(expires ?? NaN);
  const attributes = [
    domain?.startsWith(".") && `Domain=${domain}`,
    `Path=${path ?? "/"}`,
    !isNaN(until.getTime()) && `Expires=${until.toUTCString()}`,
    sameSite && `SameSite=${sameSite}`,
    secure && "Secure",
    httpOnly && "HttpOnly",
  ];
  return [`${name}=${value}`, ...attributes.filter((it) => typeof it === "string")].join("; ");
}
