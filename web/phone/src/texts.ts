// Texts of any length in AsyncStorage. Android writes a value of over 2 MB, but can't read it again.

import AsyncStorage from "@react-native-async-storage/async-storage";

/** In characters. */
const PIECE = 500_000;
/** A long text's pieces go to whichever side isn't in use, so a crash leaves the earlier text whole. */
const SIDES = ["left", "right"];

/** The pieces on one side, up to the first that is missing or empty. */
async function piecesOf(key: string, side: string): Promise<string[]> {
  const pieces: string[] = [];
  for (let piece; (piece = await AsyncStorage.getItem(`${key}.${side}.${pieces.length}`));) pieces.push(piece);
  return pieces;
}

export async function readText(key: string): Promise<string | null> {
  const text = await AsyncStorage.getItem(key);
  return text !== null && SIDES.includes(text) ? (await piecesOf(key, text)).join("") : text;
}

/** `text` is JSON, and so never the name of a side. */
export async function writeText(key: string, text: string): Promise<void> {
  let value = text;
  if (text.length > PIECE) {
    const used = await AsyncStorage.getItem(key).catch(() => null);
    value = SIDES.find((side) => side !== used)!;
    // The last of these is empty.
    for (let index = 0; index <= Math.ceil(text.length / PIECE); index++) {
      await AsyncStorage.setItem(`${key}.${value}.${index}`, text.slice(index * PIECE, (index + 1) * PIECE));
    }
  }
  // A session waits for its count to be stored, so the look for old pieces goes along with the write.
  const looks = SIDES.filter((side) => side !== value).map(async (side) => [side, await piecesOf(key, side)] as const);
  const [, ...unused] = await Promise.all([AsyncStorage.setItem(key, value), ...looks]);
  for (const [side, { length }] of unused) {
    for (let index = length - 1; index >= 0; index--) await AsyncStorage.setItem(`${key}.${side}.${index}`, "");
  }
}
