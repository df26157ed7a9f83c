// The example's app, in a page.

import type { MarketplaceProps } from "blindnotary-react-native";
import { createRoot } from "react-dom/client";

import { App } from "../../../../examples/ledgerlight/app/App";

declare const MARKETPLACE: MarketplaceProps;

createRoot(document.querySelector("main")!).render(<App {...MARKETPLACE} />);
