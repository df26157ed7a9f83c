# Selectors that search, on pages that stay hidden

[misleading-pages.md](misleading-pages.md) replaces what this says of `sup`, of the first id, and of `!=`.

## The problem

A pointer names whichever account comes first, and most figures on HTML pages have no id. Filters and CSS need more of the page than those did: every item, the values that they test, and the real tree. Review had also found fields that were misread with every hidden byte honest: an unknown charset taken for ASCII, `$12<sup>50</sup>`, hidden text, a repeated key.

## The tree: ours, or html5ever's

Our own stack of open elements refused anything misnested, and still differed from a browser now and then (`<dt><dialog>`, and six pages in [disclosure.md](disclosure.md)). CSS needs positions and ancestors, so every repair would matter.

| Option | Outcome |
|---|---|
| Write the rest of tree construction | The adoption agency and foster parenting again, with our own mistakes. Not built |
| Give html5ever the page with stand-in bytes | A hidden byte's rule depends on the tokenizer's state, which it doesn't tell. Not built |
| **Our tokenizer, html5ever's tree builder** | Chosen. 331 lines of ours went |

I had thought that html5ever was out of reach because it needs known characters. Its tree builder needs very little of them: the five things listed in docs/spec/pages.md. To ask whether every text is blank would show leading white space and entities everywhere, so the builder first gets one space, and the tape is asked only if that doesn't land in an ordinary element.

The price is that html5ever is no longer an independent oracle for the tree. So Chromium is one, with layout and `innerText`. It earned its place at once:

| Run | Wrong | Causes |
|--:|--:|---|
| 4,000 pages | 14 | Tags in an `option` are drawn as text; a `marquee` shows though `hidden`; `</foreignObject>` in SVG doesn't close an HTML element of that name |
| 100,000 | 80 | Mostly more of `option`. One was my own: html5ever drops a late doctype without placing a table's waiting text, and I then threw that text away |
| 60,000 | 1 | A closed `dialog` in a `select` |
| 150,000 | 0 | 152,379 elements read; 37,685 refused that Chromium lays out |

The refusals are high because those pages are soups of `svg`, `sup`, `select` and void tags. On 2,500 HTML files from the build machine, mostly generated documentation, every page was read to its end. Of 16,108 ids, the old reader and the new both read 12,236, only the new 17, and only the old 45: `sup`, `sub`, `del`, hidden buttons and closed `details`.

Hostile pages found two quadratic paths in the library. 4 MB of `<table><td><object></table>` took 34 s, since each leaves a marker in its list of formatting, and 400,000 distinct tag names took 3.7 s. Both now meet a limit within 25 ms. The slowest that remains is 4 MB of tags at depth 500: 3 to 6 s on a busy machine.

## What a person sees

Refusing every inner tag would refuse `<span class=sign>$</span>12.50`. Reading through them all gave 1250 for `12<span class=cents>50</span>`. So breaks become line breaks, hidden parts are left out, and a change of look is refused only between two digits. Inline styles are disclosed and checked against a short list; a class can't be judged at all.

For UTF-8 JSON labelled Latin-1, reading all JSON as UTF-8 would lose the banks whose label is true, and trying one encoding and then the other is a guess. Text that has both readings is refused.

## Comparing hidden values

At first a comparison went byte by byte, as keys did, so `CHECKERS` showed `CHECK`. With automata in the zero-knowledge part, a value that differs shows nothing. One automaton for "decodes to this constant" would hide escapes too, but HTML's references make it large, and nesting multiplies it. So automata cover the stretches without escapes, and an escape is opened only as far as it could be the wanted character.

Nested JSON could have been decoded into a second tape. Its length would depend on hidden escapes, so every escape would show, and with it every name that a server writes as `\uXXXX`. Reading through the layers keeps those digits hidden.

## Repeated keys

| For a field near the start of | First member counts | Rest proved |
|---|--:|--:|
| 32 KB | about 230 KB, 7 ms | 408 KB, 68 ms |
| 1 MB | 1.3 MB, 22 ms | 2.0 MB of zero knowledge and 1.4 s more |

The 7 ms is an id's, at the start of as much HTML. In WebAssembly 32 KB of rest adds 1.2 s. Without a bound, the name at the top of a long statement would take most of a minute in a browser, so at first the rest was proved only up to 256 KiB. That left a hole: a bank that repeats a key on a longer page, and a prover who alters the program. Proving only the inner objects of such a page doesn't help, since the prover would choose how far. The bound is gone; [review-lender.md](reviews/lender.md) has what that costs.

## Old proofs

A proof of format 1 answers exactly the old reader's questions. I kept one reader with an `Edition` and no frozen copy. On 600,000 random pages, planned by the old code, the new one differed on 41. The 25 shortest were each a field that is itself a `template`, or a void tag in SVG or MathML, which are now refused.

## Speed

Times are of one core on a busy machine, from `cargo run --release -p blindnotary-proof --example selectors`. Every kind that reads a whole page costs about the same, because the zero-knowledge part dominates: at 1 MB, 2.0 to 2.3 MB and 0.9 to 1.4 s to prove, and 80 to 170 ms to verify. The worst gap was many JSON fields, each of which walked the page three times. Keeping the ends of long containers took 64 pointers in 4 MB from 1,585 ms to 76, and with cheaper marks, verifying 64 filters in 1 MB from 2,154 ms to 944. Each filter still walks its array.
