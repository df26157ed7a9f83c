# A nickname spelled a row in another grammar or charset

**Found by** a model that read the code against outside formats.

**How it showed.** CDATA under `text/html`, and sixteen kanji in ISO-2022-JP, each spelled a balance. In XML, `<Övertrasserat>` passed as free text.

**Cause.** Any type but XML's was HTML, any charset was taken, and XML had HTML's names and comments.

**Fix.** A type must name its dialect, or the shape must. The older readers' list of charsets serves shapes too. Each lexer refuses what another parser would end elsewhere. A value in CDATA can't have a `;`, since `A&amp;B` there was shown as `A&B`.

**Test.** `markup/grammar.rs`, and `well_formed_xml_proves_only_what_roxmltree_finds`.

**Cost.** HTML with CDATA outside raw text, and XML with a doctype's internal subset, can't be proved.
