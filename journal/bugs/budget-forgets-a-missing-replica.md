# The chart's disruption budget forgot a missing replica

**Found by** a model that read the chart and Kubernetes's controller. No eviction was run.

**Cause.** `maxUnavailable: 1` counts from the controllers of pods that exist, and each seat has its own. While one seat had no pod, a second could be evicted.

**Fix.** The budget names how many replicas must stay. With seats in several clusters, each cluster still allows one eviction.

**Test.** `.ci/chart` reads the budget back from a real API server.
