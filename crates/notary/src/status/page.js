// A reload that failed would leave the browser's own error page, which never tries again.
async function refresh() {
  try {
    const response = await fetch(location.href, { cache: "no-store", signal: AbortSignal.timeout(30_000) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    // A proxy's error page isn't the fleet's.
    if (!page.querySelector(".stale")) throw new Error("another page");
    document.body.replaceWith(page.body);
  } catch {
    // The page says at once that it is out of date.
    for (const animation of document.getAnimations()) animation.finish();
  }
  setTimeout(refresh, 2000);
}
setTimeout(refresh, 2000);
