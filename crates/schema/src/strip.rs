//! Many short strings of bytes in one allocation.
//!
//! Invariant: a [`Stretch`] stays valid until its strip is cut to before its end.

use std::ops::Index;

/// Strings of bytes, end to end.
#[derive(Clone, Default)]
pub struct Strip(Vec<u8>);

/// Where one of them is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stretch {
    start: usize,
    end: usize,
}

impl Strip {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Adds the string that `write` appends.
    #[inline]
    pub fn write(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Stretch {
        let start = self.0.len();
        write(&mut self.0);
        Stretch { start, end: self.0.len() }
    }

    #[inline]
    pub fn copy(&mut self, bytes: &[u8]) -> Stretch {
        self.write(|out| out.extend_from_slice(bytes))
    }

    /// The length of all its strings together.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Forgets what was added since it had so many [`Strip::bytes`].
    pub fn cut(&mut self, bytes: usize) {
        self.0.truncate(bytes);
    }

    /// Forgets this string, and all later ones.
    pub fn cut_from(&mut self, first: Stretch) {
        self.cut(first.start);
    }
}

impl Index<Stretch> for Strip {
    type Output = [u8];

    #[inline]
    fn index(&self, Stretch { start, end }: Stretch) -> &[u8] {
        &self.0[start..end]
    }
}
