# The chart didn't render for a region with a blank list of replicas

**Found by** a model that tested the operator's tools. Our fix of the disruption budget had caused it, by taking that list's length.

**Fix.** A blank list counts as an empty one.

**Test.** `.ci/kubernetes/check.py` renders such values.
