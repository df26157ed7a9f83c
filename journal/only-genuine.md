# Which proofs are only genuine

**Problem.** Models that tested 0.4.0 as borrowers got `valid`, with default settings and no caution, from true pages that meant something else: a full page of twenty purchases for "no bets", one account listed twice, "no longer employed" for "employed", a week-old page from a silent cache. Most can't be checked in format 4, whose readers walk a partly hidden page.

**Constraint.** What a reader asks of a page is a part of the zero-knowledge relation. A stricter reader would stop stored proofs from opening. So each new rule is a *doubt* (`policy/doubts.rs`), raised after the proof has verified, from the template and from what is disclosed. The readers gained one check, the pattern of a field that equals a hole, which no earlier template could have.

| Choice | Outcome |
|---|---|
| Return a report without `valid`, and exit with 0 | Rejected. The example marketplace, the Rust example and the npm guide all took "no error" for a yes, so each would have gone on lending |
| Refuse, with the kind `policy` and `"genuine": true` | Chosen. Old programs fail closed. `--inspect` now also goes with `--url` and `--template`, and lists the doubts as cautions |
| Let `--allow-v2-template` excuse a faulty template too | Rejected. A filter that can't match and a placeholder for a holder both mislead through a sum, so the lenders who need the flag are the ones at risk |
| Mend `"any"` at an index in the reader | Rejected, since it changes the relation. The template is a mistake instead |
| Judge a missing `form` by the shown text | Rejected. `0` is a placeholder for a name and an honest count, and only the author knows which |
| Refuse such templates at `prove` | Rejected. A lender on 0.4.0 may still want the proof. `template check`, `template sign` and the packages' `openQuestions` tell the author first |

**A wrong first try** let a decision under `neighbours` make one listed member optional. The test of its honest twin failed: a decision inside a shown object makes all its members neighbours, so each then needs a decision, and none is required. Only the field's `optional` lifts the rule now.

**Caching.** The permitted time counts even beside an `Age`, since a silent cache may stand behind one that reports. A guess from `Last-Modified` doesn't count: it would refuse every old statement in PDF, and we assume that the bank declares its caching. A silent cache that rewrites `Date` under a fixed `Expires` shows only the time that is left. `allow_unreadable_date` excuses no `Age`, since only a cache writes one.

**Cost.** Every template of 0.4.0 with a shown field and no `form`, or a text in HTML and no pattern, must be mended and signed again, and its stored proofs are only genuine for good. That includes both of our example's templates, and four stored samples. A bank that allows caching for over a minute can't serve a template of several pages. A bank whose cache reports in words that we don't know can be used only with `"max_age": "any"`. Proofs don't grow, but for the shown orders to a CDN.
