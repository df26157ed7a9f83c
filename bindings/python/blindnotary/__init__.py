"""Prove that a web page came from a given server, and verify such proofs offline."""

import copyreg

from .blindnotary import *
from .blindnotary import Expected, Failure, failure_from_json

# A Failure points into its own process's memory, so it goes to another process as text.
copyreg.pickle(Failure, lambda failure: (failure_from_json, (failure.to_json(),)))

# The library refuses these lists if they are empty, so their default must be something else.
for _name in ("certificate_names", "certificate_keys", "crl", "template_keys"):
    Expected.__init__.__kwdefaults__[_name] = ("<unchecked>",)  # type: ignore[index]
