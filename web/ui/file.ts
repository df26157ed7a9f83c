// Handing over a file that a proof shows. It is saved, and so never runs in this page's origin.

import { h } from "./dom.js";
import { foreign } from "./text.js";

export function fileLink(label: string, { extension, base64 }: { extension: string; base64: string }): HTMLElement {
  const link = h("a", { download: `document.${extension}` });
  function save(): void {
    link.href ||= URL.createObjectURL(
      new Blob([Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0))], { type: "application/octet-stream" }),
    );
    link.click();
  }
  return h("button", { type: "button", className: "link", onclick: save }, foreign(label));
}
