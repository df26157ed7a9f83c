# A ready session under a template overflowed a thread's stack

In an unoptimised build, `bench --template 2 --dependent --prepared --ready 1s` overflowed a Tokio worker's 2 MiB in six
runs of six. Its test had just passed on a busier machine, probably because the login came before the handshake.

Each step with the notary was passed by value through the layers that guard it, and each layer kept a copy. Three frames
had over 400 KB each. `Notary::step` and `Notary::beside` now put their work on the heap.

That left 1.6 MiB in use, because an unoptimised frame keeps room for every future that it makes, even one that it then
boxes. `on_heap` makes each in a frame of its own, which cut `run_steps` from 436 KB to 124 KB. A test runs the case on 1.25 MiB.
