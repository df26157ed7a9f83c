# A salary of `1.25E7` didn't count

**Found by** a model that tried inputs from public reports about other systems.

**How it showed.** Java writes a double so from ten million on. Its borrower got no proof.

**Cause.** A reader writes a byte for each that it reads, and meets the exponent last. It can't go back to move the point.

**Fix.** The reader writes further decimals as letters, and the new check `ScaledAmounts` turns as many into digits as the exponent says. The missing zeros use the slot's own padding. Appending 15 digits instead would have about tripled the bits that each amount commits. Reports show such a number without its exponent.

**Tests.** `a_bound_holds_of_the_number_that_an_exponent_spells`, `a_number_that_is_read_is_the_one_that_rust_parses` and `an_exponent_moves_letters_and_spare_bytes_before_the_point`.

**Cost.** A plain amount of JSON has a slot that is two bytes wider, commits 14 more bits for each byte, and takes about 200 more states. No second model has reviewed the check.
