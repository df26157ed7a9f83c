# npm's proofs are made in workers

In npm all calls shared one thread, and a proof can hold it for longer than a notary waits for a sign of life. Making long arithmetic wait for other calls led to [a deadlock](bugs/npm-verify-deadlocked-logins.md), and [missed small pages](bugs/npm-small-pages-cost-a-post.md).

## The design

`verify`, `disclose` and `candidates` take bytes and give data, so a worker with its own instance of the module runs them whole.

A proof inside `prove` is harder. Its result is a Rust value that can't cross between instances, and the client words a refusal by what it knows of the sessions. So both threads draft the proof from the capture. The worker does all of it, and returns the zero-knowledge part with the seed of the seal that this covers. The calling thread then plans the same claim, and takes that part if its context matches. A refusal arises on both, and a worker that fails only leaves the work to the calling thread.

Seconds of processor time after the session, one run each, on an overloaded machine:

| Page | Calling thread | Whole process |
|---|---|---|
| 270 KB, without workers | 7.8 | 8.6 |
| 270 KB | 0.11 | 8.8 |
| 1 MB | 0.25 | 46 |

## Options

| Option | Why not |
|---|---|
| A worker for each whole call | Budgets, signals and prepared sessions are shared between calls |
| Return the whole verified result | `Verified` and every error would need a second, serialised form |
| Shared memory and threads | A page must be isolated from other origins, and the module needs an unstable compiler option |
| Always use a worker | A lone small proof would lose its head start, which is half of its work |
| Delete `turns.ts` | Some hosts have no worker: a strict policy, a bundler that drops the script, or a worker in Firefox. A large page would cost a POST there again |

## Costs

- A proof in a worker has no head start, and a new worker builds its tables again.
- Each of up to four workers has its own memory, until it has been idle for ten seconds.
- The capture is copied to the worker. Both copies in JavaScript are wiped at once, and the worker's memory when it ends. The seal's seed, which can only sign this one proof, is not wiped from JavaScript's memory.

## A wrong guess

We expected two drafts of one capture to have the same context, so that the worker could return only the zero-knowledge part. Each draft draws its own seal.
