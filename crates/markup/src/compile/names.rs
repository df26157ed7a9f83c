//! Recognises one of some names a byte at a time.

/// The bytes read so far, as the start of the first name that starts with them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

    /// The names that start with these bytes, each with its index.
    fn candidates(self, names: &[impl AsRef<[u8]>]) -> impl Iterator<Item = (usize, &[u8])> {
        let read = self.bytes(names).unwrap_or_default();
        let later = names.iter().map(AsRef::as_ref).enumerate().skip(self.name.into());
        later.filter(move |(_, name)| name.iter().take(read.len()).eq(read))
    }

    /// The bytes with which some name goes on.
    pub fn next(self, names: &[impl AsRef<[u8]>]) -> impl Iterator<Item = u8> {
        self.candidates(names).filter_map(move |(_, name)| name.get(usize::from(self.len)).copied())
    }

    pub fn step(self, names: &[impl AsRef<[u8]>], byte: u8) -> Self {
        let found = self.candidates(names).find(|(_, name)| name.get(usize::from(self.len)) == Some(&byte));
        found.map_or(Self::UNKNOWN, |(name, _)| Self { name: name as u8, len: self.len + 1 })
    }

    /// The index of the first name that is just these bytes.
    pub fn whole(self, names: &[impl AsRef<[u8]>]) -> Option<usize> {
        self.candidates(names).find(|(_, name)| name.len() == usize::from(self.len)).map(|(index, _)| index)
    }
}
