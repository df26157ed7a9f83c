//! Long secrets, wiped in one pass.

use std::ops::{Deref, DerefMut};

use zeroize::Zeroize;

/// Empties `vector` and clears all of its capacity. [`Zeroize`] would first clear each element by itself too.
pub fn wipe<T: Copy>(vector: &mut Vec<T>) {
    vector.clear();
    vector.spare_capacity_mut().zeroize();
}

/// Clears `items` as fast as memory allows. [`Zeroize`] would write each element by itself.
pub fn wipe_slice<T: bytemuck::Pod>(items: &mut [T]) {
    bytemuck::fill_zeroes(items);
    zeroize::optimization_barrier(items);
}

/// A vector that is wiped when dropped. Growing past its capacity leaves a copy behind.
#[derive(Clone)]
pub struct Secret<T: Copy>(Vec<T>);

impl<T: Copy> Secret<T> {
    /// Takes charge of `vector`.
    pub fn new(vector: Vec<T>) -> Self {
        Self(vector)
    }
}

impl<T: Copy> Default for Secret<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> From<Vec<T>> for Secret<T> {
    fn from(vector: Vec<T>) -> Self {
        Self(vector)
    }
}

impl<T: Copy> Deref for Secret<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T: Copy> DerefMut for Secret<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}

impl<T: Copy> Zeroize for Secret<T> {
    fn zeroize(&mut self) {
        wipe(&mut self.0);
    }
}

impl<T: Copy> Drop for Secret<T> {
    fn drop(&mut self) {
        self.zeroize();
    }
}
