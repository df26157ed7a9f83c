# Threads in the extension, and a cheaper step back

## The problem

From the login's end, Chromium's extension took 7.1 s to prove 200 KB of HTML and 36 s for a document of 3 MB, on one thread. [Faster kernels had run out](browser-compilers.md).
