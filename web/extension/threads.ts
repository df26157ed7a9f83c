// Workers that share the module's memory, and take parts of its long loops. Only Chromium lets an extension have them.

import * as bindings from "../package/wasm/blindnotary.js";

/** The module, with the exports of crates/wasm/src/threads.rs. */
const rust = bindings as typeof bindings & {
  thread_stack_size(): number;
  serve(): void;
  start_pool(workers: number): void;
  warm_up_pool(): void;
};

type Shared = { module: WebAssembly.Module; memory: WebAssembly.Memory; thread_stack_size: number };

/** In the flow's worker, once the module is loaded. Until every worker is ready, the module works alone. */
export async function lead(ports: readonly MessagePort[]): Promise<void> {
  const module = rust.compiled_module() as WebAssembly.Module;
  const shared: Shared = {
    module,
    memory: rust.initSync({ module }).memory,
    thread_stack_size: rust.thread_stack_size(),
  };
  const ready = ports.map((port) => new Promise((resolve) => (port.onmessage = resolve)));
  for (const port of ports) port.postMessage(shared);
  await Promise.all(ready);
  rust.start_pool(ports.length);
  rust.warm_up_pool();
}

/** In each of the other workers. */
export function follow(port: MessagePort): void {
  port.onmessage = ({ data }: MessageEvent<Shared>) => {
    rust.initSync(data);
    port.postMessage("ready");
    rust.serve();
  };
}
