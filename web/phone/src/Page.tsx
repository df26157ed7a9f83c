// Every WebView of the package. A phone can end any of their processes, so each must say what happens then.

import { type ReactElement, type Ref, useMemo } from "react";
import { WebView, type WebViewProps } from "react-native-webview";

import type { Handle } from "./errands";
import { Layer } from "./styles";

/** A secure context whose cookies are no bank's. Nothing is loaded from it. */
export const OWN_ORIGIN = "http://localhost";

export function Page({ onGone, ...props }: WebViewProps & { ref?: Ref<WebView>; onGone: () => void }): ReactElement {
  return <WebView {...props} onContentProcessDidTerminate={onGone} onRenderProcessGone={onGone} />;
}

interface UnseenProps {
  html: string;
  origin: string;
  attach?: (view: Handle | null) => void;
  hear: (text: string) => void;
  onGone: () => void;
}

/** One of this package's own pages. Its policy allows no frame and no other script, so only it can post. */
export function Unseen({ html, origin, attach, hear, onGone }: UnseenProps): ReactElement {
  const source = useMemo(() => ({ html, baseUrl: `${origin}/` }), [html, origin]);
  return (
    <Layer isInFront={false}>
      <Page
        ref={attach}
        source={source}
        originWhitelist={["*"]}
        onMessage={({ nativeEvent }) => hear(nativeEvent.data)}
        onGone={onGone}
      />
    </Layer>
  );
}
