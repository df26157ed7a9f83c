// The bank's own page, under a bar that says whose it is.

import { type ReactElement, useMemo, useState } from "react";
import { Platform, Pressable, Text, View } from "react-native";

import { BANK_SCRIPT } from "./generated";
import type { Host } from "./host";
import { originOf, siteAmong, withGiven } from "./messages";
import { Page } from "./Page";
import type { Reports } from "./reports";
import { styles } from "./styles";

/** It is never reloaded, since that could post a form again. */
export function BankPage({ host, url, reports }: { host: Host; url: string; reports: Reports }): ReactElement {
  const [origin, setOrigin] = useState<string>();
  const source = useMemo(() => ({ uri: url }), [url]);
  const script = useMemo(() => withGiven(BANK_SCRIPT, reports.watching), [reports]);
  const isStranger = origin !== undefined && !siteAmong(reports.watching.sites, origin);
  return (
    <View style={styles.fill}>
      <View style={[styles.bar, isStranger && styles.warn]}>
        <Pressable role="button" hitSlop={12} onPress={() => host.raise()}>
          <Text style={styles.link}>Back</Text>
        </Pressable>
        <Text style={[styles.text, styles.strong, styles.rest]}>
          {origin ?? "Loading…"}
          {isStranger && "\nThis isn't your bank's own site."}
        </Text>
      </View>
      <Page
        source={source}
        // An address outside this list would be handed to another app.
        originWhitelist={["*"]}
        // Android would open a new window unseen, where this filter doesn't apply.
        setSupportMultipleWindows={false}
        onShouldStartLoadWithRequest={({ url: next, isTopFrame }) => {
          if (isTopFrame === false) return /^(https|about|blob|data):/.test(next);
          const isAllowed = next.startsWith("https://") && originOf(next) !== undefined;
          if (isAllowed) host.visiting(next);
          return isAllowed;
        }}
        // A page can begin a load that never ends, so an origin shows only once its page has come.
        onLoadStart={({ nativeEvent }) => {
          host.visiting(nativeEvent.url);
          // Android lets a load through if the filter above answers late.
          if (nativeEvent.url.startsWith("http:")) host.bankIsGone();
          setOrigin((shown) => (shown === originOf(nativeEvent.url) ? shown : undefined));
        }}
        onLoad={({ nativeEvent }) => {
          // On iOS a script can cause this event, with the address of a pending load.
          if (Platform.OS !== "ios" || !nativeEvent.loading) setOrigin(originOf(nativeEvent.url));
        }}
        // Android may miss the first of these.
        injectedJavaScriptBeforeContentLoaded={script}
        injectedJavaScript={script}
        onMessage={({ nativeEvent }) => reports.hear(nativeEvent.data, nativeEvent.url)}
        onGone={() => host.bankIsGone()}
        saveFormDataDisabled
      />
    </View>
  );
}
