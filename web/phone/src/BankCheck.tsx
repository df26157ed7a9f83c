// One ask, from the consent to the shared proof: the flow's screens, the bank's page and the unseen WebViews.

import NetInfo from "@react-native-community/netinfo";
import { type ReactElement, type Ref, useEffect, useImperativeHandle, useState } from "react";
import { AppState, View } from "react-native";

import { BankPage } from "./BankPage";
import { ERRAND_PAGE } from "./generated";
import { type Check, Host, type State } from "./host";
import { Unseen } from "./Page";
import { Prover } from "./Prover";
import { breakdown, Busy, Screen } from "./Screen";
import { Layer, styles } from "./styles";

/** What a `BankCheck`'s `ref` gives. */
export interface BankCheckHandle {
  /** Ends the flow, which then wipes the login and calls `onClose`. */
  withdraw(): void;
}

/** Takes the borrower through one ask. Render one at a time, with a new `key` for each ask, until it calls `onClose`. */
export function BankCheck({ ref, ...check }: Check & { ref?: Ref<BankCheckHandle> }): ReactElement {
  const [state, setState] = useState<State>();
  const [host] = useState(() => new Host(check, setState));
  const { screen, bank, isBankInFront, errands, broken } = state ?? host.state;
  useEffect(() => void (host.check = check));
  useEffect(() => followDevice(host), [host]);
  useImperativeHandle(ref, () => ({
    withdraw: () => (host.state.broken === undefined ? host.tell({ type: "withdrawn" }) : void host.leave()),
  }));

  const shown = broken === undefined ? screen : breakdown(broken);
  return (
    <View style={styles.fill}>
      {broken === undefined && <Prover host={host} />}
      {errands.map((page) => (
        <Unseen
          key={page.key}
          html={ERRAND_PAGE}
          origin={page.origin}
          attach={(view) => void (page.view = view)}
          hear={(text) => page.hear(text)}
          onGone={() => host.errandsAreGone(page)}
        />
      ))}
      {bank && (
        <Layer isInFront={isBankInFront}>
          <BankPage key={bank.reports.watching.secret} host={host} {...bank} />
        </Layer>
      )}
      {!isBankInFront && (
        <Layer isInFront>
          {shown ? (
            <Screen
              key={shown.id}
              screen={shown}
              onPress={(choice, checked) =>
                broken === undefined
                  ? host.tell({ type: "pressed", screen: shown.id, choice, checked })
                  : void host.leave()
              }
            />
          ) : (
            <View style={styles.page}>
              <Busy text="Getting ready…" />
            </View>
          )}
        </Layer>
      )}
    </View>
  );
}

/** Tells the flow of the network and of the background, and returns what ends that. */
function followDevice(host: Host): () => void {
  const tellState = (state: string) => {
    if (state === "background") host.tell({ type: "background" });
    if (state === "active") host.tell({ type: "foreground" });
  };
  tellState(AppState.currentState);
  const states = AppState.addEventListener("change", tellState);
  let last: string | undefined;
  const stop = NetInfo.addEventListener(({ type, isConnected }) => {
    // It also calls at once, and whenever the signal's strength changes.
    const network = `${type} ${isConnected}`;
    const online = isConnected !== false;
    if (last === undefined ? !online : last !== network) host.tell({ type: "network", online });
    last = network;
  });
  return () => {
    states.remove();
    stop();
    host.abandon();
  };
}
