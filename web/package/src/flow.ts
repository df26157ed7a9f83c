// A borrower's whole way from an ask to a shared proof. crates/flow decides everything; this gives it timers and sockets.

import { environment } from "./environment.js";
import { withFleet } from "./fleet.js";
import type { Ask } from "./generated/Ask.js";
import type { FlowAction, FlowEvent, FlowStart } from "./host.js";
import { call, rust } from "./module.js";
import { BlindnotaryError } from "./types.js";

export interface Flow {
  /** Tells the flow what has happened. Events are taken in order. It rejects one that is malformed. */
  send(event: FlowEvent): Promise<void>;
}

/**
 * Begins the flow for one ask, and calls `act` with each thing that its host must do. Give the flow a worker or a WebView
 * of its own: proving takes the thread for seconds, and the flow checks every WebSocket that this package opens there.
 */
export function startFlow(start: FlowStart, act: (action: FlowAction) => void): Promise<Flow> {
  return call(() => {
    const timers = new Set<ReturnType<typeof setTimeout>>();
    const send = (event: FlowEvent) => call(() => flow.send(encode(event)));
    const fail = (error: unknown) => void send({ type: "failed", message: String(error) });
    /** Those of the latest screen, which the module passes only once. */
    let files: string[] = [];
    const surroundings = {
      // It is called in the midst of the work, so that a worker's review leaves before the slow part of the proof begins.
      act(json: string, newFiles?: string[]) {
        const action = JSON.parse(json) as FlowAction;
        files = newFiles ?? files;
        const blocks = action.type === "show" ? action.screen.blocks : [];
        blocks.filter((block) => block.type === "file").forEach((block, index) => (block.base64 = files[index]!));
        if (action.type === "close") timers.forEach(clearTimeout);
        try {
          act(action);
        } catch (error) {
          fail(error);
        }
      },
      setTimer(id: number, ms: number) {
        const timer = setTimeout(() => timers.delete(timer) && flow.wake(id), ms);
        timers.add(timer);
      },
      dialAhead: () => {},
    };
    const flow = new rust.Flow(encode(start), surroundings);

    async function run(job: rust.Job): Promise<void> {
      const { config, relay } = JSON.parse(job.ask()) as Ask;
      const servers = JSON.parse(job.servers()) as { host: string; port: number }[];
      const onProgress = ({ message }: { message: string }) => flow.progress(message);
      const options = { config, relay, cacert: start.settings.testAuthority, onProgress };
      await withFleet(
        options,
        ({ link, transport }) => {
          // Deferred, since a dial asks the flow. If that refuses, so it will when a session dials.
          surroundings.dialAhead = () => void call(() => transport.spares?.renew(servers)).catch(() => {});
          return job.run(link).finally(() => (surroundings.dialAhead = () => {}));
        },
        undefined,
        job.attempt(),
      );
    }

    async function work(): Promise<void> {
      const { webSocket } = environment;
      environment.webSocket = (url) => {
        flow.check_dial(url);
        return webSocket(url);
      };
      for (let job; (job = (await flow.next_job()) as rust.Job | undefined); job.free()) {
        try {
          await run(job);
        } catch (error) {
          // Any other error is this program's own, and says nothing of the ask.
          if (!(error instanceof BlindnotaryError && job.fail(error.message))) throw error;
        }
      }
      environment.webSocket = webSocket;
    }

    work().catch(fail);
    return { send };
  });
}

/** The registered domain of a host, or the host itself if it has none. `HostSettings` lists such sites. */
export function siteOf(host: string): Promise<string> {
  return call(() => rust.site_of(host.toLowerCase()));
}

/** A page's text may have half a character, which the module couldn't read. */
function encode(data: object): string {
  return JSON.stringify(data, (_, value: unknown) =>
    typeof value === "string" ? value.replace(/\p{Surrogate}/gu, "\ufffd") : value,
  );
}
