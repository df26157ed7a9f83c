// Which of a proof's values the officer sees, and under which names. A borrower's choices must not look like answers.

import type { Verified } from "blindnotary";

/** As much of a template as says what each field is. The verifier has checked its form. */
type Fields =
  | { version: 1 | 2; requests: { fields: Record<string, { select: string; amount?: string }> }[] }
  | { version: 3 | 4; requests: object[]; fields: Record<string, { type: string; like?: string }> };

/** Without the fields and bounds that only the borrower chose. A template that is met has none. */
export function asAsked(view: Verified, get: string[], atLeast: string[]): Verified {
  if (view.template) return view;
  const only = <Value>(values: Record<string, Value>, names: string[]) =>
    Object.fromEntries(Object.entries(values).filter(([name]) => names.includes(name)));
  const bounded = atLeast.map((threshold) => threshold.slice(0, threshold.lastIndexOf("=")));
  return { ...view, fields: only(view.fields, get), at_least: only(view.at_least, bounded) };
}

/** The borrower may have written a template that nobody compared, so each field goes by what it selects. */
export function withoutLabels(view: Verified): Verified {
  if (!view.template) return view;
  const template = JSON.parse(view.template.json) as Fields;
  const fields =
    "fields" in template
      ? Object.entries(template.fields).map(([name, { type, like }]) => {
          const select = placesOf(name, template.requests, "/requests").join(" and ");
          return [name, { select, amount: type === "amount" ? like : undefined }] as const;
        })
      : template.requests.flatMap(({ fields }) => Object.entries(fields));
  const labels = fields.map(
    ([name, { select, amount }]) => [name, amount ? `${select}, if 1234.56 is spelled ${amount}` : select] as const,
  );
  const documents = view.documents?.map((it) => ({ ...it, label: `/requests/${it.request_index}` }));
  return { ...view, documents, labels: Object.fromEntries(labels) };
}

/** Where a shape has a field: its JSON pointer, or the row of markup around it. */
function placesOf(name: string, shape: unknown, pointer: string): string[] {
  if (shape === `{${name}}`) return [pointer];
  if (typeof shape === "string") return shape.replaceAll(`{{${name}}}`, "").includes(`{${name}}`) ? [shape] : [];
  return Object.entries(shape ?? {}).flatMap(([key, inner]) =>
    [key, inner].flatMap((part) => placesOf(name, part, `${pointer}/${key}`)),
  );
}
