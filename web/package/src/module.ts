// Carrying values to and from the WebAssembly module. Every rule lives in the Rust crates.

import instantiate, * as rust from "../wasm/blindnotary.js";
import { environment } from "./environment.js";
import { BlindnotaryError, type FailureFacts, type Proved } from "./types.js";

export { rust };

let loading: Promise<unknown> | undefined;

/** Loads the WebAssembly module. The other functions do so themselves, from beside this file. */
export async function init(wasm?: BufferSource | URL | Response | WebAssembly.Module): Promise<void> {
  loading ??= (async () => {
    const source = wasm ?? new URL("../wasm/blindnotary_bg.wasm", import.meta.url);
    await instantiate({ module_or_path: source instanceof URL ? await environment.load(source) : source });
  })();
  await loading.catch((error: unknown) => {
    loading = undefined;
    throw error;
  });
}

export async function call<T>(work: () => T | Promise<T>): Promise<T> {
  await init();
  try {
    return await work();
  } catch (thrown) {
    throw thrown instanceof rust.Outcome ? errorOf(failureOf(thrown)) : thrown;
  }
}

/** What the module has thrown, in a form that can pass between threads. */
export interface Failure {
  fields: FailureFacts & { message: string };
  capture: Uint8Array;
}

export function failureOf(thrown: rust.Outcome): Failure {
  return unpack(thrown);
}

export function errorOf({ fields: { message, ...facts }, capture }: Failure): BlindnotaryError {
  return new BlindnotaryError(message, facts, capture.length ? capture : undefined);
}

export function unpack<Fields>(outcome: rust.Outcome) {
  // Both are copies, in buffers of their own.
  const files = { proof: outcome.proof(), capture: outcome.capture() } as Pick<Proved, "proof" | "capture">;
  const unpacked = { fields: JSON.parse(outcome.json()) as Fields, ...files };
  outcome.free();
  return unpacked;
}

/** Outside `verify`, the options whose absence means that less is checked or bound. */
const DEMANDS = /^(bind|atLeast|templateKeys)$/;

/** The lists that would switch a check off if they were empty. */
const NEVER_EMPTY = /^(templateKeys|certificateKeys|certificateNames|crl)$/;

/** The options of `verify`, where each is a demand unless it only allows something. */
export function encodeDemands(options: object): string {
  return encode(options, /^(?!allow)/);
}

/**
 * JSON would drop some values or turn them into null, either of which would read as an absent option. That does no
 * harm to `undefined`, except in `demands`, which a variable that was never set mustn't switch off.
 */
export function encode(options: object, demands = DEMANDS): string {
  return JSON.stringify(plain(options) ?? {}, (name, value: unknown) => {
    const isLost = value === null || typeof value === "function" || typeof value === "symbol";
    const isUnset = value === undefined && demands.test(name);
    if (NEVER_EMPTY.test(name) && Array.isArray(value) && value.length === 0) {
      throw usage(`the option \`${name}\` is empty; give it an entry, or leave it out`);
    }
    if (isLost || isUnset || (typeof value === "number" && !Number.isFinite(value))) {
      throw usage(`the option \`${name}\` is ${String(value)}; give it a value, or leave it out`);
    }
    return value;
  });
}

/** Copying an object drops what it inherits, such as a class's getter, which would then read as an absent option. */
export function plain<Options extends object>(options: Options): Options {
  const copied = Object.keys(options ?? {});
  for (let holder: unknown = options; holder; holder = Object.getPrototypeOf(holder)) {
    const lost = Object.getOwnPropertyNames(holder).find((name) => !copied.includes(name) && !(name in {}));
    if (lost) throw usage(`the option \`${lost}\` is inherited or hidden; give the options as a plain object`);
  }
  return options;
}

/** The bytes under any view, whatever the size of its elements. */
export function bytes(value: ArrayBufferView | ArrayBuffer, name: string): Uint8Array {
  if (ArrayBuffer.isView(value)) return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  if (value instanceof ArrayBuffer) return new Uint8Array(value);
  throw usage(`the ${name} must be bytes, such as a Uint8Array`);
}

export function text(value: string, name: string): string {
  if (typeof value !== "string") throw usage(`${name} must be a file's text`);
  return value;
}

export function usage(message: string): BlindnotaryError {
  return new BlindnotaryError(message, { kind: "usage", party: "local", advice: "fix_input" });
}
