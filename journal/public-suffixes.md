# Where the list of public suffixes comes from

**The problem.** The crate `public-suffix` 0.1.3 lacked `bank.in` and `fin.in`, so all of India's banks were one site, and a template could let a lender choose among them. Nothing noticed the list's age. The list is in both WebAssembly modules, which every borrower downloads.

Each crate was built alone into a module that looks up one host:

| Crate | Its list | Bytes | Gzipped |
|---|---|--:|--:|
| `public-suffix` 0.1.3 | Stale | 104,845 | 62,840 |
| `psl` 2.1.284 | Has `bank.in` | 962,897 | 240,811 |
| `psl2` 0.1.38 | 4 November 2026 | 191,479 | 91,774 |
| **`structured-public-domains` 0.0.85** | Released 24 December 2026 | 153,498 | 74,007 |

`psl` is the best known, but it turns the list into code, and took 55 s to compile where the others took 3.

I had expected a drop-in replacement. A comparison with `psl2` over every rule showed that the chosen crate knows international suffixes only in Unicode, and took `a.xn--55qx5d.cn` and `b.xn--55qx5d.cn` for one site. So `site_of` decodes each label first, and a test holds that.

The client and the flow each had a `site_of`, and now share one. `.ci/roots` fails before a release while a newer version of the crate exists. It would not notice if the crate's makers stopped publishing.
