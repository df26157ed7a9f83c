// name-functions.ts FILE: numbers a module's functions so that each follows those which it most resembles.
// gzip looks back only 32 KB, so `wasm-opt --reorder-functions-by-name` then makes the module smaller.

import { readFileSync, writeFileSync } from "node:fs";

const [CUSTOM, CODE] = [0, 10];
/** A function is known by its runs of this many bytes. */
const RUN = 6;
/** A run that more functions have tells nothing. */
const MOST_HOLDERS = 100;
/** The bytes of the latest functions that the next should resemble. */
const WINDOW = 20_000;

const file = process.argv[2]!;
const module = readFileSync(file);
let at = 8;

function number(): number {
  const byte = module[at++]!;
  return byte < 128 ? byte : byte - 128 + 128 * number();
}

const spelled = (value: number): number[] => (value < 128 ? [value] : [(value % 128) + 128, ...spelled(value >> 7)]);
const sized = (bytes: number[]): number[] => spelled(bytes.length).concat(bytes);
const text = (ascii: string): number[] => sized([...Buffer.from(ascii)]);

function runsOf(body: Buffer): number[] {
  return [...new Set(Array.from(body.subarray(RUN), (_, start) => body.readUIntLE(start, RUN)))];
}

/** The indexes of `bodies`, each time that of the one which has the largest share of its runs in the window. */
function inOrder(bodies: Buffer[]): number[] {
  const runs = bodies.map(runsOf);
  const holders = new Map<number, number[]>();
  runs.forEach((own, index) => own.forEach((run) => holders.get(run)?.push(index) ?? holders.set(run, [index])));
  const inWindow = new Map<number, number>();
  const shared = bodies.map(() => 0);
  function count(index: number, change: 1 | -1): number {
    for (const run of runs[index]!.filter((run) => holders.get(run)!.length <= MOST_HOLDERS)) {
      const before = inWindow.get(run) ?? 0;
      inWindow.set(run, before + change);
      if (before === 0 || before + change === 0) for (const holder of holders.get(run)!) shared[holder]! += change;
    }
    return change * bodies[index]!.length;
  }
  // The constant keeps the shortest functions from always winning.
  const share = (index: number) => shared[index]! / (runs[index]!.length + 160);
  const [left, order] = [[...bodies.keys()], [] as number[]];
  for (let oldest = 0, size = 0; left.length > 0;) {
    const next = left.reduce((best, index) => (share(index) > share(best) ? index : best));
    order.push(...left.splice(left.indexOf(next), 1));
    size += count(next, 1);
    while (size > WINDOW && oldest < order.length - 1) size += count(order[oldest++]!, -1);
  }
  return order;
}

const bodies: Buffer[] = [];
while (module[at++] !== CODE) at = number() + at;
number();
for (let left = number(); left > 0; left--) {
  const length = number();
  bodies.push(module.subarray(at, (at += length)));
}
const imports = WebAssembly.Module.imports(new WebAssembly.Module(module)).filter(({ kind }) => kind === "function");
const names: number[][] = [];
inOrder(bodies).forEach((index, rank) => {
  names[index] = [...spelled(imports.length + index), ...text(String(rank).padStart(6, "0"))];
});
const ofFunctions = [1].concat(sized(spelled(names.length).concat(names.flat())));
writeFileSync(file, Buffer.concat([module, Buffer.from([CUSTOM].concat(sized(text("name").concat(ofFunctions))))]));
