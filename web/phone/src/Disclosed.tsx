// Showing other people's text, so that it can't pass for the app's own or hide anything.

import type { Header, Piece, ResponseView, Verified } from "blindnotary";
import { type ReactElement, useState } from "react";
import { Text, View } from "react-native";

import { INVISIBLE } from "./generated";
import { styles } from "./styles";

/** How many stretches of 500 characters are laid out at a time. A page may have 16 MiB. */
const STEP = 100;

/** Text with a direction of its own, in which each invisible character is replaced by its code. */
export function Foreign({ text }: { text: string }): ReactElement {
  const code = (character: string) => `U+${character.codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0")}`;
  const parts = text.split(INVISIBLE).map((part, index) =>
    index % 2 === 0 ? (
      part
    ) : (
      <Text key={index} style={styles.mark}>
        {code(part)}
      </Text>
    ),
  );
  return <Text>{["\u2068", ...parts, "\u2069"]}</Text>;
}

/** Every byte of the requests and the responses that a proof holds. */
export function Disclosed({ report }: { report: Verified }): ReactElement {
  const { sessions = [report] } = report;
  return (
    <View style={styles.stack}>
      {sessions.map(({ server, request, response, notary }, index) => (
        <View key={index} style={styles.notice}>
          <Text style={[styles.text, styles.strong]}>
            The request to <Foreign text={server} />
          </Text>
          <Pieces
            all={[{ text: `${request.method} ${request.target}\n` }, ...lines(request.headers), ...request.body]}
          />
          <Text style={[styles.text, styles.strong]}>Its answer</Text>
          <Pieces all={[...head(response), { text: "\n" }, ...response.body]} />
          {notary !== null && (
            <Text style={styles.quiet}>
              Notary: <Foreign text={notary} />
            </Text>
          )}
        </View>
      ))}
    </View>
  );
}

function Pieces({ all }: { all: Piece[] }): ReactElement {
  const [count, setCount] = useState(STEP);
  const stretches = all.flatMap((it): Piece[] =>
    "hidden" in it ? [it] : (it.text.match(/[^]{1,500}\n?/gu) ?? []).map((text) => ({ text })),
  );
  return (
    <Text style={styles.code}>
      {stretches
        .slice(0, count)
        .map((it, index) =>
          "hidden" in it ? (
            <Text key={index} style={styles.mark}>{`${it.hidden} hidden`}</Text>
          ) : (
            <Foreign key={index} text={it.text} />
          ),
        )}
      {stretches.length > count && (
        <Text role="button" style={styles.link} onPress={() => setCount(count + STEP)}>
          {"\nShow more"}
        </Text>
      )}
    </Text>
  );
}

function lines(headers: Header[]): Piece[] {
  return headers.flatMap(({ name, value }) => [{ text: `${name}: ` }, ...value, { text: "\n" }]);
}

function head(response: ResponseView): Piece[] {
  return [
    ...(response.interim ?? []).flatMap(head),
    { text: `${response.status_line}\n` },
    ...lines([...response.headers, ...response.trailers]),
    ...(response.chunk_extensions ?? []).flatMap((line) => [...line, { text: "\n" }]),
  ];
}
