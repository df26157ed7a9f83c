// Ledgerlight's app: the same site as on a computer, with the bank check in place of the extension.

import { Marketplace, type MarketplaceProps } from "blindnotary-react-native";
import type { ReactElement } from "react";
import { SafeAreaProvider, SafeAreaView } from "react-native-safe-area-context";

export function App(marketplace: MarketplaceProps): ReactElement {
  return (
    <SafeAreaProvider>
      <SafeAreaView style={{ flex: 1 }}>
        <Marketplace {...marketplace} />
      </SafeAreaView>
    </SafeAreaProvider>
  );
}
