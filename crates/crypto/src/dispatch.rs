//! Running a loop on the widest registers.

use crate::kernel::Level;
use crate::lanes::{Lanes, Vectorized};

/// Runs `job` on the widest registers that the processor has.
pub fn vectorized<J: Vectorized>(job: J) -> J::Output {
    Level::best().run(job)
}

/// Runs `job` as a browser would, so that a test can compare the result with that of [`vectorized`]. The job
/// must not hash.
pub fn portably<J: Vectorized>(job: J) -> J::Output {
    job.run::<crate::kernel::portable::Lane>()
}

/// Runs plain loops that the compiler can vectorise, compiled for the widest registers that the processor has.
/// That reaches only inlined code, so mark the closure `#[inline(always)]`.
pub fn widened<T>(loops: impl FnOnce() -> T) -> T {
    struct Plain<F>(F);
    impl<T, F: FnOnce() -> T> Vectorized for Plain<F> {
        type Output = T;

        #[inline(always)]
        fn run<L: Lanes>(self) -> T {
            self.0()
        }
    }
    vectorized(Plain(loops))
}
