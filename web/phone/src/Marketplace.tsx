// A marketplace's own site in an app, where its `requestProof` works as it does with the extension.

import type { Delivery, HostSettings } from "blindnotary/host";
import { type ReactElement, useEffect, useMemo, useRef, useState } from "react";
import { Linking, Text, View } from "react-native";
import type { WebView } from "react-native-webview";

import { BankCheck, type BankCheckHandle } from "./BankCheck";
import { wipeLeftovers } from "./device";
import { ERRAND_PAGE, MARKETPLACE_SCRIPT } from "./generated";
import { type FromMarketplace, linkedPage, originOf, telling, withGiven } from "./messages";
import { OWN_ORIGIN, Page, Unseen } from "./Page";
import { Layer, styles } from "./styles";

/** How long the page has to say that it got an answer. */
const RECEIPT_MS = 10_000;

export interface MarketplaceProps {
  /** The page to open. Only pages at its origin can ask. */
  url: string;
  /** What the app was built to trust. Never take it from the network. */
  settings: HostSettings;
  /** The app's version, which the page can demand with `minVersion`. */
  version: string;
}

/** Shows your site, and a `BankCheck` over it whenever the site calls `requestProof`. */
export function Marketplace({ url, settings, version }: MarketplaceProps): ReactElement {
  const origin = originOf(url);
  if (!origin) throw new TypeError(`${url} is no address of a marketplace's page`);
  const view = useRef<WebView>(null);
  const check = useRef<BankCheckHandle>(null);
  const onReceipt = useRef<() => void>(undefined);
  // The first is under way. A second waits for it to wipe its login.
  const [[ask], setAsks] = useState<(FromMarketplace & { type: "ask" })[]>([]);
  const linked = useLinkedPage(origin);
  const source = useMemo(() => linked ?? { uri: url }, [linked, url]);
  const script = withGiven(MARKETPLACE_SCRIPT, { origin, version });
  const [isClean, setClean] = useState(false);
  /** Whether the last check's proof is still on this device. */
  const [isUnsent, setUnsent] = useState(false);
  const [deaths, setDeaths] = useState(0);
  const replaceView = (): void => setDeaths(deaths + 1);
  // If this fails, so will the next flow's wipe, which tells the borrower.
  const clean = (): void =>
    void wipeLeftovers(origin)
      .catch(() => {})
      .then(() => setClean(true));

  function hear(text: string, sender: string): void {
    const message = originOf(sender) === origin ? parse(text) : undefined;
    if (message?.type === "leave") return leaveFor(message.url);
    if (message?.type === "ask") setAsks((asks) => [...asks.slice(0, 1), message]);
    else if (!message || message.id !== ask?.id) return;
    if (message.type === "got") onReceipt.current?.();
    else check.current?.withdraw();
  }

  function leaveFor(page: string): void {
    // The page keeps a button for a second try.
    if (originOf(page) === origin) Linking.openURL(page).catch(() => {});
  }

  function answer(id: string, delivery?: Delivery): void {
    // The WebView may have gone to another site since the ask.
    view.current?.injectJavaScript(`if (location.origin === ${JSON.stringify(origin)}) ${telling({ id, delivery })}`);
  }

  function deliver(id: string, delivery: Delivery): Promise<void> {
    return new Promise((resolve, reject) => {
      setUnsent("proof" in delivery);
      onReceipt.current = () => {
        setUnsent(false);
        resolve();
      };
      setTimeout(() => reject(new Error("the page didn't answer")), RECEIPT_MS);
      answer(id, delivery);
    });
  }

  // iOS can't read the marketplace's cookies, which the wipe must keep, until some WebView has been mounted.
  if (!isClean) {
    return (
      <View style={styles.fill}>
        <Unseen key={deaths} html={ERRAND_PAGE} origin={OWN_ORIGIN} hear={clean} onGone={replaceView} />
      </View>
    );
  }
  return (
    <View style={styles.fill}>
      <Layer isInFront={!ask}>
        {isUnsent && !ask && (
          <Text role="status" style={[styles.bar, styles.text]}>
            If {settings.name} still asks for your details, press its button again. You need no new login.
          </Text>
        )}
        <Page
          key={deaths}
          onGone={replaceView}
          ref={view}
          source={source}
          injectedJavaScriptBeforeContentLoaded={script}
          injectedJavaScript={script}
          onMessage={({ nativeEvent }) => hear(nativeEvent.data, nativeEvent.url)}
        />
      </Layer>
      {ask && (
        <Layer isInFront>
          <BankCheck
            key={ask.id}
            ref={check}
            settings={settings}
            signed={ask.signed}
            origin={origin}
            deliver={(delivery) => deliver(ask.id, delivery)}
            onClose={() => {
              answer(ask.id);
              setAsks((asks) => asks.filter((other) => other !== ask));
            }}
          />
        </Layer>
      )}
    </View>
  );
}

/** The last page of the site that a link has opened the app on. */
function useLinkedPage(origin: string): { uri: string } | undefined {
  const [linked, setLinked] = useState<{ uri: string }>();
  useEffect(() => {
    function follow(link: string | null): void {
      const uri = linkedPage(link, origin);
      if (uri) setLinked({ uri });
    }
    Linking.getInitialURL().then(follow, () => {});
    const links = Linking.addEventListener("url", ({ url }) => follow(url));
    return () => links.remove();
  }, [origin]);
  return linked;
}

/** The site may use the bridge for messages of its own. */
function parse(text: string): FromMarketplace | undefined {
  try {
    const message = JSON.parse(text) as FromMarketplace;
    return typeof message.id === "string" ? message : undefined;
  } catch {
    return undefined;
  }
}
