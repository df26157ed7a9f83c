// Each file as it was when the officer gave it. Read again after a change on disk, it has other bytes in Firefox, and
// none in Chromium.

/** The verifier's own limit on a proof, MAX_FILE in crates/evidence. A larger file isn't even read. */
export const MAX_FILE = 192 << 20;

const copies = new WeakMap<File, Promise<File>>();
let reading: Promise<unknown> = Promise.resolve();

/** A file that can't be read stands for itself, and the verification reports it. */
async function read(file: File): Promise<File> {
  const bytes = file.size <= MAX_FILE && (await file.arrayBuffer().catch(() => false as const));
  return bytes ? new File([bytes], file.name) : file;
}

/** Reads the files that are new. Calls resolve in order, so a later choice never overtakes an earlier one. */
export function copiesOf(files: File[]): Promise<File[]> {
  const copied = Promise.all(files.map((file) => copies.get(file) ?? copies.set(file, read(file)).get(file)!));
  const inTurn = reading.then(() => copied);
  reading = inTurn;
  return inTurn;
}

export async function haveSameBytes(one: File, other: File): Promise<boolean> {
  if (one.size !== other.size || one.size > MAX_FILE) return false;
  const bytesOf = async (copy: File) => new Uint8Array(await copy.arrayBuffer());
  const [first, second] = await Promise.all((await copiesOf([one, other])).map(bytesOf));
  return first!.every((byte, at) => byte === second![at]);
}
