import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

const markup = ["innerHTML", "outerHTML", "insertAdjacentHTML", "setHTMLUnsafe", "srcdoc"];

export default defineConfig(
  {
    ignores: [
      "**/dist/",
      "package/build/",
      "package/src/generated/",
      "package/wasm/",
      "eslint.config.js",
      "phone/src/generated.ts",
      "**/*.cjs",
    ],
  },
  js.configs.recommended,
  typescript.configs.recommendedTypeChecked,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "no-restricted-syntax": [
        "error",
        {
          selector:
            "AwaitExpression > CallExpression > MemberExpression[property.name=close]:not([object.property.name=driver])",
          message: "A page's close() can wait for ever. Use close(page) from test/browser.ts.",
        },
      ],
      "no-restricted-properties": [
        "error",
        ...markup.map((property) => ({ property, message: "A bank's content is only ever text." })),
      ],
      "@typescript-eslint/no-floating-promises": [
        "error",
        { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: ["test", "describe"] }] },
      ],
    },
  },
);
