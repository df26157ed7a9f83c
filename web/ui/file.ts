// Handing over a file that a proof shows. It is saved, and so never runs in this page's origin.

import { h } from "./dom.js";
import { foreign } from "./text.js";

interface Saved {
  /** Only its letters and digits get into the file's name. */
  name: string;
  extension: string;
  base64: string;
}

export function fileLink(label: string, { name, extension, base64 }: Saved): HTMLElement {
  const words = name.match(/[\p{L}\p{N}]+/gu) ?? ["document"];
  const link = h("a", { download: `${words.join("-")}.${extension}` });
  function save(): void {
    link.href ||= URL.createObjectURL(
      new Blob([Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0))], { type: "application/octet-stream" }),
    );
    link.click();
  }
  return h("button", { type: "button", className: "link", onclick: save }, foreign(label));
}
