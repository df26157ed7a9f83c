// Draws the flow's screens, whose words all come from the flow.

import type { Block, Choice, FlowScreen, Span } from "blindnotary/host";
import { type ReactElement, useEffect, useState } from "react";
import { ActivityIndicator, Pressable, ScrollView, Switch, Text, View } from "react-native";

import { Disclosed, Foreign } from "./Disclosed";
import { styles } from "./styles";

/** A screen can appear under a finger, so its buttons don't work at first. */
const ARMING_MS = 500;
const STEPS = ["Agree", "Log in", "Share"];
const SPANS = {
  plain: undefined,
  strong: styles.strong,
  bound: styles.bound,
  scope: styles.quiet,
  origin: styles.quiet,
};

/** The one screen that isn't the flow's, for when the flow can't run. */
export function breakdown(cause: string): FlowScreen {
  return {
    id: -1,
    kind: { trouble: "internal" },
    step: null,
    whose: null,
    title: "Something went wrong",
    blocks: [{ type: "code", text: cause }],
    buttons: [{ choice: "leave", label: "Go back, and try again", isPrimary: true, needsCheck: false, asksFor: [] }],
    waiting: null,
    details: [],
  };
}

export function Screen({
  screen,
  onPress,
}: {
  screen: FlowScreen;
  onPress: (choice: Choice, isChecked: boolean) => void;
}): ReactElement {
  const [isArmed, setArmed] = useState(false);
  const [isChecked, setChecked] = useState(false);
  const [hasDetails, setDetails] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setArmed(true), ARMING_MS);
    return () => clearTimeout(timer);
  }, []);

  function block(it: Block, key: number): ReactElement {
    switch (it.type) {
      case "text":
        return (
          <Text key={key} style={it.quiet ? styles.quiet : styles.text}>
            {it.spans.map(span)}
          </Text>
        );
      case "busy":
        return <Busy key={key} text={it.text} />;
      case "rows":
        return (
          <View key={key}>
            {it.heading !== null && (
              <Text role="heading" style={[styles.text, styles.strong]}>
                {it.heading}
              </Text>
            )}
            {it.rows.map(({ name, value }, index) => (
              <View key={index} style={styles.row}>
                <Text style={styles.quiet}>{name.map(span)}</Text>
                <Text style={styles.text}>{value.map(span)}</Text>
              </View>
            ))}
          </View>
        );
      case "notice":
        return (
          <View key={key} style={[styles.notice, it.tone === "warn" && styles.warn]}>
            <Text style={[styles.text, styles.strong]}>{it.title}</Text>
            {it.blocks.map(block)}
          </View>
        );
      case "check":
        return (
          <View key={key} style={styles.line}>
            <Switch aria-label={it.label} value={isChecked} onValueChange={setChecked} />
            <Text style={[styles.text, styles.rest]}>{it.label}</Text>
          </View>
        );
      case "code":
        return (
          <Text key={key} style={styles.code}>
            <Foreign text={it.text} />
          </Text>
        );
      case "file":
        return (
          <Text key={key} style={styles.quiet}>
            To read it first, open it at your bank.
          </Text>
        );
      case "report":
        return <Disclosed key={key} report={it.report} />;
    }
  }

  const buttons = screen.buttons.map(({ choice, label, isPrimary, needsCheck }, index) => {
    const isDisabled = !isArmed || (needsCheck && !isChecked);
    return (
      <Pressable
        key={index}
        role="button"
        disabled={isDisabled}
        onPress={() => onPress(choice, isChecked)}
        style={[styles.button, isPrimary && styles.primary, isDisabled && styles.disabled]}
      >
        <Text style={[styles.link, isPrimary && styles.onPrimary]}>{label}</Text>
      </Pressable>
    );
  });
  return (
    <ScrollView contentContainerStyle={styles.page}>
      {screen.step !== null && (
        <Text style={styles.quiet}>{`Step ${screen.step} of 3: ${STEPS[screen.step - 1]}`}</Text>
      )}
      {screen.whose !== null && <Text style={styles.quiet}>{screen.whose}</Text>}
      <Text role="heading" aria-live="polite" style={styles.title}>
        {screen.title}
      </Text>
      {screen.blocks.map(block)}
      {screen.waiting === null ? <View style={styles.stack}>{buttons}</View> : <Busy text={screen.waiting} />}
      {screen.details.length > 0 && (
        <Pressable role="button" aria-expanded={hasDetails} hitSlop={12} onPress={() => setDetails(!hasDetails)}>
          <Text style={styles.link}>Details</Text>
        </Pressable>
      )}
      {hasDetails && screen.details.map(block)}
    </ScrollView>
  );
}

export function Busy({ text }: { text: string }): ReactElement {
  return (
    <View style={styles.line}>
      <ActivityIndicator />
      <Text style={[styles.text, styles.rest]}>{text}</Text>
    </View>
  );
}

function span({ style, text }: Span, key: number): ReactElement {
  if (style === "foreign") return <Foreign key={key} text={text} />;
  const isRemark = key > 0 && (style === "scope" || style === "origin");
  return (
    <Text key={key} style={SPANS[style]}>
      {isRemark ? `\n${text}` : text}
    </Text>
  );
}
