// The look of the screens, and how views are stacked.

import type { ReactElement, ReactNode } from "react";
import { Platform, StyleSheet, View } from "react-native";

const INK = "#161c27";
const ACCENT = "#3347c4";
const LINE = "#dde1e8";

export const styles = StyleSheet.create({
  fill: { flex: 1, backgroundColor: "#fff" },
  layer: { position: "absolute", top: 0, right: 0, bottom: 0, left: 0, backgroundColor: "#fff" },
  page: { padding: 20, gap: 16 },
  stack: { gap: 10 },
  line: { flexDirection: "row", alignItems: "center", gap: 12 },
  rest: { flex: 1 },
  bar: { flexDirection: "row", alignItems: "center", gap: 16, padding: 14, borderBottomWidth: 1, borderColor: LINE },
  title: { color: INK, fontSize: 23, lineHeight: 30, fontWeight: "700" },
  text: { color: INK, fontSize: 16, lineHeight: 23 },
  quiet: { color: "#596476", fontSize: 14, lineHeight: 20 },
  strong: { fontWeight: "700" },
  bound: { color: "#0d6e42", backgroundColor: "#e3f5ec", fontWeight: "700" },
  code: { fontFamily: Platform.select({ ios: "Menlo", default: "monospace" }), fontSize: 13, color: INK },
  mark: { color: "#855100", backgroundColor: "#fdf3df" },
  link: { color: ACCENT, fontSize: 16, fontWeight: "600" },
  row: { paddingVertical: 10, borderTopWidth: 1, borderColor: LINE },
  notice: { padding: 14, gap: 6, borderRadius: 10, backgroundColor: "#f5f6f8" },
  warn: { backgroundColor: "#fdf3df" },
  button: {
    minHeight: 48,
    padding: 12,
    borderRadius: 10,
    borderWidth: 1,
    borderColor: LINE,
    alignItems: "center",
    justifyContent: "center",
  },
  primary: { backgroundColor: ACCENT, borderColor: ACCENT },
  onPrimary: { color: "#fff" },
  disabled: { opacity: 0.5 },
});

/** Fills its parent. One that isn't in front stays laid out under the others, since iOS suspends a hidden WebView. */
export function Layer({ isInFront, children }: { isInFront: boolean; children: ReactNode }): ReactElement {
  return (
    <View aria-hidden={!isInFront} style={[styles.layer, { pointerEvents: isInFront ? "auto" : "none" }]}>
      {children}
    </View>
  );
}
