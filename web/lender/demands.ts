// The officer's settings, as the options of `verify`. What isn't filled in keeps the command's default.

import type { VerifyOptions } from "blindnotary";

export type Form = "template" | "url" | "inspect";

/** All but the files. */
export type Demands = Omit<
  VerifyOptions,
  "trust" | "template" | "templateKeys" | "amendments" | "amendKeys" | "cacert" | "crl"
>;

/** What is pasted often has spaces or unseen marks around it. */
function typed(id: string): string | undefined {
  const { value } = document.getElementById(id) as HTMLInputElement;
  return value.replace(/^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu, "") || undefined;
}

export function chosenForm(): Form {
  return typed("form") as Form;
}

/** Each box's id is the name of its option. */
export function demands(): Demands {
  const ticked = document.querySelectorAll("label:not([hidden]) > [type=checkbox]:checked");
  return { ...Object.fromEntries([...ticked].map(({ id }) => [id, true])), ...typedDemands() };
}

function typedDemands(): Demands {
  const bind = typed("bind");
  switch (chosenForm()) {
    case "template": {
      const arrived = typed("arrived");
      return { bind, arrived: arrived && new Date(arrived).toISOString() };
    }
    case "inspect":
      return { bind, maxAge: typed("age"), inspect: true, server: hostOf(typed("server")) };
    case "url": {
      const lines = (typed("details") ?? "").split("\n").flatMap((line) => line.trim() || []);
      const least = /\s*>=\s*(?=-?[\d.,]+$)/;
      const status = typed("status");
      return {
        bind,
        maxAge: typed("age"),
        url: typed("url"),
        get: lines.filter((line) => !least.test(line)),
        atLeast: lines.filter((line) => least.test(line)).map((line) => line.replace(least, "=")),
        amount: typed("amount"),
        method: typed("method")?.toUpperCase(),
        body: typed("body"),
        allowHeaders: typed("headers")?.split(/[\s,]+/),
        status: status === undefined ? undefined : Number(status),
      };
    }
  }
}

/** People paste a whole address where a server's name is asked for. */
function hostOf(text: string | undefined): string | undefined {
  return text && (URL.parse(text.includes("://") ? text : `https://${text}`)?.hostname ?? text);
}
