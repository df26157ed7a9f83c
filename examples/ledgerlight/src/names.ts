// Comparing the applicant's name with the account holder's.

/**
 * - `same`: they differ at most in case, accents, spaces and punctuation.
 * - `similar`: they share a word, as "Ann B. Archer", "ARCHER, ANN" and "Ann Archer" do. So do a father and a son,
 *   so a person must judge.
 * - `different`: they have nothing in common.
 */
export function compareNames(applicant: string, holder: string): "same" | "similar" | "different" {
  const [ours, theirs] = [wordsOf(applicant), wordsOf(holder)];
  if (ours.length > 0 && ours.join(" ") === theirs.join(" ")) return "same";
  return ours.some((word) => word.length > 1 && theirs.includes(word)) ? "similar" : "different";
}

function wordsOf(name: string): string[] {
  const plain = name
    .normalize("NFKD")
    .replace(/[\u0300-\u036f]/g, "")
    .toLowerCase();
  return plain.match(/[\p{L}\p{M}\p{N}]+/gu) ?? [];
}
