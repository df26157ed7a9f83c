# An alert gave a disk's seconds as days

**Found by** a model that tested the operator's tools.

**How it showed.** With ten days left, `LogDiskFillsThisMonth` said "in 864000 days".

**Cause.** The metric's unit had changed, and no test read an alert's text.

**Fix.** Prometheus formats the duration.

**Test.** "time left" in `examples/prometheus/alerts.test.yml`.
