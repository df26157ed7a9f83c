// Where the flow runs: in the native library if the app has one for this phone, and else in an unseen WebView.

import { type ReactElement, useEffect, useState } from "react";
import { NativeModules } from "react-native";

import { PROVER_PAGE } from "./generated";
import type { Host } from "./host";
import { telling } from "./messages";
import { OWN_ORIGIN, Unseen } from "./Page";

/** The module of blindnotary-react-native-prover. Its `Provers.kt` describes each call. */
export interface NativeProvers {
  open(): Promise<string | null>;
  tell(id: string, message: string): void;
  next(id: string): Promise<string | null>;
  close(id: string): void;
}

export function Prover({ host }: { host: Host }): ReactElement | null {
  const [native, setNative] = useState(NativeModules.BlindnotaryProver as NativeProvers | null | undefined);
  useEffect(() => (native ? runNatively(native, host, () => setNative(null)) : undefined), [native, host]);
  return native ? null : (
    <Unseen
      html={PROVER_PAGE}
      origin={OWN_ORIGIN}
      attach={(view) => void (host.tellProver = (message) => view?.injectJavaScript(telling(message)))}
      hear={(text) => host.hearProver(text)}
      onGone={() => host.breakDown("The phone stopped the check, perhaps for lack of memory.")}
    />
  );
}

/** Opens a prover for `host`, and returns what closes it. */
function runNatively(native: NativeProvers, host: Host, onMissing: () => void): () => void {
  const opened = native.open();
  let isClosed = false;
  async function listen(id: string | null): Promise<void> {
    if (isClosed) return;
    if (id === null) return onMissing();
    host.tellProver = (message) => native.tell(id, JSON.stringify(message));
    for (let lines; (lines = await native.next(id)) !== null && !isClosed;) {
      for (const line of lines.split("\n")) host.hearProver(line);
    }
  }
  opened.then(listen).catch((error) => host.breakDown(String(error)));
  return () => {
    isClosed = true;
    opened.then((id) => id !== null && native.close(id)).catch(() => {});
  };
}
