# A value in a string's JSON gained a backslash

**Found by** a model that tested the protocol.

**How it showed.** A report showed `1234.50\`, dates were too wide, and a name differed from its copy on a plain page.

**Cause.** A reader can't tell the closing quote's backslash from an escape's until the next byte.

**Fix.** In such a field every escape's backslash is a filler, and the next byte gets a high bit. Shown values are checked by `Spell`, which ignores fillers. Dropping the backslash without that bit would let `Ann` be shown as `A\nn`.

**Test.** `a_strings_json_gives_the_values_that_plain_json_gives`.

**Cost.** Such fields are 24 bytes wider by default.
