// The native prover's Kotlin and library on a desktop JVM, as `.ci/bindings build` left them.

import { spawn } from "node:child_process";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";

import { web } from "../../test/stage.js";

const packages = resolve(web, "..", process.env.CARGO_TARGET_DIR ?? "target", "bindings/packages");

export class Jvm {
  readonly child;
  /** How many of its provers are open. */
  provers = 0;
  readonly #answers = new Map<number, (value: unknown) => void>();

  /** Banks on these `ports` are dialled at 127.0.0.1. Without `hasLibrary`, the library can't be found. */
  constructor(ports: number[], hasLibrary = true) {
    const jars = ["prover.jar", "kotlin/blindnotary.jar"].map((name) => join(packages, name));
    const classes = [...jars, "/usr/share/java/jna.jar", "/usr/share/java/com.android.json.jar"].join(":");
    const library = process.env.PROVER_LIBRARY ?? "blindnotary_ffi";
    const options = [`-Duniffi.component.blindnotary.libraryOverride=${hasLibrary ? library : "missing"}`];
    const args = [...options, "-Dfile.encoding=UTF-8", "-classpath", classes, "BridgeKt", ...ports.map(String)];
    // A group of its own lets a benchmark slow it.
    this.child = spawn("java", args, { stdio: ["pipe", "pipe", "inherit"], detached: true });
    this.child.stdin.on("error", () => {});
    createInterface(this.child.stdout).on("line", (line) => {
      // Its last line may be cut short.
      if (this.child.killed) return;
      const { call, value } = JSON.parse(line) as { call: number; value: unknown };
      this.#answers.get(call)!(value);
    });
  }

  async call(name: string, ...args: string[]): Promise<unknown> {
    const call = this.#answers.size;
    this.child.stdin.write(`${JSON.stringify({ call, name, args })}\n`);
    const answer = await new Promise((resolve) => this.#answers.set(call, resolve));
    if (name === "open" && answer !== null) this.provers++;
    if (name === "close") this.provers--;
    return answer;
  }
}
