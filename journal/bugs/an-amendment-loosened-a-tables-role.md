# An amendment loosened a table's role

**Found by** a model that reviewed the design, and one that tested the screens.

**How it showed.** An object in place of a debit was read as blank, and an officer could accept that without seeing any value.

**Cause.** Roles were free values to the skeleton, and what couldn't be read was taken for blank.

**Fix.** Such a row refuses the proof, and such a change needs a template. Every other change quotes its values and rows.

**Test.** `no_amendment_loosens_a_role_and_a_change_is_shown_with_its_value_and_row`.
