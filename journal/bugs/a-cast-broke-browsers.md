# A cast that needed alignment stopped proofs in WebAssembly

**Found by** the tests of the npm package, the extension and the phone package, before any release had it. About half of all sessions ended in `RuntimeError: unreachable`, and a benchmark in Chromium then waited for ever.

**Cause.** To let the compiler vectorise it, the powers' products summed their tags in a vector of 64-bit words, and then read that as blocks of 128 bits. Such a cast checks the address. A native allocator aligns to 16 bytes, so every native test passed, while WebAssembly's aligns to 8. The change had been compiled for WebAssembly and reviewed, but not run there.

**Fix.** The room is a vector of blocks, and the words are the view of it. We read the other new casts, and each goes to a type whose alignment is no greater on the targets that we build.

**Test.** Any that makes several proofs in WebAssembly. All ten `strikes::npm` tests failed without the fix.
