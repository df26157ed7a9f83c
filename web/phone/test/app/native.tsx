// Stands in for the native half of each module, and gives the package only what that module's interface does.
// The app runs in a page, on react-native-web. Each of its WebViews is a real one, which ../phone.ts opens.

import type Cookies from "@preeternal/react-native-cookie-manager";
import { type ReactElement, type Ref, useEffect, useId, useImperativeHandle, useRef } from "react";
import { Linking, NativeModules } from "react-native";
import type { WebViewProps } from "react-native-webview";

import { hear, post } from "../../page/bridge";
import type { Handle } from "../../src/errands";
import type { NativeProvers } from "../../src/Prover";

declare const HAS_NATIVE_PROVER: boolean;

const listeners = new Map<string, (value: never) => void>();
hear<{ to: string; value: never }>(({ to, value }) => listeners.get(to)?.(value));

function call<Result>(name: string, ...args: unknown[]): Promise<Result> {
  const from = `call ${listeners.size}`;
  post({ from, name, args });
  return new Promise((resolve) => listeners.set(from, resolve));
}

NativeModules.BlindnotaryWebStorage = {
  async deleteBrowsingData() {
    if (!(await call("deleteBrowsingData"))) throw new Error("update Android System WebView");
  },
};

Object.assign(Linking, {
  getInitialURL: () => call("getInitialURL"),
  openURL: (url: string) => call("openURL", url),
  addEventListener(_: "url", listener: (event: { url: string }) => void) {
    listeners.set("url", listener);
    return { remove: () => listeners.set("url", () => {}) };
  },
});

if (HAS_NATIVE_PROVER) {
  NativeModules.BlindnotaryProver = {
    open: () => call("prover", "open"),
    tell: (id, message) => void call("prover", "tell", id, message),
    next: (id) => call("prover", "next", id),
    close: (id) => void call("prover", "close", id),
  } satisfies NativeProvers;
}

export const cookies: Partial<typeof Cookies> = {
  getCookieHeader: (url: string) => call("getCookieHeader", url),
  getAsArray: (url: string) => call("getAsArray", url),
  set: (url: string, cookie: object) => call("set", url, cookie),
  setFromResponse: (url: string, header: string) => call("setFromResponse", url, header),
  clearAll: () => call("clearAll"),
  flush: () => Promise.resolve(),
};

export const storage = {
  async getItem(key: string): Promise<string | null> {
    const value = await call<string | null>("getItem", key);
    // Android's limit.
    if (value !== null && value.length > 2 << 20) throw new Error("Row too big to fit into CursorWindow");
    return value;
  },
  setItem: (key: string, value: string) => call("setItem", key, value),
};

export const netInfo = {
  addEventListener(listener: (state: object) => void): () => void {
    listener({ type: "wifi", isConnected: true });
    listeners.set("network", listener);
    return () => listeners.set("network", () => {});
  },
};

export function WebView(props: WebViewProps & { ref?: Ref<Handle> }): ReactElement {
  const id = useId();
  const latest = useRef(props);
  latest.current = props;
  useImperativeHandle(props.ref, () => ({
    injectJavaScript: (script) => void call("inject", id, script),
    clearCache: () => void call("clearCache"),
  }));
  useEffect(() => {
    listeners.set(id, ({ name, ...nativeEvent }: { name: "onMessage" }) =>
      latest.current[name]?.({ nativeEvent } as never),
    );
    void call("open", id, { ...props.source, script: props.injectedJavaScriptBeforeContentLoaded });
    return () => {
      listeners.set(id, () => {});
      void call("remove", id);
    };
  }, [props.source]);
  return <></>;
}
