//! Spreads work over the cores, where there are threads. Elsewhere the same calls run on the caller.
//!
//! A native program uses rayon's pool. WebAssembly has one only if it was built to share its memory, and its host
//! has given it workers.

/// Applies `work` to every task, and returns the results in order.
pub fn map<T: Send, R: Send>(tasks: Vec<T>, work: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
    #[cfg(any(not(target_family = "wasm"), target_feature = "atomics"))]
    if tasks.len() > 1 && threads() > 1 {
        use rayon::prelude::*;
        return tasks.into_par_iter().with_max_len(1).map(work).collect();
    }
    tasks.into_iter().map(work).collect()
}

/// [`map`] for a session's work. A native program runs many sessions, and gives each a thread as it sees fit.
pub fn map_in_browser<T: Send, R: Send>(tasks: Vec<T>, work: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
    if is_shared_in_browser() { map(tasks, work) } else { tasks.into_iter().map(work).collect() }
}

/// Whether [`map_in_browser`] has help.
pub fn is_shared_in_browser() -> bool {
    cfg!(target_family = "wasm") && threads() > 1
}

/// How many threads share the work.
#[cfg(not(target_family = "wasm"))]
pub fn threads() -> usize {
    // A fork copies none of the pool's threads.
    static OWNER: std::sync::OnceLock<u32> = std::sync::OnceLock::new();
    if *OWNER.get_or_init(std::process::id) == std::process::id() { rayon::current_num_threads() } else { 1 }
}

/// How many threads share the work.
#[cfg(target_family = "wasm")]
pub fn threads() -> usize {
    // The module's first thread belongs to the pool, once there is one. Asking its size earlier would fix that at 1.
    #[cfg(target_feature = "atomics")]
    if rayon::current_thread_index().is_some() {
        return rayon::current_num_threads();
    }
    1
}

/// The fewest products in GF(2^128) that are worth handing to another thread: some tens of microseconds of work.
/// The tests' small relations must be split too.
pub const GRAIN: usize = match (cfg!(test), cfg!(target_family = "wasm")) {
    (true, _) => 1 << 7,
    (false, true) => 1 << 10,
    (false, false) => 1 << 15,
};

/// How many of `len` items, each costing about this many `products`, to give one task.
pub fn share(len: usize, products: usize) -> usize {
    let least = GRAIN.div_ceil(products);
    if len <= least {
        return least;
    }
    match threads() {
        1 => len,
        // With several tasks each, threads of unlike speeds end together.
        threads => len.div_ceil(4 * threads).max(least),
    }
}

/// Applies `work` to each [`share`] of `items`, with the index of its first.
pub fn chunks<T: Sync, R: Send>(
    items: &[T],
    products: usize,
    work: impl Fn(usize, &[T]) -> R + Send + Sync,
) -> Vec<R> {
    let len = share(items.len(), products);
    map((0..).step_by(len).zip(items.chunks(len)).collect(), |(first, items)| work(first, items))
}

/// Like [`chunks`], for work that changes the items.
pub fn chunks_mut<T: Send, R: Send>(
    items: &mut [T],
    products: usize,
    work: impl Fn(usize, &mut [T]) -> R + Send + Sync,
) -> Vec<R> {
    let len = share(items.len(), products);
    map((0..).step_by(len).zip(items.chunks_mut(len)).collect(), |(first, items)| work(first, items))
}
