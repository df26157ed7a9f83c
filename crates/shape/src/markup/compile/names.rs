//! Recognises one of some names a byte at a time, and sorts bytes into kinds.

use std::collections::HashMap;
use std::hash::Hash;

use crate::compile::machine::{Machine, kinds};

/// The bytes read so far, as the start of the first name that starts with them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Prefix {
    name: u8,
    len: u8,
}

impl Prefix {
    /// No name starts with the bytes. There are fewer names than this index, each under 256 bytes.
    pub const UNKNOWN: Self = Self { name: u8::MAX, len: 0 };

    fn bytes(self, names: &[impl AsRef<[u8]>]) -> Option<&[u8]> {
        Some(&names.get(usize::from(self.name))?.as_ref()[..self.len.into()])
    }

    pub fn step(self, names: &[impl AsRef<[u8]>], byte: u8) -> Self {
        let Some(read) = self.bytes(names) else { return Self::UNKNOWN };
        let goes_on = |name: &[u8]| name.get(read.len()) == Some(&byte) && name.starts_with(read);
        let found = names.iter().position(|name| goes_on(name.as_ref()));
        found.map_or(Self::UNKNOWN, |name| Self { name: name as u8, len: self.len + 1 })
    }

    /// The index of the first name that is just these bytes.
    pub fn whole(self, names: &[impl AsRef<[u8]>]) -> Option<usize> {
        let read = self.bytes(names)?;
        names.iter().position(|name| name.as_ref() == read)
    }
}

/// For each byte, the lowest that an automaton treats alike.
#[derive(Clone, Copy)]
pub struct Kinds([u8; 256]);

impl Kinds {
    pub const ONE: Self = Self([0; 256]);

    pub fn of(&self, byte: u8) -> u8 {
        self.0[usize::from(byte)]
    }

    /// Parts the bytes whose keys differ.
    pub fn split<K: Eq + Hash>(&mut self, key: impl Fn(u8) -> K) {
        let mut lowest = HashMap::new();
        for (byte, kind) in (0..=u8::MAX).zip(&mut self.0) {
            *kind = *lowest.entry((*kind, key(byte))).or_insert(byte);
        }
    }

    /// Parts the bytes that `names` tell apart, once `fold` has been applied to them.
    pub fn split_names(&mut self, names: &[impl AsRef<[u8]>], fold: fn(&u8) -> u8) {
        let mut is_used = [false; 256];
        names.iter().flat_map(|name| name.as_ref()).for_each(|&byte| is_used[usize::from(byte)] = true);
        self.split(|byte| Some(fold(&byte)).filter(|&byte| is_used[usize::from(byte)]));
    }

    pub fn split_machine(&mut self, machine: &Machine) {
        self.0 = kinds([machine], |byte| self.of(byte));
    }
}
