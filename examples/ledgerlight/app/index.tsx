// The app's entry. Put your own site, trust file and template key in marketplace.json.

import { AppRegistry } from "react-native";

import { App } from "./App";
import marketplace from "./marketplace.json";

AppRegistry.registerComponent("Ledgerlight", () => () => <App {...marketplace} />);
