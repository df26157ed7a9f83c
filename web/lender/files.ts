// The files, and which of them a drop may supply.

import { byId, fill, h } from "../ui/dom.js";
import { foreign } from "../ui/text.js";
import { copiesOf, haveSameBytes, MAX_FILE } from "./copies.js";

const SLOTS = ["proof", "trust", "template", "amendments", "crl"] as const;
type Slot = (typeof SLOTS)[number];

export type Files = Record<Slot, File[]> & {
  /** Dropped on the page, though only the lender may supply such a file. */
  unused: File[];
};

const CONTENTS: Record<Slot, string> = {
  proof: "this proof",
  trust: "this trust file",
  template: "this template",
  amendments: "these amendments",
  crl: "these lists",
};

const PROOF_START = "BNPROOF";
const NONE: Files = { proof: [], trust: [], template: [], amendments: [], crl: [], unused: [] };

/** The files as they were when the officer gave them. */
export async function asGiven(files: Files): Promise<Files> {
  const [proof = [], trust = [], template = [], amendments = [], crl = []] = await Promise.all(
    SLOTS.map((slot) => copiesOf(files[slot])),
  );
  return { ...files, proof, trust, template, amendments, crl };
}

/** The start of a file as text, which is empty if the file can't be read. */
async function textOf(file: File, end: number): Promise<string> {
  const [copy] = await copiesOf([file]);
  const start = copy!.slice(0, end);
  return start.text().catch(() => "");
}

/** The box that a file's content is for, if that is plain. */
async function slotOf(file: File): Promise<Slot | undefined> {
  const start = await textOf(file, PROOF_START.length);
  if (start === PROOF_START) return "proof";
  // A list in UTF-16 has zeros between its letters.
  const text = (await textOf(file, MAX_FILE)).replaceAll("\0", "");
  if (/"requests"\s*:/.test(text)) return "template";
  if (/"revocations"\s*:/.test(text)) return "trust";
  if (/"amends"\s*:/.test(text)) return "amendments";
  // In DER, in bare Base64, or in PEM.
  return start.startsWith("0") || /^MI|BEGIN X509 CRL/.test(text) ? "crl" : undefined;
}

/**
 * Whether a file that is for no box is only something else that a borrower has sent. That is any PDF, and whatever was
 * taken for the proof unless it is in PEM, as a list in a rare form would be.
 */
async function isBorrowers(file: File, slot: Slot): Promise<boolean> {
  const start = await textOf(file, 4096);
  return start.startsWith("%PDF-") || (slot === "proof" && !start.replaceAll("\0", "").includes("-----BEGIN "));
}

/**
 * Calls `changed` whenever the files change, and returns what changes them. `unread` are those that may revoke something
 * and aren't heeded, in a box or not. `heeds` reads a trust file, if it can.
 */
export function watchFiles(
  changed: (files: Files, unread: File[]) => void,
  heeds: (trust: File) => Promise<boolean>,
): (change: Partial<Files> | "none") => void {
  let files = NONE;
  /** Proofs, templates, amendments, what else a borrower has sent, and trust files that are heeded. Any other file may revoke something, whatever it looks like. */
  const harmless = new WeakSet<File>();
  /** Those others that stay in a box, so that their fault is reported. */
  const faulty = new WeakSet<File>();
  const slots = SLOTS.map((slot) => {
    const input = byId("input", slot);
    const label = input.parentElement!;
    const note = label.querySelector("span")!;
    input.onchange = () => {
      if (input.files?.length) put(slot, [...input.files]);
      // So that choosing a newer file of the same name counts as a change.
      input.value = "";
    };
    const remove = h("button", { type: "button", className: "link remove", onclick: () => takeOut(slot) });
    remove.textContent = `Take out ${CONTENTS[slot]}`;
    label.after(remove);
    return { slot, label, note, remove, hint: note.textContent };
  });

  /** The revocations of a trust file that is heeded count for good. */
  const removable = (slot: Slot) => files[slot].filter((file) => slot !== "trust" || !harmless.has(file));

  /** The officer has seen these files and chosen to do without them, so they stand in no later proof's way. */
  function takeOut(slot: Slot): void {
    const leaving = removable(slot);
    for (const file of leaving) harmless.add(file);
    take({ [slot]: files[slot].filter((file) => !leaving.includes(file)) });
  }

  /** Lists and amendments add up. Amendments go with their template. */
  function put(slot: Slot, chosen: File[]): void {
    const amendments = slot === "template" && files.template.length > 0 ? [] : files.amendments;
    take({ amendments, [slot]: slot === "crl" || slot === "amendments" ? [...files[slot], ...chosen] : chosen });
  }

  /** An unused file stays in the way until the lender leaves it out, or puts it in its own box. A namesake won't do. */
  async function clearIfSame(unused: File, boxed: File, slot: Slot): Promise<void> {
    const isSame = await haveSameBytes(unused, boxed).catch(() => false);
    // Any unknown file may be a list in a rare form.
    const isInOwnBox = isSame && ((await slotOf(unused)) ?? "crl") === slot;
    if (isInOwnBox) take({ unused: files.unused.filter((file) => file !== unused) });
  }

  /** A file that is plainly for another box leaves this one at once. Any other stays, so that its fault is reported. */
  async function examine(boxed: File, slot: Slot): Promise<void> {
    const own = await slotOf(boxed);
    const revokesNothing = own === undefined ? await isBorrowers(boxed, slot) : own !== "trust" && own !== "crl";
    if (revokesNothing || (slot === "trust" && (await heeds(boxed)))) {
      harmless.add(boxed);
      drawBoxes();
      if (files.unused.includes(boxed)) take({ unused: files.unused.filter((file) => file !== boxed) });
    } else if (own !== undefined && own !== slot) {
      const unused = [...files.unused, boxed];
      if (files[slot].includes(boxed)) take({ [slot]: files[slot].filter((file) => file !== boxed), unused });
    } else if (slot !== "crl") {
      faulty.add(boxed);
      take({});
    }
  }

  function drawBoxes(): void {
    for (const { slot, label, note, remove, hint } of slots) {
      const names = files[slot].map(({ name }) => name).join(", ");
      fill(note, names ? foreign(names) : hint);
      label.classList.toggle("filled", names !== "");
      remove.hidden = removable(slot).length === 0;
    }
  }

  function take(change: Partial<Files> | "none"): void {
    const boxed = SLOTS.flatMap((slot) => files[slot]);
    const before = files;
    files = change === "none" ? { ...NONE, crl: files.crl, unused: files.unused } : { ...files, ...change };
    // Lists leave their box only when the officer takes them out.
    const displaced = SLOTS.flatMap((slot) =>
      slot === "crl" ? [] : before[slot].filter((it) => !files[slot].includes(it)),
    );
    files = { ...files, unused: [...new Set([...files.unused, ...displaced.filter((it) => !harmless.has(it))])] };
    void copiesOf(files.unused);
    for (const slot of SLOTS) {
      const chosen = files[slot].filter((file) => !boxed.includes(file));
      void copiesOf(chosen);
      for (const unused of files.unused) for (const file of chosen) void clearIfSame(unused, file, slot);
      for (const file of chosen) void examine(file, slot);
    }
    drawBoxes();
    changed(files, [...files.unused, ...SLOTS.flatMap((slot) => files[slot].filter((it) => faulty.has(it)))]);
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
    const key = target.closest("label")?.querySelector<HTMLInputElement>("#key");
    if (key) return void Object.assign(key, { files: event.dataTransfer!.files }).dispatchEvent(new Event("change"));
    const aimed = slots.find(({ label }) => label.contains(target))?.slot;
    const named = dropped.find(({ name }) => /\.proof$/i.test(name));
    // Whoever picks the template can make any proof pass, and a borrower may send their own.
    // So the lender's files count only if they are dropped on their own box, with no proof. Any name will do.
    const fits =
      aimed === "crl" || aimed === "trust" || aimed === "amendments" || (aimed === "template" && dropped.length === 1);
    if (fits && !named) return put(aimed, dropped);
    // Anywhere else, a file that was taken for the proof would vanish with the next one, though it may revoke something.
    const others = aimed === "proof" ? dropped : [];
    const proof = named ?? others.find(({ name }) => !/\.(json|pem|crt|crl)$/i.test(name));
    const unused = dropped.filter((file) => file !== proof);
    take({ ...(proof && { proof: [proof] }), unused: [...files.unused, ...unused] });
  };
  return take;
}
