# Splitting `proof` into layers

## The problem

`proof` had 26,000 lines and `page` 15,000. Both had a `legacy/` folder that called itself frozen, yet made every new proof without a template. The policy forked on the template's version in nine places. The next format changes what a verifier accepts, and could not have been added without editing code that stored proofs rest on.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Folders in one crate, as before | None | Nothing stops a new path into frozen code. [Five had appeared](freezing-selectors.md) |
| Copy `shape`, `template` and `shaped/` into `old` at once | About 25,000 lines twice. Every fix to a verdict is made twice, and the client needs two types of `Template` while version 3 still makes new proofs | Not built |
| **Crates for evidence, HTTP, claims and old formats now, and the copy when version 3 stops making proofs** | Until then `shape` and `claims::shaped` still test an edition | Chosen |

## What moved

| Crate | Holds |
|---|---|
| `error` | The one error type. Every layer needs it, and so do `shape` and `template`, which shouldn't wait for TLS to compile |
| `evidence` | Records, excerpts, bindings, attestations, and the sealed file around any claim |
| `http` | The tape and HTTP/1.1's framing. It links no HTML, CSS or JSONPath library |
| `page` | Selectors and their readers |
| `claims` | Views, reports, consent and the policy. `shaped` is for templates, and `selection` for proofs without one |
| `old` | Opening formats 1 to 6 by their version, format 1's layout, and the readers, planner and doubts of templates 1 and 2 |

A format adds its own checks through `FormatRules`, which its reader hands to the policy.

Three things could not simply move. Methods on `Recording` and `Opened` became functions and a trait, since their types are now another crate's. The tape no longer knows editions or amounts, so its callers pass what it used to look up. And an old template's checks of its sessions now run after the common ones and not among them, which can change the reason given for a proof that fails twice.

A wrong guess: only a verifier seemed to need the old formats' rules. Two tests showed that a borrower's own last check needs them too, so a `Draft` carries them.

## What remains

- **Formats 5 and 6 are opened in `old`, but share `claims::shaped` and `shape` with format 7.** The copy that was planned here [lost to a crate for markup alone](outlines-in-templates.md#freezing-version-3).
- **`page` tests an edition in about 100 places.** Format 4 is still written for `prove --reveal`, and differs from formats 1 to 3 by single questions. A copy would cost 11,000 lines and free nothing, so the whole crate stays frozen.
- `claims::findings` and `selection::consent` have about 700 lines that only templates 1 and 2 reach.
