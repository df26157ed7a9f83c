//! The response headers that need no decision.
//!
//! A header that is missing here is refused until a template names it, so a gap costs an author one line and
//! misleads nobody.

use crate::{headers::HARMLESS_IN_RESPONSE, http::Header};

/// Headers whose meaning a standard or a product fixes, and is about delivery, browsers, tracing or quotas. A `*`
/// stands for any end. Those that a proof shows unasked count too.
const USUAL: &str = "\
    content-length content-type content-encoding content-disposition content-digest content-md5 transfer-encoding \
    digest repr-digest etag set-cookie allow via priority proxy-connection server-timing \
    accept-ch critical-ch speculation-rules surrogate-control surrogate-key cache-tag x-cache-key x-cacheable \
    *cdn-cache-control akamai-cache-control x-litespeed-cache-control \
    access-control-allow-* access-control-expose-headers access-control-max-age \
    content-security-policy* cross-origin-*-report-only timing-allow-origin origin-agent-cluster origin-trial \
    document-policy feature-policy expect-ct p3p nel report-to reporting-endpoints x-content-security-policy \
    x-dns-prefetch-control x-download-options x-permitted-cross-domain-policies x-robots-tag x-ua-compatible \
    ratelimit ratelimit-policy ratelimit-limit ratelimit-remaining ratelimit-reset x-ratelimit-limit \
    x-ratelimit-limit-* x-ratelimit-remaining x-ratelimit-remaining-* x-ratelimit-reset x-ratelimit-reset-* \
    x-ratelimit-used x-rate-limit-limit x-rate-limit-remaining \
    x-rate-limit-reset traceparent tracestate traceresponse request-id request-context correlation-id x-request-id \
    x-correlation-id x-transaction-id x-trace-id x-b3-traceid x-b3-spanid x-b3-sampled x-cloud-trace-context \
    x-datadog-trace-id x-oneagent-js-injection x-ruxit-js-agent x-fapi-interaction-id x-forwarded-for \
    x-forwarded-host x-forwarded-proto x-runtime x-response-time x-aspnet-version x-aspnetmvc-version \
    x-envoy-upstream-service-time x-envoy-decorator-operation x-kong-*-latency x-kong-request-id \
    cf-ray cf-request-id cf-apo-via cf-bgj cf-polished cf-placement cdn-loop cdn-requestid \
    x-amz-cf-id x-amz-cf-pop x-amz-apigw-id x-amz-request-id x-amz-id-2 x-amzn-requestid x-amzn-trace-id \
    x-amzn-remapped-date x-amzn-remapped-content-length x-amzn-remapped-connection x-amzn-remapped-server \
    apigw-requestid akamai-grn akamai-request-bc x-akamai-transformed x-akamai-request-id \
    x-edgeconnect-midmile-rtt x-edgeconnect-origin-mex-latency x-edgeconnect-cache-status \
    x-azure-ref* x-fd-int-roxy-purgeid x-msedge-ref x-ms-request-id x-ms-correlation-request-id fastly-restarts \
    x-fastly-request-id x-served-by x-timer x-varnish x-cdn x-iinfo x-sucuri-id x-datadome x-datadome-cid \
    x-vercel-id x-nf-request-id fly-request-id \
    cache-status cdn-cache cdn-cache-status cf-cache-status cf-edge-cache akamai-cache-status x-akamai-cache x-cache \
    x-cache-status x-cache-hit x-cache-hits x-cache-info x-cache-lookup x-cache-remote x-check-cacheable \
    x-true-cache-key x-proxy-cache x-varnish-cache x-vercel-cache x-nextjs-cache x-rack-cache x-sucuri-cache";

/// Whether `header` is known to say nothing of what a page's fields mean. A cache's verdict counts against the page's
/// age instead, and a `Link` has its own rule.
pub(super) fn is_usual(header: &Header) -> bool {
    let name = header.name.to_ascii_lowercase();
    let fits = |usual: &str| match usual.split_once('*') {
        Some((start, end)) => name.starts_with(start) && name.ends_with(end),
        None => name == usual,
    };
    // A server may warn that its answer is incomplete.
    let is_shown = name != "warning" && HARMLESS_IN_RESPONSE.contains(&name.as_str());
    is_shown || name == "link" || USUAL.split(' ').any(fits)
}
