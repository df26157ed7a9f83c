// The files, and which of them a drop may supply.

import { byId, fill } from "../ui/dom.js";
import { foreign } from "../ui/text.js";

const SLOTS = ["proof", "trust", "template", "crl"] as const;
type Slot = (typeof SLOTS)[number];

export type Files = Record<Slot, File[]> & {
  /** Dropped on the page, though only the lender may supply such a file. */
  unused: File[];
};

/** The verifier's own limit on a proof, MAX_FILE in crates/proof. A larger file isn't even read. */
export const MAX_FILE = 192 << 20;

const NONE: Files = { proof: [], trust: [], template: [], crl: [], unused: [] };

/** Calls `changed` whenever the files change. Returns what changes them. */
export function watchFiles(changed: (files: Files) => void): (change: Partial<Files> | "none") => void {
  let files = NONE;
  const slots = SLOTS.map((slot) => {
    const input = byId("input", slot);
    const label = input.parentElement!;
    const note = label.querySelector("span")!;
    input.onchange = () => {
      if (input.files?.length) put(slot, [...input.files]);
      // So that choosing a newer file of the same name counts as a change.
      input.value = "";
    };
    return { slot, label, note, hint: note.textContent };
  });

  const clear = byId("button", "no-crl");
  clear.onclick = () => take({ crl: [] });

  /** Each list as it was when it was added. Chromium can't read a file once it has changed on disk. */
  const copies = new WeakMap<File, File>();

  /** Lists add up, since any of them may revoke something that the others don't, even one of the same name. */
  function put(slot: Slot, chosen: File[]): void {
    if (slot !== "crl") return take({ [slot]: chosen });
    for (const file of chosen.filter(({ size }) => size <= MAX_FILE)) {
      // A file that can't be read is reported by the verification.
      file.arrayBuffer().then(
        (bytes) => copies.set(file, new File([bytes], file.name)),
        () => {},
      );
    }
    const isAddedAgain = (old: File) => chosen.some(({ name }) => name === old.name);
    take({ crl: [...files.crl.map((old) => (isAddedAgain(old) && copies.get(old)) || old), ...chosen] });
  }

  function take(change: Partial<Files> | "none"): void {
    const boxed = SLOTS.flatMap((slot) => files[slot]);
    files = change === "none" ? { ...NONE, crl: files.crl } : { ...files, ...change };
    // An unused file stays in the way until the lender leaves it out, or puts one of that name in a box.
    const chosen =
      change === "none" ? [] : SLOTS.flatMap((slot) => change[slot] ?? []).filter((file) => !boxed.includes(file));
    files = { ...files, unused: files.unused.filter(({ name }) => !chosen.some((it) => it.name === name)) };
    for (const { slot, label, note, hint } of slots) {
      const names = files[slot].map(({ name }) => name).join(", ");
      fill(note, names ? foreign(names) : hint);
      label.classList.toggle("filled", names !== "");
    }
    clear.hidden = files.crl.length === 0;
    changed(files);
  }

  document.ondragover = (event) => {
    event.preventDefault();
    document.body.classList.add("dragging");
  };
  document.ondragleave = () => document.body.classList.remove("dragging");
  document.ondrop = (event) => {
    document.body.classList.remove("dragging");
    const dropped = [...(event.dataTransfer?.files ?? [])];
    const target = event.target as Element;
    if (dropped.length === 0 && target.matches("[type=text], textarea")) return;
    event.preventDefault();
    // Web mail gives a link in place of its attachment. The last proof's verdict must not pass for that one's.
    if (dropped.length === 0) return take({ proof: [] });
    const aimed = slots.find(({ label }) => label.contains(target))?.slot;
    const named = dropped.find(({ name }) => /\.proof$/i.test(name));
    // Whoever picks the template can make any proof pass, and a borrower may send their own.
    // So the lender's files count only if they are dropped on their own box, with no proof. Any name will do.
    const fits = aimed === "crl" || aimed === "trust" || (aimed === "template" && dropped.length === 1);
    if (fits && !named) return put(aimed, dropped);
    // Anywhere else, a file that was taken for the proof would vanish with the next one, though it may revoke something.
    const others = aimed === "proof" ? dropped : [];
    const proof = named ?? others.find(({ name }) => !/\.(json|pem|crt|crl)$/i.test(name));
    const unused = dropped.filter((file) => file !== proof);
    take({ ...(proof && { proof: [proof] }), unused: [...files.unused, ...unused] });
  };
  return take;
}
